//! A patch, and a store, a coordinator or a disk that has missed it.

use std::fs;

use rustix::process::Signal;
use skyreach_bin::next::Next;
use surefoot_game::SessionId;
use surefoot_node::status::StoreHealth;

use crate::patches::{NEXT, OLD, UPGRADED, as_server, patch, saving_to_disk, stage};
use crate::player::{Player, token};
use crate::rig::Rig;
use crate::stopping::lose_the_coordinator;
use crate::store::{copy_dir, swap_store, wait_for_health, with_an_old_copy};
use crate::wait_until;

const ADOPT: &str = "adopt-store --yes --absent-are-stopped";
const PLAYER: SessionId = SessionId(1_000);

fn assert_patch_is_refused(rig: &Rig, program: &str, player: &Player) {
    stage(rig, program);
    for words in ["patch --wait-s=2", "patch --dry-run"] {
        let refusal = as_server(rig, 0, program, words).unwrap_err();
        assert!(refusal.contains("nothing was done: cannot use the player store"), "{refusal}");
    }
    player.plays_on();
    assert_eq!(player.seen().logins, 1);
}

#[test]
fn an_upgrade_closes_no_world_while_the_store_is_away() {
    let mut rig = Rig::started(3);
    let player = Player::playing(&rig.admin(0), PLAYER);
    rig.kill_store();
    assert_patch_is_refused(&rig, UPGRADED, &player);
}

#[test]
fn no_patch_is_tried_on_an_old_copy_of_the_store() {
    let mut rig = Rig::started(3);
    let player = Player::playing(&rig.admin(0), PLAYER);
    with_an_old_copy(&mut rig);
    swap_store(&mut rig, |rig| copy_dir(rig, "old", "store"));
    wait_for_health(&rig, StoreHealth::Behind);
    assert_patch_is_refused(&rig, NEXT, &player);
}

#[test]
fn no_server_starts_on_a_coordinator_from_before_the_stores_last_patch() {
    let mut rig = Rig::started(3);
    rig.stop_all();
    copy_dir(&rig, "coordinator", "old");
    rig.start_all();
    patch(&rig, NEXT);
    rig.stop_all();
    copy_dir(&rig, "old", "coordinator");
    fs::remove_dir_all(&rig.configs[0].data).unwrap();
    rig.start(0);
    assert!(!rig.wait(0).success());
    assert!(rig.log(0).contains("has had a patch that the coordinator lacks"));
}

#[test]
fn servers_that_start_without_the_store_end_once_it_shows_a_patch_that_the_coordinator_lacks() {
    const PARTS: [&str; 4] = ["coordinator", "data-0", "data-1", "data-2"];
    let mut rig = Rig::started(3);
    Player::playing(&rig.admin(0), PLAYER).leave();
    let stop = |rig: &mut Rig| {
        (0..3).for_each(|server| rig.signal(server, Signal::TERM));
        (0..3).for_each(|server| assert!(rig.wait(server).success()));
    };
    stop(&mut rig);
    PARTS.iter().for_each(|it| copy_dir(&rig, it, &format!("old-{it}")));
    rig.start_all();
    patch(&rig, NEXT);
    stop(&mut rig);
    PARTS.iter().for_each(|it| copy_dir(&rig, &format!("old-{it}"), it));
    rig.signal_store(Signal::STOP);
    (0..3).for_each(|server| rig.start(server));
    wait_until("all have started", || (0..3).all(|it| rig.admin(it).status().is_ok()));
    rig.signal_store(Signal::CONT);
    wait_until("all have noticed", || {
        (0..3).all(|it| rig.log(it).contains("error: the player store has had a patch"))
    });
}

#[test]
fn disks_are_saved_to_a_store_from_before_the_last_patch() {
    let mut rig = saving_to_disk();
    swap_store(&mut rig, |rig| copy_dir(rig, "store", "dump"));
    patch(&rig, NEXT);
    let player = Player::knocking_as::<Next>(token(&rig.admin(0), PLAYER));
    wait_until("it has a state", || !player.seen().state.is_empty());
    (0..3).for_each(|server| rig.kill(server));
    drop(player);
    swap_store(&mut rig, |rig| copy_dir(rig, "dump", "store"));
    let save = format!("save-disks {}", lose_the_coordinator(&rig).join(" "));
    let advises =
        |words| as_server(&rig, 0, NEXT, words).unwrap_err().contains("--from-before-patch");
    wait_until("both commands name the way on", || advises(&save) && advises(ADOPT));
    as_server(&rig, 0, NEXT, &format!("{ADOPT} --from-before-patch")).unwrap();
    assert!(as_server(&rig, 0, OLD, &save).unwrap_err().contains("does not match"));
    as_server(&rig, 0, NEXT, &format!("{save} --accept-store-loss")).unwrap();
    rig.program = NEXT;
    rig.start_all();
    assert!(rig.admin(0).player(PLAYER).unwrap().is_some());
}

#[test]
fn the_disk_of_a_server_that_missed_a_patch_bars_no_rescue() {
    let mut rig = Rig::started(4);
    let players = Vec::from_iter((0..12).map(|it| Player::playing(&rig.admin(0), SessionId(it))));
    players.iter().for_each(Player::plays_on);
    rig.kill(3);
    let is_replaced = || {
        rig.admin(0).status().is_ok_and(|status| {
            let mut replicas =
                status.shards.iter().flat_map(|it| it.leader.iter().chain(&it.followers));
            status.is_protected() && replicas.all(|it| it.server.0 != 3)
        })
    };
    wait_until("it is replaced", is_replaced);
    patch(&rig, NEXT);
    (0..3).for_each(|server| rig.kill(server));
    let disks = lose_the_coordinator(&rig).join(" ");
    as_server(&rig, 0, NEXT, ADOPT).unwrap();
    as_server(&rig, 0, NEXT, &format!("save-disks data-3 {disks}")).unwrap();
    let alone = as_server(&rig, 0, NEXT, "save-disks data-3 --others-are-lost").unwrap_err();
    assert!(alone.contains("may be its best copy"), "{alone}");
}
