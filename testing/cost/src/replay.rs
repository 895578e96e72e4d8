//! Recording all that one worker receives, and playing that to a fresh one.

use std::path::Path;

use anyhow::{Result, ensure};
use surefoot_game::{Game, Loaded, Playtest, Time};
use surefoot_net::thread::cpu_time;
use surefoot_node::map::Version;
use surefoot_wire::{ShardId, TAG_BYTES};

use crate::lockstep::{Bench, SLICE_MS, Slice};
use crate::rig::Rig;
use crate::server::{PASS, Plan, SERVERS, Server, ports};
use crate::tape;

/// The acks on a tape are for the log of the build that made it.
const DIVERGED: &str =
    "the worker does not do what the recorded one did: record a tape with this build";

pub struct Replay<G: Game> {
    plan: Plan,
    tape: tape::Reader,
    now: Time,
    server: Server<G>,
    received: Vec<u8>,
    sent: Vec<u8>,
    hash: crc32fast::Hasher,
}

pub fn record<G: Playtest>(path: &Path, plan: Plan) -> Result<()> {
    let (mut tape, mut rig) = (tape::Writer::create(path, &plan)?, Rig::<G>::new(plan, 0));
    for _ in 0..plan.untimed_ms() + plan.timed_ms {
        let (placements, answers) = rig.advance();
        for (shard, version, placement) in placements {
            tape.put(tape::PLACEMENT, &serde_json::to_vec(&(shard.0, version.0, placement))?)?;
        }
        for answer in answers {
            tape.put(tape::FROM_STORE, &serde_json::to_vec(&answer)?)?;
        }
        for (_, to, bytes) in rig.arrived.iter().filter(|it| it.1.ip() == ports(0).peers.ip()) {
            tape.put(
                if *to == ports(0).peers { tape::FROM_PEER } else { tape::FROM_RELAY },
                bytes,
            )?;
        }
        tape.put(tape::PASS, &rig.servers[0].inputs().to_le_bytes())?;
        rig.serve();
        rig.play();
    }
    rig.finish();
    tape.finish()
}

impl<G: Game> Replay<G> {
    /// Plays the part of the tape that is not timed.
    pub fn open(path: &Path) -> Result<Self> {
        let ((plan, tape), game) = (tape::Reader::open(path)?, Loaded::<G>::new(0));
        let mut replay = Replay {
            plan,
            tape,
            now: Time(0),
            server: Server::new(0, &game, &plan),
            received: Vec::new(),
            sent: Vec::new(),
            hash: <_>::default(),
        };
        (0..plan.untimed_ms()).try_for_each(|_| replay.pass(&mut Slice::default()))?;
        Ok(replay)
    }

    /// Reads what arrived for the next pass, and returns each datagram's kind and length.
    fn read_pass(&mut self) -> Result<Vec<(u8, usize)>> {
        let inputs = self.server.inputs();
        let (mut lengths, Server { worker, out, .. }) = (Vec::new(), &mut self.server);
        self.received.clear();
        loop {
            let start = self.received.len();
            match self.tape.append_next(&mut self.received)? {
                tape::PASS => {
                    ensure!(self.received[start..] == inputs.to_le_bytes(), DIVERGED);
                    return Ok(lengths);
                }
                tape::FROM_STORE => {
                    let answer = serde_json::from_slice(&self.received.split_off(start))?;
                    worker.handle_store(self.now + PASS, answer, out);
                }
                tape::PLACEMENT => {
                    let (shard, version, it) = serde_json::from_slice(&self.received[start..])?;
                    self.received.truncate(start);
                    worker.handle_placement(self.now, ShardId(shard), Version(version), it, out);
                }
                kind => lengths.push((kind, self.received.len() - start)),
            }
        }
    }

    fn pass(&mut self, slice: &mut Slice) -> Result<()> {
        let (lengths, own, relay) = (self.read_pass()?, ports(0), ports(SERVERS).players);
        let Replay { now, server, received, sent, hash, .. } = self;
        let mut rest = &mut received[..];
        let mut arrived = Vec::from_iter(lengths.into_iter().map_while(|(kind, len)| {
            let to = if kind == tape::FROM_PEER { own.peers } else { own.players };
            Some((relay, to, rest.split_off_mut(..len)?))
        }));
        *now += PASS;
        let (inputs, began) = (server.inputs(), cpu_time());
        let written = server.pass(*now, &mut arrived, |_, to, bytes| {
            *(if to == relay { &mut slice.to_players } else { &mut slice.to_peers }) += bytes.len();
            sent.extend_from_slice(bytes);
        });
        slice.took += cpu_time() - began;
        let written = written.map_or(&[][..], |batch| &batch.bytes);
        slice.to_disk += written.len();
        hash.update(sent);
        hash.update(written);
        slice.inputs += (server.inputs() - inputs) as usize;
        server.out.proposals.clear();
        sent.clear();
        Ok(())
    }
}

impl<G: Game> Bench for Replay<G> {
    fn slices(&self) -> u64 {
        self.plan.timed_ms / SLICE_MS
    }

    fn run_slice(&mut self) -> Result<Slice> {
        let mut slice = Slice::default();
        (0..SLICE_MS).try_for_each(|_| self.pass(&mut slice))?;
        ensure!(slice.to_players > slice.inputs * TAG_BYTES, DIVERGED);
        Ok(Slice { hash: self.hash.clone().finalize(), ..slice })
    }
}
