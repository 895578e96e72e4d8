//! A frame of the feed leaves nobody out without naming its shard, and has the right date.

use std::fs;

use surefoot_game::{Bug, SessionId};
use surefoot_node::map::ServerId;
use surefoot_server::api::{Subscription, TokenRequest};

use crate::player::Player;
use crate::rig::Rig;
use crate::wait_until;

const ALICE: SessionId = SessionId(1);

#[test]
fn a_local_feed_names_each_shard_that_leaves_as_missing_for_a_while() {
    let rig = Rig::started(3);
    let _alice = Player::playing(&rig.admin(0), ALICE);
    let shard = rig.admin(0).cluster().unwrap().shard_of(ALICE);
    let local = Subscription { local: Some(true), ..Subscription::default() };
    let mut found = None;
    wait_until("her owner's feed has her", || {
        let owner = rig.owner(ALICE);
        let (_, feed) = found.insert((owner, rig.admin(owner).feed(&local).unwrap()));
        !feed.next().unwrap().players.is_empty()
    });
    let (owner, feed) = found.unwrap();
    rig.admin(owner).drain(ServerId(owner as u16)).unwrap();
    let mut without_her = feed.filter(|it| it.players.is_empty()).peekable();
    let left_at = without_her.peek().unwrap().unix_ms;
    let forgotten_at = without_her.find(|it| !it.missing_shards.contains(&shard)).unwrap().unix_ms;
    assert!(forgotten_at - left_at >= 1_000, "only for {} ms", forgotten_at - left_at);
}

#[test]
fn a_player_who_is_released_while_the_coordinator_is_away_is_in_the_feed() {
    let mut rig = Rig::new(4);
    rig.program = env!("CARGO_BIN_EXE_surefoot-buggy");
    rig.start_all();
    let alice = Player::playing(&rig.admin(0), ALICE);
    alice.send(Bug::Crash.trigger());
    wait_until("a server ends", || !rig.ended().is_empty());
    let other = (rig.ended()[0] + 1) % 4;
    let admin = rig.admin(other);
    wait_until("she is quarantined", || admin.quarantine().is_ok_and(|it| it.len() == 1));
    wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    fs::rename(rig.file("coordinator"), rig.file("away")).unwrap();
    wait_until("it has lost the coordinator", || rig.log(other).contains("it has been deleted"));
    rig.cli(&["release", "1"]).unwrap();
    let _alice = Player::playing(&admin, ALICE);
    let with_states = Subscription { state: Some(true), ..Subscription::default() };
    let frame = admin.feed(&with_states).unwrap().find(|it| it.missing_shards.is_empty()).unwrap();
    assert!(matches!(&frame.players[..], [it] if it.session == ALICE && it.state.is_some()));
}

#[test]
fn frames_are_dated_by_the_clusters_clocks() {
    let mut rig = Rig::new(3);
    (0..2).for_each(|server| rig.start(server));
    rig.start_with_its_clock_off_by(2, "+1d");
    wait_until("it has a date", || rig.admin(2).token(&TokenRequest::new(ALICE)).is_ok());
    let frame = rig.admin(2).feed(&Subscription::default()).unwrap().next().unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(frame.unix_ms.abs_diff(now) < 60_000, "{} at {now}", frame.unix_ms);
}

#[test]
fn a_server_that_has_agreed_on_no_date_gives_no_frame() {
    let mut rig = Rig::started(3);
    rig.stop_all();
    rig.start_with_its_clock_off_by(0, "+1d");
    wait_until("it says why", || match rig.admin(0).feed(&Subscription::default()) {
        Ok(mut frames) => panic!("it gave {:?}", frames.next()),
        Err(why) => why.to_string().contains("date"),
    });
    (1..3).for_each(|server| rig.start(server));
    wait_until("it has a date", || rig.admin(0).world_time().is_ok());
    let frame = rig.admin(0).feed(&Subscription::default()).unwrap().next().unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(frame.unix_ms.abs_diff(now) < 60_000, "{} at {now}", frame.unix_ms);
}

#[test]
fn no_frame_is_dated_by_a_clock_that_has_just_stepped() {
    let mut rig = Rig::new(3);
    (0..2).for_each(|server| rig.start(server));
    let clock = rig.start_with_a_clock_to_set(2);
    wait_until("it has a date", || rig.admin(2).token(&TokenRequest::new(ALICE)).is_ok());
    let subscription = Subscription { hz: Some(100), local: Some(true), ..Subscription::default() };
    let mut frames = rig.admin(2).feed(&subscription).unwrap();
    for step in ["+1h", "+2h", "+3h"] {
        std::fs::write(rig.file("next"), step).unwrap();
        std::fs::rename(rig.file("next"), &clock).unwrap();
        for _ in 0..150 {
            let dated = frames.next().unwrap().unix_ms;
            let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
            assert!(dated.abs_diff(now) < 60_000, "{dated} at {now}");
        }
    }
}
