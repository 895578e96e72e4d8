//! Servers that know that their AF_XDP or memif is down.

use surefoot_node::status::{Condition, ServerFilter};

use crate::carrying::{cut_from_players, warmed_up};
use crate::cluster::Cluster;
use crate::lasting_faults::{SECOND, longest_pause, members};
use crate::ranking::load;

fn set_paths(cluster: &mut Cluster, servers: &[usize], is_up: bool) {
    for &server in servers {
        let now = cluster.now;
        cluster.servers[server].worker.as_mut().unwrap().set_direct_path(now, is_up);
    }
}

/// Two players are too few for a server to infer that it is cut off.
#[test]
fn shards_go_to_the_only_server_that_hears_players_and_the_others_are_fit_soon_after_their_paths() {
    let mut cluster = warmed_up();
    let [leader, heir, last] = members(&cluster);
    let deaf = [leader, heir];
    set_paths(&mut cluster, &deaf, false);
    let pause = longest_pause(&mut cluster, 3 * SECOND, |it| cut_from_players(it, &deaf));
    assert!(pause < SECOND, "a pause of {pause} passes");
    assert_eq!(cluster.leader(), last);
    assert_eq!(deaf.map(|it| load(&cluster, it).condition), [Condition::CutOffFromPlayers; 2]);
    set_paths(&mut cluster, &deaf, true);
    (0..2 * SECOND).for_each(|_| cluster.run(1));
    assert_eq!(deaf.map(|it| load(&cluster, it).condition), [Condition::Fit; 2]);
}

#[test]
fn a_leader_that_is_unfit_and_hands_over_is_not_called_lost() {
    let mut cluster = warmed_up();
    let leader = cluster.leader();
    set_paths(&mut cluster, &[leader], false);
    longest_pause(&mut cluster, 3 * SECOND, |it| cut_from_players(it, &[leader]));
    assert_ne!(cluster.leader(), leader);
    let heir = load(&cluster, cluster.leader());
    assert!(heir.takeover_pause_ms > 0, "it no longer tells of the takeover");
    assert_eq!(heir.lost_leaders, ServerFilter::default());
}

#[test]
fn no_shard_moves_for_a_blink_or_for_an_outage_that_all_share() {
    let mut cluster = warmed_up();
    let all = members(&cluster);
    let before = cluster.placement.0;
    for (servers, passes) in [(&all[..1], SECOND / 5), (&all[..], 5 * SECOND)] {
        set_paths(&mut cluster, servers, false);
        longest_pause(&mut cluster, passes, |it| cut_from_players(it, servers));
        set_paths(&mut cluster, servers, true);
        (0..3 * SECOND).for_each(|_| cluster.run(1));
        assert_eq!((cluster.leader(), cluster.placement.0), (all[0], before));
    }
}
