//! The calls that JavaScript makes. `src/module.js` in the npm package is the other end.
//!
//! JavaScript writes a message into one buffer, calls, and reads the answer from the same buffer,
//! so Rust follows no pointer. A message is a line of JSON, and then any bytes. Times are
//! milliseconds of `performance.now()`, and 64-bit numbers are text.

use std::error::Error;
use std::net::SocketAddr;

use serde::Deserialize;
use serde_json::{Value, json};
use surefoot_client::Token;
use surefoot_game::{Game, Loaded, SessionId, Time, Zeroable, play_script};
use surefoot_player::{BadTicket, Player, Ticket};

use crate::{InputOf, Page, snapshot};

type Answer = Result<(Value, Vec<u8>), Box<dyn Error>>;

/// All that one wasm instance remembers.
pub struct Module<P: Page> {
    buffer: Vec<u8>,
    world: Option<Loaded<P::Game>>,
    player: Option<Player<P::Game>>,
    held: InputOf<P>,
    /// What the next input will be, if the page has steered since the last.
    unused: Option<InputOf<P>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Call<Controls> {
    /// The bytes are the world's file.
    Load {
        seed: String,
    },
    Query(Value),
    /// The bytes are a script, and those of the answer are its states.
    Replay {
        seed: String,
        session: String,
    },
    /// The bytes are 64 random ones, and then the world's file.
    Join {
        now: f64,
        token: String,
        views: Vec<SocketAddr>,
    },
    Steer(Controls),
    /// At a time, to the player.
    Play(f64, Play<Controls>),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Play<Controls> {
    Renew {
        token: String,
        views: Vec<SocketAddr>,
    },
    SetSendRate(u32),
    SetViewRate(u32),
    /// Makes an input if one is due, and answers when it became due.
    Step,
    /// Makes an input that is not due, as a speed hack would.
    Rush(Controls),
    /// The bytes are a datagram from this endpoint.
    Receive(SocketAddr),
    /// Answers with an endpoint and a datagram, if one is due.
    Transmit,
    Snapshot,
    Others,
    Leave,
}

impl<P: Page> Default for Module<P> {
    fn default() -> Self {
        let held = Zeroable::zeroed();
        Module { buffer: Vec::new(), world: None, player: None, held, unused: None }
    }
}

impl<P: Page> Module<P> {
    /// The buffer, at this size.
    pub fn buffer(&mut self, size: usize) -> &mut [u8] {
        self.buffer.resize(size, 0);
        &mut self.buffer
    }

    /// Replaces the message in the buffer with its answer, and returns the answer's size.
    pub fn call(&mut self) -> usize {
        let mut message = std::mem::take(&mut self.buffer);
        let (line, bytes) = match self.answer(&mut message) {
            Ok((value, bytes)) => (json!({ "ok": value }), bytes),
            Err(error) => (json!({ "error": error.to_string() }), Vec::new()),
        };
        self.buffer = [line.to_string().as_bytes(), b"\n", &bytes].concat();
        self.buffer.len()
    }

    fn answer(&mut self, message: &mut [u8]) -> Answer {
        let end =
            message.iter().position(|byte| *byte == b'\n').ok_or("the message has no line")?;
        let (line, bytes) = message.split_at_mut(end + 1);
        match serde_json::from_slice(line)? {
            Call::Load { seed } => self.world = Some(Loaded::load(seed.parse()?, bytes)?),
            Call::Query(question) => {
                let world = self.world.as_ref().ok_or("no world is loaded")?;
                return Ok((P::query(world, question)?, Vec::new()));
            }
            Call::Replay { seed, session } => {
                let game = P::Game::new(seed.parse()?);
                return Ok((Value::Null, play_script(&game, SessionId(session.parse()?), bytes)));
            }
            Call::Join { now, token, views } => {
                let (random, world_file) = bytes.split_first_chunk().ok_or("too few bytes")?;
                let token = parse(&token)?;
                let world = Loaded::load(token.world_seed, world_file)?;
                self.player =
                    Some(Player::new(time(now), &world, Ticket { token, views }, *random));
            }
            Call::Steer(controls) => {
                self.held = P::input(controls);
                self.unused = Some(self.unused.map_or(self.held, |old| P::merge(old, self.held)));
            }
            Call::Play(now, play) => return self.play(time(now), play, bytes),
        }
        Ok((Value::Null, Vec::new()))
    }

    fn play(&mut self, now: Time, play: Play<P::Controls>, bytes: &mut [u8]) -> Answer {
        let player = self.player.as_mut().ok_or("the player has not joined")?;
        let (mut value, mut out) = (Value::Null, Vec::new());
        match play {
            Play::Renew { token, views } => {
                player.set_token(now, parse(&token)?)?;
                player.set_view_servers(views);
            }
            Play::SetSendRate(hz) => player.client_mut().set_send_rate(hz),
            Play::SetViewRate(hz) => player.set_view_rate(hz),
            Play::Step => {
                if let Some(due) = player.input_due(now) {
                    player.client_mut().push_input(now, self.unused.take().unwrap_or(self.held));
                    value = json!(due.0 as f64 / 1e6);
                }
            }
            Play::Rush(controls) => _ = player.client_mut().push_input(now, P::input(controls)),
            Play::Receive(from) => value = json!(player.handle_datagram(now, from, bytes).is_ok()),
            Play::Transmit => value = json!(player.poll_transmit(now, &mut out)),
            Play::Snapshot => value = snapshot::of_player::<P>(now, player),
            Play::Others => value = snapshot::of_others::<P>(now, player),
            Play::Leave => player.client_mut().leave(),
        }
        Ok((value, out))
    }
}

fn time(ms: f64) -> Time {
    Time((ms * 1e6) as u64)
}

fn parse(token: &str) -> Result<Token, BadTicket> {
    token.parse().map_err(|_| BadTicket::Token)
}
