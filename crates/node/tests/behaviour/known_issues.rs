//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use surefoot_game::SessionId;
use surefoot_node::admin::Request;

use crate::cluster::{Cluster, ports};
use crate::lasting_faults::SECOND;
use crate::outrunning::PLAIN;

#[test]
#[should_panic(expected = "outrun-behind-a-cut")]
fn a_stranger_cannot_keep_the_replies_of_a_player_whom_the_followers_see_at_another_host() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let (pause, _) = PLAIN.behind_nat(([10, 7, 7, 7], 1).into()).run(&mut cluster);
    assert!(pause <= 2 * SECOND, "outrun-behind-a-cut: a pause of {pause} passes");
}

#[test]
#[should_panic(expected = "command-waits-out-faults")]
fn a_leader_that_is_cut_off_does_not_hold_a_command_for_long() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let old = cluster.leader();
    (cluster.lacks_coordinator[old], cluster.proposes_in_vain[old]) = (true, true);
    cluster.ask(Request::Command { session: SessionId(0), key: 1, bytes: [0; _] });
    for _ in 0..2 * SECOND {
        cluster.to_peers.retain(|it| it.from != ports(old).players && it.to != ports(old).peers);
        cluster.run(1);
    }
    assert!(cluster.leader() != old);
    assert!(!cluster.responses.is_empty(), "command-waits-out-faults: no answer within 2 s");
}
