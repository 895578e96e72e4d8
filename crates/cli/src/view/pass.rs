//! The thread that serves clients: it takes their packets, and sends the views that are due.

use std::sync::Arc;
use std::time::Duration;

use surefoot_game::{Game, Presence, Time};
use surefoot_net::{Datagram, Endpoint, Inbox, UdpEndpoint, thread, wait_readable};
use surefoot_view::{Kind, Snapshot, Watchers};

use super::board::{Board, Report};
use super::watchdog::{Asking, watch_this_thread};

const REPORT_EVERY: Duration = Duration::from_millis(100);
/// The sleep after catching up. It makes batches.
const GATHER: Duration = Duration::from_millis(1);
/// Batches received before sending gets a turn, so that a flood cannot stop the views.
const RECEIVE_TURN: usize = 8;

pub fn run(
    game: Arc<impl Game>,
    mut watchers: Watchers,
    mut endpoint: UdpEndpoint,
    board: Arc<Board>,
) {
    let asking = Arc::<Asking>::default();
    if let Err(error) = watch_this_thread(game.clone(), board.clone(), asking.clone()) {
        tracing::error!("a loop or a crash in the game's code could spread: {error:#}");
    }
    let (mut inbox, mut reported_at) = (Inbox::default(), Time(0));
    loop {
        let (world, now) = (board.latest(), board.now());
        let more_waiting = (0..RECEIVE_TURN).all(|_| {
            endpoint.receive(&mut inbox);
            inbox.iter_mut().for_each(|it| take(it, (now, &world), &mut watchers, &mut endpoint));
            inbox.is_full()
        });
        let figures = board.figures.lock().clone();
        asking.world.lock().clone_from(&world);
        asking.figures.lock().clone_from(&figures);
        let bars = board.bars.lock().clone();
        let may_see = |kind: Kind, viewer: &Presence, other: &Presence| {
            !bars.covers(kind, viewer.session, other.session)
                && asking.may_see(&*game, kind, viewer, other)
        };
        watchers.advance(now, (&world, &figures), may_see, |to, bytes| endpoint.send(to, bytes));
        endpoint.flush();
        if now - reported_at >= REPORT_EVERY {
            reported_at = now;
            let (counters, link) = (watchers.counters(), endpoint.counters());
            *board.report.lock() =
                Report { made_at: now, watchers: watchers.count(), counters, link };
        }
        match watchers.next_deadline() {
            _ if more_waiting => {}
            Some(due) if due <= now => {}
            Some(_) => thread::sleep(GATHER),
            None => _ = wait_readable(&[&endpoint], REPORT_EVERY),
        }
    }
}

fn take(
    Datagram { from, other_address, bytes, .. }: Datagram,
    (now, world): (Time, &Snapshot),
    watchers: &mut Watchers,
    endpoint: &mut UdpEndpoint,
) {
    let proofs = watchers.proofs();
    match (watchers.handle_datagram(now, world, from, bytes), other_address) {
        (Some(answer), None) => endpoint.send(from, answer),
        (Some(answer), Some(asked)) => endpoint.send_from(asked, from, answer),
        (None, _) => {}
    }
    if let Some(asked) = other_address.filter(|_| watchers.proofs() > proofs) {
        endpoint.answer_from(asked, from);
    }
}
