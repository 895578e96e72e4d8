//! Surefoot's client as a Bevy plugin.
//!
//! Add [`SurefootPlugin`], and insert a [`Connection`] once your backend has given you a ticket.
//! Write the [`Controls`] in `Update`. The plugin keeps one entity for the [`LocalPlayer`] and one
//! for each [`Neighbour`] and [`Figure`], with a `Transform` in metres, and you add whatever draws them.
//! Remove the connection to log out.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use bevy::ecs::component::Mutable;
use bevy::prelude::*;
use surefoot::player::UdpPlayer;
use surefoot::{Appearance, Game, Outfit, SessionId, Zeroable};

/// Plays the game `G` whenever there is a [`Connection`].
pub struct SurefootPlugin<G>(PhantomData<G>);

/// The plugin's systems. They run in `PostUpdate`, before transforms are propagated.
#[derive(SystemSet, Clone, Debug, PartialEq, Eq, Hash)]
pub struct SurefootSystems;

/// The player's status, its whole predicted state, and its tally. While its `time_percent` is below
/// 100, the cluster is overloaded and has slowed the player's time: show that.
#[derive(Resource, Deref, DerefMut)]
pub struct Connection<G: Game>(pub UdpPlayer<G>);

/// What the player asks for.
#[derive(Resource)]
pub struct Controls<G: Game> {
    /// The input for every tick from now on. A tick is 10 ms, so a frame may have several, or none.
    pub input: G::Input,
    /// Whether the last frame had a tick. Until one has, keep a button that was only tapped.
    pub was_used: bool,
}

/// The player's own entity. It appears with the first saved state, and follows the prediction.
#[derive(Component, Default)]
#[require(Transform)]
pub struct LocalPlayer;

/// Another player's entity, which lasts for as long as that player is in view.
#[derive(Component, PartialEq)]
#[require(Transform)]
pub struct Neighbour {
    /// Who it is.
    pub session: SessionId,
    /// What the game's `appearance` made of its state.
    pub appearance: Appearance,
    /// And its `outfit`.
    pub outfit: Outfit,
}

/// The entity of a figure that the studio's servers stream, which lasts for as long as that is in view.
#[derive(Component, PartialEq)]
#[require(Transform)]
pub struct Figure {
    /// As its source gave it.
    pub id: u64,
    /// Likewise.
    pub appearance: Appearance,
}

/// A component whose entities follow the views.
trait Other: Component<Mutability = Mutable> + PartialEq + Sized {
    fn id(&self) -> u64;
    /// Each with its position, in millimetres.
    fn seen_by<G: Game>(player: &mut UdpPlayer<G>) -> impl Iterator<Item = (Self, [f64; 3])>;
}

impl Other for Neighbour {
    fn id(&self) -> u64 {
        self.session.0
    }

    fn seen_by<G: Game>(player: &mut UdpPlayer<G>) -> impl Iterator<Item = (Self, [f64; 3])> {
        let seen = player.neighbours();
        seen.map(|it| {
            let (session, appearance, outfit) = (it.session, it.appearance, it.outfit);
            (Neighbour { session, appearance, outfit }, it.position_mm)
        })
    }
}

impl Other for Figure {
    fn id(&self) -> u64 {
        self.id
    }

    fn seen_by<G: Game>(player: &mut UdpPlayer<G>) -> impl Iterator<Item = (Self, [f64; 3])> {
        let seen = player.figures();
        seen.map(|it| (Figure { id: it.session.0, appearance: it.appearance }, it.position_mm))
    }
}

impl<G> Default for SurefootPlugin<G> {
    fn default() -> Self {
        SurefootPlugin(PhantomData)
    }
}

impl<G: Game> Plugin for SurefootPlugin<G> {
    fn build(&self, app: &mut App) {
        let systems =
            (play::<G>, place_player::<G>, place_others::<G, Neighbour>, place_others::<G, Figure>)
                .chain();
        app.insert_resource(Controls::<G> { input: Zeroable::zeroed(), was_used: false })
            .configure_sets(PostUpdate, SurefootSystems.before(TransformSystems::Propagate))
            .add_systems(PostUpdate, systems.in_set(SurefootSystems));
    }
}

fn play<G: Game>(
    connection: Option<ResMut<Connection<G>>>,
    mut controls: ResMut<Controls<G>>,
) -> Result {
    let Some(mut connection) = connection else { return Ok(()) };
    controls.was_used = false;
    connection.frame(|_predicted| {
        controls.was_used = true;
        controls.input
    })?;
    Ok(())
}

fn place_player<G: Game>(
    mut commands: Commands,
    connection: Option<Res<Connection<G>>>,
    mut drawn: Query<(Entity, &mut Transform), With<LocalPlayer>>,
) {
    let position = connection.and_then(|connection| connection.position_mm()).map(metres);
    match (position, drawn.iter_mut().next()) {
        (Some(position), Some((_, mut transform))) => transform.translation = position,
        (Some(position), None) => {
            commands.spawn((LocalPlayer, Transform::from_translation(position)));
        }
        (None, Some((entity, _))) => commands.entity(entity).despawn(),
        (None, None) => {}
    }
}

fn place_others<G: Game, C: Other>(
    mut commands: Commands,
    connection: Option<ResMut<Connection<G>>>,
    mut drawn: Query<(Entity, &mut C, &mut Transform)>,
) {
    let mut seen = BTreeMap::new();
    if let Some(mut connection) = connection {
        seen.extend(C::seen_by(&mut connection).map(|(it, at)| (it.id(), (it, metres(at)))));
    }
    for (entity, mut other, mut transform) in &mut drawn {
        match seen.remove(&other.id()) {
            Some((newer, position)) => {
                other.set_if_neq(newer);
                transform.translation = position;
            }
            None => commands.entity(entity).despawn(),
        }
    }
    for (other, position) in seen.into_values() {
        commands.spawn((other, Transform::from_translation(position)));
    }
}

fn metres(position_mm: [f64; 3]) -> Vec3 {
    position_mm.map(|mm| (mm / 1000.0) as f32).into()
}
