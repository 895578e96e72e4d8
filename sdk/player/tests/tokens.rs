//! When a player asks its game for a fresh token, though no server can say that the last is spent.

use std::time::Duration;

use surefoot_client::{Refusal, Status, Token};
use surefoot_game::{Game, Loaded, SessionId, Time};
use surefoot_player::{Player, Ticket};
use surefoot_wire::join::{Request, StatelessReject};
use surefoot_wire::{EncryptedToken, Key};

struct Still;

impl Game for Still {
    const NAME: &'static str = "still";
    const VERSION: u32 = 1;
    type State = u8;
    type Input = u8;
    type Command = u8;

    fn new(_: u64) -> Self {
        Still
    }
    fn spawn(&self, _: SessionId) -> u8 {
        0
    }
    fn step(&self, _: &mut u8, _: &u8) {}
    fn filler(&self, _: &u8) -> u8 {
        0
    }
    fn command(&self, _: &mut u8, _: &u8) {}
    fn position(&self, _: &u8) -> [i64; 3] {
        [0; 3]
    }
}

fn token() -> Token {
    let (key, encrypted, endpoints) =
        (Key([1; 16]), EncryptedToken([0; 71]), vec![([10, 0, 0, 1], 1).into()]);
    Token {
        session: SessionId(1),
        world_seed: 0,
        key,
        encrypted,
        relayed: false,
        endpoints,
        grant: None,
    }
}

struct Rig(Player<Still>, Time);

impl Rig {
    fn new() -> Rig {
        let (now, ticket) = (Time(1), Ticket { token: token(), views: Vec::new() });
        Rig(Player::new(now, &Loaded::new(0), ticket, [0; 64]), now)
    }

    /// Each request gets this answer, or none. Returns whether the player then needs a token.
    fn needs_token_after(&mut self, seconds: u32, answer: Option<Refusal>) -> bool {
        let (Rig(player, now), mut requests) = (self, 0);
        for _ in 0..100 * seconds {
            *now += Duration::from_millis(10);
            let (mut request, mut reject) = Default::default();
            let Some(to) = player.poll_transmit(*now, &mut request) else { continue };
            requests += 1;
            if let Some(why) = answer {
                let attempt = Request::read(&request).unwrap().echo.attempt;
                StatelessReject { attempt, why }.write(&mut reject);
                player.handle_datagram(*now, to, &mut reject).unwrap();
            }
        }
        assert!(requests > 0, "it has stopped trying");
        player.needs_token(*now)
    }
}

#[test]
fn a_token_whose_secret_or_addresses_were_retired_is_doubted_after_ten_seconds() {
    for answer in [Some(Refusal::BadToken), None] {
        let mut rig = Rig::new();
        for _ in 0..2 {
            assert!(!rig.needs_token_after(9, answer));
            assert!(rig.needs_token_after(5, answer));
            rig.0.set_token(rig.1, token()).unwrap();
        }
    }
}

#[test]
fn another_refusal_is_no_reason_for_a_token_until_the_servers_fall_silent() {
    let mut rig = Rig::new();
    assert!(!rig.needs_token_after(20, Some(Refusal::WrongProtocol)));
    assert_eq!(rig.0.client().status(rig.1), Status::Refused(Refusal::WrongProtocol));
    assert!(rig.needs_token_after(11, None));
}
