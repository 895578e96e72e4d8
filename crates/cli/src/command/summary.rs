//! The cluster's status, for people.

use std::collections::{BTreeMap, BTreeSet};

use comfy_table::presets::NOTHING;
use comfy_table::{CellAlignment, Table};
use surefoot_node::events::{EventBacklog, MAX_UNACKNOWLEDGED_EVENTS};
use surefoot_node::status::{Condition, Exposure, Load, ServerStatus, crashes_survived};
use surefoot_server::hub::NO_DATE;
use surefoot_server::hub::{members, stalls};
use surefoot_server::process::unix_ms;

use crate::api::{ClusterStatus, Contact, HEALTH_NAMES, StoreStatus, condition_name, health_name};

const FAILOVERS_SHOWN: usize = 5;
/// With fewer, one shard more or less makes too great a difference between two workers.
const LEAST_SHARDS_PER_WORKER: usize = 4;

pub fn describe(status: &ClusterStatus) -> String {
    let ClusterStatus { game, game_version, world_seed, seen_by, .. } = status;
    let title =
        format!("{game} {game_version}, world {world_seed}, as server {} sees it", seen_by.0);
    let mut lines = vec![title, String::new(), servers(status), String::new(), headline(status)];
    if status.patching {
        lines.push("The world is closed for a patch. If `patch` has been cut short, run it again: from the new build to go on, or from the old one to go back.".into());
    }
    lines.extend(members::describe(&status.servers));
    if !status.coordinator_reachable {
        lines.push("The coordinator is out of reach: no shard can move, and play goes on only while most servers are up.".into());
    }
    lines.extend(status.coordinator_trouble.iter().map(|why| format!("Because {why}.")));
    lines.extend(status.servers.iter().filter_map(lateness));
    lines.extend(undated(&status.servers));
    lines.extend(factless(&status.servers));
    lines.extend(store(&status.store));
    lines.extend(events(status.event_backlog()));
    lines.extend(contacts(
        &status.relays,
        "relay's machine",
        "Players with relayed tokens cannot play.",
    ));
    lines.extend(contacts(&status.views, "view server", "Players see nobody else."));
    if !status.is_served() {
        lines.push("Shards that are not served may hold more players whom the store lacks.".into());
    }
    lines.push(match crashes_survived(&status.shards) {
        0 => "The cluster is not sure to survive a crash now.".into(),
        1 => "The cluster would survive the crash of any one server.".into(),
        _ => "The cluster would survive the crash of any two servers at once.".into(),
    });
    let exposures = BTreeSet::from_iter(status.shards.iter().filter_map(|it| it.exposure));
    for exposure in exposures {
        let exposed = || status.shards.iter().filter(|it| it.exposure == Some(exposure));
        let failure = match exposure {
            Exposure::TooFewZones | Exposure::OneZone => "One zone's loss",
            _ if exposed().all(|it| it.followers.len() > 1 && it.crashes_survived > 0) => {
                "Two crashes"
            }
            _ => "One crash",
        };
        let count = exposed().count();
        lines.push(format!("{failure} could stop {count} shards: {}.", exposure.advice()));
    }
    let loads = status.servers.iter().flat_map(|it| &it.loads);
    let workers = loads.filter(|it| it.condition == Condition::Fit).count();
    lines.extend(too_few_shards(status.shards.len(), workers));
    if status.is_stalled() || status.coordinator_in_doubt {
        lines.extend(stalls::describe(&status.shards));
        lines.push(stalls::remedy(&status.servers).into());
    }
    for failover in status.failovers.iter().rev().take(FAILOVERS_SHOWN) {
        let ago_s = unix_ms().saturating_sub(failover.at_unix_ms) / 1_000;
        let (shards, from, paused_ms) = (failover.shards, failover.from.0, failover.paused_ms);
        lines.push(format!(
            "{ago_s} s ago: {shards} shards of server {from} failed over, and their players paused for {paused_ms} ms"
        ));
    }
    lines.join("\n")
}

fn lateness(server: &ServerStatus) -> Option<String> {
    let id = server.member.id.0;
    let Some(punctuality) = server.punctuality().filter(|it| it.breach().is_some()) else {
        let why = server.ejected_for()?.advice();
        return Some(format!("Server {id} is ejected for its late inputs: {why}."));
    };
    let (why, late_percent) =
        (punctuality.breach()?.advice(), 100.0 * (1.0 - punctuality.on_time_share()));
    let remedy = match server.loads.iter().any(|it| it.lacks_room) {
        true => " No other server has room for its players, so add one.",
        false => "",
    };
    Some(format!("Server {id} answers {late_percent:.1}% of its inputs late: {why}.{remedy}"))
}

fn events(EventBacklog { unread, fullest, oldest_s }: EventBacklog) -> Option<String> {
    let room = match MAX_UNACKNOWLEDGED_EVENTS.saturating_sub(fullest as usize) {
        0 => "A shard is full, and drops its oldest".into(),
        room => format!("The fullest shard has room for {room} more"),
    };
    (unread > 0).then(|| {
        format!("{unread} events wait for the backend, the oldest for {oldest_s} s. {room}.")
    })
}

/// `without` says what happens while none is heard.
fn contacts(all: &[Contact], kind: &str, without: &str) -> Vec<String> {
    let (silent, heard): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.is_silent);
    let silence = |it: &&Contact| {
        format!("The {kind} at {} has been silent for {} s.", it.address, it.silence_ms / 1_000)
    };
    let summary = match &Vec::from_iter(heard.iter().map(|it| &*it.address))[..] {
        [] if silent.is_empty() => None,
        [] => Some(format!("No {kind} is up. {without}")),
        [one] => Some(format!("One {kind} is up, at {one}.")),
        many => Some(format!("A {kind} is up at each of {} addresses.", many.len())),
    };
    summary.into_iter().chain(silent.iter().map(silence)).collect()
}

fn undated(servers: &[ServerStatus]) -> Option<String> {
    let undated = servers.iter().filter(|it| it.loads.iter().any(|load| load.lacks_date));
    let ids = Vec::from_iter(undated.map(|it| it.member.id.0.to_string())).join(", ");
    (!ids.is_empty())
        .then(|| format!("Servers {ids} admit nobody and begin no era, because {NO_DATE}."))
}

fn factless(servers: &[ServerStatus]) -> Option<String> {
    let waits = |load: &Load| load.lacks_facts && load.condition != Condition::Down;
    let factless = servers.iter().filter(|it| it.loads.iter().any(waits));
    let ids = Vec::from_iter(factless.map(|it| it.member.id.0.to_string())).join(", ");
    (!ids.is_empty()).then(|| format!("Servers {ids} serve no player until they have the facts."))
}

fn too_few_shards(shards: usize, workers: usize) -> Option<String> {
    (shards < LEAST_SHARDS_PER_WORKER * workers).then(|| {
        let usable_percent = 100 * shards / (shards.div_ceil(workers) * workers).max(1);
        format!(
            "{shards} shards are too few for {workers} workers, which can be {usable_percent}% used at best, and share a crash unevenly. See \"Shards\" in docs/operate/capacity.md."
        )
    })
}

/// The whole cluster in one line.
pub fn headline(status: &ClusterStatus) -> String {
    let counts = HEALTH_NAMES.iter().filter_map(|&name| {
        let count = status.shards.iter().filter(|it| health_name(&it.health) == name).count();
        (count > 0).then(|| format!("{count} {name}"))
    });
    format!("{} sessions; shards: {}", status.sessions(), counts.collect::<Vec<_>>().join(", "))
}

/// So many players on each version of the game.
pub fn by_version(counts: &BTreeMap<u32, u64>) -> String {
    let each = Vec::from_iter(counts.iter().map(|(of, count)| format!("{count} on version {of}")));
    if each.is_empty() { "none".into() } else { each.join(", ") }
}

fn store(store: &StoreStatus) -> Vec<String> {
    let mut lines = vec![match &store.advice {
        None if store.facts_trouble.is_some() => {
            format!("The player store serves players. {} wait to be saved.", store.unsaved)
        }
        None => format!("The player store is ready. {} players wait to be saved.", store.unsaved),
        Some(advice) => {
            let servers: Vec<_> = store.found_by.iter().map(|it| it.0.to_string()).collect();
            let (servers, unsaved) = (servers.join(", "), store.unsaved);
            format!("For servers {servers}, {advice}. {unsaved} players wait to be saved.")
        }
    }];
    let facts = store.facts_trouble.iter();
    lines.extend(facts.map(|why| format!("The world's facts are in doubt: {why}.")));
    if store.embedded {
        lines.push("It is the embedded store, which is one copy and not for production.".into());
    }
    lines
}

fn servers(status: &ClusterStatus) -> String {
    let mut table = Table::new();
    let header = ["SERVER", "START", "WORKERS", "LEADS", "FOLLOWS", "SESSIONS", "LIMIT"];
    table.load_preset(NOTHING).set_header(header.iter().chain(&[
        "CONDITION",
        "ZONE",
        "ADMIN",
        "BUILD",
        "ON TIME",
    ]));
    for server @ ServerStatus { member, loads, .. } in &status.servers {
        let total = |part: fn(&Load) -> u32| loads.iter().map(|it| part(it) as usize).sum();
        let leaders = status.shards.iter().filter_map(|it| it.leader);
        let followers = status.shards.iter().flat_map(|it| &it.followers);
        let numbers = [
            member.id.0.into(),
            member.incarnation.0 as usize,
            loads.len(),
            leaders.filter(|it| it.server == member.id).count(),
            followers.filter(|it| it.server == member.id).count(),
            total(|load| load.sessions),
            total(|load| load.session_limit),
        ];
        let mut conditions: Vec<_> = loads.iter().map(|it| condition_name(it.condition)).collect();
        conditions.sort();
        conditions.dedup();
        let words = [
            if member.departures.has_left { "left".into() } else { conditions.join(", ") },
            member.zone.clone(),
            member.admin.to_string(),
            status.builds.get(&member.id).cloned().unwrap_or_default(),
            server
                .punctuality()
                .map_or("-".into(), |it| format!("{:.2}%", 100.0 * it.on_time_share())),
        ];
        table.add_row(numbers.iter().map(ToString::to_string).chain(words));
    }
    let numeric = table.column_iter_mut().take(header.len());
    numeric.for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}
