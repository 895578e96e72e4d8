//! Bugs that are still open, by their names in the README. Each test asserts the right behaviour and
//! is expected to fail with its own message. Once it passes, move it to its subject's file.

use surefoot_game::SessionId;
use surefoot_node::admin::{Request, Response};
use surefoot_node::settings::Settings;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, SERVERS, ports};
use crate::lasting_faults::SECOND;
use crate::outrunning::PLAIN;
use crate::overload::{press_others, run_s};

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

/// The lowest rate that an honest player is shown in 10 s on a congested worker, which loses no packet.
fn least_time_percent(withholders: usize) -> u8 {
    let mut cluster = Cluster::playing();
    cluster.players.extend((2..10).map(|number| Player::new(cluster.now, number)));
    run_s(&mut cluster, 1);
    press_others(&mut cluster, SERVERS, 99, true);
    run_s(&mut cluster, 2);
    cluster.players.iter_mut().rev().take(withholders).for_each(|it| it.withholds_inputs = true);
    let shown = (0..10 * SECOND).map(|_| {
        cluster.run(1);
        cluster.players[0].client.time_percent()
    });
    shown.min().unwrap()
}

#[test]
#[should_panic(expected = "withholders-slow-time")]
fn clients_that_withhold_their_inputs_do_not_slow_the_time_of_a_congested_worker() {
    assert_eq!(least_time_percent(0), 100);
    assert_eq!(least_time_percent(5), 100, "withholders-slow-time");
}

/// How many more datagrams a leader sends to its peers for 100 reads, which come 50 ms apart.
fn datagrams_for_reads<const N: usize>() -> usize {
    let [without, with] = [0, 100].map(|reads| {
        let mut cluster = Cluster::<N>::new(Settings::default());
        // It would renew the lease in every pass, while a real server asks its peers first.
        cluster.coordinator_is_down = true;
        cluster.run(250);
        let (leader, mut sent) = (ports(cluster.leader()).players, 0);
        for pass in 0..550 {
            if pass % 5 == 0 && pass / 5 < reads {
                cluster.ask(Request::Read { session: SessionId(0) });
            }
            cluster.run(1);
            sent += cluster.to_peers.iter().filter(|it| it.from == leader).count();
        }
        let answered = cluster.responses.iter().filter(|it| matches!(it, Response::Players(_)));
        assert_eq!(answered.count(), reads);
        sent
    });
    with.saturating_sub(without)
}

#[test]
#[should_panic(expected = "reads-pulse")]
fn a_read_costs_little_more_in_a_larger_fleet() {
    let (small, large) = (datagrams_for_reads::<6>(), datagrams_for_reads::<30>());
    assert!(large <= small + 200, "reads-pulse: {small} datagrams among 6, and {large} among 30");
}
