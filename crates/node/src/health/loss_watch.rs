//! Whether this worker loses many of its packets to and from the other servers, and they do not.
//!
//! One echo now and then keeps a link alive, so nobody would depose it, while its players stutter.
//! A lossy link has two ends. The fault is ours only if we have no clean link, and they have. Links
//! within our failure domain show nothing, so a zone that loses packets at its border is blamed as one.

use surefoot_game::Time;

use crate::gossip::ClusterView;
use crate::link::links::Links;
use crate::map::Peer;

/// While a link is lossy, the links to so many servers are watched, for comparison.
const COMPARED: usize = 3;

/// Call it more often than a link's watch runs out. `is_aside` is whether the worker has stepped
/// aside for its losses. One that `is_short` of network loses packets to its own queues, and slows
/// its players down instead.
pub(crate) fn is_losing_alone(
    now: Time,
    (links, view): (&mut Links, &ClusterView),
    is_aside: bool,
    is_short: bool,
) -> bool {
    let others = || view.alive().map(|(peer, _)| peer).filter(|it| !view.is_near(it.worker.server));
    let survey = links.survey_loss(now, others().map(|peer| peer.worker.server));
    let lossy = || survey.lossy.iter().map(|(peer, _)| *peer);
    if !survey.lossy.is_empty() || is_aside {
        let mut others = Vec::from_iter(others());
        others.dedup_by_key(|peer| peer.worker.server);
        // Zones with no lossy link come first, or a bad line between two would turn out both.
        let zone = |peer: Peer| view.zone(peer.worker.server);
        others.sort_by_key(|peer| lossy().any(|it| zone(it) == zone(*peer)));
        // Once we lead and follow nothing, nothing else would show that the loss goes on.
        others.into_iter().take(COMPARED).chain(lossy()).for_each(|peer| links.watch(now, peer));
    }
    let mut accusers = survey.lossy.iter().filter(|it| it.1).map(|it| it.0.worker.server);
    let has_two = accusers.next().is_some_and(|first| accusers.any(|it| it != first));
    // To stay out takes no accusers, whose own links may be less than clean at times.
    survey.goes_on && !survey.has_clean_link && (is_aside || has_two && !is_short)
}
