//! Real clients of the brittle game, which play when the test lets them.

use std::net::{IpAddr, UdpSocket};
use std::ops::Range;
use std::time::{Duration, Instant};

use surefoot_game::{Loaded, SessionId, Time};
use surefoot_player::{Player, Ticket};
use surefoot_server::AdminClient;
use surefoot_server::api::TokenRequest;

use crate::brittle::Brittle;
use crate::wait_until;

pub struct Crowd {
    pub members: Vec<Member>,
    /// No packet passes between them and these addresses.
    pub unreachable: Vec<IpAddr>,
    started: Instant,
}

pub struct Member {
    /// What it sends for every tick.
    pub input: u64,
    pub player: Player<Brittle>,
    socket: UdpSocket,
    confirmed_at: Time,
}

impl Crowd {
    pub fn playing(admin: &AdminClient, sessions: Range<u64>) -> Crowd {
        let member = |session| {
            let request = TokenRequest::new(SessionId(session));
            let issued = admin.token(&request).unwrap();
            let ticket = Ticket { token: issued.token.parse().unwrap(), views: issued.views };
            let game = Loaded::new(ticket.token.world_seed);
            let player = Player::new(Time(0), &game, ticket, [session as u8; 64]);
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            socket.set_nonblocking(true).unwrap();
            Member { input: 0, player, socket, confirmed_at: Time(0) }
        };
        let members = sessions.map(member).collect();
        let mut crowd = Crowd { members, unreachable: Vec::new(), started: Instant::now() };
        wait_until("all play", || {
            crowd.play(1, |_| {});
            crowd.members.iter().all(|it| it.player.client().confirmed().is_some())
        });
        crowd
    }

    pub fn now(&self) -> Time {
        self.started.elapsed().into()
    }

    /// Lets each member receive and send once.
    pub fn frame(&mut self) {
        let now = self.now();
        self.members.iter_mut().for_each(|it| it.frame(now, &self.unreachable));
    }

    /// Plays for so many seconds, or until an honest player has paused for over 2 s, and returns the
    /// longest such pause. The honest are all but the first.
    pub fn play(&mut self, seconds: u64, mut each_frame: impl FnMut(&mut Crowd)) -> Duration {
        let (began, mut longest) = (self.now(), Duration::ZERO);
        while (self.now() - began).as_secs() < seconds && longest <= Duration::from_secs(2) {
            let now = self.now();
            self.members.iter_mut().for_each(|it| it.frame(now, &self.unreachable));
            let pauses = self.members[1..].iter().map(|it| now - it.confirmed_at.max(began));
            longest = pauses.fold(longest, Duration::max);
            each_frame(self);
            std::thread::sleep(Duration::from_millis(4));
        }
        longest
    }
}

impl Member {
    fn frame(&mut self, now: Time, unreachable: &[IpAddr]) {
        let tick = |player: &Player<Brittle>| player.client().confirmed().map(|(tick, _)| tick);
        let (before, mut packet) = (tick(&self.player), [0; 1500]);
        while let Ok((size, from)) = self.socket.recv_from(&mut packet) {
            if !unreachable.contains(&from.ip()) {
                self.player.handle_datagram(now, from, &mut packet[..size]).ok();
            }
        }
        if tick(&self.player) > before {
            self.confirmed_at = now;
        }
        while self.player.input_due(now).is_some() {
            self.player.client_mut().push_input(now, self.input);
        }
        let mut out = Vec::new();
        while let Some(to) = self.player.poll_transmit(now, &mut out) {
            if !unreachable.contains(&to.ip()) {
                self.socket.send_to(&out, to).ok();
            }
            out.clear();
        }
    }
}
