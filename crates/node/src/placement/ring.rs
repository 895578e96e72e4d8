//! Which peers a worker's copyset has, and what share of its followers each should get.
//!
//! The failure domains stand in a ring: the zones, or in a cluster without zones the servers. A
//! worker uses the domains on either side of its own. Each domain is a line, divided among its servers
//! by their size, and each server is a line divided among its workers. A worker uses those whose parts
//! lie across from its own. So all workers are used alike, whatever the sizes of servers and zones.
//! A fourth replica may stay in the worker's own zone, on the servers on either side of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::gossip::ClusterView;
use crate::map::{Member, Peer};
use crate::settings::{MOST_PEERS, Settings};
use crate::status::Condition;

/// A worker uses this many neighbours on each side at most.
const REACH: usize = MOST_PEERS as usize / 2;
/// Less than this is an error of rounding.
const LEAST_OVERLAP: f64 = 1e-6;

/// The peers of this worker's copyset, among about [`Settings::neighbours`], each with its weight.
pub(super) fn draw(view: &ClusterView, settings: &Settings) -> BTreeMap<Peer, f64> {
    let (me, ring, mut weights) = (view.me().worker, domains(view), BTreeMap::new());
    let find = |(at, domain): (usize, &Vec<&Member>)| {
        Some((at, domain.iter().position(|member| member.id == me.server)?))
    };
    let Some((mine, rank)) = ring.iter().enumerate().find_map(find).filter(|_| ring.len() > 1)
    else {
        return weights;
    };
    let (home, index) = (&ring[mine], usize::from(me.index));
    let (half, pairs) = (ring.len() / 2, usize::from(settings.neighbours) / 2);
    // Each of a server's workers reaches a different stretch, so its death spreads widely. Once the
    // domains are used up, it also looks across from the servers beside its own.
    let sights = (0..REACH.min(pairs)).map(|k| (index * REACH + k) % pairs).flat_map(|nth| {
        let (step, shift) = (1 + nth % half, nth / half % home.len());
        [(mine + step, rank + shift), (mine + ring.len() - step, rank + home.len() - shift)]
    });
    let uses_home = settings.followers > 2 && home.len() > 1;
    let at_home =
        [(mine, rank + 1), (mine, rank + home.len() - 1)].into_iter().filter(|_| uses_home);
    let sights =
        sights.chain(at_home).map(|(domain, from)| (domain % ring.len(), from % home.len()));
    let my_part = equal_part(index, home[rank].workers.len());
    for (domain, from) in BTreeSet::from_iter(sights) {
        let (domain, from) = (&ring[domain], part(home, from));
        for (at, member) in domain.iter().enumerate() {
            let weight = workers(domain) * overlap(&from, part(domain, at));
            for (index, (peer, _)) in member.peers().enumerate() {
                let weight = weight * overlap(&my_part, equal_part(index, member.workers.len()));
                if weight > LEAST_OVERLAP {
                    *weights.entry(peer).or_default() += weight;
                }
            }
        }
    }
    weights
}

fn domains(view: &ClusterView) -> Vec<Vec<&Member>> {
    // An ejection passes, so it must not redraw everybody else's copyset.
    let counts = |(peer, _)| matches!(view.condition(peer), Condition::Fit | Condition::Ejected);
    let mut zones: BTreeMap<&str, Vec<&Member>> = BTreeMap::new();
    for member in view.members() {
        if member.id == view.me().worker.server || member.peers().any(counts) {
            zones.entry(&member.zone).or_default().push(member);
        }
    }
    match zones.len() {
        1 => zones.into_values().flatten().map(|server| vec![server]).collect(),
        _ => zones.into_values().collect(),
    }
}

fn workers(servers: &[&Member]) -> f64 {
    servers.iter().map(|it| it.workers.len()).sum::<usize>() as f64
}

fn part(domain: &[&Member], at: usize) -> Range<f64> {
    workers(&domain[..at]) / workers(domain)..workers(&domain[..=at]) / workers(domain)
}

fn equal_part(at: usize, parts: usize) -> Range<f64> {
    at as f64 / parts as f64..(at + 1) as f64 / parts as f64
}

/// How much of `mine` lies within `theirs`, from 0 to 1.
fn overlap(mine: &Range<f64>, theirs: Range<f64>) -> f64 {
    (mine.end.min(theirs.end) - mine.start.max(theirs.start)).max(0.0) / (mine.end - mine.start)
}
