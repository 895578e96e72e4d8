//! What only a shard's owner does. All that is here is forgotten when it steps down; what must
//! outlast it goes through the log.

mod crew;
mod held;
pub mod login;
mod path;
mod play;
mod quarantine;
mod requests;
mod seat;
mod sweep;
mod vault;

use std::time::Duration;

use surefoot_game::{Era, Game, Lead, Time};
use surefoot_wire::notice::Notice;
use surefoot_wire::{Epoch, ShardId, Slot};

use self::crew::CrewChange;
pub(crate) use self::crew::Wishes;
use self::held::Held;
use self::seat::Seat;
pub(crate) use self::sweep::Census;
use self::vault::Reads;
use crate::admin::{Failure, Response};
use crate::context::Context;
use crate::copy::ShardCopy;
use crate::copy::entry::{Change, Entry};
use crate::copy::session::{Connection, Session};
use crate::map::{Peer, Placement, Version};
use crate::outbox::Outbox;
use crate::peer::message::Word;
use crate::shard::stream::Stream;
use crate::status::Condition;

/// The least time between two notices or challenges to one client. It bounds a flood's cost.
pub(crate) const NOTIFY_EVERY: Duration = Duration::from_millis(20);
/// If nothing has been saved for this long, inputs are left with the clients, who resend them.
const MAX_UNSAVED: Duration = Duration::from_millis(150);

pub(crate) struct Owner {
    /// By slot.
    seats: Vec<Seat>,
    held: Held,
    reads: Reads,
    /// The offset up to which the log is saved.
    saved: u64,
    /// When that last rose, or had nowhere to rise to.
    saved_at: Time,
    /// What `saved` was at the last round of timers. A follower that has this is caught up.
    saved_earlier: u64,
    pub wishes: Wishes,
    crew_change: Option<CrewChange>,
    pub census: Census,
    swept_at: Time,
    fillers_held_until: Time,
}

/// An owner, with all else that its work touches.
pub(crate) struct Serving<'a, G: Game> {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub version: Version,
    pub placement: &'a Placement,
    pub owner: &'a mut Owner,
    pub copy: &'a mut ShardCopy<G>,
    pub streams: &'a mut Vec<Stream>,
    pub cx: &'a mut Context<G>,
    pub out: &'a mut Outbox,
}

impl Owner {
    /// The whole of `copy` must be saved.
    pub fn new<G: Game>(cx: &Context<G>, copy: &ShardCopy<G>, streams: &[Stream]) -> Owner {
        let saved = copy.log.end();
        let seat = |slot| {
            let tick = copy.roster.get(Slot(slot as u16)).map(|session| session.tick);
            Seat::new(cx.now, tick.unwrap_or_default(), saved)
        };
        let playing = copy.roster.iter().filter(|(_, session)| session.playing).count() as u32;
        Owner {
            seats: (0..copy.roster.slot_count()).map(seat).collect(),
            held: Held::default(),
            reads: Reads::default(),
            saved,
            saved_at: cx.now,
            saved_earlier: saved,
            wishes: Wishes::keeping(streams.iter().map(|stream| stream.to)),
            crew_change: None,
            census: Census { playing, content: playing, complaining: 0 },
            swept_at: cx.now,
            fillers_held_until: cx.filler_hold(),
        }
    }

    /// Whether no player is waiting for a new follower, a new owner or a seat.
    #[inline]
    pub fn is_at_ease<G: Game>(&self, cx: &Context<G>) -> bool {
        self.is_saving(cx.now)
            && cx.load.condition == Condition::Fit
            && (self.wishes.successor.is_none() || cx.has_free_seats(&cx.load))
    }

    /// Whether some follower keeps up, so that replies go out.
    #[inline]
    fn is_saving(&self, now: Time) -> bool {
        now - self.saved_at <= MAX_UNSAVED
    }

    pub fn playing(&self) -> u32 {
        self.census.playing
    }

    #[inline]
    pub fn prefetch_seat(&self, slot: Slot, state: &[u8], lead: Lead) {
        self.seats.get(usize::from(slot.0)).iter().for_each(|seat| seat.prefetch(state, lead));
    }

    pub fn fail_requests(self, out: &mut Outbox) {
        let requests = self.held.into_requests().chain(self.reads.into_requests());
        out.responses.extend(requests.map(|id| (id, Response::Failed(Failure::NotOwner))));
    }
}

impl<G: Game> Serving<'_, G> {
    /// Tells every client where its inputs go now, without waiting to be probed.
    pub fn announce(&mut self) {
        let notice = Notice::Route(self.cx.route(self.version, self.placement));
        for connection in self.copy.roster.iter().filter_map(|(_, it)| it.connection.as_ref()) {
            let write = |out: &mut _| notice.write(&connection.key, &mut self.cx.entropy, out);
            self.out.to_players.push(connection.address, write);
        }
    }

    /// The placement has a new version, and still names us.
    pub fn follow_placement(&mut self) {
        self.owner.crew_change = None;
        // While a loss is accepted, a takeover needs no proof. No state of the new era may exist
        // until that is over, or it could be lost without its client being told.
        if !self.placement.loss_accepted {
            self.enter_era(self.placement.era);
        }
    }

    /// The coordinator must have held a placement in this era with no loss accepted.
    pub fn enter_era(&mut self, era: Era) {
        if era > self.copy.roster.era {
            tracing::warn!(shard = self.shard.0, era = era.0, "starting a new era");
            self.copy.record(self.cx, &Entry::Era(era));
            (0..self.owner.seats.len()).for_each(|slot| self.reseat(Slot(slot as u16)));
        }
    }

    pub fn handle_word(&mut self, from: Peer, word: Word) {
        match word {
            Word::Complaint(slot) => {
                if let Some(seat) = self.owner.seats.get_mut(usize::from(slot.0)) {
                    seat.complained_at = Some(self.cx.now);
                }
            }
            Word::Decline => self.owner.wishes.declined_by(from),
            Word::Resign if !self.needs(from) => {
                self.cx.send(from, self.shard, self.epoch, Word::Release(self.copy.lineage));
            }
            _ => {}
        }
    }

    /// Sends every reply whose entries are saved.
    #[inline]
    pub fn release(&mut self) {
        let saved = self.copy.saved(self.cx).min(self.saved_by_a_follower());
        if saved > self.owner.saved || self.owner.saved == self.copy.log.end() {
            (self.owner.saved, self.owner.saved_at) = (saved.max(self.owner.saved), self.cx.now);
        }
        let holds = &mut self.cx.counters.reply_holds;
        self.owner.held.release(self.cx.now, self.owner.saved, holds, self.out);
    }

    #[inline]
    fn is_stalled(&self) -> bool {
        !self.owner.is_saving(self.cx.now) && self.owner.saved < self.copy.log.end()
    }

    #[inline]
    fn session(&self, slot: Slot) -> &Session<G> {
        self.copy.roster.get(slot).expect("the slot was looked up just before")
    }

    #[inline]
    fn seat(&mut self, slot: Slot) -> &mut Seat {
        &mut self.owner.seats[usize::from(slot.0)]
    }

    fn change(&mut self, slot: Slot, change: Change) {
        self.copy.record(self.cx, &Entry::Change(slot, change));
        self.seat(slot).changed_until = self.copy.log.end();
    }

    /// Starts a slot afresh. Its packets are numbered from 0 again, so it must have no
    /// connection, or a new one.
    fn reseat(&mut self, slot: Slot) {
        let tick = self.copy.roster.get(slot).map(|session| session.tick).unwrap_or_default();
        let seat = Seat::new(self.cx.now, tick, self.copy.log.end());
        match self.owner.seats.get_mut(usize::from(slot.0)) {
            Some(old) => *old = seat,
            None => {
                // Seats are large, so doubling would waste more than these few copies cost.
                if self.owner.seats.len() == self.owner.seats.capacity() {
                    self.owner.seats.reserve_exact(4 + self.owner.seats.len() / 8);
                }
                self.owner.seats.push(seat);
            }
        }
    }

    /// Tells the session's client, if it has one, once all that is logged so far is saved.
    fn notify_when_saved(&mut self, connection: Option<Connection>, notice: &Notice) {
        if let Some(Connection { key, address, .. }) = connection {
            let write = |out: &mut _| notice.write(&key, &mut self.cx.entropy, out);
            self.owner.held.packet(self.cx.now, self.copy.log.end(), address, write);
        }
    }
}
