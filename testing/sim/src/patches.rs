//! Patches: the operator's part, clients that update, and the players on whom P1 is judged.
//!
//! Every run has one game, so most players' migration changes no byte, and their checkers show that
//! nothing is lost. A few *canaries* have a migration that shows how often it has been made.

use std::ops::Range;
use std::time::Duration;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Playtest, SessionId, Time};
use surefoot_node::admin::{Player, Request};
use surefoot_node::map::{Cluster, Peer, ServerId, WorkerId};
use surefoot_wire::join::Request as Join;
use surefoot_wire::{Entropy, Keyring, Kind};

use crate::build::{CANARIES, age};
use crate::coordinator::News;
use crate::fault::{Act, Found};
use crate::world::{Event, TOKEN_SECRET, World};

const ASK_EVERY: Duration = Duration::from_millis(25);
/// After this long at one stage the operator opens the world, on whichever build runs.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Patches {
    stage: Stage,
    since: Time,
    /// By how much the game's version has risen: in the build that servers start, and the last that was open.
    rise: u32,
    opened_rise: u32,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Open,
    Closed {
        was_settled: bool,
    },
    Switched,
}

impl<G: Playtest> World<G> {
    /// The cluster's record, for a server that starts now.
    pub fn patched_cluster(&self) -> (Cluster, u32) {
        let mut cluster = self.cluster.clone();
        cluster.game.version += self.patches.rise;
        (cluster, self.patches.rise)
    }

    pub fn begin_patch(&mut self) {
        if self.patches.stage == Stage::Open {
            self.enter_stage(Stage::Closed { was_settled: false });
            self.after(ASK_EVERY, Event::AdvancePatch);
        }
    }

    pub fn advance_patch(&mut self) {
        let is_late = self.now - self.patches.since > PATIENCE;
        let may_go_back = self.patches.rise > self.patches.opened_rise;
        match self.patches.stage {
            Stage::Closed { was_settled } if !is_late => match self.ask_to_settle() {
                // One in four is an upgrade, which leaves the version alone.
                true if was_settled => {
                    let step = self.rng.one_of([0, 1, 1, 3]);
                    self.switch(self.patches.opened_rise + step)
                }
                was_settled => self.patches.stage = Stage::Closed { was_settled },
            },
            Stage::Switched if may_go_back && self.rng.chance(0.02) => {
                self.switch(self.patches.opened_rise)
            }
            Stage::Switched if !is_late && !self.is_served_by_new_build() => {}
            _ => {
                self.patches.opened_rise = self.patches.rise;
                self.log("  the world opens".into());
                return self.enter_stage(Stage::Open);
            }
        }
        self.after(ASK_EVERY, Event::AdvancePatch);
    }

    fn switch(&mut self, rise: u32) {
        self.log(format!("  the cluster switches to version {}", self.cluster.game.version + rise));
        (self.patches.rise, self.outcome.patches) = (rise, self.outcome.patches + 1);
        self.coordinator.patches += 1;
        self.referee.fault_struck(self.now);
        self.enter_stage(Stage::Switched);
    }

    fn enter_stage(&mut self, stage: Stage) {
        (self.patches.stage, self.patches.since) = (stage, self.now);
        self.coordinator.is_patching = stage != Stage::Open;
        self.publish(&News::Patch(self.coordinator.patches, self.coordinator.is_patching));
    }

    /// The workers of the present build that could answer the operator.
    fn answering_workers(&self) -> Vec<Peer> {
        let mut peers = Vec::new();
        for (server, id) in self.servers.iter().zip(0..) {
            let awake = server.process.iter().filter(|it| it.paused_until <= self.now);
            for (thread, index) in awake.flat_map(|it| &it.threads).zip(0..) {
                if thread.stuck.is_none() && thread.patches.start == self.coordinator.patches {
                    let worker = WorkerId { server: ServerId(id), index };
                    peers.push(Peer { worker, incarnation: server.last_incarnation });
                }
            }
        }
        peers
    }

    /// Returns whether every replica of every shard is settled.
    fn ask_to_settle(&mut self) -> bool {
        let mut settled = self.answering_workers();
        settled.retain(|Peer { worker, .. }| {
            let server = &mut self.servers[usize::from(worker.server.0)];
            let threads = &mut server.process.as_mut().expect("it answers").threads;
            let thread = &mut threads[usize::from(worker.index)];
            let is_settled = thread.worker.settle(server.clock.read(self.now), &mut self.outbox);
            self.flush(*worker);
            is_settled
        });
        self.coordinator.placements.iter().all(|(_, it)| {
            let set = it.active.as_ref().filter(|_| it.claim.is_none());
            set.is_some_and(|set| set.members().all(|it| settled.contains(&it)))
        })
    }

    fn is_served_by_new_build(&self) -> bool {
        let answering = self.answering_workers();
        self.coordinator.placements.iter().all(|(_, it)| {
            it.claim.is_none() && it.active.iter().any(|set| answering.contains(&set.leader))
        })
    }

    /// A server that has heard of a switch seals its disks at once, and starts again.
    pub fn follow_switch(&mut self, id: ServerId) {
        let now = self.now;
        let process = self.server(id).process.as_mut().filter(|it| it.stop_by.is_none());
        if let Some(process) =
            process.filter(|it| it.threads.iter().any(|it| !it.patches.is_empty()))
        {
            process.stop_by = Some(now);
            let delay = self.rng.any_scale_millis(1..=512);
            self.after(delay, Event::Act(Act::Start(id, Found::Kept)));
        }
    }

    /// A genuine Join, as a client of the version that was last open would have sent it.
    pub fn updated_join(&self, packet: &[u8]) -> Option<Vec<u8>> {
        (self.patches.opened_rise > 0 && Kind::of(packet) == Ok(Kind::Join)).then_some(())?;
        let (mut join, mut updated) = (Join::read(packet).ok()?, Vec::new());
        let key = join.token.open(&Keyring::for_tokens(&[TOKEN_SECRET]).ok()?).ok()?.key;
        let body = Join::open(&mut packet.to_vec(), &key).ok()?;
        join.game.version += self.patches.opened_rise;
        // A replay must stay a copy of its original.
        join.write(body, &key, &mut Entropy::new(*packet.last_chunk()?), &mut updated);
        Some(updated)
    }

    /// Called at each inspection. A command brings a canary into memory, where its migration is logged.
    pub fn tend_canaries(&mut self) {
        if self.plan.has_patches() {
            let Range { start, end } = CANARIES;
            let session =
                SessionId(start + (self.rng.within(0..end - start) >> self.rng.within(0..3)));
            let request = match self.rng.chance(0.4) {
                true => Request::Command { session, key: self.rng.number().into(), bytes: [0; _] },
                false => Request::Read { session },
            };
            self.ask(self.cluster.shard_of(session), request, None);
        }
    }

    /// Judges the canaries among `players`, and takes them out, since no other check knows of versions.
    pub fn judge_canaries(&mut self, players: &mut Vec<Player>) {
        let first = self.cluster.game.version;
        for canary in Vec::from_iter(players.extract_if(.., |it| CANARIES.contains(&it.session.0)))
        {
            let Player { session, state, earlier_version, .. } = canary;
            let rise = earlier_version.map_or(self.patches.opened_rise, |it| it - first);
            if state != bytes_of(&age::<G>(session, self.game.spawn(session), rise)) {
                self.breach(
                    "P1",
                    format!(
                        "player {session} was not migrated exactly once to version {}",
                        first + rise
                    ),
                );
            }
        }
    }
}
