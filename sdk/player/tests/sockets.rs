//! When the built-in sockets take a fresh port.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use surefoot_client::Status;
use surefoot_game::Time;
use surefoot_player::Sockets;

struct Rig {
    sockets: Sockets,
    server: UdpSocket,
    /// Where the server has seen the player, from which second on.
    seen: Vec<(u32, SocketAddr)>,
    second: u32,
}

impl Rig {
    fn new() -> Rig {
        let server = UdpSocket::bind("127.0.0.1:0").unwrap();
        server.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        Rig { sockets: Sockets::default(), server, seen: Vec::new(), second: 0 }
    }

    /// Sends once in each of so many seconds.
    fn spend(&mut self, seconds: u32, status: Status) {
        for _ in 0..seconds {
            self.sockets.note_status(Time::from(Duration::from_secs(self.second.into())), status);
            let mut to = Some(self.server.local_addr().unwrap());
            self.sockets.send(|out| to.take().inspect(|_| out.push(1))).unwrap();
            let (_, from) = self.server.recv_from(&mut [0]).unwrap();
            if self.seen.last().is_none_or(|(_, last)| *last != from) {
                self.seen.push((self.second, from));
            }
            self.second += 1;
        }
    }

    fn ports_taken_at(&self) -> Vec<u32> {
        self.seen.iter().map(|(second, _)| *second).collect()
    }
}

#[test]
fn a_player_keeps_its_port_through_failovers_and_leaves_a_flow_that_stays_silent() {
    let mut rig = Rig::new();
    for _ in 0..10 {
        rig.spend(7, Status::Playing);
        rig.spend(3, Status::Searching);
    }
    rig.spend(1, Status::Playing);
    assert_eq!(rig.ports_taken_at(), [0]);
    rig.spend(70, Status::Searching);
    rig.spend(1, Status::Playing);
    rig.spend(4, Status::Searching);
    assert_eq!(rig.ports_taken_at(), [0, 104, 110, 122, 146, 170, 175]);
}

#[test]
fn a_slow_answer_to_the_last_port_still_arrives() {
    let mut rig = Rig::new();
    rig.spend(4, Status::Joining);
    assert_eq!(rig.ports_taken_at(), [0, 3]);
    rig.server.send_to(b"welcome", rig.seen[0].1).unwrap();
    let mut heard = Vec::new();
    for _ in 0..3_000 {
        rig.sockets.receive(|_, bytes| heard.extend_from_slice(bytes));
        if heard == b"welcome" {
            return;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    panic!("it never arrived");
}
