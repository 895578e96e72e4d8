//! One `UdpPlayer`. For each line `SLEEP_MS PLAY_MS` it hangs, plays, and prints its tally's fillers and its confirmed tick.
use std::sync::mpsc::channel;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use surefoot::Loaded;
use surefoot::player::{Ticket, UdpPlayer};

fn main() {
    let ticket = Ticket::from_env().unwrap();
    let mut player = UdpPlayer::connect(&Loaded::<glider::Glider>::new(ticket.token.world_seed), ticket).unwrap();
    let (tell, lines) = channel();
    spawn(move || std::io::stdin().lines().for_each(|it| tell.send(it.unwrap()).unwrap()));
    let mut report_at = None;
    loop {
        if let Ok(line) = lines.try_recv() {
            let times = Vec::from_iter(line.split(' ').map(|it| Duration::from_millis(it.parse().unwrap())));
            sleep(times[0]);
            report_at = Some(Instant::now() + times[1]);
        }
        player.frame(|_| 7).unwrap();
        if report_at.take_if(|at| *at < Instant::now()).is_some() {
            println!("{} {}", player.tally().fillers, player.client().confirmed().map_or(0, |it| it.0.0));
        }
        sleep(Duration::from_millis(8));
    }
}
