//! Whether this worker loses many of its packets to and from the other servers, and they do not.
//!
//! One echo now and then keeps a link alive, so nobody would depose it, while its players stutter.
//! A lossy link has two ends. The fault is ours only if we have no clean link, and they have.

use std::time::Duration;

use surefoot_game::Time;

use crate::gossip::ClusterView;
use crate::link::links::Links;

/// Loss that strikes everyone shows on some links sooner than on others.
const PATIENCE: Duration = Duration::from_millis(300);
/// Whether a link is lossy is only a guess, so one that looks clean for a moment is not believed.
const PROBATION: Duration = Duration::from_secs(2);
/// Shards would go back and forth if the loss came and went, so each relapse doubles that, up to this.
const LONGEST_PROBATION: Duration = Duration::from_secs(32);
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
/// While a link is lossy, the links to so many servers are watched, for comparison.
const COMPARED: usize = 3;

#[derive(Default)]
pub(crate) struct LossWatch {
    blamed_since: Option<Time>,
    unfit_until: Time,
    probation: Duration,
}

impl LossWatch {
    /// Call it more often than a link's watch runs out. A worker that is short of network loses
    /// packets to its own queues, and slows its players down instead.
    pub fn review(&mut self, now: Time, links: &mut Links, view: &ClusterView, is_short: bool) {
        let alive = view.alive().map(|(peer, _)| peer.worker.server);
        let (survey, me) = (links.survey_loss(now, alive), view.me().worker.server);
        if !survey.lossy.is_empty() || self.is_unfit(now) {
            let mut others = Vec::from_iter(view.alive().map(|(peer, _)| peer));
            others.dedup_by_key(|peer| peer.worker.server);
            others.retain(|peer| peer.worker.server != me);
            // Our own zone comes first, or a bad line between two zones would turn out both.
            others.sort_by_key(|peer| view.zone(peer.worker.server) != view.zone(me));
            // Once we lead and follow nothing, nothing else would show that the loss goes on.
            let lossy = survey.lossy.iter().map(|(peer, _)| *peer);
            others.into_iter().take(COMPARED).chain(lossy).for_each(|peer| links.watch(now, peer));
        }
        let mut accusers = survey.lossy.iter().filter(|it| it.1).map(|it| it.0.worker.server);
        let has_two = accusers.next().is_some_and(|first| accusers.any(|it| it != first));
        // Once loss that struck all has ended, the idlest server's links are the last to look clean.
        if !has_two || survey.has_clean_link || is_short {
            self.blamed_since = None;
        } else if now - *self.blamed_since.get_or_insert(now) >= PATIENCE && survey.goes_on {
            if !self.is_unfit(now) {
                let is_relapse = now - self.unfit_until < RELAPSE_WITHIN;
                self.probation = (2 * u32::from(is_relapse) * self.probation)
                    .clamp(PROBATION, LONGEST_PROBATION);
            }
            self.unfit_until = now + self.probation;
        }
        // To stay out takes no accusers, whose own links may be less than clean at times.
        if self.is_unfit(now) && survey.goes_on && !survey.has_clean_link {
            self.unfit_until = now + self.probation;
        }
    }

    pub fn is_unfit(&self, now: Time) -> bool {
        now < self.unfit_until
    }
}
