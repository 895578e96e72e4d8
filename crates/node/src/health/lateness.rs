//! Which of this worker's inputs are answered late, and why.
//!
//! An input is on time if its reply leaves within 20 ms of when it reached the worker's machine. No
//! packet says when that was, and a client's word would count its own link too. But inputs come at an
//! even rate, so the worker knows it from when its queue was last empty and how many it has read since.
//! Nothing that a client sends can therefore make an input seem late.
//! See journal/decisions/seeing-lateness.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use enum_map::EnumMap;
use surefoot_game::{TICK, Time};

use crate::counters::{Count, Counters, Dropped};
use crate::map::ServerId;
use crate::punctuality::{LateCause, Punctuality};
use crate::status::ServerFilter;

/// Promise T1.
const DEADLINE: Duration = Duration::from_millis(20);
/// A worker's loop runs at least this often, so a longer sleep was not of its choosing.
const LONGEST_SLEEP: Duration = Duration::from_millis(6);
/// The echo of the log comes within a round trip and the naps at both ends.
const ECHO_SLACK: Duration = Duration::from_millis(4);
/// A silence in which so many inputs should have come is no chance.
const MISSED_INPUTS: f64 = 8.0;
/// What a link has held up comes in a burst, of which the peers' datagrams may be the first.
const BURST: Duration = Duration::from_millis(2);
/// A stall or a silence that has taken so much of the last [`MEMORY`] explains a late input.
const NOTICEABLE: Duration = Duration::from_millis(7);
/// About as long as the backlog of a stall takes to drain.
const MEMORY: Duration = Duration::from_millis(100);
/// A handover pauses its players for less than the first. An heir is over its extra work within the second.
const FAILOVER: Duration = Duration::from_millis(150);
const REPLAYS_WITHIN: Duration = Duration::from_secs(2);
/// The share that is published is of this many periods, the present one among them.
const PERIODS: usize = 10;
const PERIOD: Duration = Duration::from_millis(500);

/// What one pass did and found.
#[derive(Clone, Copy, Default)]
pub(crate) struct PassFacts {
    /// The time since the pass before, and how much of it the worker wanted a core, and lacked one.
    pub gap: Duration,
    pub worked: Duration,
    pub preempted: Duration,
    /// Whether players' packets are left in the queue.
    pub backlogged: bool,
    pub replies: u32,
    /// Whether it answers only every second input, to get through its queue.
    pub skips_replies: bool,
    /// How long ago an echo last came from another failure domain.
    pub isolation: Duration,
    /// How long replies have been waiting for this worker's disk.
    pub disk_delay: Duration,
}

/// What changes only once an interval.
#[derive(Clone, Copy)]
pub(crate) struct Circumstances {
    pub sessions: u32,
    /// The least round trip to another failure domain, and how much of that is spent in queues.
    pub round_trip: Duration,
    pub link_delay: Duration,
    /// Whether each shard has several followers, which answer at once. The silence of one, or of those that
    /// wait for their disks, says nothing of this worker's link.
    pub trusts_echoes: bool,
    /// The shares of inputs that clients are told to hold back for 0, 1, 2 and 3 ticks.
    pub held_back: [f32; 4],
    /// The share of its players' time that the worker serves.
    pub playing_share: f32,
    /// Whether it asks for either because its links are full.
    pub is_short_of_network: bool,
}

impl Default for Circumstances {
    fn default() -> Self {
        Circumstances {
            sessions: 0,
            round_trip: Duration::ZERO,
            link_delay: Duration::ZERO,
            trusts_echoes: true,
            held_back: [1.0, 0.0, 0.0, 0.0],
            playing_share: 1.0,
            is_short_of_network: false,
        }
    }
}

/// [`Circumstances::held_back`], for equal groups of clients that each send once in so many ticks.
pub(crate) fn held_back(paces: impl ExactSizeIterator<Item = u8>) -> [f32; 4] {
    let (groups, mut shares) = (paces.len() as f32, [0.0; 4]);
    for pace in paces {
        let share = 1.0 / (groups * f32::from(pace));
        shares.iter_mut().take(pace.into()).for_each(|it| *it += share);
    }
    shares
}

/// The inputs that one pass read, until their deadline has passed.
#[derive(Default)]
struct Intake {
    /// They reached the machine evenly between these moments.
    first_at: Time,
    last_at: Time,
    read_at: Time,
    inputs: u64,
    replies: u32,
    skips_replies: bool,
    released: u32,
    released_at: Time,
    /// How many of the replies were on time.
    on_time: f32,
}

/// So many inputs, and those of them that were late.
#[derive(Clone, Copy, Default)]
struct Tally {
    all: f64,
    late: EnumMap<LateCause, f64>,
}

#[derive(Default)]
pub(crate) struct Lateness {
    circumstances: Circumstances,
    /// The circumstances' delays as they were last told, before the lesser of two was taken.
    told_delays: (Duration, Duration),
    /// Oldest first.
    intakes: VecDeque<Intake>,
    /// Every input that reached the machine before this has been read.
    read_until: Time,
    /// The last pass that read an input, and the last of all.
    input_at: Time,
    passed_at: Time,
    /// The inputs since the last reply, and the replies that left in the pass that made them.
    unanswered: u64,
    released_at_once: u32,
    /// Whether a shard has refused inputs in this pass because its log is not being committed.
    is_stuck: bool,
    /// The counts of inputs and of refused packets, at the last pass.
    counted: (u64, u64),
    /// Since when the log has been sent with no echo from anybody, and when that was last overdue.
    unechoed_since: Option<Time>,
    silent_at: Option<Time>,
    /// Sums of time that fade over [`MEMORY`].
    stalled: f32,
    silent: f32,
    /// The newest first.
    periods: [Tally; PERIODS],
    period_began: Time,
    total: Tally,
    /// The total when [`Lateness::take_own_share`] was last called.
    taken: Tally,
    /// The longest recent pause of a shard that this worker took over, and when that ended.
    takeover: (Duration, Time),
    /// When this worker last took a shard over from each server that was lost.
    failovers: BTreeMap<ServerId, Time>,
}

impl Lateness {
    /// Notes replies that leave now, and were made at `made_at`.
    #[inline]
    pub fn release(&mut self, now: Time, made_at: Time, replies: u32) {
        if made_at > self.passed_at {
            self.released_at_once += replies;
        } else if now - made_at <= DEADLINE
            && let Some(intake) =
                self.intakes.iter_mut().rev().take_while(|it| it.read_at >= made_at).last()
        {
            intake.release(now, replies, &self.circumstances);
        }
    }

    /// This worker now leads a shard whose players have had no leader for `pause`. Their inputs of that
    /// time are not counted, since they say nothing of this worker.
    pub fn note_takeover(&mut self, now: Time, pause: Duration, lost_leader: Option<ServerId>) {
        self.takeover = (pause.max(self.takeover_pause(now)), now);
        self.failovers.extend(lost_leader.map(|it| (it, now)));
    }

    /// The lost leaders of the last seconds.
    pub fn lost_leaders(&self, now: Time) -> ServerFilter {
        let recent = self.failovers.iter().filter(|(_, at)| now - **at < PERIOD * PERIODS as u32);
        recent.map(|(server, _)| *server).collect()
    }

    /// The longest such pause of the last seconds.
    pub fn takeover_pause(&self, now: Time) -> Duration {
        let (pause, ended_at) = self.takeover;
        if now - ended_at < PERIOD * PERIODS as u32 { pause } else { Duration::ZERO }
    }

    /// A shard takes no input until its followers have caught up.
    pub fn note_stuck_shard(&mut self) {
        self.is_stuck = true;
    }

    /// The queue has been emptied unread. Its inputs will come again, too late.
    #[cold]
    pub fn note_discard(&mut self) {
        let unread = self.passed_at - std::mem::replace(&mut self.read_until, self.passed_at);
        let lost = self.inputs_in(unread);
        let cause = self.own_trouble().unwrap_or(LateCause::Behind);
        self.count(lost, lost, cause);
    }

    pub fn end_pass(&mut self, now: Time, pass: &PassFacts, counters: &Counters) {
        let counted = (counters.counts[Count::Inputs], counters.dropped[Dropped::Uncommitted]);
        let (inputs, refused) = (counted.0 - self.counted.0, counted.1 - self.counted.1);
        (self.counted, self.passed_at) = (counted, now);
        self.note_troubles(now, pass, inputs);
        self.read(now, pass, inputs);
        while let Some(intake) = self.intakes.pop_front_if(|it| now - it.read_at > DEADLINE) {
            self.judge(now, &intake, pass);
        }
        if std::mem::take(&mut self.is_stuck) && refused > 0 {
            // A client can send any number of packets, but makes only one input a tick.
            let refused = (refused as f64).min(self.inputs_in(pass.gap).ceil());
            self.count(refused, refused, self.own_trouble().unwrap_or(slow_commit(pass)));
        }
    }

    /// Returns the share of the last seconds, and brings the totals among the `counters` up to date.
    pub fn end_interval(
        &mut self,
        now: Time,
        circumstances: Circumstances,
        counters: &mut Counters,
    ) -> Punctuality {
        // After a stall of this worker, every echo has waited in its socket.
        let told = (circumstances.round_trip, circumstances.link_delay);
        let before = std::mem::replace(&mut self.told_delays, told);
        let (round_trip, link_delay) = (told.0.min(before.0), told.1.min(before.1));
        self.circumstances = Circumstances { round_trip, link_delay, ..circumstances };

        let mut recent = Tally::default();
        for period in &self.periods {
            recent.all += period.all;
            period.late.iter().for_each(|(cause, late)| recent.late[cause] += late);
        }
        if now - self.period_began >= PERIOD {
            self.periods.rotate_right(1);
            (self.periods[0], self.period_began) = (Tally::default(), now);
        }
        counters.late_inputs = self.total.late.map(|_, late| late as u64);
        counters.due_inputs = self.total.all as u64;
        Punctuality::of_counts(&recent.late, recent.all)
    }

    /// The share of the inputs since the last call that would have been on time at a better worker. Those that
    /// wait for an heir's replays are left out, and so are those on a link that is only long.
    pub fn take_own_share(&mut self, now: Time) -> f32 {
        let (before, total) = (std::mem::replace(&mut self.taken, self.total), self.total);
        let late = |cause| total.late[cause] - before.late[cause];
        let is_short = f64::from(u8::from(self.circumstances.is_short_of_network));
        let own =
            late(LateCause::Stalled) + late(LateCause::Behind) + is_short * late(LateCause::Link);
        let is_heir = self.takeover.0 > FAILOVER && now - self.takeover.1 < REPLAYS_WITHIN;
        if is_heir { 0.0 } else { (own / (total.all - before.all).max(1.0)) as f32 }
    }

    fn note_troubles(&mut self, now: Time, pass: &PassFacts, inputs: u64) {
        let slept = Some(pass.gap.saturating_sub(pass.worked)).filter(|it| *it > LONGEST_SLEEP);
        let stalled = pass.preempted + slept.unwrap_or_default();
        let ran = pass.gap.saturating_sub(stalled);
        let kept = (1.0 - ran.div_duration_f32(MEMORY)).max(0.0);
        self.stalled = self.stalled * kept + stalled.as_secs_f32();

        let overdue = self.circumstances.round_trip + ECHO_SLACK;
        self.unechoed_since.take_if(|since| pass.isolation < now - *since);
        let quiet = if inputs > 0 { Duration::ZERO } else { now - self.input_at };
        let are_players_silent = quiet > ECHO_SLACK && self.inputs_in(quiet) > MISSED_INPUTS;
        if (self.circumstances.trusts_echoes || are_players_silent)
            && self.unechoed_since.is_some_and(|since| now - since > overdue)
        {
            // The queue was empty only because the link let nothing through.
            if self.silent_at.is_none() {
                self.read_until = self
                    .read_until
                    .min(self.input_at)
                    .max(Time(now.0.saturating_sub((overdue + TICK).as_nanos() as u64)));
            }
            self.silent_at = Some(now);
            self.silent = (self.silent + ran.as_secs_f32()).min(MEMORY.as_secs_f32());
        } else {
            self.silent_at.take_if(|at| now - *at > BURST);
            self.silent *= kept;
        }
        if pass.replies > 0 {
            self.unechoed_since.get_or_insert(now);
        }
    }

    fn read(&mut self, now: Time, pass: &PassFacts, inputs: u64) {
        let first_at = self.read_until;
        let rate = self.inputs_in(Duration::from_secs(1));
        self.read_until = match (pass.backlogged || self.silent_at.is_some()) && rate > 0.0 {
            true => now.min(first_at + Duration::from_secs_f64(inputs as f64 / rate)),
            false => now,
        };
        if inputs > 0 {
            (self.unanswered, self.input_at) = (self.unanswered + inputs, now);
        }
        let released = std::mem::take(&mut self.released_at_once);
        if pass.replies > 0 && self.unanswered > 0 {
            let mut intake = Intake {
                first_at,
                last_at: self.read_until,
                read_at: now,
                inputs: std::mem::take(&mut self.unanswered),
                replies: pass.replies,
                skips_replies: pass.skips_replies,
                ..Intake::default()
            };
            intake.release(now, released, &self.circumstances);
            self.intakes.push_back(intake);
        }
    }

    fn judge(&mut self, now: Time, intake: &Intake, pass: &PassFacts) {
        let Circumstances { playing_share, held_back, is_short_of_network, .. } =
            self.circumstances;
        let on_time = intake.inputs as f64 * f64::from(intake.on_time) / f64::from(intake.replies);
        // The inputs that players had no time to make are late too.
        let due = intake.inputs as f64 / f64::from(playing_share);
        let has_left = intake.released >= intake.replies;
        let held = if has_left { intake.released_at } else { now } - intake.read_at;
        // An ack that comes during a pass waits for its end, which is no fault of the follower or the link.
        let unread = pass.worked.min(held);
        let trouble = self.own_trouble().filter(|it| *it != LateCause::Link || unread < ECHO_SLACK);
        let cause = trouble.unwrap_or(match held_back[0] < 1.0 {
            true if is_short_of_network => LateCause::Link,
            true => LateCause::Behind,
            false if intake.read_at - intake.first_at + unread > held - unread => LateCause::Behind,
            false => slow_commit(pass),
        });
        self.count(due, (due - on_time).max(0.0), cause);
    }

    /// What holds up this worker's queue and its commits alike, if anything does.
    fn own_trouble(&self) -> Option<LateCause> {
        let Circumstances { round_trip, trusts_echoes, .. } = self.circumstances;
        let is_link_slow = trusts_echoes && round_trip >= NOTICEABLE;
        let silent = if is_link_slow { round_trip.as_secs_f32() } else { 0.0 }.max(self.silent);
        let cause = if self.stalled >= silent { LateCause::Stalled } else { LateCause::Link };
        // A silence shows only once the echoes are overdue.
        let is_noticeable = self.stalled >= NOTICEABLE.as_secs_f32()
            || silent >= (NOTICEABLE - ECHO_SLACK).as_secs_f32();
        is_noticeable.then_some(cause)
    }

    fn inputs_in(&self, time: Duration) -> f64 {
        let Circumstances { sessions, playing_share, .. } = self.circumstances;
        f64::from(sessions) * f64::from(playing_share) * time.div_duration_f64(TICK)
    }

    fn count(&mut self, due: f64, late: f64, cause: LateCause) {
        for tally in [&mut self.periods[0], &mut self.total] {
            tally.all += due;
            tally.late[cause] += late;
        }
    }
}

fn slow_commit(pass: &PassFacts) -> LateCause {
    if pass.disk_delay >= NOTICEABLE { LateCause::Disk } else { LateCause::Followers }
}

impl Intake {
    #[inline]
    fn release(&mut self, now: Time, replies: u32, circumstances: &Circumstances) {
        (self.released, self.released_at) = (self.released + replies, now);
        let longest = now - self.first_at + circumstances.link_delay;
        let is_prompt = circumstances.held_back[0] == 1.0;
        if longest <= DEADLINE && is_prompt && !self.skips_replies {
            self.on_time += replies as f32;
            return;
        }
        let spread = (self.last_at - self.first_at).max(Duration::from_micros(1));
        let held_back = match is_prompt && self.skips_replies {
            true => [0.5, 0.5, 0.0, 0.0],
            false => circumstances.held_back,
        };
        for (ticks, share) in (0..).zip(held_back) {
            let late = (longest + TICK * ticks).saturating_sub(DEADLINE).div_duration_f32(spread);
            self.on_time += replies as f32 * share * (1.0 - late.min(1.0));
        }
    }
}
