//! A real crowd, relay and workers on one thread and a made-up clock, so that every run does the very
//! same work.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::{Loaded, Playtest, Time};
use surefoot_load::{Batch, Crowd, DeviceAddress, LeanShare};
use surefoot_node::MemoryStore;
use surefoot_node::map::{Placement, Version};
use surefoot_node::store::Answer;
use surefoot_relay::{Limits, Relay, Shape};
use surefoot_wire::{Keyring, ShardId};

use crate::server::{FORMING_MS, PASS, Plan, SECRET, SERVERS, Server, UNIX_MS, ports, relay_keys};

const SCENARIO: &str = r#"
name = "input-cost"
duration_s = 1000
measure_from_s = 1
defaults = { join_s = [0, 1], clock_error_ppm = [-100, 100] }
population = [
    { name = "every-tick", share = 0.7 },
    { name = "in-frames", share = 0.2, frame_hz = [60, 144] },
    { name = "in-step", share = 0.1, send_phase = "aligned" },
]"#;

/// Whence, whither, and the bytes.
type Network = Vec<(SocketAddr, SocketAddr, Vec<u8>)>;

/// Each millisecond is [`Rig::advance`], [`Rig::serve`] and [`Rig::play`].
pub struct Rig<G: Playtest> {
    plan: Plan,
    game: Loaded<G>,
    arrivals: Batch,
    /// Of the players, if it is set before they start.
    pub lean: LeanShare,
    now: Time,
    pub(crate) servers: Vec<Server<G>>,
    store: MemoryStore,
    versions: Vec<Version>,
    players: Option<(Crowd<G>, Relay<DeviceAddress, foldhash::fast::FixedState>)>,
    pub(crate) arrived: Network,
    sent: Network,
    delayed: VecDeque<Network>,
}

impl<G: Playtest> Rig<G> {
    /// What the players send is held back for `delay_ms`, as in a cluster that is nearly full.
    pub fn new(plan: Plan, delay_ms: usize) -> Self {
        let game = Loaded::new(0);
        Rig {
            now: Time(0),
            servers: (0..SERVERS).map(|index| Server::new(index, &game, &plan)).collect(),
            store: MemoryStore::founded_by(&plan.cluster(&game)),
            versions: vec![Version(0); plan.shards.into()],
            players: None,
            arrived: Network::new(),
            sent: Network::new(),
            delayed: vec![Network::new(); delay_ms].into(),
            plan,
            game,
            arrivals: Batch::default(),
            lean: LeanShare::default(),
        }
    }

    /// Does the coordinator's, the store's and the network's part. Returns the new placements, and the
    /// store's answers to the first server.
    pub fn advance(&mut self) -> (Vec<(ShardId, Version, Placement)>, Vec<Answer>) {
        let mut placed = Vec::new();
        for it in self.servers.iter_mut().flat_map(|it| it.out.proposals.drain(..)) {
            let version = &mut self.versions[usize::from(it.shard.0)];
            if *version == it.expected {
                version.0 += 1;
                placed.push((it.shard, *version, it.placement));
            }
        }
        for Server { worker, out, .. } in &mut self.servers {
            for (shard, version, placement) in placed.clone() {
                worker.handle_placement(self.now, shard, version, placement, out);
            }
        }
        if self.now == Duration::from_millis(FORMING_MS).into() {
            self.start_players();
        }
        self.now += PASS;
        let mut answers = Vec::new();
        for (index, Server { worker, out, .. }) in self.servers.iter_mut().enumerate() {
            for request in std::mem::take(&mut out.to_store) {
                let answer = self.store.answer(request);
                answers.extend((index == 0).then(|| answer.clone()));
                worker.handle_store(self.now, answer, out);
            }
        }
        self.arrived = std::mem::take(&mut self.sent);
        (placed, answers)
    }

    fn start_players(&mut self) {
        let scenario = format!("seed = {}{SCENARIO}", self.plan.seed);
        let setup = surefoot_load::Setup {
            scenario: scenario.parse().expect("the scenario is a constant"),
            sessions: self.plan.sessions,
            part: 0,
            parts: 1,
            cluster: self.plan.cluster(&self.game),
            token_keys: Keyring::for_tokens(&[SECRET]).expect("one secret makes a keyring"),
            unix_ms: UNIX_MS,
            relays: vec![ports(SERVERS).players],
            by_shard: false,
        };
        let mut crowd = Crowd::new(self.game.clone(), setup, &self.servers[0].worker.status());
        crowd.reuse_predictions();
        crowd.allow_lean(self.lean);
        let (seeds, shape) =
            (vec![ports(0).players], Shape { wait_us: 1_000, ..Shape::for_mtu(self.plan.mtu) });
        let setup =
            surefoot_relay::Setup { seeds, keys: relay_keys(), shape, limits: Limits::default() };
        self.players = Some((crowd, Relay::new(Time(0), setup, [9; 32])));
    }

    /// Makes a pass of each server.
    pub fn serve(&mut self) {
        for server in &mut self.servers {
            let send = |from, to, bytes: &[u8]| self.sent.push((from, to, bytes.into()));
            server.pass(self.now, &mut self.arrived, send);
        }
    }

    /// Makes a pass of the crowd and its relay.
    pub fn play(&mut self) {
        let Some((crowd, relay)) = &mut self.players else { return };
        let (now, here, mut up) = (self.now, ports(SERVERS).players, Network::new());
        let played = Time::from(now - Duration::from_millis(FORMING_MS).into());
        for (from, _, bundle) in self.arrived.iter_mut().filter(|it| it.1 == here) {
            relay.handle_server(now, *from, bundle, |to, it| self.arrivals.push(to, here, it));
        }
        crowd.handle_batch(played, &mut self.arrivals);
        let mut send = |to, bundle: &[u8]| up.push((here, to, bundle.into()));
        while relay.is_ready(now) && crowd.next_deadline() <= played {
            relay.handle_numbered(now, crowd.advance_batch(played).numbered(), &mut send);
        }
        relay.end_pass(now, send);
        self.delayed.push_back(up);
        self.sent.extend(self.delayed.pop_front().into_iter().flatten());
    }

    /// Panics unless every state was right, and more inputs were applied than the timed part has.
    pub fn finish(self) {
        let tally = self.players.expect("the run has outlasted the forming").0.finish(self.now);
        let populations = serde_json::json!(tally)["populations"].take();
        let each = populations.as_array().into_iter().flatten();
        let applied: u64 = each.filter_map(|it| it["inputs_applied"].as_u64()).sum();
        let timed = u64::from(self.plan.sessions) * self.plan.timed_ms / 10;
        assert!(applied > timed, "only {applied} inputs were applied");
        assert_eq!(tally.violations, 0, "the checker found fault with the run");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The simulator and the node's own tests give a worker one packet at a time.
    #[test]
    fn every_state_is_right_when_batches_span_many_shards() {
        for (shards, delay_ms, saved_on_disk) in [(3, 0, false), (40, 0, true), (40, 25, false)] {
            let (sessions, warm_ms, timed_ms) = (900, 2_000, 4_000);
            let plan =
                Plan { sessions, shards, warm_ms, timed_ms, mtu: 1_460, seed: 1, saved_on_disk };
            let mut rig = Rig::<skyreach::Skyreach>::new(plan, delay_ms);
            for _ in 0..plan.untimed_ms() + timed_ms {
                rig.advance();
                rig.serve();
                rig.play();
            }
            rig.finish();
        }
    }
}
