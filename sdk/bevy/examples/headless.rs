//! Plays Puck in a Bevy app with no window: `SUREFOOT_TOKEN=... headless SECONDS`.

use std::time::Duration;

use bevy::app::ScheduleRunnerPlugin;
use bevy::prelude::*;
use bevy_surefoot::{Connection, Controls, Figure, LocalPlayer, Neighbour, SurefootPlugin};
use puck::{Input, Puck};
use surefoot::Loaded;
use surefoot::player::{Ticket, UdpPlayer};

const FRAME: Duration = Duration::from_millis(16);

#[derive(Resource)]
struct PlayFor(Duration);

fn main() -> Result {
    let seconds = std::env::args().nth(1).ok_or("usage: headless SECONDS")?.parse()?;
    let ticket = Ticket::from_env()?;
    let game = Loaded::<Puck>::new(ticket.token.world_seed);
    App::new()
        .add_plugins(MinimalPlugins.set(ScheduleRunnerPlugin::run_loop(FRAME)))
        .add_plugins(SurefootPlugin::<Puck>::default())
        .insert_resource(Connection(UdpPlayer::connect(&game, ticket)?))
        .insert_resource(PlayFor(Duration::from_secs(seconds)))
        .add_systems(Update, (steer, finish))
        .run();
    Ok(())
}

fn steer(time: Res<Time>, mut controls: ResMut<Controls<Puck>>) {
    controls.input = Input::push((time.elapsed().as_millis() / 16) as u8, 255);
}

/// Prints the summary, once it has checked that the entities are where the client says.
fn finish(
    (time, play_for): (Res<Time<Real>>, Res<PlayFor>),
    mut connection: ResMut<Connection<Puck>>,
    own: Query<&Transform, With<LocalPlayer>>,
    others: Query<(&Neighbour, &Transform)>,
    figures: Query<(&Figure, &Transform)>,
    mut exit: MessageWriter<AppExit>,
) -> Result {
    if time.elapsed() < play_for.0 {
        return Ok(());
    }
    println!("{}, figures {}", connection.summary()?, figures.iter().count());
    let gap_m = |drawn: &Transform, mm: [f64; 3]| {
        drawn.translation.distance(mm.map(|mm| mm as f32 / 1000.0).into())
    };
    assert!(gap_m(own.single()?, connection.position_mm().ok_or("no state")?) < 0.01);
    assert_eq!(others.iter().count(), connection.neighbours().count());
    for seen in connection.neighbours() {
        let (_, drawn) =
            others.iter().find(|(it, _)| it.session == seen.session).ok_or("no entity")?;
        // It has moved on a little since the last frame.
        assert!(gap_m(drawn, seen.position_mm) < 10.0);
    }
    for seen in connection.figures() {
        let figure = Figure { id: seen.session.0, appearance: seen.appearance };
        let (_, drawn) = figures.iter().find(|(it, _)| **it == figure).ok_or("no entity")?;
        assert!(gap_m(drawn, seen.position_mm) < 1.0);
    }
    exit.write(AppExit::Success);
    Ok(())
}
