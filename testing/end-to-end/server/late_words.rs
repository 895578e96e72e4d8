//! An operator's request that was held up on its way does nothing once its client has gone on.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};

use skyreach::Command;
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Bug, Era, SessionId};
use surefoot_node::map::ServerId;
use surefoot_server::AdminClient;
use surefoot_server::api::{AbsentServers, AcceptLoss, Release};

use crate::player::{Player, token};
use crate::quarantine::{buggy, the_incident};
use crate::rig::Rig;

const ALICE: SessionId = SessionId(1);
const BAD_GATEWAY: &[u8] = b"HTTP/1.1 502 Bad Gateway\r\ncontent-length: 0\r\n\r\n";

/// It asks the server to hang up after its answer.
fn read_request(link: &TcpStream) -> String {
    let (mut link, mut head) = (BufReader::new(link), String::new());
    while !head.ends_with("\r\n\r\n") && link.read_line(&mut head).unwrap() > 0 {}
    let length = head.lines().find_map(|it| it.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
    link.read_exact(&mut body).unwrap();
    head.replacen("\r\n", "\r\nconnection: close\r\n", 1) + str::from_utf8(&body).unwrap()
}

fn pass_on(server: SocketAddr, request: &str) -> String {
    let (mut link, mut answer) = (TcpStream::connect(server).unwrap(), String::new());
    link.write_all(request.as_bytes()).unwrap();
    link.read_to_string(&mut answer).unwrap();
    answer
}

/// A balancer that passes reads on. It keeps the first change, and answers that with `answer`.
fn holding_a_change(server: SocketAddr, answer: &'static [u8]) -> (SocketAddr, Receiver<String>) {
    let (listener, (keep, kept)) = (TcpListener::bind((server.ip(), 0)).unwrap(), channel());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut link in listener.incoming().map(Result::unwrap) {
            let request = read_request(&link);
            if !request.is_empty() && !request.starts_with("GET") {
                keep.send(request).unwrap();
                return link.write_all(answer).unwrap();
            } else if !request.is_empty() {
                link.write_all(pass_on(server, &request).as_bytes()).ok();
            }
        }
    });
    (address, kept)
}

#[test]
fn a_release_that_failed_drops_no_command_of_a_later_quarantine() {
    let rig = buggy(3);
    let (admin, server) = (rig.admin(0), rig.configs[0].admin.bind);
    let poison = |key| {
        admin.command(ALICE, key, bytes_of(&Bug::Panic.trigger::<Command>())).unwrap();
        the_incident(&admin, &Player::knocking(token(&admin, ALICE)));
    };
    poison("first");
    let (balancer, held) = holding_a_change(server, b"");
    let how = Release { drop_commands: true, accept_loss: false };
    // A release begins with a quick call, for which a busy machine may be too slow.
    let late = std::iter::repeat_with(|| {
        assert!(admin.with_servers(&[balancer]).release(ALICE, how).is_err());
        held.try_recv().ok()
    });
    let late = late.take(20).flatten().next().unwrap();
    crate::wait_until("she is released", || admin.release(ALICE, how).is_ok());
    poison("second");
    pass_on(server, &late);
    let alice = admin.player(ALICE).unwrap().unwrap();
    assert_eq!((alice.quarantined, alice.commands.unwrap().pending.len()), (true, 1));
}

#[test]
fn no_word_of_an_operator_is_taken_after_its_client_has_turned_to_another_server() {
    let rig = Rig::started(3);
    let (admin, server) = (rig.admin(0), rig.configs[0].admin.bind);
    let words: [fn(&AdminClient); 5] = [
        |it| _ = it.accept_loss(AcceptLoss::All { after: Era(0) }),
        |it| _ = it.resume(AbsentServers::default()),
        |it| _ = it.accept_loss_of_facts(),
        |it| _ = it.drain(ServerId(99)),
        |it| _ = it.retire(ServerId(99)),
    ];
    std::thread::scope(|scope| {
        for word in words {
            let (balancer, held) = holding_a_change(server, BAD_GATEWAY);
            let client = admin.with_servers(&[balancer, server]);
            scope.spawn(move || {
                word(&client);
                let answer = pass_on(server, &held.try_recv().unwrap());
                assert!(answer.contains("too long on its way"), "{answer}");
            });
        }
    });
}

#[test]
fn no_try_of_a_call_that_has_failed_acts_afterwards() {
    let rig = Rig::started(3);
    let (admin, server) = (rig.admin(0), rig.configs[0].admin.bind);
    let alice = Player::playing(&admin, ALICE);
    let calls: [fn(&AdminClient) -> bool; 3] = [
        |it| it.send_command(ALICE, &crate::api::teleport("late", 0.0)).is_err(),
        |it| it.kick(ALICE).is_err(),
        |it| it.delete(ALICE, "late").is_err(),
    ];
    std::thread::scope(|scope| {
        for fails in calls {
            let (balancer, held) = holding_a_change(server, BAD_GATEWAY);
            let client = admin.with_servers(&[balancer]);
            scope.spawn(move || {
                assert!(fails(&client));
                let answer = pass_on(server, &held.try_recv().unwrap());
                assert!(answer.contains("too long on its way"), "{answer}");
            });
        }
    });
    alice.plays_on();
}
