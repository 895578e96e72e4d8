//! What all of a worker's links together show: whose fault a loss is, and whether it is a shortage.

use std::collections::BTreeSet;
use std::time::Duration;

use surefoot_game::Time;

use super::datagram::{
    HAS_CLEAN_LINK, HAS_ONLY_LOSSY_LINKS, HAS_PROOF, HAS_SLOWED_TIME, JUST_LOST, STILL_LOSES,
};
use super::peer_link::PeerLink;
use crate::map::{Peer, ServerId};

/// A link must have been watched for this long to count as clean, and be heard this often to count at all.
const LOSS_SHOWS_WITHIN: Duration = Duration::from_millis(500);

/// What the links to other servers show of heavy loss, in either direction.
#[derive(Default)]
pub(crate) struct LossSurvey {
    /// The peers at the end of a lossy link, and whether each shows the fault to be ours: it has a
    /// clean link to someone else, and the loss looks like noise.
    pub lossy: Vec<(Peer, bool)>,
    pub has_clean_link: bool,
    /// Whether a lossy link has lost one of its last few datagrams.
    pub goes_on: bool,
    /// Whether no link is known to be better than the lossy ones.
    has_only_lossy_links: bool,
}

/// What the links show of a network that drops what is too much, and queues nothing.
#[derive(Clone, Copy, Default)]
pub(crate) struct Shortage {
    /// Whether any link is taken for policed.
    pub is_detected: bool,
    /// Whether most of this worker's traffic is policed. If less is, the trouble is a peer's.
    pub is_policed: bool,
    /// Whether that traffic has lately been too much, and whether it still is.
    pub was_overrun: bool,
    pub is_overrun: bool,
    /// Whether over a fifth of it is being lost.
    pub is_swamped: bool,
    /// Whether a fifth of its traffic is with peers that have slowed time, on links that are full even so.
    pub crowds_a_peer: bool,
}

impl LossSurvey {
    /// Takes the links to other servers, and those of the other servers that are up.
    pub(super) fn of<'a>(
        now: Time,
        links: impl Iterator<Item = &'a PeerLink> + Clone,
        mut others: impl Iterator<Item = ServerId>,
    ) -> LossSurvey {
        let mut survey = LossSurvey::default();
        let heard = links.filter(|it| is_heard(now, it));
        for link in heard.clone().filter(|link| link.detector.is_watched(now)) {
            if link.is_lossy() {
                let blames_us =
                    link.says(HAS_CLEAN_LINK) && !link.repetition.policing.is_suspected(now);
                survey.lossy.push((link.peer, blames_us));
                survey.goes_on |= link.order.loss.goes_on() || link.says(STILL_LOSES);
            } else if link.order.loss.is_light() {
                survey.has_clean_link |= now - link.detector.watched_since() > LOSS_SHOWS_WITHIN;
            }
        }
        // To know of no clean link is not enough: an idle worker has watched none.
        // A link that was given up for its losses is no longer watched, but still counts.
        let lossy = heard.filter(|link| link.is_lossy()).map(|link| link.peer.worker.server);
        let lossy = BTreeSet::from_iter(lossy);
        survey.has_only_lossy_links =
            lossy.len() > 1 || lossy.len() == 1 && others.all(|it| lossy.contains(&it));
        survey
    }

    /// The flags that tell the peers of it.
    pub(super) fn flags(&self) -> u32 {
        match (self.has_clean_link, self.has_only_lossy_links) {
            (true, _) => HAS_CLEAN_LINK,
            (false, true) => HAS_ONLY_LOSSY_LINKS,
            (false, false) => 0,
        }
    }
}

/// The bytes that links have carried in one interval.
#[derive(Default)]
pub(super) struct Traffic {
    all: usize,
    suspect: usize,
    lately_losing: usize,
    losing: usize,
    swamped: usize,
    crowding: usize,
    is_any_policed: bool,
    /// Whether rows of copies show a policer on some link, in either direction.
    pub has_proof: bool,
}

impl Traffic {
    /// Ends the link's interval. A policer that `is_spared` on purpose is not forgotten for losing nothing.
    pub fn add(&mut self, now: Time, link: &mut PeerLink, is_spared: bool) {
        let policing = &mut link.repetition.policing;
        policing.review(now, link.order.loss.doublings() > 0 || is_spared && policing.is_detected);
        let bytes = std::mem::take(&mut link.traffic);
        self.all += bytes;
        self.is_any_policed |= link.is_policed();
        self.has_proof |= link.repetition.policing.is_detected || link.says(HAS_PROOF);
        // Copies stop once one link is found to be policed, so the others may never be.
        self.suspect += bytes * usize::from(link.is_policed() || link.loses_any());
        self.lately_losing += bytes * usize::from(link.loses_any());
        let is_losing = link.order.loss.is_fresh() || link.says(JUST_LOST);
        self.losing += bytes * usize::from(is_losing);
        self.swamped += bytes * usize::from(is_losing && link.doublings() > 1);
        let is_full = is_losing && link.is_policed() || link.detector.rtt().is_full(now);
        self.crowding += bytes * usize::from(is_full && link.says(HAS_SLOWED_TIME));
    }

    pub fn shortage(&self) -> Shortage {
        let is_detected = self.is_any_policed;
        let is_policed = is_detected && 3 * self.suspect > 2 * self.all;
        let [was_overrun, is_overrun, is_swamped] = [self.lately_losing, self.losing, self.swamped]
            .map(|it| is_policed && 3 * it > self.all);
        let crowds_a_peer = 5 * self.crowding > self.all;
        Shortage { is_detected, is_policed, was_overrun, is_overrun, is_swamped, crowds_a_peer }
    }
}

/// Whether the link would count for nothing in either survey, until it is next used.
pub(super) fn is_quiet(now: Time, link: &PeerLink) -> bool {
    !(link.is_in_use || is_heard(now, link) || link.is_policed())
        && link.order.loss.doublings() == 0
        && !link.repetition.policing.remembers_a_loss(now)
}

pub(super) fn is_heard(now: Time, link: &PeerLink) -> bool {
    link.heard_at().is_some_and(|at| now - at < LOSS_SHOWS_WITHIN)
}
