//! How much of its players' time a worker can afford, once slowing them down is not enough.
//!
//! The share is steered as TCP's CUBIC steers its window. Congestion sets a ceiling, at what was really
//! served. The share returns to that quickly, lingers there, and then grows ever faster, so that a shortage
//! which has ended is soon forgotten. `journal/decisions/pressure.md` has the laws that did worse.

use std::time::Duration;

use crate::tuning::{INTERVAL, LEAST_PLAYING_PERCENT, TOP_LEVEL};

/// Shedding begins once the mean player is so many seconds behind, which a shortage that slowing down
/// absorbs does not bring about. A link that serves under [`CHOKED_BELOW`] of the players' time is given
/// less, because clients who wait add to its load.
const BEHIND_S: f32 = 1.4;
const BEHIND_WHEN_CHOKED_S: f32 = 0.7;
pub(super) const CHOKED_BELOW: f32 = 0.42;
/// So is one whose long queue has stood for so many intervals, as when a crowd grows slowly.
const LASTING_AFTER: u32 = 15;
/// A shortage of CPU has no swings of loss and repair, which leave players behind for a while.
const BEHIND_FOR_CPU_S: f32 = 1.0;
/// Shedding begins sooner if more than one player in so many is about to get fillers.
const NEAR_FILLERS_ONE_IN: u32 = 16;
/// Mild and severe congestion cut the share to no less than this of itself at once. Little may be served only
/// because clients withhold their inputs.
const DEEPEST_CUT: [f32; 2] = [0.75, 0.6];
/// Workers that share a link would keep any ratio of shares, if those grew only in proportion. So this is added.
const EVEN_GROWTH: f32 = 0.002;
/// What is served is averaged over about so many intervals.
const MEMORY: f32 = 8.0;
/// For so many intervals after shedding has ended, severe congestion brings it back at once.
const RELAPSE_WITHIN: u32 = 15;
/// Congestion that outlasts so many intervals of cuts, with all that was asked for served, is not of our making.
const FUTILE_AFTER: u32 = 30;

/// How plainly an interval showed that a resource was overused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Congestion {
    #[default]
    None,
    Mild,
    Severe,
}

/// What an interval showed.
#[derive(Clone, Copy)]
pub(super) struct Evidence {
    pub span: Duration,
    pub level: u8,
    pub congestion: Congestion,
    pub blames_network: bool,
    /// Whether its log fills the link of a peer that has slowed time.
    pub crowds_a_peer: bool,
    /// The share of its players' time for which inputs were applied.
    pub served: f32,
    /// How many play, and how many of them are about to get fillers.
    pub playing: u32,
    pub near_fillers: u32,
}

#[derive(Default)]
pub(super) struct Shedding {
    /// The share of its players' time that it does not serve.
    pub excess: f32,
    /// For how many seconds of play the mean player's inputs have gone unapplied.
    behind_s: f32,
    /// The share of its players' time that it has lately served, and how much that was of what it meant to.
    served: f32,
    achieved: f32,
    playing: u32,
    /// The share at which congestion last began.
    ceiling: f32,
    /// These all count intervals: without congestion, above the ceiling, and of cuts that have not ended it.
    clear_for: u32,
    probed_for: u32,
    futile_for: u32,
    /// For how many in a row congestion has been severe, with no shedding.
    severe_for: u32,
    /// For how many more a relapse is looked out for.
    wary_for: u32,
}

impl Shedding {
    pub fn is_on(&self) -> bool {
        self.excess > 0.0
    }

    pub fn end_interval(&mut self, seen: Evidence) {
        // What fits is a number of inputs, however many players share it.
        let before = std::mem::replace(&mut self.playing, seen.playing);
        let scale = match self.is_on() && before > 0 {
            true => (before as f32 / seen.playing.max(1) as f32).clamp(0.5, 2.0),
            false => 1.0,
        };
        (self.served, self.ceiling) = (scale * self.served, scale * self.ceiling);
        let share = (scale * (1.0 - self.excess)).min(1.0);
        self.served += (seen.served.min(1.0) - self.served) / MEMORY;
        self.achieved += ((seen.served / share).min(2.0) - self.achieved) / MEMORY;
        let share = if self.is_on() { self.steer(share, seen) } else { self.begin(seen) };
        self.excess = 1.0 - share.clamp(f32::from(LEAST_PLAYING_PERCENT) / 100.0, 1.0);
    }

    /// The share with which to begin shedding, or 1.
    fn begin(&mut self, seen: Evidence) -> f32 {
        let missed = (1.0 - seen.served) * seen.span.min(3 * INTERVAL).as_secs_f32();
        // A long queue holds inputs up before the round trips that show it have come back.
        self.behind_s = (self.behind_s + missed).max(0.0) * if seen.level == 0 { 0.8 } else { 1.0 };
        self.wary_for = self.wary_for.saturating_sub(1);
        let is_severe = seen.congestion == Congestion::Severe;
        self.severe_for = if is_severe { self.severe_for + 1 } else { 0 };
        let patience = match seen.blames_network {
            true if self.served < CHOKED_BELOW || self.severe_for > LASTING_AFTER => {
                BEHIND_WHEN_CHOKED_S
            }
            true => BEHIND_S,
            false => BEHIND_FOR_CPU_S,
        };
        // One that crowds a peer gets by only because that peer's players do without.
        let cannot_wait = self.behind_s > patience
            || seen.near_fillers > seen.playing / NEAR_FILLERS_ONE_IN
            || seen.crowds_a_peer;
        let share = if is_severe && self.wary_for > 0 {
            self.ceiling.max(0.7 * self.served).min(0.9)
        } else if seen.level == TOP_LEVEL && seen.congestion > Congestion::None && cannot_wait {
            self.ceiling = (0.8 * self.served).clamp(0.2, 0.7);
            // The log that has piled up must cross the link first.
            if is_severe && seen.blames_network { self.ceiling / 2.0 } else { self.ceiling }
        } else {
            return 1.0;
        };
        self.severe_for = 0;
        (self.behind_s, self.clear_for, self.probed_for, self.futile_for) = (0.0, 0, 0, 0);
        share
    }

    fn steer(&mut self, share: f32, seen: Evidence) -> f32 {
        let of_peer = if seen.crowds_a_peer { Congestion::Mild } else { Congestion::None };
        let congestion = seen.congestion.max(of_peer);
        let is_served = self.achieved > 0.9;
        self.futile_for = match congestion {
            Congestion::None => 0,
            _ => self.futile_for + u32::from(is_served),
        };
        // A path that has grown longer looks like a queue, however little is sent.
        let is_futile = seen.blames_network && is_served && self.futile_for > FUTILE_AFTER;
        self.wary_for = if is_futile { 0 } else { RELAPSE_WITHIN };
        // Clients work off a backlog on top of their share. To cut far below what is served would
        // only leave the resource idle once they have.
        let (cut, least_of_served) = match congestion {
            // A stall has hushed the clients, so the share is not what fills the link.
            Congestion::Mild | Congestion::Severe
                if seen.blames_network && seen.served < share / 2.0 && self.clear_for < 3 =>
            {
                (if share > 0.6 * self.ceiling { 0.9 } else { 0.99 }, 0.0)
            }
            Congestion::Mild if !is_futile => (0.97, 0.75),
            Congestion::Severe if !is_futile => (0.9, 0.6),
            _ => return share * (1.0 + self.growth(share)) + EVEN_GROWTH,
        };
        let is_onset = std::mem::take(&mut self.clear_for) >= 3;
        let deepest = DEEPEST_CUT[usize::from(congestion == Congestion::Severe)];
        let share = if is_onset { share.min(self.served.max(deepest * share)) } else { share };
        if is_onset {
            self.ceiling = share;
        }
        self.probed_for = 0;
        (cut * share).max(share.min(least_of_served * self.served))
    }

    /// By how much of itself the share grows in an interval without congestion.
    fn growth(&mut self, share: f32) -> f32 {
        self.clear_for += 1;
        let is_returning = share < 0.85 * self.ceiling;
        // After a deep cut the way back is long, and must not put off the probing.
        self.probed_for =
            (self.probed_for + u32::from(!is_returning)).max(self.clear_for.saturating_sub(6));
        let probing = 0.005 + 0.0004 * (self.probed_for as f32).powi(2);
        probing.clamp(if is_returning { 0.08 } else { 0.0 }, 0.3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs intervals on a resource that carries `capacity`, and returns the share after each.
    fn shares(
        shedding: &mut Shedding,
        capacity: f32,
        least: Congestion,
        intervals: u32,
    ) -> Vec<f32> {
        shares_of_honest(shedding, (capacity, 1.0), least, intervals)
    }

    /// The same, where only the `honest` share of the players have inputs in their packets.
    fn shares_of_honest(
        shedding: &mut Shedding,
        (capacity, honest): (f32, f32),
        least: Congestion,
        intervals: u32,
    ) -> Vec<f32> {
        let interval = |_| {
            let offered = 1.0 - shedding.excess;
            let congestion = match offered / capacity {
                ..=1.0 => least,
                ..=1.2 => least.max(Congestion::Mild),
                _ => Congestion::Severe,
            };
            let (span, level, served) = (INTERVAL, TOP_LEVEL, honest * offered.min(capacity));
            shedding.end_interval(Evidence {
                span,
                level,
                congestion,
                blames_network: true,
                crowds_a_peer: false,
                served,
                playing: 100,
                near_fillers: 0,
            });
            1.0 - shedding.excess
        };
        (0..intervals).map(interval).collect()
    }

    #[test]
    fn the_share_settles_near_what_fits_and_is_whole_again_within_four_seconds() {
        for capacity in [0.05, 0.17, 0.5] {
            let mut shedding = Shedding::default();
            let settled = &shares(&mut shedding, capacity, Congestion::None, 300)[60..];
            assert!(settled.iter().all(|it| (0.8..1.2).contains(&(it / capacity))), "{settled:?}");
            assert_eq!(shares(&mut shedding, 2.0, Congestion::None, 40).last(), Some(&1.0));
        }
    }

    #[test]
    fn the_share_is_whole_again_within_four_seconds_of_a_link_that_carried_nothing() {
        let mut shedding = Shedding::default();
        shares(&mut shedding, 0.001, Congestion::None, 60);
        assert_eq!(shares(&mut shedding, 2.0, Congestion::None, 40).last(), Some(&1.0));
    }

    #[test]
    fn clients_that_withhold_their_inputs_do_not_lower_the_others_rate_by_a_fifth() {
        for honest in [0.2, 0.5, 0.8] {
            let shares =
                shares_of_honest(&mut Shedding::default(), (0.3, honest), Congestion::None, 600);
            let mean = shares[100..].iter().sum::<f32>() / 500.0;
            assert!(mean > 0.8 * 0.3, "{mean} with {honest} honest");
        }
    }

    #[test]
    fn a_queue_sheds_nothing_while_every_input_is_applied() {
        let shares = shares(&mut Shedding::default(), 2.0, Congestion::Severe, 300);
        assert!(shares.iter().all(|it| *it == 1.0));
    }

    #[test]
    fn a_delay_that_no_cut_shortens_does_not_hold_the_share_down() {
        let mut shedding = Shedding::default();
        assert!(shares(&mut shedding, 0.5, Congestion::None, 50)[49] < 0.7);
        assert!(
            shares(&mut shedding, 2.0, Congestion::Severe, 150)[100..].iter().all(|it| *it == 1.0)
        );
    }
}
