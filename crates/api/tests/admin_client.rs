//! Which server the client asks next, against servers that always give the same answer.

use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use surefoot_api::EventsRequest;
use surefoot_api::{AdminClient, ViewClient};
use surefoot_game::SessionId;
use surefoot_wire::Secret;

const SECRET: Secret = Secret([7; 32]);

fn always(answer: Value) -> SocketAddr {
    // The client asks the time before a change, for its deadline.
    let time = get(async || Json(json!({"world_time": 1})));
    serving(Router::new().route("/v1/time", time).fallback(async move || Json(answer)))
}

fn serving(app: Router) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    let serve = async { axum::serve(tokio::net::TcpListener::from_std(listener)?, app).await };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(serve));
    address
}

#[test]
fn a_reader_of_events_outwaits_a_failover_and_then_leaves_a_server_that_lacks_shards() {
    let lacking =
        |shards| json!({"events": [], "gaps": [], "missing_shards": shards, "cursor": ""});
    let servers = [vec![3], vec![]].map(lacking).map(always);
    let (admin, started) = (AdminClient::new(&servers, &SECRET).unwrap(), Instant::now());
    while !admin.events(&EventsRequest::default()).unwrap().missing_shards.is_empty() {
        assert!(started.elapsed() < Duration::from_secs(30), "it stays");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(started.elapsed() > Duration::from_secs(2), "a failover is no reason to leave");
}

#[test]
fn a_reader_leaves_a_server_that_lacks_its_shards_though_another_reader_lacks_none() {
    let lacking = |shards: &[u16]| {
        Json(json!({"events": [], "gaps": [], "missing_shards": shards, "cursor": ""}))
    };
    let partly_cut_off = async move |Json(asked): Json<Value>| {
        lacking(if asked["part"][0] == 1 { &[3] } else { &[] })
    };
    let servers = [serving(Router::new().fallback(partly_cut_off)), always(lacking(&[]).0)];
    let (admin, started) = (AdminClient::new(&servers, &SECRET).unwrap(), Instant::now());
    let read = |part| {
        let asked = EventsRequest { part: Some([part, 2]), ..EventsRequest::default() };
        admin.clone().events(&asked).unwrap().missing_shards
    };
    while !(read(0).is_empty() && read(1).is_empty()) {
        assert!(started.elapsed() < Duration::from_secs(30), "it stays");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_batch_with_a_503_is_followed_by_one_to_another_server() {
    let servers = [503, 200].map(|status| always(json!([{ "status": status }])));
    let admin = AdminClient::new(&servers, &SECRET).unwrap();
    assert_eq!([(); 3].map(|()| admin.commands(&[]).unwrap()[0].status), [503, 200, 200]);
    let views = ViewClient::connect(servers.map(|it| it.to_string()), &SECRET).unwrap();
    assert_eq!(views.rewind(&[]).unwrap()[0].status, 503);
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!([(); 2].map(|()| views.rewind(&[]).unwrap()[0].status), [200, 200]);
}

#[test]
fn after_a_503_rewinds_turn_to_another_view_server_and_never_wait_for_a_dead_one() {
    let dead = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [lacking, sound] = [503, 200].map(|status| always(json!([{ "status": status }])));
    let servers =
        [vec![lacking], dead.iter().map(|it| it.local_addr().unwrap()).collect(), vec![sound]];
    let views = ViewClient::connect(servers.concat().iter().map(|it| it.to_string()), &SECRET);
    let (views, started) = (views.unwrap(), Instant::now());
    let ask = || {
        let asked = Instant::now();
        let status = views.rewind(&[]).unwrap()[0].status;
        assert!(asked.elapsed() < Duration::from_secs(1), "it has waited for the dead");
        std::thread::sleep(Duration::from_millis(50));
        status
    };
    while ask() == 503 {
        assert!(started.elapsed() < Duration::from_secs(30), "it stays");
    }
    assert_eq!([ask(), ask()], [200, 200]);
}

/// A balancer answers the first try itself, and may deliver it until its deadline.
#[test]
fn a_refusal_that_leaves_no_record_is_returned_only_once_an_earlier_try_has_expired() {
    let answering = |status: StatusCode, answer: Value| {
        let time = get(async || Json(json!({"world_time": 1})));
        serving(
            Router::new().route("/v1/time", time).fallback(async move || (status, Json(answer))),
        )
    };
    let client = |status, answer| {
        let servers =
            [answering(StatusCode::GATEWAY_TIMEOUT, Value::Null), answering(status, answer)];
        AdminClient::new(&servers, &SECRET).unwrap().with_command_patience(Duration::from_secs(5))
    };
    let waits = |call: &dyn Fn() -> bool| {
        let started = Instant::now();
        assert!(call());
        started.elapsed() > Duration::from_secs(5)
    };
    let full = client(StatusCode::CONFLICT, json!({"error": "its queue is full"}));
    assert!(waits(&|| full.command(SessionId(7), "k", &[]).is_err()), "client-refusal-lands-late");
    let cut_off = client(StatusCode::OK, json!([{"status": 200}, {"status": 503}]));
    assert!(waits(&|| cut_off.commands(&[]).is_ok()), "client-refusal-lands-late");
}
