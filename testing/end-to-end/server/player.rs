//! The real client on a real socket, walking on a thread of its own.

use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use skyreach::{Input, Skyreach};
use surefoot_client::{Client, Event, Status, Token};
use surefoot_game::{Game, Loaded, SessionId, Tick, Time, bytemuck};
use surefoot_server::AdminClient;
use surefoot_server::api::TokenRequest;

use crate::wait_until;

/// What the client has seen so far.
#[derive(Clone)]
pub struct Seen {
    pub status: Status,
    pub tick: Tick,
    pub state: Vec<u8>,
    pub logins: u32,
    pub told_of_loss: bool,
    next_input: Option<Input>,
    leaving: bool,
}

/// Dropping it makes the client vanish without a goodbye.
pub struct Player(Arc<Mutex<Seen>>);

pub fn token(admin: &AdminClient, session: SessionId) -> Token {
    let request = TokenRequest::new(session);
    admin.token(&request).unwrap().token.parse().unwrap()
}

impl Player {
    pub fn playing(admin: &AdminClient, session: SessionId) -> Player {
        let player = Player::knocking(token(admin, session));
        wait_until("it has a state", || !player.seen().state.is_empty());
        player.plays_on();
        player
    }

    pub fn knocking(token: Token) -> Player {
        Player::knocking_as::<Skyreach>(token)
    }

    /// The same, with a client of any version of the game.
    pub fn knocking_as<G: Game<Input = Input>>(token: Token) -> Player {
        let (status, tick, state) = (Status::Joining, Tick(0), Vec::new());
        let seen = Seen {
            status,
            tick,
            state,
            logins: 0,
            told_of_loss: false,
            next_input: None,
            leaving: false,
        };
        let seen = Arc::new(Mutex::new(seen));
        let watched = Arc::downgrade(&seen);
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let (started, seed) = (Instant::now(), std::array::from_fn(|it| token.encrypted.0[it]));
        let mut client = Client::new(Time(0), &Loaded::<G>::new(token.world_seed), token, seed);
        thread::spawn(move || {
            while let Some(seen) = watched.upgrade() {
                frame(started.elapsed().into(), &mut client, &socket, &mut seen.lock().unwrap());
                thread::sleep(Duration::from_millis(2));
            }
        });
        Player(seen)
    }

    pub fn seen(&self) -> Seen {
        self.0.lock().unwrap().clone()
    }

    pub fn plays_on(&self) {
        let goal = self.seen().tick + 20;
        wait_until("it plays on", || self.seen().tick >= goal);
    }

    pub fn send(&self, input: Input) {
        self.0.lock().unwrap().next_input = Some(input);
    }

    pub fn leave(self) {
        self.0.lock().unwrap().leaving = true;
        wait_until("it has left", || matches!(self.seen().status, Status::Ended(_)));
    }
}

fn frame<G: Game<Input = Input>>(
    now: Time,
    client: &mut Client<G>,
    socket: &UdpSocket,
    seen: &mut Seen,
) {
    let mut packet = [0; 1500];
    while let Ok((size, from)) = socket.recv_from(&mut packet) {
        let note = |event: Event| match event {
            Event::Joined => seen.logins += 1,
            Event::ProgressLost { .. } => seen.told_of_loss = true,
            _ => {}
        };
        client.handle_datagram(now, from, &mut packet[..size], note).ok();
    }
    if seen.leaving {
        client.leave();
    }
    while client.next_input_at(now).is_some_and(|due| due <= now) {
        let walk = Input::facing(90.0, 0.0).moving(1.0, 0.0);
        client.push_input(now, seen.next_input.take().unwrap_or(walk));
    }
    let mut out = Vec::new();
    while let Some(to) = client.poll_transmit(now, &mut out) {
        socket.send_to(&std::mem::take(&mut out), to).ok();
    }
    seen.status = client.status(now);
    if let Some((tick, state)) = client.confirmed() {
        (seen.tick, seen.state) = (tick, bytemuck::bytes_of(state).to_vec());
    }
}
