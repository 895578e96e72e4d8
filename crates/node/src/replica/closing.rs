//! Whether a worker that is about to stop leaves a shard's players safe.
//!
//! Only a leader writes to the player store, and only what a follower has too. So a follower that is
//! about to stop tells its leader. Either the shard goes on without it, or the leader is *deserted*:
//! it stops time and writes every player while it still can, and the follower waits for that.

use std::time::Duration;

use surefoot_game::fixed::mix;
use surefoot_game::{Game, Time};

use super::acting::Acting;
use super::core::ShardCore;
use super::local::Replica;
use super::store_search::StoreSearch;
use crate::context::Context;
use crate::io::outbox::Outbox;
use crate::link::message::Message;
use crate::map::{Peer, ReplicaSet};
use crate::state::log::{LogOffset, Position};
use crate::time::interval::Interval;

const SAY_EVERY: Duration = Duration::from_millis(40);
/// A leader that has not answered for this long may be dead.
const ANSWER_LIFE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Closing {
    timer: Interval,
    /// The peers that have said that they are about to stop.
    peers: Vec<Peer>,
    /// When the leader last answered, and how many players it still needed us for.
    answer: Option<(Time, u32)>,
    /// The [`fingerprint`] of our replica when the store was last known to have all of it. A log's
    /// position would not do, since an attempt to take over moves that and changes no player.
    stored: Option<u64>,
    pub search: StoreSearch,
}

impl Closing {
    /// As anything but the leader.
    pub fn ask_leader<G: Game>(&mut self, core: &ShardCore<G>, cx: &mut Context<G>) {
        if cx.vitals.is_closed && core.replica.is_some() && self.timer.fire(cx.env.now, SAY_EVERY) {
            // Without the coordinator, our map may name an earlier leader than the one we follow.
            let named = core.placement.active.as_ref().map(|it| it.leader);
            if let Some(leader) = core.receiver.as_ref().map(|it| it.from).or(named) {
                core.say(cx, leader, Message::Closing);
            }
        }
    }

    /// `is_stuck` says whether this worker can commit nothing, if it leads. It may have been deposed.
    pub fn ask_store<G: Game>(
        &mut self,
        (core, cx): (&mut ShardCore<G>, &mut Context<G>),
        is_stuck: Option<bool>,
        out: &mut Outbox,
    ) {
        if cx.vitals.is_closed {
            let is_needed = is_stuck.unwrap_or(self.needed_for(cx.env.now).is_none())
                && core.replica.as_mut().is_some_and(|it| !self.is_stored(it));
            self.search.advance((core, cx), is_needed, out);
        }
    }

    pub fn handle_going_on(&mut self, now: Time) {
        self.answer = Some((now, 0));
    }

    /// The leader of the promised epoch has so many `players` to write, with its log ending `at`.
    pub fn handle_unsaved<G: Game>(
        &mut self,
        core: &mut ShardCore<G>,
        cx: &mut Context<G>,
        players: u32,
        at: LogOffset,
    ) {
        let theirs = Position { epoch: core.promised(), offset: at };
        self.answer = (players > 0).then_some((cx.env.now, players));
        if let Some(replica) = core.replica.as_mut().filter(|it| it.log.position() <= theirs)
            && players == 0
        {
            self.stored = Some(fingerprint(replica));
        }
    }

    pub fn handle_closing(&mut self, from: Peer) {
        self.peers.retain(|peer| peer.worker != from.worker);
        self.peers.push(from);
    }

    /// As leader: whether the last follower that could commit anything is about to stop, or has.
    /// One that is `acting` needs other followers than the named ones, the old leader above all.
    pub fn is_deserted<G: Game>(
        &self,
        core: &ShardCore<G>,
        cx: &Context<G>,
        acting: Option<&Acting>,
    ) -> bool {
        let is_closing = |it: Peer| self.peers.contains(&it);
        let stays =
            |it| it == cx.env.me || !(is_closing(it) || cx.io.links.is_down(cx.env.now, it));
        let deserts = |set: &ReplicaSet| {
            !set.committed(stays) && set.committed(|it| stays(it) || is_closing(it))
        };
        core.placement.active.iter().chain(acting.iter().flat_map(|it| &it.proposed)).any(deserts)
    }

    /// As a leader whose time has stopped: whether to tell the followers again how far it has got.
    pub fn is_report_due(&mut self, now: Time) -> bool {
        self.timer.fire(now, SAY_EVERY)
    }

    /// As leader: tells `peers` that the store lacks so many `players`.
    pub fn report<G: Game>(
        &mut self,
        core: &mut ShardCore<G>,
        cx: &mut Context<G>,
        players: usize,
        peers: &[Peer],
    ) {
        let replica = core.replica.as_mut().expect("a leader has a replica");
        replica.log_inputs();
        let (players, at) = (players as u32, replica.log.end());
        self.handle_unsaved(core, cx, players, at);
        peers.iter().for_each(|peer| core.say(cx, *peer, Message::Unsaved { players, at }));
    }

    /// Whether the store is known to have every player of our replica as it is now.
    pub fn is_stored<G: Game>(&self, replica: &mut Replica<G>) -> bool {
        self.stored.is_some_and(|stored| stored == fingerprint(replica))
    }

    /// How many players the leader needs us for, unless it is silent.
    pub fn needed_for(&self, now: Time) -> Option<usize> {
        self.answer.filter(|(at, _)| now - *at < ANSWER_LIFE).map(|(_, players)| players as usize)
    }
}

/// Whom a leader tells unasked. Without the coordinator, some who hold its log are never named.
pub(crate) fn audience<G: Game>(core: &ShardCore<G>) -> Vec<Peer> {
    let named = core.named_followers();
    let unnamed = core.progress.iter().map(|it| it.to).filter(|it| !named.contains(it));
    named.iter().copied().chain(unnamed).collect()
}

/// Changes with any player's version.
fn fingerprint<G: Game>(replica: &mut Replica<G>) -> u64 {
    replica.sessions.count_steps();
    let each = replica.sessions.sessions();
    each.map(|it| mix(mix(mix(it.id.0) ^ it.tick.0) ^ u64::from(it.revision)))
        .fold(0, u64::wrapping_add)
}
