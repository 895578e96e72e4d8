//! A native client, in which one of the game's bots walks and jumps.

use std::error::Error;
use std::time::{Duration, Instant};

use surefoot::player::{Ticket, UdpPlayer};
use surefoot::{Loaded, Movement, Playtest};
use walker::Walker;

fn main() -> Result<(), Box<dyn Error>> {
    let seconds = std::env::args().nth(1).ok_or("usage: walker-client SECONDS")?.parse()?;
    let ticket = Ticket::from_env().map_err(|error| error.to_string())?;
    let game = Loaded::<Walker>::new(ticket.token.world_seed);
    let mut bot = game.bot(ticket.token.session.0, Movement::Active);
    let mut player = UdpPlayer::connect(&game, ticket)?;

    let started = Instant::now();
    while started.elapsed().as_secs() < seconds {
        player.frame(|predicted| game.play(&mut bot, predicted))?;
        std::thread::sleep(Duration::from_millis(4));
    }
    println!("{}", player.summary()?);
    Ok(())
}
