//! What takes the place of servers that may only be cut off.

use std::fs;

use rustix::process::Signal;
use surefoot_game::SessionId;
use surefoot_node::map::ServerId;
use surefoot_node::status::StoreHealth;
use surefoot_server::api;

use crate::player::Player;
use crate::rig::Rig;
use crate::store::{adopt, wait_for_health};
use crate::wait_until;

/// To the others, this is how it looks if the two are cut off and play on, and a new machine is
/// given the ID and the address of one.
fn assert_that_a_new_machine_does_not_vouch(meddle: impl FnOnce(&Rig)) {
    let mut rig = Rig::started(3);
    let admin = rig.admin(2);
    [0, 1].into_iter().for_each(|server| rig.signal(server, Signal::STOP));
    [0, 1].into_iter().for_each(|server| rig.kill(server));
    meddle(&rig);
    rig.start_on_another_machine(1);
    wait_until("shards have stalled, and the new server is up", || {
        let is_up = |it: &api::LossPreview| {
            it.absent_replicas.iter().chain(&it.absent_others).eq(&[ServerId(0)])
        };
        admin.preview_loss().is_ok_and(|all| !all.is_empty() && all.iter().all(is_up))
            && [1, 2].iter().all(|it| {
                rig.admin(*it).status().is_ok_and(|it| it.endpoints().len() == 4 && it.is_stalled())
            })
    });
    let refusal = rig.cli(&["accept-loss", "--yes"]).unwrap_err();
    assert!(refusal.contains("may only be"), "{refusal}");
    assert!(refusal.contains("leave the present one running"), "{refusal}");
    rig.cli(&["accept-loss", "--yes", "--absent-are-stopped"]).unwrap();
}

#[test]
fn a_new_machine_at_the_old_address_does_not_vouch_that_the_old_server_has_stopped() {
    assert_that_a_new_machine_does_not_vouch(|rig| {
        fs::remove_dir_all(&rig.configs[1].data).unwrap()
    });
}

#[test]
fn a_new_machine_with_a_copy_of_the_old_disk_does_not_vouch_either() {
    assert_that_a_new_machine_does_not_vouch(|_| {});
}

/// The store runs at an address that only the operator knows, so it has none of the servers' connections.
#[test]
fn the_store_of_a_cluster_that_is_cut_off_from_it_is_not_taken_and_nothing_is_lost() {
    let (mut rig, session) = (Rig::started(3), SessionId(1));
    let player = Player::playing(&rig.admin(0), session);
    rig.kill_store();
    wait_for_health(&rig, StoreHealth::Unavailable);
    let coordinator = format!("--set=coordinator.dir={}", rig.file("new").display());
    let refusal = rig.with_other_store("store", |url| {
        adopt(&rig, 0, &[&coordinator, &format!("--set=store.url={url}"), "--yes"]).unwrap_err()
    });
    assert!(refusal.contains("may only be cut off"), "{refusal}");
    player.plays_on();

    rig.start_store();
    wait_for_health(&rig, StoreHealth::Ready);
    let (admin, seen) = (rig.admin(0), player.seen());
    player.leave();
    let is_saved = || admin.status().is_ok_and(|it| it.sessions() + it.store.unsaved == 0);
    wait_until("it is only in the store", is_saved);
    let stored = admin.player(session).unwrap().unwrap().tick;
    assert!(stored >= seen.tick && stored.era() == seen.tick.era() && !seen.told_of_loss);
}
