//! What a leader keeps in order to serve its players. Each job has a type of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, Time, prefetch_span, prefetch_start};
use surefoot_wire::Slot;

use super::input::pending::PendingReplies;
use super::input::sweep::Sweep;
use super::local_session::LocalSession;
use super::login::request::VoidCookies;
use super::store::reads::Reads;
use super::store::store_sync::{StoreSync, StoredSession};
use crate::admin::{Failure, Response};
use crate::health::census::Census;
use crate::health::vitals::Vitals;
use crate::io::outbox::Outbox;
use crate::replica::local::Replica;
use crate::state::session::HOT_BYTES;
use crate::status::StoreHealth;

/// The store's client gives a write up after this long.
const LONGEST_WRITE: Duration = Duration::from_secs(5);

/// It is forgotten when the leader steps down. What must outlast that goes through the log.
pub(crate) struct Players {
    /// By slot.
    pub(super) locals: Vec<LocalSession>,
    pub(super) pending: PendingReplies,
    /// The sessions that get no state until the lease is renewed, each with since when.
    pub(super) awaiting_lease: BTreeMap<Slot, Time>,
    pub(super) void_cookies: VoidCookies,
    pub(super) reads: Reads,
    pub(super) reads_for_expired: surefoot_game::RateLimiter<4_000>,
    pub(super) store: StoreSync,
    pub(super) sweep: Sweep,
    pub(super) directory_ticks: usize,
    /// Whether its last follower is about to stop, or has.
    pub is_deserted: bool,
    /// Whether it has logged every state since the world closed for a patch.
    pub(super) has_shared_states: bool,
    pub census: Census,
}

impl Players {
    /// The whole of `replica` must be committed.
    pub fn new<G: Game>(now: Time, replica: &Replica<G>) -> Players {
        // The last leader had written everybody whose turn came before its last write with room to spare.
        let stored_at = now.millis().cast_signed()
            - (replica.since_stored(now) + LONGEST_WRITE).as_millis() as i64;
        let local = |slot| {
            let tick = replica.sessions.get(Slot(slot as u16)).map(|session| session.tick);
            LocalSession::new(now, tick.unwrap_or_default(), StoredSession::inherited(stored_at))
        };
        let playing = replica.sessions.iter().filter(|(_, session)| session.playing).count() as u32;
        Players {
            locals: (0..replica.sessions.slot_count()).map(local).collect(),
            pending: PendingReplies::default(),
            awaiting_lease: BTreeMap::new(),
            void_cookies: VoidCookies::default(),
            reads: Reads::default(),
            reads_for_expired: Default::default(),
            store: StoreSync::new(now),
            sweep: Sweep::new(now),
            directory_ticks: 0,
            is_deserted: false,
            has_shared_states: false,
            census: Census { playing, heard: playing, ..Census::default() },
        }
    }

    #[inline]
    pub(super) fn local(&self, slot: Slot) -> &LocalSession {
        &self.locals[usize::from(slot.0)]
    }

    /// The tick of the last reply that was made for a connected player.
    pub fn replied_tick(&self, slot: Slot) -> surefoot_game::Tick {
        self.local(slot).hot.replied_tick()
    }

    /// For a sweep.
    #[inline(always)]
    pub(super) fn prefetch_visit<G: Game>(&self, replica: &Replica<G>, slot: Slot) {
        replica.sessions.address(slot).inspect(|it| it.prefetch(0..HOT_BYTES));
        prefetch_start(&self.local(slot).hot, 64);
        prefetch_span(&self.local(slot).path, 56);
    }

    /// Starts to fetch what a delta is made from. [`Players::prefetch_changes`] should have come before.
    #[inline(always)]
    pub fn prefetch_delta<G: Game>(&self, replica: &Replica<G>, slot: Slot) {
        if let Some(session) = replica.sessions.get(slot) {
            self.local(slot).hot.peek_unconfirmed().prefetch_delta(bytes_of(&session.state));
        }
    }

    #[inline]
    pub fn prefetch_pending(&self) {
        self.pending.prefetch();
    }

    #[inline(always)]
    pub fn prefetch_changes(&self, slot: Slot) {
        self.locals
            .get(usize::from(slot.0))
            .inspect(|local| local.hot.peek_unconfirmed().prefetch_heads());
    }

    /// Whether the store has seen a later leader of the shard.
    #[inline]
    pub fn is_superseded(&self) -> bool {
        self.store.is_superseded()
    }

    /// Has the next write go, even if it is empty.
    pub fn try_write(&mut self) {
        self.store.is_trial_due = true;
    }

    /// How a store that answers is serving this shard.
    pub fn store_health(&self, now: Time) -> StoreHealth {
        self.store.health(now)
    }

    /// How many sessions the store may lack as they are now, those that play included.
    pub fn unsaved<G: Game>(&self, replica: &Replica<G>) -> usize {
        let stored = |slot: Slot| self.local(slot).stored.version();
        replica.sessions.iter().filter(|(slot, it)| stored(*slot) != Some(it.version())).count()
    }

    /// Whether they stand still while they are written to the store.
    #[inline]
    pub fn is_closed(&self, vitals: &Vitals) -> bool {
        vitals.is_closed || self.is_deserted
    }

    /// How many sessions are in memory only because the store has yet to take them.
    pub fn resting<G: Game>(&self, replica: &Replica<G>) -> usize {
        replica.sessions.len().saturating_sub(self.census.playing as usize)
    }

    /// Whether nobody waits for anything, and the store needs no write. `replica` has no player.
    pub fn is_quiet<G: Game>(&self, replica: &Replica<G>, vitals: &Vitals) -> bool {
        self.census.playing == 0
            && self.sweep.has_counted_nobody()
            && self.pending.is_empty()
            && self.awaiting_lease.is_empty()
            && !self.reads.awaits_write()
            && !self.is_deserted
            && self.store.is_quiet(vitals.store.listed.mark)
            && replica.sessions.stored.era == replica.sessions.era
    }

    pub fn store_check_due(&self) -> Time {
        self.store.check_due()
    }

    pub fn fail_requests(self, out: &mut Outbox) {
        let requests = self.pending.into_requests().chain(self.reads.into_requests());
        out.responses.extend(requests.map(|id| (id, Response::Failed(Failure::NotLeader))));
    }
}
