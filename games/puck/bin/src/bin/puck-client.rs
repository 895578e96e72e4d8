//! A native client, which skates in circles.

use std::error::Error;
use std::time::{Duration, Instant};

use puck::{Input, Puck};
use surefoot::Loaded;
use surefoot::player::{Ticket, UdpPlayer};

const USAGE: &str = "usage: SUREFOOT_TOKEN=... puck-client SECONDS [WORLD_FILE]";

fn main() -> Result<(), Box<dyn Error>> {
    let seconds = std::env::args().nth(1).ok_or(USAGE)?.parse()?;
    let world_file = std::env::args().nth(2).map_or(Ok(Vec::new()), std::fs::read)?;
    let ticket = Ticket::from_env().map_err(|error| error.to_string())?;
    let game = Loaded::<Puck>::load(ticket.token.world_seed, &world_file)?;
    let mut player = UdpPlayer::connect(&game, ticket)?;

    let started = Instant::now();
    while started.elapsed().as_secs() < seconds {
        let direction = (started.elapsed().as_millis() / 16) as u8;
        player.frame(|_predicted| Input::push(direction, 255))?;
        // A real game draws here: itself at `player.position_mm()`, and `player.neighbours()`.
        std::thread::sleep(Duration::from_millis(4));
    }
    println!("{}", player.summary()?);
    Ok(())
}
