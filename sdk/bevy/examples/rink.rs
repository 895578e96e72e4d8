//! Puck in a window, seen from above, and steered with the arrow keys.

use std::f32::consts::TAU;

use bevy::prelude::*;
use bevy_surefoot::{Connection, Controls, Figure, LocalPlayer, Neighbour, SurefootPlugin};
use puck::{Input, Puck};
use surefoot::Loaded;
use surefoot::player::{Ticket, UdpPlayer};

const METRES_A_PIXEL: f32 = 0.1;

fn main() -> Result {
    let ticket = Ticket::from_env()?;
    let game = Loaded::<Puck>::new(ticket.token.world_seed);
    App::new()
        .add_plugins((DefaultPlugins, SurefootPlugin::<Puck>::default()))
        .insert_resource(Connection(UdpPlayer::connect(&game, ticket)?))
        .add_systems(Startup, look_from_above)
        .add_systems(Update, steer)
        .add_observer(dress::<LocalPlayer, 45>)
        .add_observer(dress::<Neighbour, 210>)
        .add_observer(dress::<Figure, 300>)
        .run();
    Ok(())
}

fn steer(keys: Res<ButtonInput<KeyCode>>, mut controls: ResMut<Controls<Puck>>) {
    let axis = |plus, minus| f32::from(keys.pressed(plus)) - f32::from(keys.pressed(minus));
    let x = axis(KeyCode::ArrowRight, KeyCode::ArrowLeft);
    let z = axis(KeyCode::ArrowDown, KeyCode::ArrowUp);
    let direction = (z.atan2(x) / TAU * 256.0) as i32 as u8;
    controls.input = Input::push(direction, (x.hypot(z) * 255.0) as u8);
}

/// Gives each new entity of the plugin's a square, which lies flat on the ice.
fn dress<Kind: Component, const HUE: u16>(added: On<Add, Kind>, mut commands: Commands) {
    let square = Sprite::from_color(Color::hsl(HUE.into(), 0.8, 0.6), Vec2::splat(2.0));
    let flat = Transform::from_rotation(Quat::from_rotation_x(-TAU / 4.0));
    commands.entity(added.entity).insert(Visibility::default()).with_child((square, flat));
}

fn look_from_above(mut commands: Commands) {
    let above = Transform::from_xyz(0.0, 10.0, 0.0).looking_at(Vec3::ZERO, Vec3::NEG_Z);
    commands.spawn((Camera2d, above.with_scale(Vec3::splat(METRES_A_PIXEL))));
}
