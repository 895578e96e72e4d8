//! Whom a new cluster with the old secrets keeps out.

use surefoot_client::Refusal;

use super::*;

fn quarantine_alice(admin: &AdminClient) {
    let alice = Player::playing(admin, ALICE);
    alice.send(Bug::Panic.trigger());
    the_incident(admin, &alice);
}

fn assert_alice_waits_for_her_release(rig: &Rig) {
    let admin = rig.admin(0);
    assert!(admin.player(ALICE).unwrap().unwrap().quarantined);
    the_incident(&admin, &Player::knocking(token(&admin, ALICE)));
    rig.cli(&["release", &ALICE.to_string()]).unwrap();
    Player::playing(&admin, ALICE);
}

#[test]
fn a_restore_into_a_new_cluster_keeps_kicks_deletions_and_quarantines() {
    let mut rig = buggy(3);
    let (admin, [kicked, unplayed, deleted]) = (rig.admin(0), [2, 3, 4].map(SessionId));
    [kicked, deleted].into_iter().for_each(|it| Player::playing(&admin, it).leave());
    let old_tokens = [kicked, unplayed, deleted].map(|it| token(&admin, it));
    quarantine_alice(&admin);
    for session in [kicked, unplayed] {
        wait_until("it is kicked", || admin.kick(session).is_ok());
    }
    admin.delete(deleted, "erasure").unwrap();
    rig.cli(&["backup", "saved"]).unwrap();

    rig.stop_and_erase_all();
    rig.start_all();
    assert!(rig.cli(&["restore", "saved"]).unwrap().contains("Restored 2 of 2 players"));
    for old in old_tokens {
        let (session, player) = (old.session, Player::knocking(old));
        let is_refused = || player.seen().status == Status::Refused(Refusal::Superseded);
        wait_until("it is answered", || is_refused() || player.seen().logins > 0);
        assert!(is_refused(), "player {session} got in");
        Player::playing(&rig.admin(0), session);
    }
    assert_alice_waits_for_her_release(&rig);
}

/// The previous release kept a kick's bar in the same place, so this is all that is left of it after a login.
#[test]
fn a_restore_into_a_new_cluster_keeps_out_a_token_that_a_later_one_has_superseded() {
    let mut rig = buggy(3);
    let old = token(&rig.admin(0), ALICE);
    // Tokens are dated by the millisecond.
    std::thread::sleep(std::time::Duration::from_millis(100));
    Player::playing(&rig.admin(0), ALICE).leave();
    rig.cli(&["backup", "saved"]).unwrap();

    rig.stop_and_erase_all();
    rig.start_all();
    rig.cli(&["restore", "saved"]).unwrap();
    let thief = Player::knocking(old);
    let is_refused = || thief.seen().status == Status::Refused(Refusal::Superseded);
    wait_until("it is answered", || is_refused() || thief.seen().logins > 0);
    assert!(is_refused());
    Player::playing(&rig.admin(0), ALICE);
}

#[test]
fn the_disks_of_an_old_cluster_hand_their_quarantines_on() {
    let mut rig = buggy(3);
    quarantine_alice(&rig.admin(0));
    rig.stop_all();
    std::fs::remove_dir_all(rig.file("coordinator")).unwrap();
    for (id, config) in rig.configs.iter().enumerate() {
        std::fs::rename(&config.data, rig.file(&format!("old-{id}"))).unwrap();
    }
    rig.cli(&["adopt-store", "--config=server-0.toml", "--absent-are-stopped", "--yes"]).unwrap();
    for _ in 0..2 {
        rig.cli(&["save-disks", "--config=server-0.toml", "old-0", "old-1", "old-2"]).unwrap();
    }
    rig.start_all();
    assert_alice_waits_for_her_release(&rig);
}
