//! Which failures admission keeps room for, and how much of that room is in use.
//!
//! A server that is away is the failure that the reserve was kept for. So the rest admit as many as
//! the whole fleet did, and no more: once it is back, there is room for the next failure.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use surefoot_game::Time;

use crate::gossip::ClusterView;
use crate::map::{Peer, ServerId};
use crate::rank::Rank;
use crate::settings::{MOST_PEERS, Settings};
use crate::status::Load;
use crate::time::interval::Interval;
use crate::tuning::{ABSENCE_MEMORY, AFTER_CRASH_PERCENT, AFTER_ZONE_LOSS_PERCENT, INTERVAL};

/// A worker can follow at least this many sessions in place of each that it could lead.
const FOLLOWED_PER_LED: f64 = 4.0;
/// Workers without a zone are one more zone, unless they outnumber the largest that has a name by
/// more than this. The cluster is then still being given its zones.
const MOST_UNNAMED_PER_NAMED: f64 = 1.5;

/// A failure that a worker keeps room for.
#[derive(Clone, Copy)]
pub(super) struct Failure {
    /// The share that is left of the workers among whom its players would be divided.
    pub left: f64,
    /// How much of their cores those may then use.
    pub most_percent: u32,
    /// The share of the fleet's workers that its takeover keeps busy.
    pub disturbs: f64,
}

/// The fit workers of a failure domain, and those of them that could take a shard over.
#[derive(Clone, Copy, Default)]
struct Workers {
    fit: u32,
    heirs: u32,
}

#[derive(Clone, Copy)]
struct Fleet {
    workers: Workers,
    servers: usize,
    /// The loss of the domain that would be missed most.
    worst: Failure,
    /// The crash of the two largest servers at once.
    two_crashes: Failure,
    /// How many members had been retired.
    retired: usize,
}

pub(super) struct Reserve {
    /// The fleet when it last had the most heirs, and when that was.
    whole: (Fleet, Time),
    stretch: f64,
    timer: Interval,
}

impl Default for Reserve {
    fn default() -> Reserve {
        let (worst, two_crashes) = (crash(0.5), crash(0.5));
        let fleet =
            Fleet { workers: Workers::default(), servers: 0, worst, two_crashes, retired: 0 };
        Reserve { whole: (fleet, Time(0)), stretch: 1.0, timer: Interval::default() }
    }
}

impl Reserve {
    /// Returns whether the [`Reserve::stretch`] has changed.
    pub fn review(&mut self, now: Time, view: &ClusterView) -> bool {
        if !self.timer.fire(now, INTERVAL) {
            return false;
        }
        let (fleet, (whole, seen_at)) = (Fleet::of(view), self.whole);
        if fleet.workers.heirs >= whole.workers.heirs
            || fleet.retired != whole.retired
            || now - seen_at > ABSENCE_MEMORY
        {
            self.whole = (fleet, now);
        }
        // Newcomers must not take the room of players whose shards have yet to arrive.
        let led: u32 = view.fit().iter().map(|(_, load)| u32::from(load.shards)).sum();
        let arrived = (f64::from(led) / f64::from(view.shards().max(1))).min(1.0);
        let shrunk = f64::from(self.whole.0.workers.fit) / f64::from(fleet.workers.fit.max(1));
        let stretch = (arrived * shrunk).max(1.0);
        std::mem::replace(&mut self.stretch, stretch) != stretch
    }

    /// The loss of neighbours, that of a failure domain, and that of two servers if three followers are
    /// to survive it, as the whole fleet would meet them.
    pub fn failures(&self, settings: &Settings) -> [Failure; 3] {
        let Fleet { worst, two_crashes, servers, .. } = self.whole.0;
        let (crashes, last) =
            if settings.followers > 2 { (2.0, two_crashes) } else { (1.0, worst) };
        let group = f64::from(settings.neighbours.clamp(settings.followers.into(), MOST_PEERS) + 1);
        let disturbs = f64::from(settings.neighbours + 1) * crashes / servers.max(1) as f64;
        [Failure { disturbs, ..crash((group - crashes) / group) }, worst, last]
    }

    /// How many of the whole fleet's workers each fit one stands for.
    pub fn stretch(&self) -> f64 {
        self.stretch
    }
}

impl Failure {
    /// How much of the takeover's cost is kept free. All of it keeps the heirs' own players on time in that
    /// second. Where those are few among all, T4 needs only the half that ends the takeover in time.
    pub fn takeover_weight(&self) -> f64 {
        (2.0 * self.disturbs).clamp(0.5, 1.0)
    }
}

pub(super) fn crash(left: f64) -> Failure {
    Failure { left, most_percent: AFTER_CRASH_PERCENT, disturbs: 1.0 }
}

impl Fleet {
    fn of(view: &ClusterView) -> Fleet {
        let zones = count_by(view, |server| view.zone(server));
        let unnamed = zones.get("").map_or(0, |it| it.fit);
        let named = || zones.iter().filter(|(name, _)| !name.is_empty()).map(|(_, it)| it.fit);
        let largest_named = named().max().unwrap_or(u32::MAX);
        let is_gaining_zones =
            f64::from(unnamed) > MOST_UNNAMED_PER_NAMED * f64::from(largest_named);
        let servers = Vec::from_iter(count_by(view, |server| server).into_values());
        let workers = sum(&servers);
        let worst = if view.is_zoned() && !is_gaining_zones {
            let left = share_left(&Vec::from_iter(zones.into_values()), true);
            Failure { left, most_percent: AFTER_ZONE_LOSS_PERCENT, disturbs: 1.0 }
        } else {
            let mut left = share_left(&servers, view.members().count() >= 3);
            if view.is_zoned() {
                // Only those with a zone can vote for the rest, and the crash may be of one of them.
                let mut voters = count_by(view, |server| server);
                voters.retain(|server, _| !view.zone(*server).is_empty());
                let voters = Vec::from_iter(voters.into_values());
                left = left.min(followed_share(&voters, 1, workers).unwrap_or(1.0));
            }
            crash(left)
        };
        let (servers, two_crashes) = (servers.len(), crash(share_left_by_two(servers)));
        Fleet { workers, servers, worst, two_crashes, retired: view.retired() }
    }
}

fn count_by<K: Ord>(view: &ClusterView, key: impl Fn(ServerId) -> K) -> BTreeMap<K, Workers> {
    // If all lack the coordinator, all will be heirs again when it is back.
    let least = view.claimants().next().map_or(Rank::Unable, |_| Rank::Blind);
    let mut domains = BTreeMap::<K, Workers>::new();
    let mut count = |(peer, load): &(Peer, Load)| {
        let workers = domains.entry(key(peer.worker.server)).or_default();
        workers.fit += 1;
        workers.heirs += u32::from(load.as_leader() > least);
    };
    view.fit().iter().for_each(&mut count);
    domains
}

fn sum(domains: &[Workers]) -> Workers {
    let (fit, heirs) = (domains.iter().map(|it| it.fit), domains.iter().map(|it| it.heirs));
    Workers { fit: fit.sum(), heirs: heirs.sum() }
}

/// The share of their cores that `all` may fill, if the `domains` but the `largest` few must follow
/// every player. `None` if no such domain is left.
fn followed_share(domains: &[Workers], largest: usize, all: Workers) -> Option<f64> {
    let mut sizes = Vec::from_iter(domains.iter().map(|it| it.fit));
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let followers: u32 = sizes.iter().skip(largest).sum();
    (followers > 0).then(|| FOLLOWED_PER_LED * f64::from(followers) / f64::from(all.fit))
}

/// [`Failure::left`] for the worst loss of one of `domains`, in a cluster that `has_three` or not.
fn share_left(domains: &[Workers], has_three: bool) -> f64 {
    let all = sum(domains);
    // After a loss each shard has a replica in each of two domains, however small one of those is.
    let Some(followed) = followed_share(domains, 2, all) else {
        // The last domain of three could confirm nothing, whatever room it had.
        return if has_three { 1.0 } else { 0.5 };
    };
    let without = |lost: &Workers| {
        let heirs = f64::from(all.heirs - lost.heirs);
        (heirs > 0.0).then(|| heirs / (heirs + f64::from(lost.fit)))
    };
    domains.iter().filter_map(without).fold(followed.min(1.0), f64::min)
}

/// [`Failure::left`] for the crash of the two largest `servers`. Fewer than four could confirm nothing
/// after it, whatever room they had.
fn share_left_by_two(mut servers: Vec<Workers>) -> f64 {
    servers.sort_unstable_by_key(|it| Reverse(it.fit));
    let Some((lost, rest @ [_, _, ..])) = servers.split_at_checked(2) else { return 1.0 };
    let heirs = f64::from(sum(rest).heirs);
    if heirs > 0.0 { heirs / (heirs + f64::from(sum(lost).fit)) } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn usable_share(domains: &[u32], are_zones: bool, neighbours: u16) -> f64 {
        let domains = Vec::from_iter(domains.iter().map(|&fit| Workers { fit, heirs: fit }));
        let [neighbour, ..] =
            Reserve::default().failures(&Settings { neighbours, ..Settings::default() });
        neighbour.left.min(share_left(&domains, are_zones || domains.len() >= 3))
    }

    #[test]
    fn three_followers_keep_room_for_two_neighbours_and_for_the_two_largest_servers() {
        let three = Settings { followers: 3, ..Settings::default() };
        assert_eq!(Reserve::default().failures(&three)[0].left, 5.0 / 7.0);
        let left = |sizes: &[u32]| {
            share_left_by_two(sizes.iter().map(|&fit| Workers { fit, heirs: fit }).collect())
        };
        assert_eq!(
            [&[1; 3][..], &[1; 4], &[1; 10], &[1, 4, 1, 2]].map(left),
            [1.0, 0.5, 0.8, 0.25]
        );
    }

    #[test]
    fn room_is_kept_for_the_largest_server_or_zone() {
        let percent = |domains: &[u32], zones| (100.0 * usable_share(domains, zones, 4)) as u32;
        assert_eq!(
            [2, 3, 5, 20].map(|servers| percent(&vec![6; servers], false)),
            [50, 66, 80, 80]
        );
        assert_eq!(percent(&[8, 2, 2, 2, 2], false), 50);
        assert_eq!(usable_share(&[6; 40], false, 20), 8.0 / 9.0);
        let zones = [&[3, 3, 3][..], &[3, 3], &[4, 4, 1], &[2; 10]];
        assert_eq!(zones.map(|it| percent(it, true)), [66, 80, 44, 80]);
    }
}
