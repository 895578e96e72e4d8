//! How many sessions this worker may lead, so that they are answered on time.
//!
//! One measure decides that: the share of its time in which it makes an input late. It needs no player,
//! so a worker that leads nothing can show that it has recovered. It counts only beside the other
//! servers', so a trouble that all share moves nothing.
//!
//! In a quiet fleet a late worker gives up all that it must at once, since that costs the takers nothing.
//! In a [noisy](ClusterView::is_noisy) one, both sides move by a step and then measure again.
//! See journal/decisions/bad-machines.md.

use std::collections::VecDeque;
use std::time::Duration;

use surefoot_game::Time;

use crate::gossip::ClusterView;
use crate::punctuality::LateShare;
use crate::status::Load;
use crate::tuning::*;

/// These count intervals. The measure is of the first, without its worst stretch of the second: one
/// stall and its backlog say nothing of the next seconds.
const JUDGED: usize = 50;
const FORGIVEN: usize = 10;
/// A worker that has led nobody must have been on time for the first, since stalls come at random. The
/// second is enough for one that leads players, or if another's players have nowhere to go.
const PROOF: usize = 70;
const SHORT_PROOF: usize = 20;
/// A worker is late alone if it is this many times as late as the others, and by this share more.
const TIMES_THE_USUAL: f32 = 2.0;
const MARGIN: f32 = 0.005;
/// The margin of one without players, and of one whose lateness may be only a burst of work.
const CLEAR_MARGIN: f32 = 0.05;
const BURST_ENDS_WITHIN: Duration = Duration::from_secs(3);
const NOISE_ENDS_WITHIN: Duration = Duration::from_secs(4);
/// In a noisy fleet, a step is one part in so many of the mean worker's load, or else one shard. Each next one is twice as large.
const STEPS: u32 = 8;
/// A worker that is late for this share of the short proof gives up all that it must at once, even in noise.
const MOSTLY: f32 = 0.55;
/// After a step down, a worker takes nothing for this long.
const RESTS_FOR: Duration = Duration::from_secs(20);
/// Once it may take shards again, it is given only its own for so long: in a noisy fleet, and in a quiet one.
const RETURN_IN_STEPS_WITHIN: Duration = Duration::from_secs(100);
const RETURN_WITHIN: Duration = Duration::from_secs(5);
/// It is on time again within this share of the others.
const RECOVERED_MARGIN: f32 = 0.001;
/// A stall's backlog can make this many times as many inputs late as the stall itself.
const BACKLOG_FACTOR: f32 = 5.0;
/// After players have left, their worker takes this long to stop slowing the rest down.
const SETTLES_WITHIN: Duration = Duration::from_millis(1_500);
/// To be late again within this, after the limit rose, shows that only players bring the trouble out.
const RELAPSE_WITHIN: Duration = Duration::from_secs(15);
const MOST_DOUBLINGS: u32 = 3;
/// A limit is not halved to less than one part in so many of the mean worker's sessions.
const LEAST_PART: u32 = 5;
/// One move takes less than this.
const MOVES_WITHIN: Duration = Duration::from_secs(2);

/// The shares of one interval in which this worker made an input late.
#[derive(Clone, Copy, Default)]
pub(crate) struct Late {
    /// Because it did not run, or its link held packets up. Fewer players would not mend that.
    pub held_up: f32,
    /// For any cause of its own.
    pub all: f32,
}

#[derive(Default)]
pub(crate) struct OnTimeLimit {
    /// The newest first.
    history: VecDeque<Late>,
    limit: Option<u32>,
    /// What came before this was the lateness of players who have left.
    judged_from: Time,
    late_since: Option<Time>,
    /// When it last had no limit, or could afford its players.
    comfortable_at: Time,
    raised_at: Option<Time>,
    relapses: u32,
    /// When the limit last fell, and for how long it is then held in a quiet fleet.
    lowered_at: Option<Time>,
    probation: Duration,
    /// How often it has fallen since the worker last had time to get its shards back.
    lowerings: u32,
    /// The shards that it leads, and when it last gained one.
    led: (u16, Time),
    /// When it last had no players too many, or was handing some over.
    unstuck_at: Time,
    /// Whether it would lower its limit, if the others were calm.
    is_held_back: bool,
    /// Whether it is later than the other servers, whatever it has done about that.
    pub is_late_alone: bool,
}

impl OnTimeLimit {
    /// Takes in an interval that lasted for `span`. A long stop counts as a short one.
    pub fn measure(&mut self, span: Duration, late: Late) {
        let intervals = (span.div_duration_f32(INTERVAL).round() as usize).clamp(1, 3);
        (0..intervals).for_each(|_| self.history.push_front(late));
        self.history.truncate(PROOF);
    }

    /// Fills in what the measure says of a worker with this `load`.
    pub fn review(
        &mut self,
        now: Time,
        load: &mut Load,
        view: &ClusterView,
        is_short_of_network: bool,
    ) {
        self.led = (load.shards, if load.shards > self.led.0 { now } else { self.led.1 });
        let most = TIMES_THE_USUAL * view.usual_lateness().share();
        self.is_late_alone = self.lasting(JUDGED, |it| it.all) > most + MARGIN;
        self.late_since = self.is_late_alone.then(|| self.late_since.unwrap_or(now));
        if load.is_over_on_time_limit() && load.sessions > 0 && !load.lacks_room {
            self.judged_from = now + SETTLES_WITHIN;
        }
        let most = most + if load.sessions > 0 { MARGIN } else { CLEAR_MARGIN };
        let is_late_now = self.mean(1) > most;
        let is_noisy = view.is_noisy();
        if is_noisy {
            self.limit.take_if(|it| *it > 0 && (load.sessions <= *it || !self.is_late_alone));
        }
        let wanted = self.wanted(now, most, load, view).filter(|_| is_late_now);
        let wanted = wanted.and_then(|it| match is_noisy && self.mean(SHORT_PROOF) <= MOSTLY {
            true => self.step_down(now, most, load, view),
            false => Some(it),
        });
        // A shortage may be everybody's, and only show here first. A link's room shows even less than a core's.
        let others_have_room = match wanted {
            Some(limit) if (limit == 0 || is_noisy) && !is_short_of_network => view.is_half_calm(),
            _ => view.is_calm(),
        };
        // A machine that has been late would be so again at the next burst, if it were left nearly full.
        let affordable = affordable(load, view);
        if self.limit.is_none()
            || now < self.judged_from
            || affordable >= load.sessions - load.sessions / 16
        {
            self.comfortable_at = now;
        }
        self.is_held_back = self.is_late_alone && !others_have_room;
        // The others need what room this worker has, and will not be calm until they get it.
        let is_needed = view.is_overloaded() || view.is_full() && !self.is_late_alone;
        // If a second server is short too, the rest may only have yet to feel it.
        let may_be_shared = is_short_of_network
            && !view.is_all_calm()
            && !self.has_been_late_for(now, BURST_ENDS_WITHIN);
        match wanted {
            _ if is_needed => _ = self.limit.take_if(|_| !is_late_now),
            Some(limit) if others_have_room && !may_be_shared => self.lower(now, limit, view),
            Some(_) => {}
            None if now - self.comfortable_at > BURST_ENDS_WITHIN => {
                self.limit = self.limit.min(Some(affordable.max(1)));
            }
            None => self.raise(now, (load.sessions, affordable), view),
        }
        (load.lateness, load.on_time_limit) = (LateShare::of(self.mean(JUDGED)), self.limit);
        load.shard_limit = is_noisy.then_some(self.proven_room(now, load, view));
        let is_recent = self.was_lowered_within(now, RESTS_FOR + RETURN_IN_STEPS_WITHIN);
        self.lowerings *= u32::from(is_recent);
        let is_returning = self.raised_at.is_some_and(|at| now - at < RETURN_WITHIN);
        load.has_shed =
            self.limit.is_some() || !is_needed && (is_returning || is_noisy && is_recent);
    }

    /// On a shared machine, stalls and a late link grow with the load too, so a few players fewer may mend them.
    fn step_down(&self, now: Time, most: f32, load: &Load, view: &ClusterView) -> Option<u32> {
        // Every such machine has bad seconds.
        let goes_on =
            self.has_been_late_for(now, NOISE_ENDS_WITHIN) && self.mean(SHORT_PROOF) > most;
        let step = (view.mean_sessions() / STEPS).max(1) << self.lowerings.min(MOST_DOUBLINGS);
        match () {
            _ if !goes_on => None,
            _ if load.shards <= 1 => Some(0),
            _ => Some(load.sessions.saturating_sub(step)),
        }
    }

    fn has_been_late_for(&self, now: Time, span: Duration) -> bool {
        self.late_since.is_some_and(|since| now - since > span)
    }

    /// The most shards that it may be given: a step more, if it has been among the better half with those that it has.
    fn proven_room(&self, now: Time, load: &Load, view: &ClusterView) -> u16 {
        let step = 1 + view.shards() / (STEPS as usize * view.fit().len().max(1)) as u16;
        let most = view.lateness_of(1, 2).share() + RECOVERED_MARGIN;
        match () {
            _ if self.mean(JUDGED) > most || self.was_lowered_within(now, RESTS_FOR) => 0,
            _ if now - self.led.1 < INTERVAL * JUDGED as u32 => load.shard_limit.unwrap_or(0),
            _ => load.shards.saturating_add(step),
        }
    }

    fn was_lowered_within(&self, now: Time, span: Duration) -> bool {
        self.lowered_at.is_some_and(|at| now - at < span)
    }

    /// The limit that would mend its lateness, if it has over the `most` that it may have.
    fn wanted(&self, now: Time, most: f32, load: &Load, view: &ClusterView) -> Option<u32> {
        let fresh = (now - self.judged_from).div_duration_f32(INTERVAL) as usize;
        let (all, held_up) =
            (self.lasting(fresh, |it| it.all), self.lasting(fresh, |it| it.held_up));
        if held_up > most && (self.limit.is_some() || BACKLOG_FACTOR * held_up >= all) {
            return Some(0);
        }
        let has_lasted = self.has_been_late_for(now, BURST_ENDS_WITHIN);
        let half = load.sessions / 2;
        let can_halve = load.shards > 1 && half >= view.mean_sessions() / LEAST_PART;
        (all > most + if has_lasted { 0.0 } else { CLEAR_MARGIN }).then_some(if can_halve {
            half
        } else {
            0
        })
    }

    fn raise(&mut self, now: Time, (sessions, affordable): (u32, u32), view: &ClusterView) {
        let probation = if view.is_noisy() { RESTS_FOR } else { self.probation };
        let Some(limit) = self.limit.filter(|_| !self.was_lowered_within(now, probation)) else {
            return;
        };
        let is_awaited = view.alive().any(|(peer, it)| it.lacks_room && peer != view.me());
        let proof = if limit > 0 || is_awaited { SHORT_PROOF } else { PROOF };
        // Busy time understates what a slow machine lacks, so a little to spare is no sign of recovery.
        let has_recovered = affordable >= view.mean_sessions() - view.mean_sessions() / 8;
        let has_much_room = affordable > limit.max(sessions + sessions / 2);
        let is_on_time = self.mean(proof) <= view.usual_lateness().share() + RECOVERED_MARGIN;
        // Players who have just come or gone do not show in its busy time yet.
        let is_measured =
            now - self.led.1 >= SETTLES_WITHIN && !self.was_lowered_within(now, SETTLES_WITHIN);
        if is_on_time && is_measured && (has_recovered && affordable > 0 || has_much_room) {
            self.limit = (!has_recovered).then_some(affordable);
            self.raised_at = Some(now);
        }
    }

    /// Returns whether it has players too many, and nobody has taken any for a while.
    pub fn lacks_room(&mut self, now: Time, load: &Load, is_handing_over: bool) -> bool {
        let has_too_many = self.is_held_back || load.is_over_on_time_limit();
        if is_handing_over || !has_too_many || load.sessions == 0 {
            self.unstuck_at = now;
        }
        now - self.unstuck_at > MOVES_WITHIN
    }

    fn lower(&mut self, now: Time, limit: u32, view: &ClusterView) {
        if self.limit.map_or(2 * limited(view) >= view.alive().count(), |old| old <= limit) {
            return;
        }
        if self.raised_at.take().is_some_and(|at| now - at < RELAPSE_WITHIN) {
            self.probation = RELAPSE_PROBATION * (1 << self.relapses.min(MOST_DOUBLINGS));
            self.relapses += 1;
        } else if self.limit.is_none() {
            (self.probation, self.relapses) = (Duration::ZERO, 0);
        }
        self.lowerings += 1;
        (self.limit, self.lowered_at) = (Some(limit), Some(now));
        self.judged_from = now + SETTLES_WITHIN;
    }

    fn mean(&self, intervals: usize) -> f32 {
        self.history.iter().take(intervals).map(|it| it.all).sum::<f32>() / intervals as f32
    }

    /// The measure, of the latest `intervals` alone.
    fn lasting(&self, intervals: usize, of: fn(&Late) -> f32) -> f32 {
        let shares = Vec::from_iter(self.history.iter().take(intervals.min(JUDGED)).map(of));
        let sum = |shares: &[f32]| shares.iter().sum::<f32>();
        let worst = shares.windows(FORGIVEN).map(sum).reduce(f32::max);
        worst.map_or(0.0, |worst| (sum(&shares) - worst) / JUDGED as f32)
    }
}

fn limited(view: &ClusterView) -> usize {
    view.alive().filter(|(_, it)| it.on_time_limit.is_some()).count()
}

/// How many sessions would make it as busy as the others, or comfortably so. Its fixed costs count
/// as its sessions', so this errs low, and rises as they come. Without any, it takes them to cost
/// double, or more if it is busy for one that only follows.
fn affordable(load: &Load, view: &ClusterView) -> u32 {
    let others = || view.fit_elsewhere().map(|(_, it)| u32::from(it.busy_percent));
    let usual = (others().sum::<u32>() / others().count().max(1) as u32).max(1);
    let (wanted, busy) = (usual.max(COMFORTABLE_PERCENT), u32::from(load.busy_percent));
    match load.sessions {
        0 => (view.mean_sessions() + 1) * wanted.saturating_sub(busy) / (2 * usual).max(4 * busy),
        sessions => sessions * wanted / busy.max(1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::{Incarnation, Peer, ServerId, WorkerId};
    use crate::status::Condition;

    /// A worker beside three that are half busy with 100 sessions each. Its players go as soon as it says.
    /// The function makes the last of the three unlike the others.
    struct Rig(OnTimeLimit, Load, Time, fn(&mut Load));

    const WELL: Late = Late { held_up: 0.0, all: 0.0 };
    const STOPPED: Late = Late { held_up: 1.0, all: 1.0 };
    const BEHIND: Late = Late { held_up: 0.0, all: 0.6 };

    fn load() -> Load {
        let (condition, sessions, shards, busy_percent) = (Condition::Fit, 100, 8, 50);
        Load { condition, sessions, shards, busy_percent, calm: true, ..Load::default() }
    }

    impl Rig {
        fn new() -> Rig {
            Rig(OnTimeLimit::default(), load(), Time(0), |_| {})
        }

        /// Returns the limit after so many intervals, in which the others are late for `usual` of their time.
        fn run(&mut self, intervals: u32, usual: f32, late: impl Fn(u32) -> Late) -> Option<u32> {
            let view = ClusterView::in_use(&[0, 1, 2, 3].map(|server| {
                let worker = WorkerId { server: ServerId(server), index: 0 };
                let mut load = Load { lateness: LateShare::of(usual), ..load() };
                (server == 3).then(|| self.3(&mut load));
                (Peer { worker, incarnation: Incarnation(1) }, load)
            }));
            for nth in 0..intervals {
                self.2 += INTERVAL;
                self.0.measure(INTERVAL, late(nth));
                self.0.review(self.2, &mut self.1, &view, false);
                // In a noisy fleet a limit ends once it is met, and the players do not come straight back.
                let most = if view.is_noisy() { self.1.sessions } else { 100 };
                self.1.sessions = self.1.on_time_limit.unwrap_or(most).min(most);
            }
            self.1.on_time_limit
        }
    }

    #[test]
    fn one_long_stop_moves_nothing_and_stops_that_go_on_move_all() {
        let mut rig = Rig::new();
        rig.0.measure(50 * INTERVAL, STOPPED);
        assert_eq!(rig.run(100, 0.0, |nth| if nth < 6 { BEHIND } else { WELL }), None);
        assert_eq!(rig.run(12, 0.0, |_| STOPPED), Some(0));
    }

    #[test]
    fn among_noisy_machines_only_one_that_is_far_later_loses_its_players() {
        let late = |share| move |_| Late { held_up: share, all: share };
        let sessions = |intervals, share| {
            let mut rig = Rig::new();
            rig.run(intervals, 0.05, late(share));
            rig.1.sessions
        };
        assert_eq!([0.08, 0.15].map(|it| sessions(400, it)), [100, 0]);
        assert_eq!([60, 80].map(|it| sessions(it, 0.3)), [100, 88], "it waits, and gives a step");
        assert_eq!([120, 160].map(|it| sessions(it, 0.3)), [64, 16], "each step is twice the last");
        let mut rig = Rig::new();
        assert_eq!([rig.run(20, 0.05, |_| STOPPED), rig.run(180, 0.05, |_| WELL)], [Some(0); 2]);
    }

    #[test]
    #[should_panic(expected = "bad-machines-stay")]
    fn among_noisy_machines_one_that_is_far_later_loses_most_players_within_ten_seconds() {
        let kept = |usual| {
            let (mut rig, intervals) = (Rig::new(), 10_000 / INTERVAL.as_millis() as u32);
            rig.run(intervals, usual, |_| Late { held_up: 0.3, all: 0.3 });
            rig.1.sessions
        };
        assert_eq!(kept(0.0), 0);
        let kept = kept(0.005);
        assert!(kept < 50, "bad-machines-stay: it keeps {kept} of 100");
    }

    #[test]
    #[should_panic(expected = "bad-machine-regains-shards")]
    fn among_noisy_machines_one_that_was_emptied_gets_players_only_in_steps_however_long_it_waits()
    {
        let mut rig = Rig::new();
        rig.run(20, 0.05, |_| STOPPED);
        assert!(rig.1.has_shed && rig.1.sessions == 0);
        rig.run(1_300, 0.05, |_| WELL);
        assert!(rig.1.has_shed, "bad-machine-regains-shards: it has proven nothing with players");
    }

    #[test]
    fn among_noisy_machines_one_that_is_mostly_behind_gives_half_at_once() {
        let mut rig = Rig::new();
        rig.run(30, 0.05, |_| BEHIND);
        assert_eq!(rig.1.sessions, 50);
    }

    #[test]
    fn among_noisy_machines_only_the_better_half_takes_shards_and_a_step_at_a_time() {
        let (mut rig, late) = (Rig::new(), |all| move |_| Late { held_up: 0.0, all });
        let mut room = |shards, intervals, usual, share| {
            rig.1.shards = shards;
            rig.run(intervals, usual, late(share));
            rig.1.shard_limit
        };
        assert_eq!([room(8, 60, 0.0, 0.0), room(8, 60, 0.05, 0.07)], [None, Some(0)]);
        assert_eq!(room(8, 60, 0.05, 0.04), Some(10));
        assert_eq!([room(10, 40, 0.05, 0.04), room(10, 20, 0.05, 0.04)], [Some(10), Some(12)]);
        assert_eq!([room(10, 70, 0.05, 0.5), room(9, 150, 0.05, 0.0)], [Some(0); 2]);
        assert_eq!(room(9, 60, 0.05, 0.0), Some(11));
    }

    #[test]
    fn a_worker_that_is_behind_keeps_all_while_a_third_of_the_others_are_short_too() {
        let mut rig = Rig(OnTimeLimit::default(), load(), Time(0), |it| it.calm = false);
        assert_eq!(rig.run(200, 0.0, |_| BEHIND), None);
    }

    #[test]
    fn a_worker_that_is_stopped_keeps_all_while_most_of_the_others_are_short_too() {
        let limit_beside = |short: u16| {
            let view = ClusterView::in_use(&[0, 1, 2, 3].map(|server| {
                let worker = WorkerId { server: ServerId(server), index: 0 };
                let load = Load { calm: server + short < 4, ..load() };
                (Peer { worker, incarnation: Incarnation(1) }, load)
            }));
            let (mut limit, mut load) = (OnTimeLimit::default(), load());
            for nth in 1..=100 {
                limit.measure(INTERVAL, STOPPED);
                limit.review(Time(0) + INTERVAL * nth, &mut load, &view, false);
            }
            load.on_time_limit
        };
        assert_eq!([1, 2].map(limit_beside), [Some(0), None]);
    }

    #[test]
    fn a_worker_that_has_recovered_is_held_back_by_nothing_once_the_others_are_full() {
        for (usual, late) in [(0.0, BEHIND), (0.05, STOPPED)] {
            let (mut limit, mut load) =
                (OnTimeLimit::default(), Load { busy_percent: 66, ..load() });
            for nth in 1..=100 {
                let (is_full, lateness) = (nth > 20, LateShare::of(usual));
                let busy_percent = if is_full { 99 } else { 50 };
                let view = ClusterView::in_use(&[0, 1, 2].map(|server| {
                    let worker = WorkerId { server: ServerId(server), index: 0 };
                    let load = Load { calm: !is_full, busy_percent, lateness, ..self::load() };
                    (Peer { worker, incarnation: Incarnation(1) }, load)
                }));
                limit.measure(INTERVAL, if is_full { WELL } else { late });
                limit.review(Time(0) + INTERVAL * nth, &mut load, &view, false);
                assert!(nth != 20 || load.has_shed);
                load.sessions = load.sessions.min(load.on_time_limit.unwrap_or(u32::MAX));
            }
            assert_eq!((load.on_time_limit, load.has_shed), (None, false));
        }
    }

    #[test]
    fn one_punctual_worker_does_not_make_the_usual_one_late() {
        let mut rig = Rig(OnTimeLimit::default(), load(), Time(0), |it| it.lateness.0 = 0);
        rig.run(200, 0.3, |_| Late { held_up: 0.3, all: 0.3 });
        assert_eq!(rig.1.sessions, 100);
    }

    #[test]
    fn a_worker_that_is_behind_keeps_the_half_that_it_can_serve_until_it_has_time_for_more() {
        let mut rig = Rig::new();
        rig.1.busy_percent = 66;
        assert_eq!(rig.run(20, 0.0, |_| BEHIND), Some(50));
        assert_eq!(rig.run(600, 0.0, |_| WELL), Some(50));
        rig.1.busy_percent = 50;
        assert_eq!(rig.run(50, 0.0, |_| WELL), Some(50));
        rig.1.busy_percent = 81;
        assert_eq!(rig.run(31, 0.0, |_| WELL), Some(40));
        rig.1.busy_percent = 25;
        assert_eq!(rig.run(1, 0.0, |_| WELL), None);
        assert_eq!(Rig::new().run(90, 0.0, |_| BEHIND), Some(0));
    }

    #[test]
    fn a_limit_does_not_rise_for_the_sessions_that_have_just_come() {
        let mut rig = Rig::new();
        rig.1.busy_percent = 66;
        assert_eq!([rig.run(20, 0.0, |_| BEHIND), rig.run(100, 0.0, |_| WELL)], [Some(50); 2]);
        (rig.1.shards, rig.1.busy_percent) = (9, 25);
        assert_eq!([rig.run(10, 0.0, |_| WELL), rig.run(10, 0.0, |_| WELL)], [Some(50), None]);
    }

    #[test]
    fn a_worker_without_players_comes_back_and_waits_a_minute_after_a_relapse() {
        let mut rig = Rig::new();
        for (away, back) in [(60, 15), (590, 20)] {
            assert_eq!(rig.run(15, 0.0, |_| STOPPED), Some(0));
            rig.1.busy_percent = 10;
            assert_eq!(rig.run(away, 0.0, |_| WELL), Some(0));
            assert_eq!(rig.run(back, 0.0, |_| WELL), None);
        }
    }
}
