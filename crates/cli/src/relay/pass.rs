//! The loop that joins one relay to its players' socket.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use surefoot_game::Time;
use surefoot_net::pacer::Pacer;
use surefoot_net::{BATCH, Endpoint, Inbox, thread, wait_readable};
use surefoot_relay::counters::Counters;
use surefoot_relay::{RelayIo, StandingQueue};
use surefoot_wire::Keyring;

/// Batches of players' packets that are taken before the replies get a turn.
const PLAYER_BATCHES: usize = 4;
const VISIT_BOARD_EVERY: Duration = Duration::from_millis(100);

/// A player's address, and [which of ours](surefoot_net::Datagram::other_address) it asks. A relay
/// cannot tell a forged packet, so one that asks another is a stranger's until a server accepts it.
type Path = (SocketAddr, Option<IpAddr>);

/// What a relay's thread and the rest of the process leave for each other.
#[derive(Default)]
pub struct Board {
    pub report: Mutex<Option<Report>>,
    pub fresh_keys: Mutex<Option<Keyring>>,
    pub fresh_seeds: Mutex<Option<Vec<SocketAddr>>>,
}

#[derive(Clone)]
pub struct Report {
    pub made_at: Instant,
    pub is_ready: bool,
    pub counters: Counters,
    pub players: surefoot_net::Counters,
    pub servers: surefoot_net::Counters,
    pub cpu_time: Duration,
}

pub struct Loop {
    players: Box<dyn Endpoint>,
    inbox: Inbox,
    queue: StandingQueue,
    relay_io: RelayIo<Path>,
    board: Arc<Board>,
}

impl Loop {
    pub fn new(players: Box<dyn Endpoint>, relay_io: RelayIo<Path>, board: Arc<Board>) -> Loop {
        let queue = StandingQueue::new(u64::from_le_bytes(surefoot_api::protocol::random()));
        Loop { players, inbox: Inbox::default(), queue, relay_io, board }
    }

    /// Naps whenever it has caught up, so that packets come in batches. For `fixed_nap`, see [`Pacer::new`].
    pub fn run(mut self, fixed_nap: Duration) -> ! {
        let origin = Instant::now();
        let clock = || Time::from(origin.elapsed());
        let mut visit_at = Time(0);
        let mut pacer = Pacer::new(clock(), thread::cpu_time(), fixed_nap);
        loop {
            let now = clock();
            let (received, is_behind) = self.pass(now);
            if visit_at <= now {
                visit_at = now + VISIT_BOARD_EVERY;
                self.visit_board(now);
            }
            let slack = self.relay_io.relay.next_deadline() - clock();
            let mut slept = Duration::ZERO;
            if received == 0 {
                slept = slack;
                wait_readable(&[&*self.players, &self.relay_io.servers], slept);
            } else if !is_behind {
                pacer.set_round_trip(self.relay_io.relay.round_trip());
                slept = pacer.choose_nap(clock() - now).min(slack);
                thread::sleep(slept);
            }
            pacer.note_turn(clock(), thread::cpu_time(), slept);
        }
    }

    /// Says how many datagrams came, and whether more may be waiting.
    fn pass(&mut self, now: Time) -> (usize, bool) {
        let mut packets = 0;
        for _ in 0..PLAYER_BATCHES {
            let received = self.players.receive(&mut self.inbox);
            packets += received;
            if self.queue.should_drop(now, self.inbox.is_full()) {
                self.relay_io.relay.count_overload(received);
                continue;
            }
            for packet in self.inbox.iter_mut() {
                self.relay_io.handle_player(now, (packet.from, packet.other_address), packet.bytes);
            }
            if !self.inbox.is_full() {
                break;
            }
        }
        // Before the fan-out, which is the slow half.
        self.relay_io.end_pass(now);
        let bundles = self.relay_io.receive(now, |path, packet, _| match path {
            (to, None) => self.players.send(to, packet),
            (to, Some(from)) => self.players.send_from(from, to, packet),
        });
        self.players.flush();
        (packets + bundles, self.inbox.is_full() || bundles == BATCH)
    }

    fn visit_board(&mut self, now: Time) {
        if let Some(seeds) = self.board.fresh_seeds.lock().take() {
            self.relay_io.relay.set_seeds(seeds);
        }
        if let Some(keys) = self.board.fresh_keys.lock().take() {
            self.relay_io.relay.set_keys(keys);
        }
        let report = Report {
            made_at: Instant::now(),
            is_ready: self.relay_io.relay.is_ready(now),
            counters: self.relay_io.relay.counters(),
            players: self.players.counters(),
            servers: self.relay_io.servers.counters(),
            cpu_time: thread::cpu_time(),
        };
        *self.board.report.lock() = Some(report);
    }
}
