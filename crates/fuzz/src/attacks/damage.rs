//! Disks that hold what a worker cannot read.

use crate::cluster::{Cluster, SERVERS};

#[test]
fn a_copy_that_cannot_be_read_is_set_aside_and_then_replaced() {
    let mut cluster = Cluster::playing();
    cluster.run(55);
    let server = (cluster.owner() + 1) % SERVERS;
    cluster.stop(server);
    let unreadable = vec![0xff; 40];
    cluster.servers[server].disk.contents()[0].clone_from(&unreadable);
    cluster.start(server);

    cluster.run_until(|it| !it.servers[server].disk.quarantined.is_empty());
    let kept = &cluster.servers[server].disk.quarantined[0];
    assert!(kept.windows(unreadable.len()).any(|bytes| bytes == unreadable));
    cluster.run_until(|it| !it.servers[server].disk.recovered().is_empty());
}
