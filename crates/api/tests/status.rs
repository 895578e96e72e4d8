//! The sums that people are shown of a cluster's status.

use serde_json::json;
use surefoot_api::{ClusterStatus, StoreStatus};
use surefoot_game::Identity;

/// From each server's last report of its sessions and shards, and each shard's leader and health.
fn status(reports: [(u32, u16); 2], shards: [(u16, &str); 3]) -> ClusterStatus {
    let servers = (1..).zip(reports).map(|(id, (sessions, shards))| {
        let load = json!({"condition": "fit", "sessions": sessions, "shards": shards, "session_limit": 0,
            "capacity": 0, "level": 0, "calm": true, "busy_percent": 0,
            "store": "ready", "unsaved": 0, "outvoted": false, "lease_quorum": 2, "followers": 2,
            "lacks_coordinator": false});
        json!({"id": id, "incarnation": 1, "zone": "", "admin": "127.0.0.1:1", "workers": [], "loads": [load]})
    });
    let shards = (0..).zip(shards).map(|(id, (server, health))| {
        let owner = json!({"server": server, "index": 0});
        json!({"id": id, "epoch": 1, "era": 0, "leader": owner, "followers": [], "health": {"is": health}})
    });
    let status = json!({
        "game": "", "game_version": 1, "world_seed": 0, "seen_by": 1, "coordinator_reachable": true,
        "identity": Identity::default(), "state_bytes": 0, "store": StoreStatus::default(),
        "servers": servers.collect::<Vec<_>>(), "shards": shards.collect::<Vec<_>>(), "failovers": [],
    });
    serde_json::from_value(status).unwrap()
}

#[test]
fn a_dead_servers_last_report_is_not_added_to_its_successors() {
    let up = "protected";
    let before = status([(100, 1), (200, 2)], [(1, up), (2, up), (2, up)]);
    let during = status([(200, 2), (200, 2)], [(1, up), (1, up), (2, "moving")]);
    let after = status([(300, 3), (200, 2)], [(1, up), (1, up), (1, up)]);
    assert_eq!([before, during, after].map(|it| it.sessions()), [300, 200, 300]);
}
