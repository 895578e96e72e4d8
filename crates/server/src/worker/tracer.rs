//! Follows each traced input from its socket to its reply, and keeps the latest for the API.
//!
//! The worker says only that it has stepped one. The loop then asks how far that has got, after each
//! thing that can move it on. A worker has few on their way at once, and mostly none.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use surefoot_game::{Game, Time};
use surefoot_net::Endpoint;
use surefoot_net::thread::BootInstant;
use surefoot_node::outbox::{Datagrams, PlayerAddress};
use surefoot_node::players_port::PlayersPort;
use surefoot_node::trace::{Stages, is_among};
use surefoot_node::{Standing, TracedStep, Worker};

use super::time_sheet::TimeSheet;
use crate::api::TracedInput;

/// Each one is asked after for every datagram of a peer, which a stalled shard must not make dear.
const MOST_ON_THEIR_WAY: usize = 256;
const GIVEN_UP_AFTER: Duration = Duration::from_secs(3);
/// Six seconds' worth, on a worker with 13,000 players.
const MOST_KEPT: usize = 8_192;
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The kernel's stamps make a direct player's input 2% dearer, so they end this long after the last read.
const STAMPED_FOR: Duration = Duration::from_secs(120);

/// A worker's latest traces.
#[derive(Default)]
pub struct Traces {
    /// Each with when it ended. Oldest first.
    kept: Mutex<VecDeque<(BootInstant, TracedInput)>>,
    /// Since the worker last looked.
    was_read: AtomicBool,
}

impl Traces {
    /// Those that ended `within` so long, of one input in so many.
    pub fn latest(&self, within: Duration, one_in: u32) -> Vec<TracedInput> {
        self.was_read.store(true, Relaxed);
        let (now, all) = (BootInstant::now(), self.kept.lock());
        let recent = all.iter().skip_while(|(at, _)| now.since(*at) > within.min(KEPT_FOR));
        recent.map(|(_, it)| *it).filter(|it| is_among(one_in, it.session, it.tick)).collect()
    }
}

#[derive(Default)]
pub struct Tracer {
    /// Where each datagram of the players' present batch lies in memory, and when it arrived.
    batch: Vec<(Range<usize>, BootInstant)>,
    on_their_way: Vec<Progress>,
    /// Those that wait for their turn at [`Traces`].
    ended: Vec<TracedInput>,
    stamped_until: Option<Instant>,
}

/// What has moved a trace on.
#[derive(Clone, Copy, PartialEq)]
pub enum Saver {
    /// A peer's datagram, and when it arrived, if that is known.
    Peer(Option<Time>),
    Disk,
}

/// The moments that end an input's [`Stages`], as far as it has got.
struct Progress {
    step: TracedStep,
    arrived: Time,
    read: Time,
    passed: Option<Time>,
    logged: Option<Time>,
    /// The most of the log that its reply can be waiting for.
    awaited: u64,
    /// By what, and when the worker learnt of it.
    saved: Option<(Saver, Time)>,
    /// Known once it has come out of the worker. Of several for the player at once, it is the first.
    reply: Option<(SocketAddr, Vec<u8>)>,
    released: Option<Time>,
    sent: Option<Time>,
}

impl Tracer {
    /// Has the `endpoints` tell when datagrams arrive, for as long as somebody reads the `traces`.
    pub fn follow_readers(&mut self, traces: &Traces, endpoints: [&dyn Endpoint; 2]) {
        let (now, was_on) = (Instant::now(), self.stamped_until.is_some());
        self.stamped_until = match traces.was_read.swap(false, Relaxed) {
            true => Some(now + STAMPED_FOR),
            false => self.stamped_until.filter(|until| now < *until),
        };
        if was_on != self.stamped_until.is_some()
            && let Err(error) = endpoints.iter().try_for_each(|it| it.report_arrivals(!was_on))
        {
            tracing::warn!("cannot switch the kernel's stamps on datagrams: {error}");
        }
    }

    /// The worker is about to be given these bytes of a player or a relay.
    #[inline(always)]
    pub fn note_arrival(&mut self, bytes: &[u8], arrived: Option<BootInstant>) {
        let Range { start, end } = bytes.as_ptr_range();
        if let Some(at) = arrived {
            self.batch.push((start.addr()..end.addr(), at));
        }
    }

    /// Begins to follow what the worker has stepped since the last call, of packets read at `read`.
    pub fn take_steps<G: Game>(&mut self, worker: &mut Worker<G>, origin: BootInstant, read: Time) {
        let room = MOST_ON_THEIR_WAY - self.on_their_way.len();
        for step in worker.take_traced_steps().take(room) {
            let datagram =
                self.batch.iter().find(|(it, _)| step.packet.is_some_and(|at| it.contains(&at)));
            let arrived = datagram.map_or(read, |(_, at)| read.min(at.since(origin).into()));
            self.on_their_way.push(Progress::new(step, arrived, read));
        }
        self.batch.clear();
    }

    /// The worker has just been told of something that may have saved a step.
    #[inline]
    pub fn note_saver<G: Game>(&mut self, worker: &Worker<G>, saver: Saver, now: Time) {
        for it in
            self.on_their_way.iter_mut().filter(|it| it.logged.is_some() && it.saved.is_none())
        {
            if worker.standing_of(&it.step).is_some_and(|standing| standing.acked >= it.awaited) {
                it.saved = Some((saver, now));
            }
        }
    }

    /// A pass has ended, and its log and these `replies` are about to be sent.
    pub fn note_pass<G: Game>(
        &mut self,
        worker: &Worker<G>,
        replies: &Datagrams<PlayerAddress>,
        clock: impl Fn() -> Time,
    ) {
        let mut now = None;
        self.on_their_way.retain_mut(|it| {
            let (now, standing) = (*now.get_or_insert_with(&clock), worker.standing_of(&it.step));
            // A reply that a follower carries is not among these, and a later one would pass for it.
            let standing =
                standing.filter(|it| it.replied_to.is_none_or(|to| to.carrier.is_none()));
            standing.inspect(|standing| it.pass(now, standing, replies));
            standing.is_some() && now - it.arrived < GIVEN_UP_AFTER
        });
    }

    /// The pass's replies have been sent or bundled, beginning at `now`.
    pub fn note_sent(&mut self, port: &PlayersPort, now: Time) {
        for it in &mut self.on_their_way {
            if let Some((to, reply)) = &it.reply {
                it.released.get_or_insert(now);
                it.sent = (!port.holds(*to, reply)).then_some(now);
            }
        }
    }

    /// Hands over those whose replies have left. `sheet` must have the pass in which they did.
    pub fn publish(&mut self, sheet: &TimeSheet, traces: &Traces) {
        self.on_their_way.retain(|it| {
            let (TracedStep { session, tick, .. }, stages) = (it.step, it.stages(sheet));
            self.ended.extend(stages.map(|stages| TracedInput { session, tick, stages }));
            stages.is_none()
        });
        // A reader can lose its core with the lock in hand, and a worker must not wait for that.
        if !self.ended.is_empty()
            && let Some(mut kept) = traces.kept.try_lock()
        {
            let now = BootInstant::now();
            for input in self.ended.drain(..) {
                while kept.len() >= MOST_KEPT
                    || kept.front().is_some_and(|(at, _)| now.since(*at) > KEPT_FOR)
                {
                    kept.pop_front();
                }
                kept.push_back((now, input));
            }
        }
        self.ended.truncate(MOST_KEPT);
    }
}

impl Progress {
    fn new(step: TracedStep, arrived: Time, read: Time) -> Progress {
        Progress {
            step,
            arrived,
            read,
            passed: None,
            logged: None,
            awaited: step.log_end,
            saved: None,
            reply: None,
            released: None,
            sent: None,
        }
    }

    fn pass(&mut self, now: Time, standing: &Standing, replies: &Datagrams<PlayerAddress>) {
        let was_put_off = *self.passed.get_or_insert(now) < now;
        let Some(to) = standing.replied_to.filter(|_| self.reply.is_none()) else { return };
        if self.logged.is_none() && was_put_off {
            // Its reply shows later steps too, and waits for those.
            self.awaited = standing.log_end;
        }
        self.logged.get_or_insert(now);
        if standing.committed >= self.step.log_end
            && let Some((_, reply)) = replies.iter().find(|(its, _)| *its == to)
        {
            self.saved.get_or_insert((Saver::Peer(None), now));
            self.reply = Some((to.socket, reply.to_vec()));
        }
    }

    fn stages(&self, sheet: &TimeSheet) -> Option<Stages> {
        let (sent, (saver, learnt), released) = (self.sent?, self.saved?, self.released?);
        let (passed, logged) = (self.passed?, self.logged?);
        let saved = match saver {
            Saver::Peer(Some(arrived)) => arrived.min(learnt).max(logged),
            Saver::Peer(None) | Saver::Disk => learnt,
        };
        let us = |span: Duration| span.as_micros() as u32;
        let (wait_us, is_disk) = (us(saved - logged), saver == Saver::Disk);
        Some(Stages {
            socket_queue_us: us(self.read - self.arrived),
            pass_us: us(passed - self.read),
            thinned_us: us(logged - passed),
            follower_us: if is_disk { 0 } else { wait_us },
            disk_us: if is_disk { wait_us } else { 0 },
            ack_queue_us: us(learnt - saved),
            release_us: us(released - learnt),
            reply_bundle_us: us(sent - released),
            stalled_us: us(sheet.stalled(self.arrived..logged) + sheet.stalled(saved..sent)),
        })
    }
}
