//! A refused change of facts has a true reason, and no effect.

use serde_json::Value;
use surefoot::server::Secrets;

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
            let tent = client.change_facts([put(&format!("tent-{nth}"))]);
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
        let request = request.bearer_auth(secrets.admin[0].reveal());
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
