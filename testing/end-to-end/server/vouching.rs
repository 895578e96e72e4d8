//! Which faults of a real etcd need an operator to vouch for it, and which need nobody.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use surefoot_game::SessionId;
use surefoot_server::config::CoordinatorConfig;

use crate::etcd_cluster::EtcdCluster;
use crate::player::Player;
use crate::rig::Rig;
use crate::wait_until;

/// Five servers, of which the last is then lost for good. So the members cannot vouch together.
fn with_a_lost_member(coordinator: CoordinatorConfig) -> (Rig, Player) {
    let mut rig = Rig::new(5);
    rig.configs.iter_mut().for_each(|config| config.coordinator = coordinator.clone());
    rig.start_all();
    rig.kill(4);
    wait_until("it is replaced", || {
        let shards = rig.admin(0).status().map(|it| it.shards).unwrap_or_default();
        let mut replicas = shards.iter().flat_map(|it| it.leader.iter().chain(&it.followers));
        shards.iter().all(|it| it.followers.len() == 2) && replicas.all(|it| it.server.0 != 4)
    });
    let player = Player::playing(&rig.admin(0), SessionId(1));
    (rig, player)
}

/// Kills the player's server, right after `beside`.
fn assert_fails_over(rig: &mut Rig, player: &Player, beside: impl FnOnce()) {
    let owner = rig.owner(SessionId(1));
    beside();
    rig.kill(owner);
    let killed_at = Instant::now();
    player.plays_on();
    assert!(killed_at.elapsed() < Duration::from_secs(2), "it took {:?}", killed_at.elapsed());
    rig.start(owner);
    wait_until("it is back", || rig.admin(owner).status().is_ok_and(|it| it.coordinator_reachable));
}

#[test]
fn a_crash_that_takes_the_only_listed_member_of_etcd_and_a_server_needs_nobody() {
    let etcd = EtcdCluster::start(3);
    let leader = etcd.leader();
    let (mut rig, player) =
        with_a_lost_member(CoordinatorConfig::etcd(etcd.config(leader).etcd.into_iter().take(1)));
    rig.configs.iter_mut().for_each(|config| config.coordinator = etcd.config(0));
    assert_fails_over(&mut rig, &player, || etcd.signal(leader, Signal::KILL));
}

#[test]
fn a_rolling_restart_of_etcd_needs_nobody() {
    let mut etcd = EtcdCluster::start(3);
    let (mut rig, player) = with_a_lost_member(etcd.config(0));
    for member in 0..3 {
        etcd.restart(member);
        // Nothing shows when the servers have connected again, which they try five times a second.
        std::thread::sleep(Duration::from_secs(2));
    }
    assert_fails_over(&mut rig, &player, || {});
}

#[test]
fn a_restart_of_all_etcd_while_a_member_is_missing_stops_no_play_and_waits_for_a_word() {
    let mut etcd = EtcdCluster::start(1);
    let (mut rig, player) = with_a_lost_member(etcd.config(0));
    etcd.restart_all();
    let reason = "may be an old copy; server 4 has not answered";
    wait_until("the log says so", || rig.log(0).contains(reason));
    assert!(
        rig.command(&["status"])
            .output()
            .unwrap()
            .stdout
            .escape_ascii()
            .to_string()
            .contains(reason)
    );
    player.plays_on();

    let eras =
        |rig: &Rig| Vec::from_iter(rig.admin(0).status().unwrap().shards.iter().map(|it| it.era));
    let before = eras(&rig);
    rig.cli(&["resume", "--yes"]).unwrap();
    wait_until("all use it", || {
        (0..4).all(|server| rig.admin(server).status().is_ok_and(|it| it.coordinator_reachable))
    });
    assert!(eras(&rig).iter().zip(&before).all(|(now, before)| now > before));
    wait_until("it plays in the new era", || player.seen().tick.era() > before[0]);
    assert!(!player.seen().told_of_loss);
    assert_fails_over(&mut rig, &player, || {});
}

/// The coordinator could be a copy from before the founding.
#[test]
fn a_cluster_whose_only_server_crashed_before_the_founding_is_founded_on_an_operators_word() {
    let mut rig = Rig::new(3);
    rig.start(0);
    wait_until("it is up", || rig.admin(0).status().is_ok_and(|it| it.coordinator_reachable));
    rig.kill(0);
    (0..3).for_each(|server| rig.start(server));
    wait_until("all have joined, and it says why it waits", || {
        let status = rig.admin(0).status().ok().filter(|it| it.servers.len() == 3);
        let trouble = status.and_then(|it| it.coordinator_trouble);
        trouble.is_some_and(|it| it.ends_with("old copy; server 0 has crashed or lost a disk"))
    });
    rig.cli(&["resume", "--yes"]).unwrap();
    wait_until("all is protected", || rig.admin(0).status().is_ok_and(|it| it.is_protected()));
    Player::playing(&rig.admin(0), SessionId(1));
}
