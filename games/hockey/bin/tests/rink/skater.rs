//! A real client behind a link with a round trip of 100 ms, which loses 1% of packets each way.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use hockey::{Hockey, Input, State};
use surefoot::fixed::Rng;
use surefoot::player::{Player, Ticket};
use surefoot::{Loaded, Time};

const ONE_WAY: Duration = Duration::from_millis(50);
/// The ticks of credit that a player has at its login.
const HEAD_START: usize = 15;

/// Packets, each with when it arrives and the server's address.
type Leg = VecDeque<(Time, SocketAddr, Vec<u8>)>;

pub struct Skater {
    pub player: Player<Hockey>,
    /// A cheat's input keeps whatever offer it names.
    pub names_offers_itself: bool,
    /// A cheat may hold its packets back, and send them together so often.
    pub sends_every: Option<Duration>,
    /// Or it may send nothing until then.
    pub holds_until: Time,
    /// Its link adds no delay.
    pub is_next_door: bool,
    /// It makes that many inputs at once, as soon as it has a state.
    pub spends_head_start: bool,
    socket: UdpSocket,
    up: Leg,
    down: Leg,
    rng: Rng,
}

impl Skater {
    pub fn new(now: Time, ticket: Ticket) -> Skater {
        let (mut rng, game) =
            (Rng::new(ticket.token.session.0), Loaded::new(ticket.token.world_seed));
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let player = Player::new(now, &game, ticket, std::array::from_fn(|_| rng.any()));
        Skater {
            player,
            names_offers_itself: false,
            sends_every: None,
            holds_until: Time(0),
            is_next_door: false,
            spends_head_start: false,
            socket,
            up: Leg::new(),
            down: Leg::new(),
            rng,
        }
    }

    pub fn frame(&mut self, now: Time, mut input: impl FnMut(&State) -> Input) {
        let Skater { player, names_offers_itself, sends_every, socket, up, down, rng, .. } = self;
        let one_way = if self.is_next_door { Duration::ZERO } else { ONE_WAY };
        let mut buffer = vec![0; 2_048];
        while let Ok((len, from)) = socket.recv_from(&mut buffer) {
            down.extend((!rng.one_in(100)).then(|| (now + one_way, from, buffer[..len].into())));
        }
        while let Some((_, from, mut packet)) = down.pop_front_if(|it| it.0 <= now) {
            player.handle_datagram(now, from, &mut packet).ok();
        }
        if self.spends_head_start && player.client().predicted().is_some() {
            self.spends_head_start = false;
            for _ in 0..HEAD_START {
                let input = input(player.client().predicted().unwrap().1);
                player.client_mut().push_as_it_is(now, input);
            }
        }
        while let Some((_, (_, state))) = player.input_due(now).zip(player.client().predicted()) {
            let input = input(state);
            let input = if *names_offers_itself { input } else { player.client().named(input) };
            player.client_mut().push_as_it_is(now, input);
        }
        buffer.clear();
        let sent_at =
            sends_every.map_or(now, |it| Time(now.0.next_multiple_of(it.as_nanos() as u64)));
        while let Some(to) = player.poll_transmit(now, &mut buffer) {
            let packet = std::mem::take(&mut buffer);
            up.extend((!rng.one_in(100)).then_some((sent_at + one_way, to, packet)));
        }
        while let Some((_, to, packet)) = up.pop_front_if(|it| it.0.max(self.holds_until) <= now) {
            socket.send_to(&packet, to).ok();
        }
    }

    pub fn saved(&self) -> Option<&State> {
        self.player.client().confirmed().map(|(_, state)| state)
    }

    pub fn corrections(&self) -> u64 {
        self.player.tally(Time(0)).corrections
    }
}
