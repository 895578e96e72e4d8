//! A try that the client has abandoned, and that arrives after all, undoes no later change of facts.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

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
