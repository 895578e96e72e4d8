//! What only a shard's leader does. All that is here is forgotten when it steps down; what must
//! outlast it goes through the log.

mod cold_store;
mod local_session;
pub mod login;
mod path;
mod pending;
mod play;
mod quarantine;
mod replica_set;
mod requests;
mod sweep;

use std::time::Duration;

use surefoot_game::{Era, Game, Lead, Time};
use surefoot_wire::notice::Notice;
use surefoot_wire::{Epoch, ShardId, Slot};

use self::cold_store::Reads;
use self::local_session::LocalSession;
use self::pending::PendingReplies;
use self::replica_set::ReplicaSetChange;
pub(crate) use self::replica_set::TargetPlacement;
pub(crate) use self::sweep::Census;
use crate::admin::{Failure, Response};
use crate::context::Context;
use crate::map::{Peer, Placement, Version};
use crate::outbox::Outbox;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::entry::{Change, Entry};
use crate::replica::session::{Connection, Session};
use crate::shard::progress::Progress;
use crate::status::Condition;

/// The least time between two notices or challenges to one client. It bounds a flood's cost.
pub(crate) const NOTIFY_EVERY: Duration = Duration::from_millis(20);
/// If nothing has been committed for this long, inputs are left with the clients, who resend them.
const MAX_UNCOMMITTED: Duration = Duration::from_millis(150);

pub(crate) struct Leader {
    /// By slot.
    locals: Vec<LocalSession>,
    pending: PendingReplies,
    reads: Reads,
    /// The offset up to which the log is committed.
    committed: u64,
    /// When that last rose, or had nowhere to rise to.
    committed_at: Time,
    /// What `committed` was at the last round of timers. A follower that has this is caught up.
    committed_earlier: u64,
    pub target: TargetPlacement,
    replica_set_change: Option<ReplicaSetChange>,
    pub census: Census,
    swept_at: Time,
    fillers_held_until: Time,
}

/// A leader, with all else that its work touches.
pub(crate) struct Serving<'a, G: Game> {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub version: Version,
    pub placement: &'a Placement,
    pub leader: &'a mut Leader,
    pub replica: &'a mut Replica<G>,
    pub progress: &'a mut Vec<Progress>,
    pub cx: &'a mut Context<G>,
    pub out: &'a mut Outbox,
}

impl Leader {
    /// The whole of `replica` must be committed.
    pub fn new<G: Game>(cx: &Context<G>, replica: &Replica<G>, progress: &[Progress]) -> Leader {
        let committed = replica.log.end();
        let local = |slot| {
            let tick = replica.sessions.get(Slot(slot as u16)).map(|session| session.tick);
            LocalSession::new(cx.now, tick.unwrap_or_default(), committed)
        };
        let playing = replica.sessions.iter().filter(|(_, session)| session.playing).count() as u32;
        Leader {
            locals: (0..replica.sessions.slot_count()).map(local).collect(),
            pending: PendingReplies::default(),
            reads: Reads::default(),
            committed,
            committed_at: cx.now,
            committed_earlier: committed,
            target: TargetPlacement::keeping(progress.iter().map(|progress| progress.to)),
            replica_set_change: None,
            census: Census { playing, content: playing, complaining: 0 },
            swept_at: cx.now,
            fillers_held_until: cx.filler_hold(),
        }
    }

    /// Whether no player is waiting for a new follower, a new leader or room to join.
    #[inline]
    pub fn is_at_ease<G: Game>(&self, cx: &Context<G>) -> bool {
        self.is_committing(cx.now)
            && cx.load.condition == Condition::Fit
            && (self.target.handover.is_none() || cx.has_room(&cx.load))
    }

    /// Whether some follower keeps up, so that replies go out.
    #[inline]
    fn is_committing(&self, now: Time) -> bool {
        now - self.committed_at <= MAX_UNCOMMITTED
    }

    pub fn playing(&self) -> u32 {
        self.census.playing
    }

    #[inline]
    pub fn prefetch_local(&self, slot: Slot, state: &[u8], lead: Lead) {
        self.locals.get(usize::from(slot.0)).iter().for_each(|local| local.prefetch(state, lead));
    }

    pub fn fail_requests(self, out: &mut Outbox) {
        let requests = self.pending.into_requests().chain(self.reads.into_requests());
        out.responses.extend(requests.map(|id| (id, Response::Failed(Failure::NotLeader))));
    }
}

impl<G: Game> Serving<'_, G> {
    /// Tells every client where its inputs go now, without waiting to be probed.
    pub fn announce(&mut self) {
        let notice = Notice::Route(self.cx.route(self.version, self.placement));
        for connection in self.replica.sessions.iter().filter_map(|(_, it)| it.connection.as_ref())
        {
            let write = |out: &mut _| notice.write(&connection.key, &mut self.cx.entropy, out);
            self.out.to_players.push(connection.address, write);
        }
    }

    /// The placement has a new version, and still names us.
    pub fn follow_placement(&mut self) {
        self.leader.replica_set_change = None;
        // While a loss is accepted, a takeover needs no proof. No state of the new era may exist
        // until that is over, or it could be lost without its client being told.
        if !self.placement.loss_accepted {
            self.enter_era(self.placement.era);
        }
    }

    /// The coordinator must have held a placement in this era with no loss accepted.
    pub fn enter_era(&mut self, era: Era) {
        if era > self.replica.sessions.era {
            tracing::warn!(shard = self.shard.0, era = era.0, "starting a new era");
            self.replica.record(self.cx, &Entry::Era(era));
            (0..self.leader.locals.len()).for_each(|slot| self.reset_local(Slot(slot as u16)));
        }
    }

    pub fn handle_message(&mut self, from: Peer, message: Message) {
        match message {
            Message::Unreachable(slot) => {
                if let Some(local) = self.leader.locals.get_mut(usize::from(slot.0)) {
                    local.complained_at = Some(self.cx.now);
                }
            }
            Message::TransferDeclined => self.leader.target.declined_by(from),
            Message::MayDropReplica if !self.needs(from) => {
                self.cx.send(
                    from,
                    self.shard,
                    self.epoch,
                    Message::DropReplica(self.replica.lineage),
                );
            }
            _ => {}
        }
    }

    /// Sends every reply whose entries are committed.
    #[inline]
    pub fn release(&mut self) {
        let committed = self.replica.durable(self.cx).min(self.durable_on_a_follower());
        if committed > self.leader.committed || self.leader.committed == self.replica.log.end() {
            (self.leader.committed, self.leader.committed_at) =
                (committed.max(self.leader.committed), self.cx.now);
        }
        let holds = &mut self.cx.counters.reply_holds;
        self.leader.pending.release(self.cx.now, self.leader.committed, holds, self.out);
    }

    #[inline]
    fn is_stalled(&self) -> bool {
        !self.leader.is_committing(self.cx.now) && self.leader.committed < self.replica.log.end()
    }

    #[inline]
    fn session(&self, slot: Slot) -> &Session<G> {
        self.replica.sessions.get(slot).expect("the slot was looked up just before")
    }

    #[inline]
    fn local(&mut self, slot: Slot) -> &mut LocalSession {
        &mut self.leader.locals[usize::from(slot.0)]
    }

    fn change(&mut self, slot: Slot, change: Change) {
        self.replica.record(self.cx, &Entry::Change(slot, change));
        self.local(slot).changed_until = self.replica.log.end();
    }

    /// Starts a slot afresh. Its packets are numbered from 0 again, so it must have no
    /// connection, or a new one.
    fn reset_local(&mut self, slot: Slot) {
        let tick = self.replica.sessions.get(slot).map(|session| session.tick).unwrap_or_default();
        let local = LocalSession::new(self.cx.now, tick, self.replica.log.end());
        match self.leader.locals.get_mut(usize::from(slot.0)) {
            Some(old) => *old = local,
            None => {
                // They are large, so doubling would waste more than these few copies cost.
                if self.leader.locals.len() == self.leader.locals.capacity() {
                    self.leader.locals.reserve_exact(4 + self.leader.locals.len() / 8);
                }
                self.leader.locals.push(local);
            }
        }
    }

    /// Tells the session's client, if it has one, once all that is logged so far is committed.
    fn notify_when_committed(&mut self, connection: Option<Connection>, notice: &Notice) {
        if let Some(Connection { key, address, .. }) = connection {
            let write = |out: &mut _| notice.write(&key, &mut self.cx.entropy, out);
            self.leader.pending.packet(self.cx.now, self.replica.log.end(), address, write);
        }
    }
}
