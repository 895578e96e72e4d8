//! A client with a real socket, which skates in circles: `SUREFOOT_TOKEN=... puck-client SECONDS`.

use std::error::Error;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use puck::{Input, Puck};
use surefoot::client::{Client, Event, Token};
use surefoot::{Loaded, Time};

const USAGE: &str = "usage: SUREFOOT_TOKEN=... puck-client SECONDS [WORLD_FILE]";

fn main() -> Result<(), Box<dyn Error>> {
    let seconds = std::env::args().nth(1).ok_or(USAGE)?.parse()?;
    let token: Token = std::env::var("SUREFOOT_TOKEN").map_err(|_| USAGE)?.parse()?;
    let world_file = std::env::args().nth(2).map_or(Ok(Vec::new()), std::fs::read)?;
    let game = Loaded::<Puck>::load(token.world_seed, &world_file)?;
    let socket = UdpSocket::bind("0.0.0.0:0")?;
    socket.set_nonblocking(true)?;
    let mut random_seed = [0; 32];
    getrandom::fill(&mut random_seed)?;
    let started = Instant::now();
    let mut client = Client::new(Time(0), &game, token, random_seed);

    let (mut corrections, mut confirmed_at, mut longest_pause) = (0, Time(0), Duration::ZERO);
    let mut buffer = [0; 1500];
    while started.elapsed().as_secs() < seconds {
        let now = Time::from(started.elapsed());
        longest_pause = longest_pause.max(now - confirmed_at);

        // 1. Take in what has arrived. Anyone can send junk, so an error is no reason to stop.
        while let Ok((size, from)) = socket.recv_from(&mut buffer) {
            let _ = client.handle_datagram(now, from, &mut buffer[..size], |event| match event {
                Event::Confirmed { corrected, .. } => {
                    corrections += u32::from(corrected);
                    confirmed_at = now;
                }
                Event::Heard(_, _) | Event::Joined => {}
                news => eprintln!("{news:?}"),
            });
        }
        // 2. Make the inputs that are due. Each moves the predicted puck at once.
        while client.next_input_at(now).is_some_and(|due| due <= now) {
            client.push_input(now, Input { direction: (now.millis() / 16) as u8, thrust: 255 });
        }
        // 3. Send.
        transmit(&mut client, &socket, now);
        // 4. A real game draws the puck here, at `client.drawn_position_mm(now)`.
        std::thread::sleep(Duration::from_millis(4));
    }
    client.leave();
    transmit(&mut client, &socket, started.elapsed().into());

    let (tick, _) = client.confirmed().ok_or("no server let the player in")?;
    let pause_ms = longest_pause.as_millis();
    println!("tick {tick}, corrections {corrections}, longest pause {pause_ms} ms");
    Ok(())
}

fn transmit(client: &mut Client<Puck>, socket: &UdpSocket, now: Time) {
    let mut datagram = Vec::new();
    while let Some(to) = client.poll_transmit(now, &mut datagram) {
        // One that cannot leave is as good as lost, and the next repeats its inputs.
        let _ = socket.send_to(&datagram, to);
        datagram.clear();
    }
}
