//! A refused change of facts has a true reason, and no effect.

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};

use serde_json::Value;
use surefoot::server::Secrets;
use surefoot::server::api::protocol::Origin;

use super::late_copies::not_after;
use super::*;

#[test]
fn no_change_is_refused_for_the_sake_of_one_that_was_never_made() {
    let mut studio = Studio::new();
    let clients = studio.serve(server).one_for_each_server();
    let race = |client: &AdminClient, round: i64, nth: i64| {
        let place = Region::around([nth * 100_000, 0, round * 100_000], 10);
        let put = |name: &str| door(&format!("{name}-{round}"), place, WorldTime(1));
        // One claim wins, and fills every slot in its own place.
        let claim = ["a", "b", "c", "d"].map(put).map(|(name, request)| {
            (name, request.map(|it| FactRequest { if_revision: Some(0), ..it }))
        });
        std::thread::scope(|scope| {
            let claim = scope.spawn(|| client.change_facts(claim));
            let tries = (0..10).map(|_| client.change_facts([put(&format!("tent-{nth}"))]));
            let is_final =
                |it: &_| !matches!(it, Err(AdminError::Refused(status, _)) if *status == 503);
            let tent = tries.into_iter().find(is_final).unwrap();
            if let (Err(_), Err(why)) = (claim.join().unwrap(), tent) {
                let is_taken = client.facts().unwrap().iter().any(|it| it.min_mm == place.min_mm);
                assert!(is_taken, "{why}");
            }
        });
    };
    for round in 0..100 {
        std::thread::scope(|scope| {
            for (client, nth) in clients.iter().zip(0..) {
                scope.spawn(move || race(client, round, nth));
            }
        });
    }
}

/// The network, or a writer that was frozen, can hold such a change for minutes.
#[test]
fn a_change_that_reaches_the_writer_after_its_refusal_is_not_made() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let secrets = Secrets::load(Some(&studio.path("secrets.toml"))).unwrap();
    let (cluster, writer) =
        (admin.cluster().unwrap().id, &admin.status().unwrap().servers[0].member);
    let delete_door = |expires_unix_ms: u64| {
        let change = json!({"edits": [{"name": "door"}], "expires_unix_ms": expires_unix_ms});
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let request = http.post(format!("http://{}/internal/v1/facts/edits", writer.admin));
        let origin = Origin { cluster, patches: 0, patched_to: 0 };
        let request = request.headers(origin.headers_for(writer.id)).json(&change);
        request.bearer_auth(secrets.admin[0].reveal()).send().unwrap()
    };
    admin.change_facts([door("door", OpenDoor::region(), WorldTime(1))]).unwrap();
    wait_until("it is refused", || delete_door(1).text().unwrap().contains("waited too long"));
    assert_eq!(admin.facts().unwrap().len(), 1);
    wait_until("one in time is made", || delete_door(u64::MAX).status().is_success());
    assert_eq!(admin.facts().unwrap(), []);
}

#[test]
fn a_request_that_is_refused_accepts_no_loss() {
    let (mut studio, at) =
        (Studio::new(), |name| vec![door(name, Region::EVERYWHERE, WorldTime(1))]);
    go_back_after_crashes(&mut studio, [at("kept"), at("lost")]);
    let admin = studio.client_of(0);
    let secrets = Secrets::load(Some(&studio.path("secrets.toml"))).unwrap();
    let url = format!("http://{}/v1/facts", admin.status().unwrap().servers[0].member.admin);
    let accept_with = |put: Value| {
        let request = reqwest::blocking::Client::builder().no_proxy().build().unwrap().post(&url);
        let request = request.bearer_auth(secrets.admin[0].reveal()).headers(not_after(600_000));
        request.json(&json!({ "accept_loss": true, "put": put })).send().unwrap().status()
    };
    let fact = |hex: &str, if_revision: u64| {
        let point = [0; 3];
        json!({ "min_mm": point, "max_mm": point, "hex": hex, "if_revision": if_revision })
    };
    let bytes = "00".repeat(size_of::<OpenDoor>());
    let sound = fact(&bytes, 0);
    let is_in_doubt = || refusal(admin.facts()).contains("has lost confirmed");
    wait_until("the loss is noticed", is_in_doubt);
    for (put, status) in [
        (json!({ "a": fact("zz", 0) }), 400),
        (json!({ "a": fact("00", 0) }), 400),
        (json!({ "a": fact(&bytes, 5) }), 412),
        (json!({ "a": sound, "b": sound, "c": sound, "d": sound }), 409),
    ] {
        assert_eq!(accept_with(put), status);
        assert!(is_in_doubt());
    }
    wait_until("the loss is accepted", || accept_with(json!({ "a": sound })) != 503);
    assert_eq!(Vec::from_iter(admin.facts().unwrap().into_iter().map(|it| it.name)), ["a", "kept"]);
}

/// An address that passes one request on to `server`, and hangs up when the answer comes.
fn losing_the_answer(server: SocketAddr, then: impl FnOnce() + Send + 'static) -> SocketAddr {
    let listener = TcpListener::bind((server.ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        let (client, server) = (listener.accept().unwrap().0, TcpStream::connect(server).unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| std::io::copy(&mut &client, &mut &server));
            server.peek(&mut [0]).unwrap();
            then();
            client.shutdown(Shutdown::Both).unwrap();
        });
    });
    address
}

#[test]
fn a_conditional_change_whose_answer_is_lost_is_confirmed_by_the_next_server_and_made_once() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let servers = admin.status().unwrap().servers;
    // The client now knows the time, so the change is the first request whose answer can be lost.
    admin.change_facts([("a".into(), None)]).unwrap();
    let claim = ["a", "b"].map(|name| {
        let (name, request) = door(name, OpenDoor::region(), WorldTime(1));
        (name, request.map(|it| FactRequest { if_revision: Some(0), ..it }))
    });
    let (rival, (tell, told)) = (studio.client_of(2), std::sync::mpsc::channel());
    let lossy = losing_the_answer(servers[0].member.admin, move || {
        tell.send(rival.facts().unwrap()).unwrap();
        rival.change_facts([("a".into(), None)]).unwrap();
    });
    let admin = admin.with_servers(&[lossy, servers[1].member.admin]);
    let saved = admin.change_facts(claim.clone()).unwrap();
    assert_eq!(saved, told.try_recv().unwrap());
    assert_eq!(admin.facts().unwrap(), saved[1..]);
    assert!(refusal(admin.change_facts(claim)).contains("(412"));
}

#[test]
fn a_late_copy_of_a_refused_change_is_refused_too() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let servers = admin.status().unwrap().servers;
    let secrets = Secrets::load(Some(&studio.path("secrets.toml"))).unwrap();
    let claim = |server: usize, key: &str| {
        let url = format!("http://{}/v1/facts/flag", servers[server].member.admin);
        let request = reqwest::blocking::Client::builder().no_proxy().build().unwrap().put(url);
        let request = request.bearer_auth(secrets.admin[0].reveal()).header("Idempotency-Key", key);
        let (point, hex) = ([0; 3], "00".repeat(size_of::<OpenDoor>()));
        let fact = json!({ "min_mm": point, "max_mm": point, "hex": hex, "if_revision": 0 });
        let answer = request.headers(not_after(600_000)).json(&fact).send().unwrap();
        (answer.status(), answer.text().unwrap())
    };
    admin.change_facts([door("flag", OpenDoor::region(), WorldTime(1))]).unwrap();
    let first = claim(0, "first");
    assert_eq!(first.0, 412);
    assert_eq!(claim(1, "first"), first);
    admin.change_facts([("flag".into(), None)]).unwrap();
    assert_eq!(claim(1, "first").0, 412);
    assert_eq!(claim(1, "second").0, 200);
}
