//! A try that the client has abandoned, and that arrives after all, undoes no later change of facts.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use reqwest::Method;
use reqwest::header::HeaderMap;
use surefoot::server::Secrets;
use surefoot::server::api::FactsImport;

use super::*;

/// Takes one request, and hangs up without an answer.
fn hold(balancer: &TcpListener) -> Vec<u8> {
    let (mut link, mut head) = (BufReader::new(balancer.accept().unwrap().0), String::new());
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(link.read_line(&mut head).unwrap(), 0);
    }
    let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    link.read_exact(&mut body).unwrap();
    [head.into_bytes(), body].concat()
}

fn is_confirmed(server: SocketAddr, request: &[u8]) -> bool {
    let (mut link, mut line) = (TcpStream::connect(server).unwrap(), *b"HTTP/1.1 000");
    link.write_all(request).unwrap();
    link.read_exact(&mut line).unwrap();
    line.starts_with(b"HTTP/1.1 2")
}

fn assert_first_try_undoes_nothing(call: impl Fn(&AdminClient, &Fact) -> Result<(), AdminError>) {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let address = admin.status().unwrap().servers[0].member.admin;
    let put = |date| admin.change_facts([door("door", OpenDoor::region(), WorldTime(date))]);
    let first = put(1).unwrap().remove(0);
    let balancer = TcpListener::bind((address.ip(), 0)).unwrap();
    let client = admin.with_servers(&[balancer.local_addr().unwrap(), address]);
    let held = std::thread::spawn(move || hold(&balancer));
    call(&client, &first).unwrap();
    let (held, later) = (held.join().unwrap(), put(2).unwrap());
    wait_until("the first try is answered", || is_confirmed(address, &held));
    assert_eq!(admin.facts().unwrap(), later);
}

#[test]
fn the_first_try_of_a_put_undoes_no_later_change() {
    assert_first_try_undoes_nothing(|client, fact| {
        client.change_facts([(fact.name.clone(), Some(fact.into()))]).map(drop)
    });
}

#[test]
fn the_first_try_of_a_deletion_undoes_no_later_change() {
    assert_first_try_undoes_nothing(|client, fact| {
        client.change_facts([(fact.name.clone(), None)]).map(drop)
    });
}

#[test]
fn the_first_try_of_an_import_undoes_no_later_change() {
    assert_first_try_undoes_nothing(|client, fact| {
        client.import_facts(&[fact], FactsImport::default())
    });
}

/// The header for a deadline so many milliseconds from now.
pub fn not_after(ms: u64) -> HeaderMap {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let not_after = WorldTime::from_unix_ms(now + ms).0;
    HeaderMap::from_iter([("surefoot-not-after".parse().unwrap(), not_after.into())])
}

fn to_the_door(studio: &Studio, method: Method) -> reqwest::blocking::RequestBuilder {
    let address = studio.client_of(0).status().unwrap().servers[0].member.admin;
    let secrets = Secrets::load(Some(&studio.path("secrets.toml"))).unwrap();
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let request = http.request(method, format!("http://{address}/v1/facts/door"));
    request.bearer_auth(secrets.admin[0].reveal())
}

#[test]
fn a_put_that_its_client_has_given_up_for_good_undoes_no_later_change() {
    let mut studio = Studio::new();
    let admin = studio.serve(server).with_command_patience(Duration::from_secs(4));
    let address = admin.status().unwrap().servers[0].member.admin;
    let door = |date| [door("door", OpenDoor::region(), WorldTime(date))];
    admin.change_facts(door(0)).unwrap();
    let balancer = TcpListener::bind((address.ip(), 0)).unwrap();
    let client = admin.with_servers(&[balancer.local_addr().unwrap()]);
    let held = std::thread::spawn(move || hold(&balancer));
    assert!(client.change_facts(door(1)).is_err());
    let later = admin.change_facts(door(2)).unwrap();
    assert!(!is_confirmed(address, &held.join().unwrap()));
    assert_eq!(admin.facts().unwrap(), later);
}

#[test]
fn a_change_that_names_its_revision_needs_no_deadline() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let first = admin.change_facts([door("door", OpenDoor::region(), WorldTime(1))]).unwrap();
    let put = FactRequest { if_revision: Some(first[0].revision), ..(&first[0]).into() };
    let answer = to_the_door(&studio, Method::PUT).json(&put).send().unwrap();
    let second: Fact = answer.error_for_status().unwrap().json().unwrap();
    let deletion = to_the_door(&studio, Method::DELETE).query(&[("if_revision", second.revision)]);
    assert_eq!(deletion.send().unwrap().status(), 204);
    assert_eq!(to_the_door(&studio, Method::PUT).json(&put).send().unwrap().status(), 412);
}

#[test]
fn a_change_that_waits_for_the_store_beyond_its_deadline_is_not_made() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let kept = admin.change_facts([door("door", OpenDoor::region(), WorldTime(1))]).unwrap();
    let deletion = to_the_door(&studio, Method::DELETE);
    let answer = std::thread::scope(|scope| {
        studio.freeze_store();
        let answer = scope.spawn(|| deletion.headers(not_after(200)).send().unwrap());
        // That is less than a server waits for the store.
        std::thread::sleep(Duration::from_millis(600));
        studio.thaw_store();
        answer.join().unwrap()
    });
    assert_eq!(answer.status(), 503);
    wait_until("the door is still there", || admin.facts().is_ok_and(|it| it == kept));
}
