//! Disks that hold what a worker cannot read.

use crate::cluster::{Cluster, SERVERS};

#[test]
fn a_copy_that_cannot_be_read_is_set_aside_and_then_replaced() {
    let mut cluster = Cluster::playing();
    cluster.run(55);
    let server = (cluster.leader() + 1) % SERVERS;
    cluster.stop(server);
    let unreadable = vec![0xff; 40];
    cluster.servers[server].disk.contents()[0].clone_from(&unreadable);
    cluster.start(server);

    cluster.run_until(|it| !it.servers[server].disk.quarantined.is_empty());
    let kept = &cluster.servers[server].disk.quarantined[0];
    assert!(kept.windows(unreadable.len()).any(|bytes| bytes == unreadable));
    cluster.run_until(|it| !it.servers[server].disk.recovered().is_empty());
}

#[test]
fn a_copy_that_the_log_does_not_apply_to_is_set_aside_and_then_replaced() {
    // The shortest piece of a checkpoint that still reads has a place in the log, and no sessions.
    let with_no_sessions = (1..100).find_map(|length| {
        let mut cluster = Cluster::playing();
        let server = (cluster.leader() + 1) % SERVERS;
        cluster.stop(server);
        cluster.servers[server].disk.contents()[0].truncate(length);
        cluster.start(server);
        cluster.run(1);
        cluster.servers[server].disk.quarantined.is_empty().then_some((cluster, server))
    });
    let (mut cluster, server) = with_no_sessions.unwrap();
    cluster.run_until(|it| !it.servers[server].disk.quarantined.is_empty());
    cluster.run_until(|it| !it.servers[server].disk.recovered().is_empty());
}
