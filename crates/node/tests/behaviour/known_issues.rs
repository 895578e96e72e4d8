//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use crate::cluster::Cluster;
use crate::cluster::player::Player;
use crate::lasting_faults::{SECOND, longest_pause};
use crate::lossy_links::lose;
use crate::outrunning::PLAIN;

#[test]
#[should_panic(expected = "outrun-behind-a-cut")]
fn a_stranger_cannot_keep_the_replies_of_a_player_whom_the_followers_see_at_another_host() {
    let mut cluster = Cluster::playing();
    cluster.run(200);
    let (pause, _) = PLAIN.behind_nat(([10, 7, 7, 7], 1).into()).run(&mut cluster);
    assert!(pause <= 2 * SECOND, "outrun-behind-a-cut: a pause of {pause} passes");
}

fn short_of_cpu() -> Cluster {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..20).map(|number| Player::new(cluster.now, number)));
    cluster.run(200);
    cluster.servers.iter_mut().for_each(|it| it.pass.backlogged = true);
    cluster.run(100);
    cluster
}

#[test]
#[should_panic(expected = "lossy-and-short")]
fn players_do_not_pause_for_long_while_links_are_lossy_and_servers_are_short_of_cpu() {
    let pause = longest_pause(&mut short_of_cpu(), 15 * SECOND, lose(0, 88, |_, _| true));
    assert!(pause <= 2 * SECOND, "lossy-and-short: a pause of {pause} passes");
}
