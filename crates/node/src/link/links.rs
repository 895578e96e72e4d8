//! Sealed datagrams between workers, and the failure detector that rides on them.
//!
//! Each datagram carries the sender's time and echoes the latest that it has heard. A link is up
//! while fresh echoes come back, so a peer that can send but not receive is as down as a dead one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use surefoot_game::Time;
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Keyring, Rejected, TAG_BYTES};

use super::message::{Frame, MAX_OVERHEAD_BYTES};
use crate::counters::Dropped;

use crate::map::{Incarnation, Member, Peer, ServerId, WorkerId};
use crate::outbox::Datagrams;
use crate::settings::Settings;

const HEARTBEAT: Duration = Duration::from_millis(25);
/// A link is watched for this long after the last call of [`Links::watch`].
const WATCH_FOR: Duration = Duration::from_millis(200);
/// An echo can be two heartbeats old on a link that is well.
const SLOW_AFTER: Duration = Duration::from_millis(80);
/// A peer that has been silent for this long says nothing of our own network.
const GONE_AFTER: Duration = Duration::from_millis(1_200);

/// The key's ID, then the sender and its number for the datagram, which make the nonce.
const HEADER_BYTES: usize = 2 + 7 + 6;
/// The receiver, two times and a flag.
const MAX_PREAMBLE_BYTES: usize = 7 + 2 * 7 + 1;

pub(crate) struct Links {
    me: Peer,
    links: BTreeMap<WorkerId, Link>,
    /// Shared by all links, so that it never starts again within an incarnation.
    datagrams_sent: u64,
    max_body_bytes: usize,
    suspect_after: Duration,
    /// The latest time of ours that another server has echoed.
    echoed: Option<Time>,
}

struct Link {
    peer: Peer,
    address: SocketAddr,
    /// Messages to send, and where each datagram but the first begins in them.
    queued: Vec<u8>,
    cuts: Vec<usize>,
    /// When the last datagram left, or else when the clock started.
    sent_at: Time,
    owes_echo: bool,
    their_number: u64,
    their_time_ms: u64,
    /// Silence is counted from here: the latest echo, or else the start of the watch.
    trusted_at: Time,
    watched_until: Option<Time>,
}

impl Link {
    #[inline]
    fn is_watched(&self, now: Time) -> bool {
        self.watched_until.is_some_and(|until| now < until)
    }
}

impl Links {
    pub fn new(me: Peer, settings: &Settings) -> Links {
        let overhead = HEADER_BYTES + MAX_PREAMBLE_BYTES + TAG_BYTES;
        Links {
            me,
            links: BTreeMap::new(),
            datagrams_sent: 0,
            max_body_bytes: usize::from(settings.peer_datagram_bytes) - overhead,
            suspect_after: Duration::from_millis(settings.suspect_after_ms.into()),
            echoed: None,
        }
    }

    /// Replaces the links to a server that has started again.
    pub fn connect(&mut self, now: Time, member: &Member) {
        self.links.retain(|worker, _| worker.server != member.id);
        for (peer, ports) in member.peers().filter(|(peer, _)| peer.worker != self.me.worker) {
            let link = Link {
                peer,
                address: ports.peers,
                queued: Vec::new(),
                cuts: Vec::new(),
                sent_at: Time::default(),
                owes_echo: false,
                their_number: 0,
                their_time_ms: 0,
                trusted_at: now,
                watched_until: None,
            };
            self.links.insert(peer.worker, link);
        }
    }

    /// The most bytes that one message can carry.
    pub fn max_payload_bytes(&self) -> usize {
        self.max_body_bytes - MAX_OVERHEAD_BYTES
    }

    #[inline]
    fn link(&mut self, peer: Peer) -> Option<&mut Link> {
        self.links.get_mut(&peer.worker).filter(|link| link.peer == peer)
    }

    /// Queues a message, unless that incarnation is no longer a member.
    #[inline]
    pub fn send(&mut self, to: Peer, frame: &Frame) {
        let max_body_bytes = self.max_body_bytes;
        let Some(link) = self.link(to) else { return };
        let start = link.queued.len();
        frame.write(&mut link.queued);
        if link.queued.len() - link.cuts.last().unwrap_or(&0) > max_body_bytes {
            link.cuts.push(start);
        }
    }

    /// Starts heartbeats to `peer`, or keeps them going for a while longer.
    pub fn watch(&mut self, now: Time, peer: Peer) {
        let Some(link) = self.link(peer) else { return };
        if !link.is_watched(now) {
            link.trusted_at = now;
        }
        link.watched_until = Some(now + WATCH_FOR);
    }

    /// Whether `peer` has been replaced, or has failed to answer for too long while it was watched.
    pub fn is_down(&self, now: Time, peer: Peer) -> bool {
        match self.links.get(&peer.worker) {
            Some(link) if link.peer == peer => {
                link.is_watched(now) && now - link.trusted_at > self.suspect_after
            }
            // A later incarnation than we know of is not down: our map is behind.
            Some(link) => link.peer > peer,
            None => peer != self.me,
        }
    }

    /// How long ago a datagram of ours last made the round trip to any other server.
    pub fn isolation(&self, now: Time) -> Duration {
        self.echoed.map_or(Duration::MAX, |echoed| now - echoed)
    }

    /// Whether most of the links that are watched are slow, to more than one server. The trouble
    /// is then likely to be at this end.
    pub fn are_slow(&self, now: Time) -> bool {
        let (mut slow, mut quick, mut servers) = (0, 0, BTreeSet::new());
        for link in self.links.values().filter(|link| link.is_watched(now)) {
            if now - link.trusted_at <= SLOW_AFTER {
                quick += 1;
            } else if now - link.trusted_at < GONE_AFTER {
                slow += 1;
                servers.insert(link.peer.worker.server);
            }
        }
        slow > quick && servers.len() > 1
    }

    /// This worker did not run for `gap`, which says nothing about its peers.
    pub fn excuse(&mut self, now: Time, gap: Duration) {
        for link in self.links.values_mut() {
            link.trusted_at = now.min(link.trusted_at + gap);
            link.watched_until = link.watched_until.map(|until| until + gap);
        }
    }

    /// Gives back the memory that a burst took.
    pub fn shrink(&mut self) {
        self.links.values_mut().for_each(|link| link.queued.shrink_to_fit());
    }

    /// Seals what is queued, and the heartbeats that are due.
    pub fn flush(&mut self, now: Time, keys: &Keyring, out: &mut Datagrams<SocketAddr>) {
        let (key_id, key) = keys.current();
        for link in self.links.values_mut() {
            let asks_echo = !link.queued.is_empty() || link.is_watched(now);
            let heartbeat_due = (asks_echo || link.owes_echo) && now - link.sent_at >= HEARTBEAT;
            if link.queued.is_empty() && !heartbeat_due {
                continue;
            }
            link.cuts.push(link.queued.len());
            let mut from = 0;
            for until in link.cuts.drain(..) {
                self.datagrams_sent += 1;
                out.push(link.address, |out| {
                    let start = out.len();
                    out.put(&key_id);
                    write_peer(out, self.me);
                    out.put(&self.datagrams_sent.to_le_bytes()[..6]);
                    let nonce = nonce(&out[start..]);
                    write_peer(out, link.peer);
                    out.put_varint(now.millis() + 1);
                    out.put_varint(link.their_time_ms);
                    out.put_u8(asks_echo.into());
                    out.put(&link.queued[std::mem::replace(&mut from, until)..until]);
                    key.seal(&nonce, out, start, start + HEADER_BYTES);
                });
            }
            link.queued.clear();
            link.sent_at = now;
            link.owes_echo = false;
        }
    }

    /// Opens a datagram, and returns its sender and its messages.
    pub fn open<'a>(
        &mut self,
        now: Time,
        keys: &Keyring,
        packet: &'a mut [u8],
    ) -> Result<(Peer, Reader<'a>), Dropped> {
        let mut header = Reader::new(packet);
        let (key_id, from) = (header.array()?, read_peer(&mut header)?);
        let number = u64::from(header.u32()?) | u64::from(header.u16()?) << 32;
        let key = keys.find(key_id).ok_or(Dropped::Forged)?;
        let mut body = key.open(&nonce(packet), packet, HEADER_BYTES)?;
        let for_me = read_peer(&mut body)? == self.me;
        let link = self.link(from).filter(|_| for_me).ok_or(Dropped::UnknownPeer)?;
        // Dropping what was overtaken keeps each link in order, which replication relies on.
        if number <= link.their_number {
            return Err(Dropped::Replayed);
        }
        (link.their_number, link.their_time_ms) = (number, body.varint()?);
        let echo_ms = body.varint::<u64>()?.checked_sub(1);
        link.owes_echo |= body.bool()?;
        if let Some(echo) = echo_ms.map(|ms| now.min(Duration::from_millis(ms).into())) {
            link.trusted_at = link.trusted_at.max(echo);
            if from.worker.server != self.me.worker.server {
                self.echoed = self.echoed.max(Some(echo));
            }
        }
        Ok((from, body))
    }
}

fn nonce(packet: &[u8]) -> [u8; 16] {
    let mut nonce = [0; 16];
    nonce[..HEADER_BYTES].copy_from_slice(&packet[..HEADER_BYTES]);
    nonce
}

pub(crate) fn write_peer(out: &mut Vec<u8>, peer: Peer) {
    out.put_u16(peer.worker.server.0);
    out.put_u8(peer.worker.index);
    out.put_u32(peer.incarnation.0);
}

pub(crate) fn read_peer(reader: &mut Reader) -> Result<Peer, Rejected> {
    let worker = WorkerId { server: ServerId(reader.u16()?), index: reader.u8()? };
    Ok(Peer { worker, incarnation: Incarnation(reader.u32()?) })
}
