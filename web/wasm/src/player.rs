//! One player's [`Client`]. Times are milliseconds of `performance.now()`.

use std::time::Duration;

use serde::Serialize;
use skyreach::{Figure, Input, Skyreach, State, View};
use surefoot::client::{Client, Ending, Event, Neighbours, Status, Token, Watcher};
use surefoot::{Game, Loaded, Tick, Time};
use wasm_bindgen::prelude::{JsError, wasm_bindgen};

/// A connection, a prediction and a clock. Call it in the order that [`Client`] describes.
#[wasm_bindgen]
pub struct Player {
    client: Client<Skyreach>,
    watcher: Watcher,
    neighbours: Neighbours,
    world: Loaded<Skyreach>,
    tally: Tally,
    needs_token: bool,
}

/// A packet, and the endpoint that it is for.
#[wasm_bindgen(getter_with_clone)]
pub struct Datagram {
    /// The UDP address of a relay or a view server, which names it.
    pub endpoint: String,
    /// What to send.
    pub bytes: Vec<u8>,
}

/// What has happened since the first login.
#[derive(Default, Serialize)]
struct Tally {
    logins: u32,
    /// States that changed any byte of the prediction.
    corrections: u32,
    /// How far they moved it, in all.
    corrected_m: f64,
    fillers: u64,
    /// Of the newest state. It rises when the session has a new owner.
    epoch: u64,
}

#[derive(Serialize)]
struct Snapshot<'a> {
    status: String,
    round_trip_ms: Option<f64>,
    predicted: Option<Pose>,
    confirmed: Option<Pose>,
    drawn_m: Option<[f64; 3]>,
    #[serde(flatten)]
    tally: &'a Tally,
}

#[derive(Serialize)]
struct Pose {
    /// Its low bits, which a JavaScript number can hold.
    tick: u32,
    #[serde(flatten)]
    view: View,
}

#[derive(Serialize)]
struct Other {
    #[serde(flatten)]
    figure: Figure,
    position_m: [f64; 3],
}

impl From<(Tick, &State)> for Pose {
    fn from((tick, state): (Tick, &State)) -> Pose {
        Pose { tick: tick.0 as u32, view: state.view() }
    }
}

fn time(ms: f64) -> Time {
    Time((ms * 1e6) as u64)
}

fn parse(token: &str) -> Result<Token, JsError> {
    token.parse().map_err(|_| JsError::new("that is not a connect token"))
}

#[wasm_bindgen]
impl Player {
    /// Starts to log in. `random` is 64 bytes from `crypto.getRandomValues`.
    #[wasm_bindgen(constructor)]
    pub fn new(now_ms: f64, token: &str, random: &[u8]) -> Result<Player, JsError> {
        let token = parse(token)?;
        let world = Loaded::new(token.world_seed);
        let (for_client, for_watcher) = random.split_at(random.len() / 2);
        let client = Client::new(time(now_ms), &world, token, for_client.try_into()?);
        let watcher = Watcher::new(Vec::new(), for_watcher.try_into()?);
        let neighbours = Neighbours::default();
        Ok(Player {
            client,
            watcher,
            neighbours,
            world,
            tally: Tally::default(),
            needs_token: false,
        })
    }

    /// Whether, since the last call, a login was refused that only a fresh token can mend.
    pub fn take_needs_token(&mut self) -> bool {
        std::mem::take(&mut self.needs_token)
    }

    /// See [`Client::set_token`].
    pub fn set_token(&mut self, now_ms: f64, token: &str) -> Result<(), JsError> {
        self.client.set_token(time(now_ms), parse(token)?);
        Ok(())
    }

    /// See [`Client::set_send_rate`].
    pub fn set_send_rate(&mut self, hz: u32) {
        self.client.set_send_rate(hz);
    }

    /// See [`Watcher::set_servers`].
    pub fn set_view_servers(&mut self, servers: Vec<String>) -> Result<(), JsError> {
        self.watcher.set_servers(servers.iter().map(|it| it.parse()).collect::<Result<_, _>>()?);
        Ok(())
    }

    /// When the next input was due, if it is.
    pub fn input_due(&self, now_ms: f64) -> Option<f64> {
        let now = time(now_ms);
        self.client.next_input_at(now).filter(|at| *at <= now).map(|at| at.0 as f64 / 1e6)
    }

    /// Predicts one step. The aim is in degrees, and the stick runs from -1 to 1.
    pub fn push_input(
        &mut self,
        now_ms: f64,
        yaw: f64,
        pitch: f64,
        forward: f64,
        right: f64,
        buttons: u8,
    ) {
        let input = Input::facing(yaw, pitch).moving(forward, right).holding(buttons);
        self.client.push_input(time(now_ms), input);
    }

    /// See [`Client::poll_transmit`] and [`Watcher::poll_transmit`].
    pub fn poll_transmit(&mut self, now_ms: f64) -> Option<Datagram> {
        let mut bytes = Vec::new();
        let now = time(now_ms);
        let endpoint = match self.client.poll_transmit(now, &mut bytes) {
            Some(relay) => relay,
            None => self.watcher.poll_transmit(now, &self.client.view_pass()?, &mut bytes)?,
        };
        Some(Datagram { endpoint: endpoint.to_string(), bytes })
    }

    /// Takes in a packet from a relay. Returns whether it was authentic.
    pub fn handle_datagram(&mut self, now_ms: f64, endpoint: &str, mut bytes: Vec<u8>) -> bool {
        let Ok(endpoint) = endpoint.parse() else { return false };
        let before = self.predicted_mm();
        let (tally, needs_token) = (&mut self.tally, &mut self.needs_token);
        let on_event = |event: Event| match event {
            Event::Heard(reply, _) => {
                tally.epoch = tally.epoch.max(reply.epoch.0.into());
                tally.fillers = tally.fillers.max(reply.account.fillers);
            }
            Event::Joined => tally.logins += 1,
            Event::Confirmed { corrected, .. } => tally.corrections += u32::from(corrected),
            Event::Refused { retry_after, .. } => *needs_token = retry_after.is_none(),
            Event::ProgressLost { .. } | Event::Ended(_) => {}
        };
        let handled = self.client.handle_datagram(time(now_ms), endpoint, &mut bytes, on_event);
        if let Some((before, after)) = before.zip(self.predicted_mm()) {
            let [x, y, z] = std::array::from_fn(|axis| (after[axis] - before[axis]) as f64 / 1e3);
            self.tally.corrected_m += x.hypot(y).hypot(z);
        }
        handled.is_ok()
    }

    /// Takes in a packet from a view server.
    pub fn handle_view(&mut self, now_ms: f64, endpoint: &str, mut bytes: Vec<u8>) {
        let (now, Ok(from)) = (time(now_ms), endpoint.parse()) else { return };
        if let Ok(Some(view)) = self.watcher.handle_datagram(now, from, &mut bytes) {
            self.neighbours.handle_view(now, &view, drop);
        }
    }

    /// As JSON, each `[session, pose]` of the other players, as they should be drawn now.
    pub fn neighbours(&mut self, now_ms: f64) -> String {
        self.neighbours.advance(time(now_ms), drop);
        let others = self.neighbours.iter().map(|it| {
            let position_m = it.position_mm.map(|mm| mm / 1e3);
            (it.session.to_string(), Other { figure: it.appearance.into(), position_m })
        });
        crate::json(&Vec::from_iter(others))
    }

    /// As JSON, all that the page shows of this player.
    pub fn snapshot(&self, now_ms: f64) -> String {
        let now = time(now_ms);
        let status = match self.client.status(now) {
            Status::Joining => "joining".into(),
            Status::Playing => "playing".into(),
            Status::Searching => "searching".into(),
            Status::Refused(why) => format!("refused: {why:?}"),
            Status::Ended(Ending::Replaced) => "logged in elsewhere".into(),
            Status::Ended(Ending::Kicked) => "kicked".into(),
            Status::Ended(Ending::Quarantined) => "quarantined".into(),
            Status::Ended(Ending::Left) => "left".into(),
        };
        crate::json(&Snapshot {
            status,
            round_trip_ms: self.client.round_trip().map(|it: Duration| it.as_secs_f64() * 1e3),
            predicted: self.client.predicted().map(Pose::from),
            confirmed: self.client.confirmed().map(Pose::from),
            drawn_m: self.client.drawn_position_mm(now).map(|it| it.map(|mm| mm / 1e3)),
            tally: &self.tally,
        })
    }

    fn predicted_mm(&self) -> Option<[i64; 3]> {
        self.client.predicted().map(|(_, state)| self.world.position(state))
    }
}
