//! The room that admission keeps for a failure, while servers go and come.

use surefoot_node::settings::Settings;

use crate::cluster::player::Player;
use crate::cluster::{Cluster, PASS};

/// A little more than an absence is remembered for.
const LONG_S: u64 = 910;

/// Its leader is half busy, with so many players that it takes few more on trust.
fn half_busy<const N: usize>(mut cluster: Cluster<N>) -> Cluster<N> {
    cluster.players.extend((2..190).map(|number| Player::new(cluster.now, number)));
    cluster.run(100);
    cluster.servers.iter_mut().for_each(|it| it.pass.previous_took = PASS / 2);
    run_s(&mut cluster, 30);
    cluster
}

fn run_s<const N: usize>(cluster: &mut Cluster<N>, seconds: u64) {
    (0..seconds).for_each(|_| cluster.run(100));
}

/// The leader's limit after some seconds, in percent of `before`.
fn limit<const N: usize>(cluster: &mut Cluster<N>, before: u32) -> u32 {
    run_s(cluster, 8);
    100 * cluster.servers[cluster.leader()].worker.as_ref().unwrap().load().session_limit / before
}

fn another<const N: usize>(cluster: &Cluster<N>, nth: usize) -> usize {
    (cluster.leader() + nth) % N
}

/// Returns the leader's limit while a server is down, and once that is back, in percent of the first.
fn through_a_crash<const N: usize>() -> [u32; 2] {
    let mut cluster = half_busy(Cluster::<N>::new(Settings::default()));
    let (before, victim) = (limit(&mut cluster, 100), another(&cluster, 1));
    cluster.servers[victim].worker = None;
    let meanwhile = limit(&mut cluster, before);
    cluster.start(victim);
    [meanwhile, limit(&mut cluster, before)]
}

#[test]
fn the_survivors_of_a_crash_admit_what_the_whole_fleet_did_until_it_is_whole_again() {
    // Two cannot quite, since a worker is full at 85%, and three were filled to 60% each.
    let crashes = [through_a_crash::<3>(), through_a_crash::<4>(), through_a_crash::<8>()];
    for ([meanwhile, after], wanted) in crashes.into_iter().zip([136..=150, 120..=134, 106..=115]) {
        assert!(wanted.contains(&meanwhile) && (95..=102).contains(&after), "{crashes:?}");
    }
}

/// The leader's limit long after `fault`, in percent of a sound cluster's.
fn long_after<const N: usize>(fault: impl Fn(&mut Cluster<N>)) -> u32 {
    let [mut sound, mut cluster] = [(); 2].map(|()| Cluster::<N>::new(Settings::default()));
    run_s(&mut cluster, 2);
    fault(&mut cluster);
    run_s(&mut cluster, LONG_S);
    cluster.players.clear();
    sound.players.clear();
    limit(&mut half_busy(cluster), limit(&mut half_busy(sound), 100))
}

#[test]
fn a_fleet_that_stays_smaller_keeps_room_for_a_crash_again_if_it_could_outlast_one() {
    let of_four = long_after::<4>(|it| it.servers[another(it, 1)].worker = None);
    let of_three = long_after::<3>(|it| it.servers[another(it, 1)].worker = None);
    assert!((85..=92).contains(&of_four) && of_three > 120, "{of_four}, {of_three}");
}

#[test]
fn servers_that_cannot_claim_a_shard_are_not_counted_as_heirs() {
    let blind =
        |it: &mut Cluster<5>| (1..4).for_each(|n| it.lacks_coordinator[another(it, n)] = true);
    let limit = long_after(blind);
    assert!((58..=66).contains(&limit), "{limit}");
}

#[test]
fn a_cluster_that_is_given_zones_one_server_at_a_time_admits_no_fewer_than_it_will_with_them() {
    let mut cluster = Cluster::<6>::new(Settings::default());
    cluster.zones.fill(String::new());
    let restart = |cluster: &mut Cluster<6>, server: usize| {
        cluster.servers[server].worker.as_mut().unwrap().drain();
        run_s(cluster, 2);
        cluster.stop(server);
        cluster.start(server);
        run_s(cluster, 3);
    };
    (0..6).for_each(|server| restart(&mut cluster, server));
    let mut cluster = half_busy(cluster);
    let limits = [0, 1, 2, 3, 4, 5].map(|server| {
        cluster.zones[server] = ["a", "b", "c"][server % 3].into();
        restart(&mut cluster, server);
        limit(&mut cluster, 100)
    });
    assert!(limits.iter().all(|it| 100 * it >= 95 * limits[5]), "{limits:?}");
    assert!(100 * limits[5] < 75 * limits[0], "no room is kept for a zone: {limits:?}");
}
