//! The thread of one [`Audience`]: one socket, and the loop between the two.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::Result;
use crossbeam_channel::{Receiver, TryRecvError};
use surefoot_game::Game;
use surefoot_load::views::{Audience, ViewTally};
use surefoot_net::thread::sleep;
use surefoot_net::{Endpoint, Inbox, SocketOptions, UdpEndpoint};

const GATHER: Duration = Duration::from_millis(1);
/// Batches received before the watchers get a turn.
const RECEIVE_TURN: usize = 8;

/// The lab's view servers are always on this machine.
pub fn open_socket() -> Result<UdpEndpoint> {
    Ok(UdpEndpoint::bind((Ipv4Addr::LOCALHOST, 0).into(), SocketOptions::default())?)
}

/// Waits to be told when the run began, and watches until the other end of `run` is dropped.
pub fn watch<G: Game>(
    mut audience: Audience<G>,
    mut socket: UdpEndpoint,
    run: &Receiver<Instant>,
) -> ViewTally {
    let (Ok(start), mut inbox) = (run.recv(), Inbox::default()) else { return audience.finish() };
    while run.try_recv() != Err(TryRecvError::Disconnected) {
        let more_waiting = (0..RECEIVE_TURN).all(|_| {
            socket.receive(&mut inbox);
            let now = start.elapsed().into();
            inbox.iter_mut().for_each(|it| audience.handle_datagram(now, it.from, it.bytes));
            inbox.is_full()
        });
        let more_due = audience.advance(start.elapsed().into(), |to, bytes| socket.send(to, bytes));
        socket.flush();
        if !more_waiting && !more_due {
            sleep(GATHER);
        }
    }
    audience.finish()
}
