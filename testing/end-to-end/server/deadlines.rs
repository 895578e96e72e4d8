//! A change needs a deadline, and does nothing after it.

use std::time::{Duration, UNIX_EPOCH};

use reqwest::Method;
use reqwest::blocking::Client;
use serde_json::{Value, json};
use surefoot_game::{Era, SessionId};
use surefoot_node::status::StoreHealth;

use crate::api::teleport;
use crate::player::Player;
use crate::rig::Rig;

const ALICE: SessionId = SessionId(7);

/// The world time so many seconds from now.
pub fn in_seconds(seconds: i64) -> i64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 / 10 + 100 * seconds
}

fn ask(rig: &Rig, route: &str, body: &Value, not_after: Option<i64>) -> (u16, String) {
    let (method, path) = route.split_once(' ').unwrap();
    let url = format!("http://{}/v1/{path}", rig.configs[0].admin.bind);
    let client = Client::builder().no_proxy().build().unwrap();
    let request = client.request(Method::from_bytes(method.as_bytes()).unwrap(), url).json(body);
    let request = not_after.iter().fold(request, |it, at| it.header("Surefoot-Not-After", *at));
    let request = request.header("Idempotency-Key", "a key is not enough");
    let answer = request.bearer_auth(rig.secrets.admin[0].reveal()).send().unwrap();
    (answer.status().as_u16(), answer.text().unwrap())
}

#[test]
fn every_change_is_refused_without_a_deadline_after_it_and_with_one_in_other_units() {
    let rig = Rig::started(3);
    let (admin, none) = (rig.admin(0), Value::Null);
    let alice = Player::playing(&admin, ALICE);
    let command = teleport("late", 0.0);
    let batched = |expires| json!({"session": "7", "key": "late", "command": command.command, "expires": expires});
    let put = |if_revision| json!({"min_mm": [0, 0, 0], "max_mm": [1, 1, 1], "hex": "00", "if_revision": if_revision});
    for (route, body) in [
        ("POST players/7/commands", &json!(command)),
        ("POST commands", &json!([batched(Some(in_seconds(60))), batched(None)])),
        ("POST players/7/kick", &none),
        ("POST players/7/release", &none),
        ("DELETE players/7?key=late", &none),
        ("POST import", &json!([])),
        ("PUT shards/0/events", &json!({})),
        ("PUT facts/door", &put(None)),
        ("PUT facts/door", &put(Some(0))),
        ("DELETE facts/door", &none),
        ("DELETE facts/door?if_revision=0", &none),
        ("POST facts", &json!({"put": {"door": put(Some(5)), "gate": put(None)}})),
        ("POST facts", &json!({"put": {"door": put(Some(5))}, "delete": ["gate"]})),
        ("POST facts", &json!({"accept_loss": true})),
        ("POST import-facts", &json!([])),
        ("POST accept-loss", &json!({"shards": "all", "after": 0})),
        ("POST resume", &json!({})),
        ("POST servers/1/drain", &none),
        ("POST servers/1/retire", &none),
    ] {
        let in_milliseconds = 10 * in_seconds(10);
        for (not_after, owed) in
            [(None, 428), (Some(in_seconds(-3)), 503), (Some(in_milliseconds), 428)]
        {
            let (status, why) = ask(&rig, route, body, not_after);
            assert!(
                status == owed && why.contains("Surefoot-Not-After"),
                "{route}: {status} {why}"
            );
        }
    }
    alice.plays_on();
    assert_eq!(admin.player(ALICE).unwrap().unwrap().commands, None);
    assert!(admin.status().unwrap().shards.iter().all(|it| it.era == Era(0)));
}

#[test]
fn what_a_late_copy_cannot_harm_needs_no_deadline() {
    let rig = Rig::started(2);
    let _alice = Player::playing(&rig.admin(0), ALICE);
    let (command, expires) = (teleport("", 0.0).command, in_seconds(60));
    for (route, body) in [
        ("POST read", json!({"sessions": ["7"]})),
        ("POST locate", json!({"sessions": ["7"]})),
        ("POST command-outcomes", json!([])),
        ("POST try-players", json!([])),
        ("POST try-facts", json!([])),
        (
            "POST commands",
            json!([{"session": "7", "key": "k", "command": command, "expires": expires}]),
        ),
        ("POST tokens", json!({"session": "8"})),
    ] {
        crate::wait_until(route, || ask(&rig, route, &body, None).0 == 200);
    }
    assert_eq!(ask(&rig, "POST status", &Value::Null, None).0, 405);
}

#[test]
fn a_server_stops_trying_a_change_at_its_deadline() {
    let mut rig = Rig::started(2);
    rig.kill_store();
    crate::store::wait_for_health(&rig, StoreHealth::Unavailable);
    let (secret, server) = (rig.secrets.admin[0].reveal(), rig.configs[0].admin.bind);
    let http = Client::builder().no_proxy().build().unwrap();
    // Some of these players' leaders are on the other server.
    let waiting = Vec::from_iter((0..8).map(|session| {
        let request = http.post(format!("http://{server}/v1/players/{session}/commands"));
        let request = request.header("Surefoot-Not-After", in_seconds(1)).bearer_auth(&secret);
        std::thread::spawn(|| request.json(&teleport("late", 0.0)).send().unwrap().status())
    }));
    std::thread::sleep(Duration::from_secs(3));
    rig.start_store();
    waiting.into_iter().for_each(|it| assert_eq!(it.join().unwrap(), 503));
    assert_eq!(rig.admin(0).players(&Vec::from_iter((0..8).map(SessionId))).unwrap(), []);
}

#[test]
fn a_command_and_a_deletion_with_a_long_deadline_are_known_until_then() {
    let (rig, bob, not_after) = (Rig::started(3), SessionId(8), Some(in_seconds(1_800)));
    let (admin, command) = (rig.admin(0), json!(teleport("first", 0.0)));
    let send_both = || {
        crate::wait_until("both are saved", || {
            ask(&rig, "POST players/7/commands", &command, not_after).0 == 200
                && ask(&rig, "DELETE players/8?key=first", &Value::Null, not_after).0 == 204
        })
    };
    send_both();
    let _players = [ALICE, bob].map(|it| Player::playing(&admin, it));
    // Over 64 commands, and over a minute of play.
    let tick_of = |it| Some(admin.player(it).ok()??.tick);
    let ends = [ALICE, bob]
        .map(|it| (it, std::iter::repeat_with(|| tick_of(it)).flatten().next().unwrap() + 6_100));
    let mut sent = 0;
    let mut send_one = |to| {
        sent += 1;
        let command = teleport(&format!("later {sent}"), 0.0);
        crate::wait_until("it is saved", || admin.send_command(to, &command).is_ok());
    };
    while ends.iter().any(|(it, end)| tick_of(*it) < Some(*end)) {
        std::thread::sleep(Duration::from_millis(500));
    }
    (0..70).flat_map(|_| [ALICE, bob]).for_each(&mut send_one);
    let is_applied =
        |it| admin.player(it).is_ok_and(|it| it.unwrap().commands.unwrap().pending.is_empty());
    crate::wait_until("all are applied", || is_applied(ALICE) && is_applied(bob));
    send_both();
    assert!(admin.player(bob).unwrap().is_some(), "late-deletion-erases-player");
    let receipt = ask(&rig, "POST players/7/commands", &command, not_after).1;
    assert!(receipt.contains(r#""number":1,"#), "late-copy-outlives-key: {receipt}");
}

#[test]
fn a_deadline_that_has_passed_stays_past_when_the_clocks_are_set_back() {
    let mut rig = Rig::new(3);
    let clock = [0, 1, 2].map(|server| rig.start_with_a_clock_to_set(server))[0].clone();
    let admin = rig.admin(0);
    crate::wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    // Only a date that has stood for a while can be seen to fall.
    crate::wait_until("there is a date", || admin.world_time().is_ok());
    std::thread::sleep(Duration::from_secs(1));
    let passed = in_seconds(-1);
    std::fs::write(&clock, "-200").unwrap();
    let has_fallen = || admin.world_time().is_ok_and(|it| (it.0 as i64) < passed);
    crate::wait_until("the date has fallen", has_fallen);
    let (status, why) = ask(&rig, "POST players/7/kick", &Value::Null, Some(passed));
    assert!(status == 503 && why.contains("set back"), "{status} {why}");
}

#[test]
fn the_client_goes_by_the_clusters_time_and_not_its_own() {
    let mut rig = Rig::new(3);
    let clock = [0, 1, 2].map(|server| rig.start_with_a_clock_to_set(server))[0].clone();
    let admin = rig.admin(0);
    crate::wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    for (offset, seconds) in [("+2h", 7_200), ("-2h", -7_200)] {
        std::fs::write(&clock, offset).unwrap();
        let is_set = |server| {
            let time = rig.admin(server).world_time();
            time.is_ok_and(|it| (it.0 as i64 - in_seconds(seconds)).abs() < 6_000)
        };
        crate::wait_until("the date has moved", || (0..3).all(is_set));
        admin.send_command(ALICE, &teleport(offset, 0.0)).unwrap();
    }
}
