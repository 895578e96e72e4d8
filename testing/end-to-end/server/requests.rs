//! Requests that come late, come in crowds, are misaddressed, or can be answered only in part.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use reqwest::blocking::{Client, RequestBuilder};
use reqwest::{Method, StatusCode};
use rustix::process::{Resource, Rlimit, Signal, prlimit};
use serde_json::{Value, json};
use surefoot_game::SessionId;
use surefoot_node::status::StoreHealth;
use surefoot_server::api::EventsRequest;

use crate::api::teleport;
use crate::deadlines::in_seconds;
use crate::player::Player;
use crate::rig::Rig;
use crate::wait_until;

const ALICE: SessionId = SessionId(7);

/// A request to the first server.
fn request(rig: &Rig, method: Method, path: &str) -> RequestBuilder {
    let client = Client::builder().no_proxy().timeout(Duration::from_secs(120)).build().unwrap();
    let url = format!("http://{}{path}", rig.configs[0].admin.bind);
    let request = client.request(method, url).header("Surefoot-Not-After", in_seconds(600));
    request.bearer_auth(rig.secrets.admin[0].reveal())
}

fn answer(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().unwrap();
    (response.status().as_u16(), response.json().unwrap_or_default())
}

/// Sends a request to the first server, and does not wait for its answer.
fn begin(rig: &Rig, method_and_path: &str, body: &str) -> TcpStream {
    let mut link = TcpStream::connect(rig.configs[0].admin.bind).unwrap();
    let (secret, length) = (rig.secrets.admin[0].reveal(), body.len());
    let not_after = in_seconds(600);
    let request = format!(
        "{method_and_path} HTTP/1.1\r\nHost: surefoot\r\nAuthorization: Bearer {secret}\r\n\
         Surefoot-Not-After: {not_after}\r\n\
         Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}"
    );
    link.write_all(request.as_bytes()).unwrap();
    link
}

fn status_on(mut link: &TcpStream) -> u16 {
    let mut line = *b"HTTP/1.1 000";
    link.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

/// The first server's calls to the second get no further than the listener.
fn with_calls_held_up() -> (Rig, TcpListener) {
    let mut rig = Rig::new(2);
    let network = TcpListener::bind((rig.configs[1].admin.bind.ip(), 0)).unwrap();
    // The tests go by who owns a player, which a slow machine must not change.
    rig.configs.iter_mut().for_each(|it| it.node.suspect_after_ms = 5_000);
    rig.configs[1].admin.advertise = Some(network.local_addr().unwrap());
    rig.start_all();
    (rig, network)
}

fn owned_by(rig: &Rig, server: usize) -> SessionId {
    (0..1_000).map(SessionId).find(|it| rig.owner(*it) == server).unwrap()
}

#[test]
fn a_late_copy_of_a_kick_is_known_by_its_key() {
    let rig = Rig::started(2);
    let kick = |key: &str| {
        let kick =
            || request(&rig, Method::POST, "/v1/players/7/kick").header("Idempotency-Key", key);
        wait_until("the kick is confirmed", || answer(kick()).0 == 204);
    };
    kick("first");
    let alice = Player::playing(&rig.admin(1), ALICE);
    kick("first");
    alice.plays_on();
    kick("second");
    wait_until("she is kicked", || {
        matches!(alice.seen().status, surefoot_client::Status::Ended(_))
    });
}

#[test]
fn a_forwarded_command_that_was_held_up_is_not_taken() {
    let (rig, network) = with_calls_held_up();
    let session = owned_by(&rig, 1);
    assert!(rig.admin(0).send_command(session, &teleport("late", 0.0)).is_err());
    let mut calls = network.incoming().map(|link| {
        let (mut link, mut call) = (link.unwrap(), Vec::new());
        link.set_nonblocking(true).unwrap();
        link.read_to_end(&mut call).ok();
        call
    });
    let call = calls.find(|it| it.starts_with(b"POST /internal/v1/forwarded")).unwrap();
    let mut link = TcpStream::connect(rig.configs[1].admin.bind).unwrap();
    link.write_all(&call).unwrap();
    assert_eq!(status_on(&link), 503);
    assert_eq!(rig.admin(1).players(&[session]).unwrap(), []);
}

#[test]
fn what_has_waited_for_long_at_a_frozen_server_is_not_taken() {
    let rig = Rig::started(3);
    rig.signal(0, Signal::STOP);
    let command = json!(teleport("late", 0.0)).to_string();
    let waiting = [
        begin(&rig, "POST /v1/players/7/commands", &command),
        begin(&rig, "DELETE /v1/players/7?key=late", ""),
        begin(&rig, "POST /v1/players/7/release", ""),
    ];
    std::thread::sleep(Duration::from_secs(6));
    rig.signal(0, Signal::CONT);
    assert_eq!(waiting.each_ref().map(status_on), [503; 3]);
    assert_eq!(rig.admin(1).players(&[ALICE]).unwrap(), []);
}

#[test]
fn a_query_or_a_body_that_would_be_ignored_or_misread_is_refused() {
    let rig = Rig::started(2);
    let post = |path| request(&rig, Method::POST, path);
    for (asked, named) in [
        (post("/v1/players/7/commands?expires=5").json(&teleport("k", 0.0)), "expires"),
        (post("/v1/commands?expires=5").json(&json!([])), "expires"),
        (post("/v1/players/7/release").json(&json!({"drop_commands": true})), "drop_commands"),
        (post("/v1/servers/1/drain?dry_run=true"), "dry_run"),
        (request(&rig, Method::DELETE, "/v1/players/7?key=%FF"), "UTF-8"),
    ] {
        let (status, problem) = answer(asked);
        assert!(
            status == 400 && problem["error"].to_string().contains(named),
            "{named}: {status} {problem}"
        );
    }
    assert_eq!(answer(post("/v1/players/7/release").json(&json!({}))).0, 204);
}

#[test]
fn a_list_that_lacks_some_shards_has_the_others_in_its_failure() {
    let (rig, _network) = with_calls_held_up();
    let [near, far] = [0, 1].map(|server| owned_by(&rig, server));
    let receipt = rig.admin(0).send_command(near, &teleport("k", 0.0)).unwrap();
    let [near, far] = [near, far].map(|it| it.to_string());
    let commands = [&far, &near].map(|it| json!({"session": it, "key": "k", "receipt": receipt}));
    let asked = [
        request(&rig, Method::POST, "/v1/read").json(&json!({"sessions": [far, near]})),
        request(&rig, Method::POST, "/v1/command-outcomes").json(&commands),
        request(&rig, Method::GET, "/v1/quarantine"),
        request(&rig, Method::GET, "/v1/suspects"),
    ];
    let asking = asked.map(|it| std::thread::spawn(|| answer(it)));
    let printed =
        rig.cli(&["quarantine", &format!("--cluster={}", rig.configs[0].admin.bind)]).unwrap_err();
    let [read, outcomes, lists @ ..] = asking.map(|it| {
        let (status, problem) = it.join().unwrap();
        assert!(status == 503 && problem["error"].is_string(), "{status} {problem}");
        problem
    });
    assert_eq!((&read["partial"][0]["session"], &read["failed"]), (&json!(near), &json!([far])));
    assert_eq!(
        (&outcomes["partial"], &outcomes["failed"]),
        (&json!([null, "pending"]), &json!([far]))
    );
    for list in lists {
        let missing = list["missing_shards"].as_array().unwrap().len();
        assert!(list["partial"] == json!([]) && (1..32).contains(&missing), "{list}");
    }
    assert!(printed.contains("the list lacks shards"), "{printed}");
    assert_eq!(rig.cli(&["quarantine"]).unwrap().trim(), "[]");
}

#[test]
fn requests_that_wait_for_another_server_leave_the_disks_some_file_descriptors() {
    let (rig, _network) = with_calls_held_up();
    let body = json!({"sessions": [owned_by(&rig, 1).to_string()]}).to_string();
    let limit = Rlimit { current: Some(400), maximum: Some(400) };
    prlimit(Some(rig.pid(0)), Resource::Nofile, limit).unwrap();
    let _waiting = Vec::from_iter((0..195).map(|_| begin(&rig, "POST /v1/read", &body)));
    let open =
        || std::fs::read_dir(format!("/proc/{}/fd", rig.pid(0).as_raw_nonzero())).unwrap().count();
    wait_until("they are being passed on", || open() > 295);
    for _ in 0..100 {
        assert!(open() < 380, "{} are open", open());
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_feed_beyond_the_limit_is_refused_until_another_ends() {
    let rig = Rig::started(2);
    let subscribe = || begin(&rig, "GET /v1/feed?hz=1&local=true", "");
    let mut feeds = Vec::from_iter((0..256).map(|_| subscribe()));
    assert!(feeds.iter().all(|it| status_on(it) == 200));
    assert_eq!(status_on(&subscribe()), 503);
    feeds.pop();
    wait_until("there is room", || status_on(&subscribe()) == 200);
}

#[test]
fn a_read_of_many_large_players_takes_less_memory_than_its_answer_has_bytes() {
    let rig = Rig::started(2);
    for session in 0..8 {
        let command = teleport("", 0.0).command;
        let command =
            |key: u32| json!({"session": session, "key": key.to_string(), "command": command});
        let batch = Vec::from_iter((0..4_000).map(command));
        wait_until("all its commands are taken", || {
            let (_, answers) = answer(request(&rig, Method::POST, "/v1/commands").json(&batch));
            answers.as_array().is_some_and(|all| all.iter().all(|it| it["status"] == 200))
        });
    }
    let peak_bytes = || {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", rig.pid(0).as_raw_nonzero()))
                .unwrap();
        let kb = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        1_024 * kb.parse::<u64>().unwrap()
    };
    let (before, sessions) = (peak_bytes(), Vec::from_iter((0..4_096).map(|it| it % 8)));
    let read = request(&rig, Method::POST, "/v1/read").json(&json!({"sessions": sessions}));
    let bytes =
        read.send().unwrap().error_for_status().unwrap().copy_to(&mut std::io::sink()).unwrap();
    let grown = peak_bytes().saturating_sub(before);
    assert!(bytes > 4_096 * 4_000 * 64 && grown < bytes / 2, "{grown} for {bytes}");
}

#[test]
fn reads_that_wait_for_the_store_let_a_read_of_an_online_player_go_first() {
    let mut rig = Rig::started(2);
    let _online = Player::playing(&rig.admin(0), ALICE);
    rig.kill_store();
    crate::store::wait_for_health(&rig, StoreHealth::Unavailable);
    let read = |sessions: Vec<u64>| {
        let read = request(&rig, Method::POST, "/v1/read").json(&json!({"sessions": sessions}));
        read.send().unwrap().status()
    };
    std::thread::scope(|scope| {
        // They fill the quota, and wait for 10 s.
        let waiting = [(); 8].map(|()| scope.spawn(|| read(Vec::from_iter(100..4_196))));
        let mut slowest = Duration::ZERO;
        while !waiting.iter().any(|it| it.is_finished()) {
            let began = Instant::now();
            assert_eq!(read(vec![ALICE.0]), StatusCode::OK);
            slowest = slowest.max(began.elapsed());
        }
        assert!(slowest.as_secs() < 6, "one read took {slowest:?}");
        waiting.into_iter().for_each(|it| assert_eq!(it.join().unwrap(), 503));
    });
}

#[test]
fn a_server_that_is_cut_off_refuses_a_reader_of_events() {
    let rig = Rig::started(3);
    // Skyreach emits none, but after a patch an earlier version may have.
    crate::patches::patch(&rig, crate::patches::UPGRADED);
    let events = || rig.admin(0).events(&EventsRequest { wait_ms: Some(0), ..Default::default() });
    wait_until("it has every shard", || events().is_ok_and(|it| it.missing_shards.is_empty()));
    [1, 2].into_iter().for_each(|server| rig.signal(server, Signal::STOP));
    wait_until("it refuses", || events().is_err_and(|it| it.to_string().contains("cut off")));
}

#[test]
fn the_client_asks_another_server_if_an_answer_is_cut_short() {
    let (rig, dying) = (Rig::started(2), TcpListener::bind("127.0.0.1:0").unwrap());
    let admin =
        rig.admin(0).with_servers(&[dying.local_addr().unwrap(), rig.configs[0].admin.bind]);
    std::thread::spawn(move || {
        let mut link = dying.accept().unwrap().0;
        link.read_exact(&mut [0]).unwrap();
        link.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n[").unwrap();
        link.shutdown(std::net::Shutdown::Write).unwrap();
        link.read_to_end(&mut Vec::new()).ok();
    });
    assert_eq!(admin.players(&[ALICE]).unwrap(), []);
}
