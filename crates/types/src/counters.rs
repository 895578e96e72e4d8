//! What a worker counts. Every packet that it ignores is counted under one cause.

use std::time::Duration;

use enum_map::{Enum, EnumMap};
use strum::IntoStaticStr;

use crate::punctuality::LateCause;

/// Something that happened. `<&str>::from` gives its name for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Count {
    /// Steps with a client's input, as leader.
    Inputs,
    /// Steps with a made-up input, as leader.
    Fillers,
    /// Commands taken, as leader.
    Commands,
    /// States encrypted for clients.
    Replies,
    /// Offers of bodies logged, as leader.
    Offers,
    /// Offers of bodies that were stale, said nothing, or were for a player whom the worker could not serve.
    OffersDropped,
    /// Logins accepted.
    Logins,
    /// Logins refused, with the reason given to the client.
    LoginsRefused,
    /// Clients followed to a new address.
    AddressChanges,
    /// Packets passed on to their leader, for players who cannot reach it.
    Carried,
    /// Authentic packets that an honest client would not have sent.
    Strikes,
    /// Players quarantined because the game's code failed on them.
    Quarantines,
    /// Players whose saved steps this worker could not repeat, which suggests builds with other rules.
    FailedReplays,
    /// Shards taken over because their leader was lost.
    Failovers,
    /// Shards taken over from a live leader, which either offered them or was taken for lost.
    Handovers,
    /// Whole shards copied to a peer.
    SnapshotsSent,
    /// Times that a peer's log was sent again because part of it was lost.
    Retransmits,
    /// Players looked up in the player store, whether or not it had them.
    StoreReads,
    /// Players whose write the player store confirmed.
    StoreWrites,
    /// Requests that the player store refused, or did not answer in time.
    StoreFailures,
}

/// Why a packet was ignored. `<&str>::from` gives its name for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Dropped {
    /// It does not parse.
    Malformed,
    /// Its tag is wrong.
    Forged,
    /// It, or a later packet from the same sender, has been seen already.
    Replayed,
    /// It has a short header and does not open. It may be forged, but more likely it is very late,
    /// or its shard has just moved here.
    OutOfContext,
    /// It names no connection that this worker holds.
    UnknownSession,
    /// Its shard is led elsewhere, or is being taken over.
    NotLeader,
    /// Its shard's followers are not keeping up, so nothing more can be committed yet. Or its
    /// session waits for the lease to be renewed.
    Uncommitted,
    /// It claims to hold a state that has not been made.
    FromTheFuture,
    /// Its inputs run far ahead of real time. Those that had credit were applied.
    NoCredit,
    /// It asks to join with a bad token, or with another version of the protocol or the game.
    LoginRejected,
    /// Logins have used up their share of the worker's time.
    LoginBacklog,
    /// It is from a worker that the coordinator has not named, or has replaced.
    UnknownPeer,
    /// It had waited long in the queue of a worker that is far behind. A bundle counts as one.
    Stale,
    /// It would be carried to its leader, or back, but its player has had its share of the link.
    CarriedTooMuch,
    /// It is from a deposed leader.
    StaleEpoch,
}

/// Why a login was refused as full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Refused {
    /// With more sessions, the survivors of a crash would have no time for them all.
    AtCapacity,
    /// The worker has a standing queue.
    Overloaded,
    /// It has as many sessions as the operator allows.
    SessionLimit,
}

/// Why a peer was suspected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Suspicion {
    /// No new echo has come from it.
    Silent,
    /// It answers, but takes no more of a shard's log.
    Stuck,
    /// Its datagrams, or those to it, come too late to play by.
    Lagging,
}

/// Why a shard changed its leader.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Enum, IntoStaticStr, serde::Serialize, serde::Deserialize,
)]
#[strum(serialize_all = "snake_case")]
pub enum MoveCause {
    /// The leader was lost.
    Failover,
    /// It was taken for lost, but then answered.
    Deposed,
    /// It carried more than its share.
    Balance,
    /// An operator was emptying it.
    Drain,
    /// It fell far behind, and the others did not.
    Ejection,
    /// Its players or its peers could not reach it.
    CutOff,
    /// Its disk was stalled, full or broken.
    Disk,
    /// It could not reach the coordinator.
    Coordinator,
    /// It could not use the player store, or lacked the facts, and the others did not.
    Store,
    /// Its rules differ from those of other servers.
    Rules,
}

/// Totals since the worker started.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    /// What happened.
    pub counts: EnumMap<Count, u64>,
    /// What was ignored.
    pub dropped: EnumMap<Dropped, u64>,
    /// Logins refused as full.
    pub refusals: EnumMap<Refused, u64>,
    /// Peers suspected.
    pub suspicions: EnumMap<Suspicion, u64>,
    /// Shards taken over.
    pub moves: EnumMap<MoveCause, u64>,
    /// How long each packet for a client waited for what it reveals to be committed.
    pub reply_holds: Durations,
    /// The inputs whose 20 ms have run out, with those that a worker had players forgo.
    pub due_inputs: u64,
    /// Those of them that were not answered in that time.
    pub late_inputs: EnumMap<LateCause, u64>,
}

/// A histogram of how long something took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Durations {
    /// How many took no longer than each bound but longer than the one before; then the rest.
    pub buckets: [u64; Durations::BOUNDS_US.len() + 1],
    /// All of them together.
    pub total: Duration,
    /// The longest.
    pub slowest: Duration,
}

impl Durations {
    /// The buckets' upper bounds.
    pub const BOUNDS_US: [u64; 11] =
        [50, 100, 250, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 250_000];

    /// Adds one.
    #[inline]
    pub fn record(&mut self, took: Duration) {
        self.record_many(took, 1);
    }

    /// Adds `count` that each took as long.
    #[inline]
    pub fn record_many(&mut self, took: Duration, count: u32) {
        let took_us = took.as_micros() as u64;
        let bucket = Durations::BOUNDS_US.partition_point(|&bound| bound < took_us);
        self.buckets[bucket] += u64::from(count);
        self.total += took * count;
        self.slowest = self.slowest.max(took);
    }
}

impl From<surefoot_wire::Rejected> for Dropped {
    fn from(rejected: surefoot_wire::Rejected) -> Dropped {
        match rejected {
            surefoot_wire::Rejected::Malformed => Dropped::Malformed,
            surefoot_wire::Rejected::Forged => Dropped::Forged,
        }
    }
}
