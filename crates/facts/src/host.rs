//! All that the logic of facts needs of the server that it runs in.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{Either, select};
use serde::{Deserialize, Serialize};
use surefoot_game::Time;
use surefoot_types::facts::Facts;
use surefoot_types::facts_head::{FactsHead, FactsOffer, Tip};
use surefoot_types::map::ServerId;
use surefoot_types::store::Run;

use crate::turns::Word;
use crate::{
    Answer, Append, Committed, ConfirmedFacts, Fence, Head, Loan, PAGE_RECORDS, Page, PassedOn,
};

/// What one server tells another, which gives it to [`Service::answer`](crate::Service::answer).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Message {
    /// It only asks.
    Ask,
    /// The receiver is to read the log this far, and note that on its disk.
    Hold(Tip),
    /// The same, but it writes even a note that it has, to show that its disk still works.
    Rehearse(Tip),
    /// The sender wants a turn, or no longer does.
    Turn(Word),
}

/// The answer to any [`Message`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Holds {
    /// The tip of the facts that the server can lend, if it has any.
    pub held: Option<Tip>,
    /// The latest that it knows to be confirmed.
    pub confirmed: Tip,
    /// See [`Host::noted`].
    pub noted: Option<Tip>,
}

/// Why a call got no answer.
pub struct Unanswered {
    /// In words.
    pub why: String,
    /// False if it surely never arrived, and never will.
    pub may_arrive: bool,
}

/// Which facts are migrated.
#[derive(Clone, Copy)]
pub enum Migration {
    /// Those of a request.
    Asked,
    /// Those of the store, which every server will try.
    Stored,
}

/// A server, or a simulated one. No call may wait for ever.
#[expect(async_fn_in_trait, reason = "only concrete hosts' futures are sent between threads")]
pub trait Host {
    /// This server.
    fn me(&self) -> ServerId;
    /// Its cluster's ID.
    fn cluster(&self) -> u64;
    /// The version of the game that it runs.
    fn game_version(&self) -> u32;
    /// By a monotonic clock.
    fn now(&self) -> Time;
    /// Waits.
    async fn sleep(&self, span: Duration);
    /// The date that the servers agree on.
    async fn unix_ms(&self) -> Result<u64>;
    /// The same, if another server bears it out after this call. Otherwise this one's clocks may have stood still.
    async fn confirmed_unix_ms(&self) -> Option<u64>;
    /// When the backend gives up the request that the calling task serves.
    fn deadline_unix_ms(&self) -> Option<u64> {
        None
    }
    /// Any number.
    fn random(&self) -> usize;
    /// Is told after each round of the keeper why facts cannot change here, if they cannot.
    fn report(&self, trouble: Option<&str>);

    /// The members, as this server last heard of them from the coordinator.
    fn members(&self) -> Vec<ServerId>;
    /// The runs of the store that it has heard of, in order.
    fn listed_runs(&self) -> Vec<Run>;
    /// Has the store's present run listed soon.
    fn list_run(&self);
    /// Whether the last two are up to date.
    fn reaches_coordinator(&self) -> bool;
    /// Fails unless the world is open for this server's build. `fence` is the last in the log.
    fn check_open(&self, fence: Option<Fence>) -> Result<()>;

    /// The records that follow a position.
    async fn read(&self, after: u64) -> Result<Page>;
    /// Returns once the change is durable, or false if the log's head is not the expected one.
    async fn append(&self, append: Append) -> Result<bool>;
    /// Fails unless the database that has been read can still commit, which a deposed primary cannot.
    async fn confirm_reads(&self) -> Result<()>;
    /// For how long the present call has heard nothing from the store.
    fn store_silence(&self) -> Duration;
    /// How much of the store's log is replaced at a time.
    fn names_in_a_transaction(&self) -> usize {
        PAGE_RECORDS
    }

    /// Those in other zones come first, and then those that follow this server. `None` if it cannot tell.
    async fn peers_that_are_up(&self) -> Option<Vec<ServerId>>;
    /// The peer that is to make the changes which lose a race, unless that is this server.
    async fn writer(&self) -> Option<ServerId>;
    /// Sends a message at once, whether or not its answer is awaited.
    fn send(&self, to: ServerId, message: Message) -> impl Future<Output = Option<Holds>>;
    /// Calls [`Service::lend`](crate::Service::lend) on a peer.
    async fn borrow(&self, from: ServerId, ours: Head) -> Option<Loan>;
    /// Calls [`Service::lend_confirmed`](crate::Service::lend_confirmed) on a peer.
    async fn borrow_confirmed(&self, from: ServerId, least: u64) -> Option<ConfirmedFacts>;
    /// Calls [`Service::change_for_peer`](crate::Service::change_for_peer) on a peer.
    async fn pass_on(
        &self,
        to: ServerId,
        change: PassedOn,
    ) -> Result<Answer<Committed>, Unanswered>;

    /// Takes an offer to the leader of shard 0, and returns the head once that is committed.
    async fn offer(&self, offer: FactsOffer, patience: Duration) -> Option<FactsHead>;
    /// The latest tip on this server's disk. It is `None` if that disk may have lost one.
    fn noted(&self) -> Option<Tip>;
    /// Returns whether the disk has this tip or a later one. With `again`, it writes that in any case.
    /// There is one call at a time, and it is never given up.
    async fn note(&self, tip: Tip, again: bool) -> bool;

    /// What the game makes of each fact of an earlier version. It blocks.
    fn migrate(
        &self,
        facts: Vec<(u32, Vec<u8>)>,
        which: Migration,
    ) -> Result<Vec<Result<Vec<u8>, String>>>;
    /// It rises whenever a stored fact that could not be migrated is worth another try.
    fn releases(&self) -> u64;
    /// Has the workers warn clients of these facts, which are not confirmed.
    fn forecast(&self, facts: &Arc<Facts>);
    /// Gives the workers these facts. They wait for their first, unless `None` says that only an operator can bring any.
    fn publish(&self, facts: Option<Arc<Facts>>);

    /// Gives up `work` after `limit`.
    async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), pin!(self.sleep(limit))).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    }
}
