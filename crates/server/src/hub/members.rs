//! The members taken together: by zone, and whether enough are up to play on without the coordinator.

use std::collections::BTreeMap;

use surefoot_node::status::{Condition, ServerStatus};

/// One zone's figures.
#[derive(Default)]
pub struct Zone {
    /// Without those that have left.
    pub servers: usize,
    pub up: usize,
    pub shards: usize,
    pub sessions: usize,
}

pub fn by_zone(servers: &[ServerStatus]) -> BTreeMap<&str, Zone> {
    let mut zones = BTreeMap::<&str, Zone>::new();
    for ServerStatus { member, loads, .. } in servers {
        let zone = zones.entry(&member.zone).or_default();
        zone.servers += usize::from(member.is_expected());
        zone.up += usize::from(loads.iter().any(|it| it.condition != Condition::Down));
        zone.shards += loads.iter().map(|it| usize::from(it.shards)).sum::<usize>();
        zone.sessions += loads.iter().map(|it| it.sessions as usize).sum::<usize>();
    }
    zones
}

/// What `status` says of them.
pub fn describe(servers: &[ServerStatus]) -> Vec<String> {
    let (zones, mut lines) = (by_zone(servers), Vec::new());
    for (name, Zone { servers, up, shards, sessions }) in zones.iter().filter(|_| zones.len() > 1) {
        lines.push(format!(
            "Zone `{name}`: {up} of {servers} servers are up, and lead {shards} shards with {sessions} sessions."
        ));
    }
    if zones.len() == 2 {
        lines.push("It takes three zones to ride out the loss of one.".into());
    }
    let all: usize = zones.values().map(|it| it.servers).sum();
    let down: usize = zones.values().map(|it| it.servers - it.up).sum();
    // The warning comes at a quarter, so that there is time to act before half are gone.
    if down > 0 && 4 * down >= all {
        lines.push(format!(
            "{down} of {all} members are down. In an outage of the coordinator, play needs over half \
             as many servers as were ever up at once, and its restart waits for every member. Start \
             them, or `surefoot retire` those that are gone for good."
        ));
    }
    lines
}
