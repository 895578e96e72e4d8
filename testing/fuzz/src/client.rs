//! The client, against a server that holds every key and may say anything.

use std::net::SocketAddr;
use std::time::Duration;

use arbitrary::Arbitrary;
use surefoot_client::{Client, Event, MAX_UNCONFIRMED};
use surefoot_game::{SessionId, Tick, Time};
use surefoot_wire::join::Request;
use surefoot_wire::{EncryptedToken, Key, Kind, MAX_PACKET_BYTES, Token};

use crate::cluster::toy::{TOY, Toy};
use crate::edit::nonce;

const TOKEN_KEY: Key = Key([1; 16]);

#[derive(Arbitrary)]
enum Move {
    Raw(Vec<u8>),
    /// The body after the attempt, from the echoed clock on.
    Answer(Vec<u8>),
    StatelessReject(u8),
    /// The body up to the payload, then perhaps a whole state.
    State {
        number: u8,
        body: Vec<u8>,
        whole: Option<u8>,
    },
    PathChallenge(Vec<u8>),
    Notice(Vec<u8>),
    Wait {
        centiseconds: u8,
        playing: bool,
    },
    NewToken,
    Leave,
    /// A State with a short header, for the epoch 0 and with no fillers.
    ShortState {
        form: u8,
        tick: u8,
        body: Vec<u8>,
    },
}

fn endpoint(port: u8) -> SocketAddr {
    ([127, 0, 0, 1], u16::from(port % 3)).into()
}

fn encrypted(key: &Key, header: &[u8], unique: &[u8], body: &[&[u8]]) -> Vec<u8> {
    let mut packet = [header, &body.concat()].concat();
    key.encrypt(&nonce(header[0], unique), &mut packet, 0, header.len());
    packet
}

fn short_state(key: &Key, form: u8, tick: u8, body: &[u8]) -> Vec<u8> {
    let (mut nonce, mut packet) = ([0; 16], [&[0xc0 | (form % 4) << 4, tick], body].concat());
    (nonce[0], nonce[8]) = (0xc0, tick);
    key.encrypt(&nonce, &mut packet, 0, 2);
    packet
}

/// The highest values of `choice` put a packet of any kind into Parts, and choose their number and
/// which of them arrive.
fn perhaps_in_parts(key: &Key, packet: Vec<u8>, choice: u8) -> Vec<Vec<u8>> {
    let Some(choice) = choice.checked_sub(208) else { return vec![packet] };
    let (number, (first, second)) = (choice / 4, packet.split_at(packet.len() / 2));
    let [first, second] = [(15, first), (16, second)]
        .map(|(kind, half)| encrypted(key, &[kind, 0, number], &[0, 0, 0, 0, number], &[half]));
    match choice % 4 {
        0 => vec![first],
        1 => vec![second],
        2 => vec![first, second],
        _ => vec![second, first],
    }
}

fn token(relayed: bool) -> Token {
    Token {
        session: SessionId(1),
        world_seed: 0,
        key: TOKEN_KEY,
        encrypted: EncryptedToken([0; 71]),
        relayed,
        endpoints: vec![endpoint(0), endpoint(1)],
        grant: None,
    }
}

/// Packets of every kind. The client's ticks never fall, and it never sends without end.
pub fn client(bytes: &[u8]) {
    let Some((relayed, bytes)) = bytes.split_first() else { return };
    let token = token(relayed % 2 == 1);
    let mut client = Client::new(Time(0), &TOY, token.clone(), [2; 32]);
    let (mut now, mut attempt, mut ticks) = (Time(0), [0; 8], [Tick(0); 2]);
    let (mut played, mut used_keys) = (Vec::new(), Vec::new());
    for (next, from) in crate::script::<(Move, u8)>(bytes, 64) {
        drain(&mut client, now, &mut attempt);
        let key = client.uplink().map_or(TOKEN_KEY, |uplink| uplink.key);
        let random_header = |kind: Kind| [&[kind as u8][..], &[0; 12]].concat();
        let mut packet = Vec::new();
        match next {
            Move::Raw(raw) => packet = raw,
            Move::Answer(body) => {
                packet =
                    encrypted(&TOKEN_KEY, &random_header(Kind::JoinAnswer), &[], &[&attempt, &body])
            }
            Move::StatelessReject(why) => {
                packet = [&[Kind::StatelessReject as u8][..], &attempt, &[why]].concat()
            }
            Move::State { number, body, whole } => {
                let (number, state) =
                    (number % 128, whole.map_or(Vec::new(), |byte| vec![byte; 70]));
                packet = encrypted(
                    &key,
                    &[Kind::State as u8, 0, number],
                    &[0, 0, 0, 0, number],
                    &[&body, &state],
                );
            }
            Move::ShortState { form, tick, body } => packet = short_state(&key, form, tick, &body),
            Move::PathChallenge(body) => {
                packet = encrypted(&key, &[Kind::PathChallenge as u8, 0, 0], &[], &[&body])
            }
            Move::Notice(body) => {
                packet = encrypted(&key, &random_header(Kind::Notice), &[], &[&body])
            }
            Move::Wait { centiseconds, playing } => {
                for _ in 0..centiseconds {
                    now += Duration::from_millis(10);
                    while playing && client.next_input_at(now).is_some_and(|at| at <= now) {
                        client.push_input(now, [from, 1, 1]);
                        played.extend(client.predicted().map(|it| it.0));
                    }
                }
            }
            Move::NewToken => client.set_token(now, token.clone()),
            Move::Leave => client.leave(),
        }
        for mut packet in perhaps_in_parts(&key, packet, from) {
            let key = client.uplink().map(|it| it.key.0);
            let _ = client.handle_datagram(now, endpoint(from), &mut packet, |event| {
                if let Some(resumed) = new_world(&mut used_keys, key, ticks[0], event) {
                    (ticks, played) = ([resumed; 2], Vec::new());
                }
            });
        }
        let _ = (client.status(now), client.drawn_position_mm(now), client.endpoint());
        if let (Some((confirmed, _)), Some((predicted, _))) =
            (client.confirmed(), client.predicted())
        {
            assert!(confirmed >= ticks[0] && predicted >= ticks[1], "a tick fell");
            // As many ticks may have been skipped as played.
            assert!(predicted.since(confirmed) <= 2 * MAX_UNCONFIRMED as u64);
            played.retain(|tick| *tick > confirmed);
            assert!(played.len() <= MAX_UNCONFIRMED, "too many inputs are waiting");
            ticks = [confirmed, predicted];
        }
    }
}

/// Only the first state under a new key can be of another world, whose ticks are its own. The client must
/// then tell the game which tick it has lost and where it goes on, or the ticks count as fallen.
fn new_world<K: PartialEq>(used: &mut Vec<K>, key: K, last: Tick, event: Event) -> Option<Tick> {
    let resumed = match event {
        Event::Confirmed { .. } => None,
        Event::ProgressLost { confirmed, resumed } if confirmed == Some(last) && resumed < last => {
            (!used.contains(&key)).then_some(resumed)
        }
        _ => return None,
    };
    used.push(key);
    resumed
}

fn drain(client: &mut Client<Toy>, now: Time, attempt: &mut [u8; 8]) {
    for _ in 0..MAX_PACKET_BYTES {
        let mut packet = Vec::new();
        if client.poll_transmit(now, &mut packet).is_none() {
            return assert!(client.next_transmit_at().is_none_or(|at| at > now), "it would spin");
        }
        assert!(packet.len() <= MAX_PACKET_BYTES);
        if let (Ok(Kind::Join), Ok(request)) = (Kind::of(&packet), Request::read(&packet)) {
            *attempt = request.echo.attempt.0.to_le_bytes();
        }
    }
    panic!("it sends without end");
}
