//! The meter of a steady player: one who is honest, on a clean link, and far from any excuse
//! of its own. Nearly all of a [`Meter`]'s questions about its inputs have known answers.

use surefoot_client::Steady;
use surefoot_game::{SessionId, Tick, Time};
use surefoot_node::trace::is_traced;

use super::{DISTURBING_NS, Meter, ON_TIME_NS, Pending, RECOVERY_JUDGED_FOR, Wound};
use crate::NEVER;
use crate::player::served::Served;
use crate::stage::{Books, overlapping};
use crate::tally::{Tally, grown_to, second_of};

/// Stands in for a [`Meter`], from [`Meter::steady`] until [`Meter::end_steady`].
pub(crate) struct SteadyMeter {
    pub population: u32,
    idle_between_frames_ns: u32,
    progress_at: Time,
    /// The last fault that hit the player, and until when its inputs count towards the recovery from that.
    recovery: (usize, Time),
    /// Its inputs are timed from then on.
    healthy_from: Time,
    pub served: Served,
    /// By the lowest bits of their ticks.
    waiting: [Waiting; Steady::MOST_WAITING],
}

/// A [`Pending`] input, in a third of the room.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waiting {
    pub scheduled: Time,
    sent_after_ns: u32,
    wants_reply: bool,
}

impl Waiting {
    #[inline]
    pub fn sent(&self) -> Time {
        Time(self.scheduled.0 + u64::from(self.sent_after_ns))
    }

    #[inline]
    fn pending(&self, tick: Tick, answered: Time) -> Pending {
        let (Waiting { scheduled, wants_reply, .. }, sent) = (*self, self.sent());
        Pending { tick, scheduled, sent, exits: sent, answered, wants_reply }
    }
}

impl Meter {
    /// For a lean player.
    pub fn steady(&self, books: &Books) -> Option<SteadyMeter> {
        let progress_at =
            self.progress_at.filter(|_| self.pending.len() <= Steady::MOST_WAITING)?;
        let from = self.pending.front().map_or(progress_at, |it| it.scheduled.min(progress_at));
        let lately = Time(from.nanos_since(RECOVERY_JUDGED_FOR.into()));
        let is_open = |wound: Wound| wound.stalled || from < wound.at;
        let healed_at = self.wound.map_or(Time(0), |wound| wound.until);
        if self.is_excused(from, NEVER)
            || self.wound.is_some_and(is_open)
            || books.throttles(lately, NEVER).next().is_some()
            || overlapping(&books.strikes, from.max(healed_at), NEVER)
                .any(|it| self.is_victim_of(it))
        {
            return None;
        }
        let mut steady = SteadyMeter {
            population: self.it.population as u32,
            idle_between_frames_ns: self.it.idle_between_frames.as_nanos().try_into().ok()?,
            progress_at,
            recovery: (self.wound.filter(|wound| wound.is_victim))
                .map_or((0, Time(0)), |wound| (wound.fault, wound.recovery().end)),
            healthy_from: healed_at.max(books.measure_from),
            served: self.served.clone(),
            waiting: Default::default(),
        };
        for input in &self.pending {
            u32::try_from(input.sent.nanos_since(input.scheduled)).ok()?;
            steady.made(input.tick, input.scheduled, input.sent, input.wants_reply);
        }
        Some(steady)
    }

    /// Catches up with `steady`, which waits for the inputs of `ticks`.
    pub fn end_steady(&mut self, steady: SteadyMeter, ticks: impl Iterator<Item = Tick>) {
        self.pending.clear();
        self.pending.extend(ticks.map(|tick| steady.waiting(tick).pending(tick, NEVER)));
        (self.progress_at, self.served) = (Some(steady.progress_at), steady.served);
    }
}

impl SteadyMeter {
    /// The input for a tick that is unconfirmed.
    #[inline]
    pub fn waiting(&self, tick: Tick) -> &Waiting {
        &self.waiting[tick.0 as usize % Steady::MOST_WAITING]
    }

    /// See [`Meter::made`]. The input is less than 4 s late.
    #[inline]
    pub fn made(&mut self, tick: Tick, scheduled: Time, now: Time, wants_reply: bool) {
        let sent_after_ns = now.nanos_since(scheduled) as u32;
        self.waiting[tick.0 as usize % Steady::MOST_WAITING] =
            Waiting { scheduled, sent_after_ns, wants_reply };
    }

    /// Whether a state would end no pause worth the name.
    #[inline]
    pub fn can_hear(&self, now: Time) -> bool {
        now.nanos_since(self.progress_at) <= DISTURBING_NS
    }

    /// Such a state has applied the inputs after `confirmed`, up to `tick`.
    #[inline(always)]
    pub fn heard(
        &mut self,
        now: Time,
        session: SessionId,
        (confirmed, tick): (Tick, Tick),
        books: &mut Books,
    ) {
        let Tally { populations, seconds, faults, sample, .. } = &mut books.tally;
        let (players, mut timed) = (&mut populations[self.population as usize], false);
        let horizon = books.strikes.last().map_or(Time(0), |strike| strike.horizon);
        for tick in (confirmed.0 + 1..tick.0 + 1).map(Tick) {
            let input = self.waiting(tick).pending(tick, now);
            let second = grown_to(seconds, second_of(input.scheduled));
            self.served.applied += 1;
            players.inputs_scheduled += 1;
            players.inputs_applied += 1;
            second.inputs_scheduled += 1;
            second.inputs_applied += 1;
            timed = input.scheduled >= self.healthy_from;
            if timed {
                players.clean.replies_due += u64::from(input.wants_reply);
                input.count(input.latency_ns(), players, second, &mut self.served);
                if is_traced(session, tick) {
                    input.trace(session, true, &self.served, &books.tracer, sample);
                }
            }
            if timed && input.scheduled < self.recovery.1 {
                faults[self.recovery.0].recovery.count(input.latency_ns() <= ON_TIME_NS);
            }
            if timed && input.scheduled < horizon {
                for strike in overlapping(&books.strikes, input.scheduled, input.deadline()) {
                    faults[strike.fault].bystanders.count(input.latency_ns() <= ON_TIME_NS);
                }
            }
        }
        let from = Time(self.progress_at.0 + u64::from(self.idle_between_frames_ns));
        let (gap, healthy_gap) =
            (now.nanos_since(from), now.nanos_since(from.max(self.healthy_from)));
        grown_to(seconds, second_of(now)).pause_max.note(gap);
        if from < horizon {
            overlapping(&books.strikes, from, now)
                .for_each(|it| faults[it.fault].pause_max.note(gap));
        }
        for longest in
            [&mut players.pause_max, &mut players.clean.pause_max, &mut self.served.pause_max]
        {
            longest.note(healthy_gap);
        }
        players.fresh_states += 1;
        players.clean.fresh_states += u64::from(timed);
        self.progress_at = now;
    }
}
