//! Where each message from another worker goes.

use smallvec::SmallVec;
use surefoot_game::{Game, Time};
use surefoot_wire::codec::Reader;

use super::{Worker, from_coordinator};
use crate::counters::Dropped;
use crate::io::outbox::Outbox;
use crate::link::message::Frame;
use crate::link::parcel::{Parcel, Piece};
use crate::map::Peer;
use crate::shard::prefetch::Depth;

impl<G: Game> Worker<G> {
    /// Takes a datagram from the peers' port, and decrypts it in place.
    pub fn handle_peer(&mut self, now: Time, packet: &mut [u8], out: &mut Outbox) {
        self.handle_and_judge_peer(now, packet, out);
    }

    /// The same, and says whether it was a peer's, and new.
    pub fn handle_and_judge_peer(
        &mut self,
        now: Time,
        packet: &mut [u8],
        out: &mut Outbox,
    ) -> bool {
        self.cx.env.now = now;
        let opened = self.cx.io.links.open(now, &self.cx.env.keys.peers, packet);
        let is_genuine = opened.is_ok();
        let routed = opened
            .and_then(|it| it.map_or(Ok(()), |(from, frames)| self.route_peer(from, frames, out)));
        if let Err(why) = routed {
            self.cx.io.counters.dropped[why] += 1;
        }
        self.route_released(out);
        is_genuine
    }

    /// Handles the peers' datagrams that no longer wait for an earlier one.
    pub(super) fn route_released(&mut self, out: &mut Outbox) {
        while let Some((from, frames)) = self.cx.io.links.release(self.cx.env.now) {
            if let Err(why) = self.route_peer(from, Reader::new(&frames), out) {
                self.cx.io.counters.dropped[why] += 1;
            }
        }
    }

    /// A datagram has messages for many shards, and waits for their memory together.
    fn route_peer(
        &mut self,
        from: Peer,
        mut bytes: Reader,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        let mut frames = SmallVec::<[_; 64]>::new();
        while !bytes.is_empty() {
            frames.push(Frame::read(&mut bytes)?);
        }
        self.prefetch_shards(&frames, Depth::Shard);
        self.prefetch_shards(&frames, Depth::Parts);
        self.prefetch_shards(&frames, Depth::Buffers);
        for frame in frames.drain(..) {
            let cx = &mut self.cx;
            match frame {
                Frame::Padding => {}
                Frame::Carried(piece) => self.handle_piece(from, piece, out),
                Frame::Gossip(gossip) => {
                    // Otherwise we could neither follow such a server nor help it to take over.
                    for server in cx.gossip.hear(cx.env.now, (from, gossip), &mut cx.io.links)? {
                        if cx.vitals.load.lacks_coordinator {
                            cx.io.links.send(from, &Frame::AskMember(server));
                        }
                    }
                }
                Frame::AskReports(wanted) => {
                    cx.gossip.answer((from, wanted), &mut cx.io.links)?;
                }
                Frame::AskMember(server) => {
                    if let Some(member) = cx.gossip.view().members().find(|it| it.id == server) {
                        cx.io.links.send(from, &Frame::Member(member.clone().into()));
                    }
                }
                Frame::Member(member) => from_coordinator::admit(cx, &member),
                Frame::AskEras { asked_at } => {
                    let (sum, clocks) = (self.shards.era_sum(), cx.env.wall_clock.tell(cx.env.now));
                    cx.io.links.send(from, &Frame::Eras { asked_at, sum, clocks });
                    if let Some(dates) = cx.env.wall_clock.repeated(cx.env.now) {
                        let (from_unix_ms, to_unix_ms) = dates.into_inner();
                        cx.io.links.send(from, &Frame::Fall { asked_at, from_unix_ms, to_unix_ms });
                    }
                }
                Frame::Fall { asked_at, from_unix_ms, to_unix_ms } => {
                    cx.env.wall_clock.hear_of_fall(cx.env.now, asked_at, from_unix_ms..=to_unix_ms);
                }
                Frame::Eras { asked_at, sum, clocks } => {
                    if from.worker.server != cx.env.me.worker.server {
                        cx.env.wall_clock.hear(cx.env.now, from.worker.server, asked_at, clocks);
                    }
                    let is_ahead = sum > self.shards.era_sum();
                    cx.lease_check.handle_eras(from.worker, asked_at, is_ahead);
                    if !is_ahead {
                        cx.renewal.note_agreement(from.worker.server, asked_at);
                    }
                }
                Frame::Shard { shard, epoch, message } => {
                    let shard = self.shards.get_mut(usize::from(shard.0));
                    let shard = shard.ok_or(Dropped::Malformed)?;
                    if let Err(why) = shard.handle_message(cx, from, epoch, message, out) {
                        cx.io.counters.dropped[why] += 1;
                    }
                }
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn prefetch_shards(&self, frames: &[Frame], depth: Depth) {
        for frame in frames {
            if let Frame::Shard { shard, .. } = frame
                && let Some(shard) = self.shards.get(usize::from(shard.0))
            {
                shard.prefetch_message(depth);
            }
        }
    }

    /// Takes part of a player's packet that goes by way of a follower. See [`crate::shard::carrier`].
    fn handle_piece(&mut self, from: Peer, piece: Piece, out: &mut Outbox) {
        match self.parcels.add(from.worker, piece) {
            Some(Parcel::FromPlayer(player, mut packet)) => {
                self.handle_player(self.cx.env.now, player, &mut packet, out);
            }
            Some(Parcel::ForPlayer(player, mut packet)) => {
                let player = player.via(Some(self.id()));
                out.to_players.push(player, |out| out.append(&mut packet));
            }
            None => {}
        }
    }
}
