//! Accepted losses at the worst moments.

use surefoot_game::Era;
use surefoot_node::map::Version;

use crate::cluster::{Cluster, SERVERS};

fn accept_loss(cluster: &mut Cluster) {
    let (version, placement) = &cluster.placement;
    cluster.placement = (Version(version.0 + 1), placement.with_loss_accepted(0));
}

#[test]
fn a_second_accepted_loss_does_not_reopen_the_era_that_was_rolled_back() {
    let mut cluster = Cluster::playing();
    cluster.run(55);
    (0..SERVERS).for_each(|server| cluster.start(server));
    accept_loss(&mut cluster);
    cluster.run_until(|it| !it.placement.1.loss_accepted);

    // The new leader hears of its naming and of the second loss in one go.
    accept_loss(&mut cluster);
    cluster.coordinator_is_down = true;
    cluster.players[0].log_in_again(cluster.now);
    cluster.run_until(|it| it.confirmed(0).is_some());
    assert_eq!(cluster.confirmed(0).unwrap().era(), Era(1));

    cluster.coordinator_is_down = false;
    cluster.run_until(|it| it.confirmed(0).unwrap().era() == Era(2));
}
