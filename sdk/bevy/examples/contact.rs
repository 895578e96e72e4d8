//! Plays Hockey with no window: skates east into a guard, leans on it for a second, and climbs on.
//! `SUREFOOT_TOKEN=... SUREFOOT_VIEWS=... contact`.

use std::time::Duration;

use bevy::prelude::*;
use bevy_surefoot::{Connection, Controls, LocalPlayer, Neighbour, SurefootPlugin};
use hockey::{Hockey, Input};
use surefoot::Loaded;
use surefoot::player::{Ticket, UdpPlayer};

fn main() -> Result {
    let ticket = Ticket::from_env()?;
    let game = Loaded::<Hockey>::new(ticket.token.world_seed);
    let mut app = App::new();
    app.add_plugins((MinimalPlugins, SurefootPlugin::<Hockey>::default()))
        .insert_resource(Connection(UdpPlayer::connect(&game, ticket)?));

    let nearest = |app: &App| {
        player(app).client().near_bodies().next().map(|it| (it.saved.session, it.gap_mm()))
    };
    while nearest(&app).is_none() || drawn_mm::<Neighbour>(&mut app).is_err() {
        frame(&mut app, Input::default());
    }
    while nearest(&app).is_none_or(|(_, gap_mm)| gap_mm > 0) {
        frame(&mut app, Input::push(0, 255));
    }
    hold(&mut app, Input::push(0, 255));
    let (guard, _) = nearest(&app).ok_or("no guard")?;
    print!("blocked by {guard} at {:.0}, ", drawn_mm::<LocalPlayer>(&mut app)?.x);

    hold(&mut app, Input::holding(Input::RIDE));
    let (height, player) = (drawn_mm::<LocalPlayer>(&mut app)?.y, player(&app));
    let mount = player.mount_of(player.session()).ok_or("no mount")?;
    let (corrections, marks) = (player.tally().corrections, player.marks().ok_or("no state")?);
    println!("rides {mount} at height {height:.0}, corrections {corrections}, marks {marks}");
    Ok(())
}

fn player(app: &App) -> &UdpPlayer<Hockey> {
    app.world().resource::<Connection<Hockey>>()
}

/// Where the one entity with this component is.
fn drawn_mm<C: Component>(app: &mut App) -> Result<Vec3> {
    let mut query = app.world_mut().query_filtered::<&Transform, With<C>>();
    Ok(query.single(app.world())?.translation * 1000.0)
}

fn frame(app: &mut App, input: Input) {
    std::thread::sleep(Duration::from_millis(4));
    app.world_mut().resource_mut::<Controls<Hockey>>().input = input;
    app.update();
}

/// Until a second of it has been saved.
fn hold(app: &mut App, input: Input) {
    let until = player(app).client().predicted().map(|(tick, _)| tick + 100);
    while player(app).client().confirmed().map(|(tick, _)| tick) < until {
        frame(app, input);
    }
}
