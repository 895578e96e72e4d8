//! The threads that serve clients. One takes every packet, and passes it to the thread that has that
//! player. Each of those sends its own clients' views, by the same socket. Before them, it makes its share
//! of the offers.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{Builder, Thread, park_timeout};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use surefoot_api::protocol::random;
use surefoot_game::fixed::mix;
use surefoot_game::{Game, Presence, Time};
use surefoot_net::{Datagram, Endpoint, Inbox, UdpEndpoint, thread, wait_readable};
use surefoot_server::process::unix_ms;
use surefoot_view::{Count, Kind, OfferSettings, Offerer, Settings, Snapshot, Watchers};
use surefoot_wire::view::{GrantKey, MAX_WATCH_BYTES, session_of};

use super::board::{Board, Report};
use super::offers::OfferMaker;
use super::watchdog::{Asking, watch_this_thread};

const REPORT_EVERY: Duration = Duration::from_millis(100);
/// The sleep after catching up. It makes batches.
const GATHER: Duration = Duration::from_millis(2);
/// Packets that may wait for one thread. It takes at most so many before sending gets a turn, so that
/// a flood cannot stop the views.
const QUEUED_PACKETS: usize = 2_048;

/// A packet on its way to the thread that has its player.
struct Letter {
    from: SocketAddr,
    /// Which of the host's addresses it came to, if the socket has several.
    to: Option<IpAddr>,
    bytes: [u8; MAX_WATCH_BYTES],
    len: usize,
}

/// One serving thread, as the receiving one knows it.
struct Desk {
    letters: SyncSender<Letter>,
    thread: Thread,
    report: Arc<Mutex<Report>>,
    has_news: bool,
}

/// Starts them all. `advertised` is where clients reach `endpoint`.
pub fn start(
    game: &Arc<impl Game>,
    (settings, offers, threads): (Settings, Option<OfferSettings>, usize),
    (mut endpoint, advertised): (UdpEndpoint, &[SocketAddr]),
    board: &Arc<Board>,
) -> Result<()> {
    endpoint.serve_at(advertised)?;
    let mut desks = Vec::new();
    for nth in 0..threads {
        let mut endpoint = endpoint.try_clone()?;
        endpoint.serve_at(advertised)?;
        let (letters, inbox) = sync_channel(QUEUED_PACKETS);
        let (watchers, report) = (
            Watchers::new(settings, random()).with_riding(game.riding()),
            Arc::<Mutex<Report>>::default(),
        );
        let (game, board, own_report) = (game.clone(), board.clone(), report.clone());
        let offerer = offers.map(|it| Offerer::sharing(it, nth as u32, threads as u32));
        let offers = offerer.map(|it| OfferMaker::new(it, (nth, threads)));
        let work = move || serve(game, (watchers, offers), (endpoint, &inbox), &board, &own_report);
        let thread = Builder::new().name("views".into()).spawn(work)?.thread().clone();
        desks.push(Desk { letters, thread, report, has_news: false });
    }
    board.wake_at_each_snapshot(desks.iter().map(|it| it.thread.clone()).collect());
    let board = board.clone();
    Builder::new().name("watches".into()).spawn(move || receive(endpoint, desks, &board))?;
    Ok(())
}

fn receive(mut endpoint: UdpEndpoint, mut desks: Vec<Desk>, board: &Board) {
    let (mut inbox, mut reported_at, mut dropped) = (Inbox::default(), Time(0), 0);
    loop {
        let received = endpoint.receive(&mut inbox);
        for datagram in inbox.iter_mut() {
            dropped += u64::from(pass_on(&datagram, &mut desks).is_none());
        }
        for desk in desks.iter_mut().filter(|it| it.has_news) {
            desk.has_news = false;
            desk.thread.unpark();
        }
        if board.now() - reported_at >= REPORT_EVERY {
            reported_at = board.now();
            let mut own =
                Report { made_at: reported_at, link: endpoint.counters(), ..Report::default() };
            own.counters[Count::DroppedPackets] = dropped;
            *board.report.lock() = desks.iter().fold(own, |sum, it| sum.with(&it.report.lock()));
        }
        if received == 0 {
            wait_readable(&[&endpoint], REPORT_EVERY);
        } else if !inbox.is_full() {
            thread::sleep(GATHER);
        }
    }
}

fn pass_on(datagram: &Datagram, desks: &mut [Desk]) -> Option<()> {
    let Datagram { from, to, ref bytes, .. } = *datagram;
    let mut letter = Letter { from, to, bytes: [0; MAX_WATCH_BYTES], len: bytes.len() };
    letter.bytes.get_mut(..bytes.len())?.copy_from_slice(bytes);
    let desk = &mut desks[mix(session_of(bytes).ok()?.0) as usize % desks.len()];
    desk.has_news = true;
    desk.letters.try_send(letter).ok()
}

fn serve(
    game: Arc<impl Game>,
    (mut watchers, mut offers): (Watchers, Option<OfferMaker>),
    (mut endpoint, letters): (UdpEndpoint, &Receiver<Letter>),
    board: &Arc<Board>,
    report: &Mutex<Report>,
) {
    let asking = Arc::<Asking>::default();
    if let Err(error) = watch_this_thread(game.clone(), board.clone(), asking.clone()) {
        tracing::error!("a loop or a crash in the game's code could spread: {error:#}");
    }
    let mut reported_at = None;
    loop {
        let (world, now) = (board.latest(), board.now());
        if reported_at.is_none_or(|at| now - at >= REPORT_EVERY) {
            reported_at = Some(now);
            let keys = board.secrets.get().views.iter().map(GrantKey::new).collect();
            watchers.honour_grants(keys, unix_ms() / 1_000);
            let (counters, link) = (watchers.counters(), endpoint.counters());
            *report.lock() = Report { made_at: now, watchers: watchers.count(), counters, link };
        }
        for letter in letters.try_iter().take(QUEUED_PACKETS) {
            take(letter, (now, &world), &mut watchers, &mut endpoint);
        }
        let figures = board.figures.lock().clone();
        asking.world.lock().clone_from(&world);
        asking.figures.lock().clone_from(&figures);
        let bars = board.bars.lock().clone();
        let rank = |kind: Kind, viewer: &Presence, other: &Presence| {
            let is_barred = bars.covers(kind, viewer.session, other.session);
            if is_barred { None } else { asking.rank(&*game, kind, viewer, other) }
        };
        let may_touch = |player: &Presence, other: &Presence| {
            !bars.covers(Kind::Player, player.session, other.session)
                && asking.may_touch(&*game, player, other)
        };
        let has_offers_left = offers
            .as_mut()
            .is_some_and(|it| it.advance(|| board.now(), &world, may_touch, &board.offers));
        watchers.advance(now, (&world, &figures), rank, |to, bytes| endpoint.send(to, bytes));
        endpoint.flush();
        let patience = watchers.next_deadline().map_or(REPORT_EVERY, |due| due - board.now());
        if !patience.is_zero() && !has_offers_left {
            park_timeout(patience.min(REPORT_EVERY));
        }
    }
}

fn take(
    Letter { from, to, mut bytes, len }: Letter,
    (now, world): (Time, &Snapshot),
    watchers: &mut Watchers,
    endpoint: &mut UdpEndpoint,
) {
    let proofs = watchers.proofs();
    match (watchers.handle_datagram(now, world, from, &mut bytes[..len]), to) {
        (Some(answer), None) => endpoint.send(from, answer),
        (Some(answer), Some(asked)) => endpoint.send_from(asked, from, answer),
        (None, _) => {}
    }
    if let Some(asked) = to.filter(|_| watchers.proofs() > proofs) {
        endpoint.answer_from(asked, from);
    }
}
