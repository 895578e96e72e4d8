//! The HTTP API, as a studio's backend and a scraper use it.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant, UNIX_EPOCH};

use reqwest::blocking::Client;
use rustix::process::{Resource, Rlimit, Signal, prlimit};
use serde_json::{Value, json};
use surefoot_client::{Ending, Refusal, Status};
use surefoot_game::{Era, SessionId};
use surefoot_server::api::{AcceptLoss, CommandRequest, Subscription, TokenRequest};
use surefoot_server::config::Tls;
use surefoot_wire::{Claims, Entropy, Key, Keyring};

use crate::player::{Player, token};
use crate::rig::Rig;
use crate::wait_until;

const ALICE: SessionId = SessionId(u64::MAX - 1);
const BOB: SessionId = SessionId(2);

pub fn teleport(key: &str, x: f64) -> CommandRequest {
    let command = Some(json!({"teleport": {"x": x, "y": 300, "z": 0}}));
    CommandRequest { key: key.into(), command, hex: None }
}

/// A GET, or with a body a POST. Returns the status and the text.
fn http(rig: &Rig, path: &str, bearer: &str, body: Option<&str>) -> (u16, String) {
    let client = Client::builder().no_proxy().build().unwrap();
    let url = format!("http://{}{path}", rig.configs[0].admin.bind);
    let request = body.map_or(client.get(&url), |body| client.post(&url).body(body.to_owned()));
    let request = request.header("surefoot-not-after", crate::deadlines::in_seconds(600));
    let response = request.header("content-type", "application/json").bearer_auth(bearer).send();
    response.map(|it| (it.status().as_u16(), it.text().unwrap())).unwrap()
}

#[test]
fn any_server_reads_commands_and_kicks_any_player() {
    let rig = Rig::started(3);
    let alice = Player::playing(&rig.admin(0), ALICE);
    assert_eq!(rig.admin(1).player(BOB).unwrap(), None);
    let tick = rig.admin(0).send_command(ALICE, &teleport("once", 5_000.0)).unwrap();
    for admin in (0..3).map(|server| rig.admin(server)) {
        assert_eq!(admin.send_command(ALICE, &teleport("once", 5_000.0)).unwrap(), tick);
        alice.plays_on();
        let confirmed = alice.seen().tick;
        let read = admin.player(ALICE).unwrap().unwrap();
        assert!(read.online && read.tick >= confirmed);
        assert!((read.view.unwrap()["position_m"][0].as_f64().unwrap() - 5_000.0).abs() < 50.0);
        assert_eq!(admin.players(&[BOB, ALICE]).unwrap().len(), 1);
    }
    let commands =
        |server| rig.admin(server).metrics().unwrap().sum("surefoot_commands_total", &[]);
    assert_eq!((0..3).map(commands).sum::<f64>(), 1.0);
    assert_eq!(rig.admin(1).suspects().unwrap(), []);
    rig.admin(2).kick(ALICE).unwrap();
    wait_until("she is told", || alice.seen().status == Status::Ended(Ending::Kicked));
}

#[test]
fn a_command_is_applied_once_through_a_failover() {
    for signal in [Signal::KILL, Signal::STOP] {
        let rig = Rig::started(4);
        let alice = Player::playing(&rig.admin(0), ALICE);
        let owner = rig.owner(ALICE);
        let admin = rig.admin((owner + 1) % 4);
        let before = admin.send_command(ALICE, &teleport("before", 1_000.0)).unwrap();
        rig.signal(owner, signal);
        let struck = Instant::now();
        let during = admin.send_command(ALICE, &teleport("during", 2_000.0)).unwrap();
        assert!(struck.elapsed() < Duration::from_secs(2), "it took {:?}", struck.elapsed());
        alice.plays_on();
        assert_eq!(admin.send_command(ALICE, &teleport("before", 1_000.0)).unwrap(), before);
        assert_eq!(admin.send_command(ALICE, &teleport("during", 2_000.0)).unwrap(), during);
        wait_until("the status tells of it", || {
            admin.status().unwrap().failovers.iter().any(|it| usize::from(it.from.0) == owner)
        });
    }
}

#[test]
fn the_feed_shows_a_region_and_a_deaf_subscriber_holds_nobody_up() {
    let rig = Rig::started(3);
    let players = [ALICE, BOB].map(|session| Player::playing(&rig.admin(0), session));
    let mut deaf = TcpStream::connect(rig.configs[0].admin.bind).unwrap();
    let bearer = format!("Authorization: Bearer {}", rig.secrets.admin[0].reveal());
    write!(deaf, "GET /v1/feed?hz=100&state=true HTTP/1.1\r\nHost: x\r\n{bearer}\r\n\r\n").unwrap();
    rig.admin(0).send_command(ALICE, &teleport("far", 5_000.0)).unwrap();
    players.iter().for_each(Player::plays_on);

    let min_mm = Some("4000000,-1000000,-1000000".into());
    let far = Subscription { min_mm, hz: Some(20), ..Subscription::default() };
    let feed = rig.admin(0).feed(&far).unwrap();
    let frames: Vec<_> = feed.filter(|it| it.missing_shards.is_empty()).take(10).collect();
    for frame in &frames {
        assert_eq!(frame.players.iter().map(|it| it.session).collect::<Vec<_>>(), [ALICE]);
    }
    assert!(frames[0].players[0].tick < frames[9].players[0].tick);
    let whole = Subscription { state: Some(true), ..far.clone() };
    let frame = rig.admin(0).feed(&whole).unwrap().find(|it| it.missing_shards.is_empty()).unwrap();
    assert!(matches!(&frame.players[..], [it] if it.session == ALICE && it.state.is_some()));
    let local = Subscription { local: Some(true), ..far };
    wait_until("she is in one server's feed", || {
        let seen = |server| rig.admin(server).feed(&local).unwrap().next().unwrap().players.len();
        (0..3).map(seen).sum::<usize>() == 1
    });
}

#[test]
fn bad_requests_get_a_reason_and_only_health_is_open() {
    let rig = Rig::started(2);
    for path in ["/healthz", "/readyz", "/metrics"] {
        wait_until("it is ready", || http(&rig, path, "", None).0 == 200);
    }
    let (good, other) = (rig.secrets.admin[0].reveal(), rig.secrets.peers[0].reveal());
    let commands = "/v1/players/1/commands";
    for (path, bearer, body, status, reason) in [
        ("/v1/status", "", None, 401, "admin token"),
        ("/v1/status", &*other, None, 401, "admin token"),
        ("/internal/v1/forwarded_requests", "", Some(""), 401, "admin token"),
        ("/internal/v1/forwarded_requests", &*good, Some("\x7f"), 503, "its origin"),
        ("/v1/nothing", &*good, None, 404, "Not Found"),
        ("/v1/players/-1", &*good, None, 400, "-1"),
        ("/v1/tokens", &*good, Some("{"), 400, "JSON"),
        ("/v1/tokens", &*good, Some(r#"{"session": 1, "ttl": 5}"#), 422, "ttl"),
        ("/v1/tokens", &*good, Some(r#"{"session": "1", "relayed": true}"#), 400, "no relays"),
        (commands, &*good, Some(r#"{"key": "k"}"#), 400, "either"),
        (commands, &*good, Some(r#"{"key": "k", "hex": "00"}"#), 400, "16 bytes"),
        (commands, &*good, Some(r#"{"key": "k", "command": {"fly": {}}}"#), 400, "teleport"),
        ("/v1/shards/32/players", &*good, None, 404, "32 shards"),
        ("/v1/servers/9/drain", &*good, Some(""), 404, "no server 9"),
        ("/v1/trace", "", None, 401, "admin token"),
        ("/v1/trace?one_in=100", &*good, None, 400, "multiple of 1024"),
        ("/v1/feed?hz=0", &*good, None, 400, "hz"),
        ("/v1/feed?min_mm=1,2", &*good, None, 400, "x,y,z"),
    ] {
        let (got, text) = http(&rig, path, bearer, body);
        let error = serde_json::from_str::<Value>(&text).unwrap()["error"].to_string();
        assert!(got == status && error.contains(reason), "{path}: {got} {error}");
    }
}

#[test]
fn servers_forward_to_each_other_over_tls() {
    let mut rig = Rig::new(2);
    let names: Vec<_> = rig.configs.iter().map(|it| it.admin.bind.ip().to_string()).collect();
    let made = rcgen::generate_simple_self_signed(names).unwrap();
    let tls = Tls { cert: rig.file("cert"), key: rig.file("key"), ca: rig.file("cert") };
    std::fs::write(&tls.cert, made.cert.pem()).unwrap();
    std::fs::write(&tls.key, made.signing_key.serialize_pem()).unwrap();
    rig.configs.iter_mut().for_each(|config| config.tls = Some(tls.clone()));
    rig.start_all();
    let ticks = [0, 1].map(|it| rig.admin(it).send_command(BOB, &teleport("k", 0.0)).unwrap());
    assert_eq!(ticks[0], ticks[1]);
    rig.cli(&["status"]).unwrap_err();
    rig.cli(&["status", "--ca", "cert"]).unwrap();
}

#[test]
fn idle_strangers_leave_the_disks_some_file_descriptors() {
    let rig = Rig::started(2);
    let limit = Rlimit { current: Some(200), maximum: Some(200) };
    prlimit(Some(rig.pid(0)), Resource::Nofile, limit).unwrap();
    let connect = || TcpStream::connect(rig.configs[0].admin.bind).unwrap();
    let strangers: Vec<_> = std::iter::repeat_with(connect).take(250).collect();
    std::thread::sleep(Duration::from_millis(500));
    let open =
        std::fs::read_dir(format!("/proc/{}/fd", rig.pid(0).as_raw_nonzero())).unwrap().count();
    assert!(open < 190, "{open} are open");
    drop(strangers);
    wait_until("the API answers again", || rig.admin(0).status().is_ok());
}

#[test]
fn a_kick_or_a_release_does_not_make_a_player() {
    let rig = Rig::started(3);
    rig.admin(0).kick(ALICE).unwrap();
    rig.cli(&["release", &BOB.to_string()]).unwrap();
    assert_eq!([ALICE, BOB].map(|it| rig.admin(0).player(it).unwrap()), [None, None]);
}

#[test]
fn a_feed_ends_when_its_secret_is_removed() {
    let mut rig = Rig::started(3);
    let mut feed = rig.admin(0).feed(&Subscription::default()).unwrap();
    assert!(feed.next().is_some());
    rig.secrets.admin = surefoot_server::Secrets::generate().admin;
    rig.write_secrets();
    assert!(feed.nth(100).is_none());
}

#[test]
fn a_kick_or_a_deletion_bars_a_token_of_a_moment_before_and_not_one_of_a_moment_after() {
    let rig = Rig::started(3);
    let admin = rig.admin(0);
    let ban = |session: SessionId| {
        // It is in memory from then on, so the ban need not wait for the store.
        admin.send_command(session, &teleport("arrive", 1.0)).unwrap();
        let before = token(&admin, session);
        match session.0 % 2 {
            0 => admin.kick(session).unwrap(),
            _ => admin.delete(session, "ban").unwrap(),
        }
        [before, token(&admin, session)]
    };
    for [before, after] in Vec::from_iter((0..16).map(SessionId).map(ban)) {
        for (token, is_barred) in [(before, true), (after, false)] {
            let player = Player::knocking(token);
            let is_refused = || player.seen().status == Status::Refused(Refusal::Superseded);
            wait_until("it is answered", || is_refused() || player.seen().logins > 0);
            assert_eq!(is_refused(), is_barred);
        }
    }
}

#[test]
fn a_kick_or_a_deletion_bars_a_token_from_a_clock_that_is_ahead() {
    let rig = Rig::started(3);
    let (admin, keys) = (rig.admin(0), Keyring::for_tokens(&rig.secrets.tokens).unwrap());
    for session in [ALICE, BOB] {
        let usual = token(&admin, session);
        let issued_unix_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 950;
        let (expires_unix_ms, key) = (u64::MAX, Key([7; 16]));
        let claims =
            Claims { session, issued_unix_ms, expires_unix_ms, key, is_new_account: false };
        let entropy = &mut Entropy::new([7; 32]);
        let ahead = claims.issue(&keys, entropy, usual.world_seed, usual.endpoints, false);
        if session == ALICE { admin.kick(session) } else { admin.delete(session, "ban") }.unwrap();
        let player = Player::knocking(ahead);
        let is_refused = || player.seen().status == Status::Refused(Refusal::Superseded);
        wait_until("it is answered", || is_refused() || player.seen().logins > 0);
        assert!(is_refused(), "player {session} got in");
    }
}

#[test]
fn after_a_loss_a_newcomer_is_told_unless_its_account_is_younger() {
    let rig = Rig::started(2);
    let (admin, unix_ms) = (rig.admin(0), || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let is_told = |session, created_unix_ms| {
        let request = TokenRequest { created_unix_ms, ..TokenRequest::new(SessionId(session)) };
        let player = Player::knocking(admin.token(&request).unwrap().token.parse().unwrap());
        wait_until("it has a state", || !player.seen().state.is_empty());
        player.seen().told_of_loss
    };
    assert!(!is_told(1, None));
    let before = unix_ms();
    admin.accept_loss(AcceptLoss::All { after: Era(0) }).unwrap();
    let era = admin.status().unwrap().shards[0].era;
    wait_until("the loss is surely past", || era.began_before(unix_ms()));
    assert!(is_told(2, None) && is_told(3, Some(before)));
    assert!(is_told(4, Some(unix_ms() * 1_000)), "a date in microseconds is believed");
    assert!(!is_told(5, Some(unix_ms())));
}

#[test]
fn a_misspelt_key_is_refused_by_name_wherever_it_is() {
    let rig = Rig::started(2);
    let receipt = json!({"tick": "1", "number": 1, "Lineage": 5});
    let sound = json!({"tick": "1", "number": 1});
    for (path, body, key) in [
        ("command-outcomes", json!([{"session": "7", "key": "k", "receipt": receipt}]), "Lineage"),
        (
            "command-outcomes",
            json!([{"session": "7", "key": "k", "receipt": sound, "allReceipts": true}]),
            "allReceipts",
        ),
        ("accept-loss", json!({"shards": "all", "After": 7}), "After"),
        (
            "import",
            json!([{"session": "7", "tick": "1", "fillers": 0, "online": false, "strikes": 0,
                "state": "00", "Commands": {}}]),
            "Commands",
        ),
    ] {
        let (path, body) = (format!("/v1/{path}"), body.to_string());
        let (status, text) = http(&rig, &path, &rig.secrets.admin[0].reveal(), Some(&body));
        assert!((400..500).contains(&status) && text.contains(key), "{path}: {status} {text}");
    }
}
