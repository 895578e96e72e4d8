//! Which server the client asks next, against servers that always give the same answer.

use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use axum::{Json, Router};
use serde_json::{Value, json};
use surefoot_server::api::EventsRequest;
use surefoot_server::{AdminClient, ViewClient};
use surefoot_wire::Secret;

const SECRET: Secret = Secret([7; 32]);

fn always(answer: Value) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    let app = Router::new().fallback(async move || Json(answer));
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
fn a_batch_with_a_503_is_followed_by_one_to_another_server() {
    let servers = [503, 200].map(|status| always(json!([{ "status": status }])));
    let admin = AdminClient::new(&servers, &SECRET).unwrap();
    assert_eq!([(); 3].map(|()| admin.commands(&[]).unwrap()[0].status), [503, 200, 200]);
    let views = ViewClient::connect(servers.map(|it| it.to_string()), &SECRET).unwrap();
    assert_eq!([(); 3].map(|()| views.rewind(&[]).unwrap()[0].status), [503, 200, 200]);
}
