//! Who is in the fleet, and what each worker last said of itself.
//!
//! Each worker passes all that it knows to three others in every round, so news reaches everybody
//! in a few rounds, goes round a bad link, and costs each worker the same few datagrams.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Entropy, Rejected, ShardId};

use crate::map::{Member, Peer, Ports, ServerId, WorkerId};
use crate::peer::links::{Links, read_peer, write_peer};
use crate::peer::message::Frame;
use crate::status::{Condition, Load};

/// A worker whose news has not changed for this long is taken to be down.
const STALE_AFTER: Duration = Duration::from_millis(1_200);
const MAX_RUMOUR_BYTES: usize = 33;

pub(crate) struct Fleet {
    me: Peer,
    members: BTreeMap<ServerId, Member>,
    rumours: BTreeMap<WorkerId, Rumour>,
    /// The fit workers, ordered so that neighbours are on different servers. As of the last round.
    fit: Vec<(Peer, Load)>,
    fit_servers: usize,
    /// Whether the last round found more of them than the one before.
    is_growing: bool,
}

struct Rumour {
    peer: Peer,
    /// Counts the worker's rounds, to tell newer news from older.
    round: u64,
    heard_at: Time,
    load: Load,
}

impl Fleet {
    pub fn new(me: Peer) -> Fleet {
        let (members, rumours) = (BTreeMap::new(), BTreeMap::new());
        Fleet { me, members, rumours, fit: Vec::new(), fit_servers: 0, is_growing: false }
    }

    /// Returns whether the record was news.
    pub fn admit(&mut self, member: &Member) -> bool {
        if self.members.get(&member.id).is_some_and(|old| old.incarnation >= member.incarnation) {
            return false;
        }
        self.rumours.retain(|worker, _| worker.server != member.id);
        self.fit.retain(|(peer, _)| peer.worker.server != member.id);
        for (peer, _) in member.peers() {
            let rumour = Rumour { peer, round: 0, heard_at: Time(0), load: Load::default() };
            self.rumours.insert(peer.worker, rumour);
        }
        self.members.insert(member.id, member.clone());
        true
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    pub fn zone(&self, server: ServerId) -> &str {
        self.members.get(&server).map_or("", |member| &member.zone)
    }

    pub fn ports(&self, worker: WorkerId) -> Option<Ports> {
        self.members.get(&worker.server)?.workers.get(usize::from(worker.index)).copied()
    }

    /// The worker's latest incarnation.
    pub fn latest(&self, worker: WorkerId) -> Option<Peer> {
        self.rumours.get(&worker).map(|rumour| rumour.peer)
    }

    pub fn load(&self, peer: Peer) -> Load {
        let rumour = self.rumours.get(&peer.worker).filter(|rumour| rumour.peer == peer);
        rumour.map(|rumour| rumour.load).unwrap_or_default()
    }

    pub fn condition(&self, peer: Peer) -> Condition {
        self.load(peer).condition
    }

    /// Every worker that is up.
    pub fn alive(&self) -> impl Iterator<Item = (Peer, Load)> {
        let all = self.rumours.values().map(|rumour| (rumour.peer, rumour.load));
        all.filter(|(_, load)| load.condition != Condition::Down)
    }

    pub fn fit(&self) -> &[(Peer, Load)] {
        &self.fit
    }

    pub fn fit_servers(&self) -> usize {
        self.fit_servers
    }

    /// Who should take a shard that has no preferred successor, once at least `servers` are fit.
    pub fn drawn_for(&self, shard: ShardId, servers: u16) -> Option<Peer> {
        let enough = self.fit_servers >= usize::from(servers).max(1) && !self.fit.is_empty();
        // If the first few to arrive took everything, each shard would then move several times.
        (enough && !self.is_growing).then(|| self.fit[usize::from(shard.0) % self.fit.len()].0)
    }

    pub fn hear(&mut self, now: Time, gossip: &[u8]) -> Result<(), Rejected> {
        let reader = &mut Reader::new(gossip);
        while !reader.is_empty() {
            let (peer, round) = (read_peer(reader)?, reader.varint()?);
            let load = Load {
                condition: Condition::from_repr(reader.u8()?).ok_or(Rejected::Malformed)?,
                sessions: reader.varint()?,
                shards: reader.varint()?,
                session_limit: reader.varint()?,
                busy_percent: reader.u8()?,
            };
            if let Some(known) = self.rumours.get_mut(&peer.worker)
                && known.peer == peer
                && known.round < round
                && peer != self.me
            {
                *known = Rumour { peer, round, heard_at: now, load };
            }
        }
        Ok(())
    }

    /// This worker did not run for `gap`, which says nothing about the others.
    pub fn excuse(&mut self, now: Time, gap: Duration) {
        self.rumours.values_mut().for_each(|it| it.heard_at = now.min(it.heard_at + gap));
    }

    /// One round: takes stock, and tells a few others.
    pub fn round(&mut self, now: Time, load: Load, entropy: &mut Entropy, links: &mut Links) {
        for rumour in self.rumours.values_mut() {
            if rumour.peer == self.me {
                *rumour = Rumour { peer: self.me, round: rumour.round + 1, heard_at: now, load };
            } else if now - rumour.heard_at > STALE_AFTER {
                rumour.load = Load::default();
            }
        }
        self.fit = self.alive().filter(|(_, load)| load.condition == Condition::Fit).collect();
        let servers = self.fit.chunk_by(|a, b| a.0.worker.server == b.0.worker.server).count();
        self.is_growing = std::mem::replace(&mut self.fit_servers, servers) < servers;
        self.fit.sort_by_key(|(peer, _)| (peer.worker.index, peer.worker.server));

        let elsewhere = |peer: &Peer| peer.worker.server != self.me.worker.server;
        let mut alive: Vec<Peer> = self.alive().map(|(peer, _)| peer).filter(elsewhere).collect();
        // One of any, so that a newcomer is found and a partition heals.
        let mut any: Vec<Peer> =
            self.rumours.values().map(|it| it.peer).filter(elsewhere).collect();
        let listeners =
            [draw(&mut alive, entropy), draw(&mut alive, entropy), draw(&mut any, entropy)];
        for gossip in self.pack(links.max_payload_bytes()) {
            listeners.iter().flatten().for_each(|to| links.send(*to, &Frame::Gossip(&gossip)));
        }
    }

    fn pack(&self, max_bytes: usize) -> Vec<Vec<u8>> {
        let mut messages: Vec<Vec<u8>> = Vec::new();
        for rumour in self.rumours.values().filter(|it| it.load.condition != Condition::Down) {
            let has_room = |message: &mut Vec<u8>| message.len() + MAX_RUMOUR_BYTES <= max_bytes;
            let mut out = messages.pop_if(has_room).unwrap_or_default();
            write_peer(&mut out, rumour.peer);
            out.put_varint(rumour.round);
            out.put_u8(rumour.load.condition as u8);
            out.put_varint(rumour.load.sessions);
            out.put_varint(rumour.load.shards);
            out.put_varint(rumour.load.session_limit);
            out.put_u8(rumour.load.busy_percent);
            messages.push(out);
        }
        messages
    }
}

fn draw(from: &mut Vec<Peer>, entropy: &mut Entropy) -> Option<Peer> {
    (!from.is_empty()).then(|| from.swap_remove(entropy.below(from.len() as u64) as usize))
}
