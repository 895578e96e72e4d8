//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use crate::cluster::Cluster;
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
