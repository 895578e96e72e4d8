//! The contract of the player store, which all servers share and which holds the offline players.
//!
//! The store keeps the record of the one cluster that it belongs to, a [`Row`] for each player, and
//! for each shard the [`Serial`] and the [`RunMark`] of its last write. Leaders send it [`Request`]s. A starting server
//! and an operator's commands read its [`Description`] and make [`Assignment`]s. Each of these is
//! one transaction, and is confirmed only once it is durable. `MemoryStore` says in code what they
//! mean.

pub mod writes;

use serde::{Deserialize, Serialize};
use surefoot_game::{Era, SessionId, Tick};
use surefoot_wire::Secret;
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::{Epoch, Rejected, ShardId};

use crate::map::Cluster;

/// A write or a scan ends with the row that brings it to this many [bytes](Row::bytes). A row may
/// have over 100 KB of commands, and one slow transfer would make every other request time out. So a
/// page is about as large as the largest player, whom the link must carry in time anyway.
pub const PAGE_BYTES: usize = 128 << 10;

/// Names a request. A shard's serials only rise, whoever leads it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    /// The era that the shard was in.
    pub era: Era,
    /// The leader's epoch.
    pub epoch: Epoch,
    /// Rises with each of that leader's requests.
    pub number: u64,
}

/// One leader's time in one era: the era in the high 32 bits, and the epoch in the low ones. Epochs
/// start again in a new cluster, but eras do not, so a later leader always has a higher term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u64);

/// Names a stretch of one store's life in which it cannot have gone back in time. A restart, a
/// failover and a restore each begin another run, and two copies never share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run(pub u64);

/// Drawn at random each time that a run is listed. A shard that has none yet has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunMark(pub u64);

/// An entry in the coordinator's list of runs. The cluster writes only to the last run in that list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedRun {
    /// Which run. A run that the cluster has left and come back to is listed again.
    pub run: Run,
    /// What each write leaves on its shard.
    pub mark: RunMark,
}

/// What a worker asks about one shard. It must get exactly one [`Answer`], in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The ID of the worker's cluster.
    pub cluster: u64,
    /// Whose players it is about.
    pub shard: ShardId,
    /// Its name.
    pub serial: Serial,
    /// The last write that the shard relies on.
    pub after: Serial,
    /// See [`Placement::salvaged_in`](crate::map::Placement::salvaged_in).
    pub salvaged_in: Era,
    /// The last run in the coordinator's list, as far as the worker has heard.
    pub listed: ListedRun,
    /// What to do.
    pub op: Op,
}

/// What a request asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Op {
    /// Keeps each row that [supersedes](Row::supersedes) the store's, or is its player's first.
    /// It also replaces a [damaged](Row::damaged) one, so nobody may write a player whose row it found so.
    /// No player is named twice. Even an empty write sets the serial and the mark.
    Write(Vec<Row>),
    /// Reads one player.
    Fetch(SessionId),
    /// Reads the shard's first `limit` rows with an ID above `after`, tombstones too, in order of
    /// ID, or as many of them as [fill a page](fills_page).
    Scan { after: Option<SessionId>, limit: usize },
    /// Reads one player, and answers only once that row is durable. Any other read may show a write
    /// that was never confirmed, and that a failover of the store would lose.
    FetchSaved(SessionId),
}

/// A player, as the store keeps it. A real store adds the time at which it wrote the row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// Who it is. IDs take all 64 bits, and are ordered as unsigned numbers.
    pub session: SessionId,
    /// The tick of the state.
    pub tick: Tick,
    /// Counts the changes that are not steps.
    pub revision: u32,
    /// The last leader that served the player, in the history that this state comes from.
    pub term: Term,
    /// The version of the game that the state is of.
    pub game_version: u32,
    /// In millimetres, for a studio's queries. `None` in a tombstone, or if the game's code failed.
    pub position: Option<[i64; 3]>,
    /// The game's state. `None` makes the row a tombstone: the player has been deleted.
    pub state: Option<Vec<u8>>,
    /// The rest of the session. The store never looks inside.
    pub rest: Vec<u8>,
}

/// What came of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The request's shard.
    pub shard: ShardId,
    /// The request's serial.
    pub serial: Serial,
    /// The rows that a read found. For a write, none: it is durable.
    pub outcome: Result<Vec<Row>, Failure>,
}

/// What a store that is not empty says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The cluster that it belongs to, with the game and the shard key.
    pub cluster: Cluster,
    /// Each shard's serial, in order of shard.
    pub serials: Vec<Serial>,
    /// Each shard's mark, in the same order.
    pub marks: Vec<RunMark>,
    /// The run that it is in.
    pub run: Run,
    /// How far its log of facts has got. `surefoot store` tells that in a call of its own, since
    /// `patch` must be able to read the description of an earlier release's.
    #[serde(skip)]
    pub facts_position: u64,
}

/// A compare-and-set on the store as a whole. It founds an empty store, accepts that one has lost
/// writes, or hands one to a new cluster. It never touches a player's row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The ID of the cluster that the store must belong to now, or `None` if it must be empty.
    pub from: Option<u64>,
    /// The cluster that it belongs to afterwards. It has as many shards as the one before.
    pub to: Cluster,
    /// The serial of each of these shards is raised to the [first](Serial::first_of) of `era`,
    /// unless it is higher already, and loses its mark. In an empty store, the others start at the
    /// default.
    pub shards: Vec<ShardId>,
    /// See `shards`. It is no lower than any era in the coordinator.
    pub era: Era,
    /// How many patches `to` has had. It comes last, where an earlier release's store overlooks it.
    pub patches: u32,
}

/// Orders the games that one cluster names to its store, so that a late word undoes no patch. The
/// era comes first, because a coordinator that has gone back counts patches anew, in a later era.
pub type GameStamp = (Era, u32);

impl Assignment {
    /// What a store that has `held` a record holds afterwards.
    pub fn record_after(&self, held: Option<(Cluster, GameStamp)>) -> (Cluster, GameStamp) {
        let stamp = (self.era, self.patches);
        let later = held.filter(|(cluster, theirs)| cluster.id == self.to.id && *theirs > stamp);
        later.unwrap_or_else(|| (self.to.clone(), stamp))
    }
}

/// Why the store did nothing. Where several apply, it gives the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Failure {
    /// The store did not answer in time. A write may have landed, or may still.
    Unavailable,
    /// It belongs to no cluster, or has no serial for the shard.
    Empty,
    /// It belongs to another cluster.
    Foreign,
    /// It lacks a write that it confirmed, or nobody is left who could tell that it does not.
    Behind,
    /// It is in another run than the request names.
    Unlisted,
    /// It has seen a later leader, or for a write, a later write.
    Superseded,
}

/// Whether these rows come to [`PAGE_BYTES`], so that others may have been left out after them.
pub fn fills_page(rows: &[Row]) -> bool {
    rows.iter().map(Row::bytes).sum::<usize>() >= PAGE_BYTES
}

/// Takes rows until they [fill a page](fills_page), and not one more.
pub fn take_page(rows: impl IntoIterator<Item = Row>) -> Vec<Row> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for row in rows {
        bytes += row.bytes();
        page.push(row);
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    page
}

impl Request {
    /// Reads nothing of a shard and relies on nothing, under a serial that is later than any leader's.
    pub fn probe(cluster: u64, shard: ShardId, listed: ListedRun) -> Request {
        let serial = Serial { era: Era(u32::MAX), epoch: Epoch(u32::MAX), number: 0 };
        let (after, salvaged_in) = Default::default();
        Request { cluster, shard, serial, after, salvaged_in, listed, op: Op::PROBE }
    }

    /// Whether the cluster's own store carries this out, in `run`, if the shard has the serial `last`
    /// and `mark`.
    ///
    /// Whoever left the last listed mark had checked that the store lacked nothing, and the store has
    /// not gone back if it is still in that run. Nothing else tells a salvaged shard so.
    pub fn check(&self, run: Run, last: Serial, mark: RunMark) -> Result<(), Failure> {
        let (is_listed, is_marked) = (run == self.listed.run, mark == self.listed.mark);
        let is_unproven =
            self.salvaged_in > Era(0) && last.term() <= Term::new(self.salvaged_in, Epoch(0));
        let is_write = matches!(self.op, Op::Write(_));
        // Our own mark shows that this is no clone's copy, so logins need not wait for the listing.
        let may_skip_listing = is_marked && !is_write && self.op != Op::PROBE;
        if last < self.after || (is_unproven && !(is_listed && is_marked)) {
            Err(Failure::Behind)
        } else if !is_listed && !may_skip_listing {
            Err(Failure::Unlisted)
        } else if last.term() > self.serial.term() || (is_write && last >= self.serial) {
            Err(Failure::Superseded)
        } else {
            Ok(())
        }
    }
}

impl Description {
    /// Whether a cluster with another list of runs has written to it: a clone of this one.
    pub fn has_unlisted_mark(&self, runs: &[ListedRun]) -> bool {
        let is_listed = |mark: &RunMark| runs.iter().rev().any(|it| it.mark == *mark);
        self.marks.iter().any(|mark| *mark != RunMark::default() && !is_listed(mark))
    }

    /// No row has a tick from a later era.
    pub fn highest_era(&self) -> Era {
        self.serials.iter().map(|serial| serial.era).max().unwrap_or_default()
    }
}

impl Op {
    /// Reads nothing, and so shows only whether the store would take a write.
    pub const PROBE: Op = Op::Scan { after: None, limit: 0 };
}

impl Row {
    /// What a read gives in the place of a row of which only the ID is left. No session can be read
    /// from it, and it must not be taken for an early row or a missing one.
    pub fn damaged(session: SessionId) -> Row {
        let (tick, revision, term, game_version, position, rest) = Default::default();
        Row { session, tick, revision, term, game_version, position, state: Some(Vec::new()), rest }
    }

    /// Whether it is a [`Row::damaged`].
    pub fn is_damaged(&self) -> bool {
        *self == Row::damaged(self.session)
    }

    /// The size of the parts that can be large.
    pub fn bytes(&self) -> usize {
        self.state.as_ref().map_or(0, Vec::len) + self.rest.len()
    }

    /// Orders the states of one player.
    pub fn version(&self) -> (Tick, u32) {
        (self.tick, self.revision)
    }

    /// Whether it is a later state of the player than `held`. A salvaged replica may be a deposed
    /// leader's, whose versions ran on without being committed, so a higher version is not enough.
    pub fn supersedes(&self, held: &Row) -> bool {
        self.version() > held.version() && self.term >= held.term
    }

    /// Whether a history that has reached `version` in `term` has passed through this state.
    pub fn precedes(&self, version: (Tick, u32), term: Term) -> bool {
        self.version() <= version && self.term <= term
    }
}

impl Term {
    /// The term of the leader of `epoch`, while its shard is in `era`.
    pub fn new(era: Era, epoch: Epoch) -> Term {
        Term(u64::from(era.0) << 32 | u64::from(epoch.0))
    }
}

impl Serial {
    /// Above every serial of earlier eras, and below every request's in `era`.
    pub fn first_of(era: Era) -> Serial {
        Serial { era, ..Serial::default() }
    }

    /// The term of the leader that uses it.
    pub fn term(self) -> Term {
        Term::new(self.era, self.epoch)
    }

    /// Appends it to `out`.
    pub fn write(self, out: &mut Vec<u8>) {
        out.put_varint(self.era.0);
        out.put_varint(self.epoch.0);
        out.put_varint(self.number);
    }

    /// Reads what [`Serial::write`] wrote.
    pub fn read(reader: &mut Reader) -> Result<Serial, Rejected> {
        let (era, epoch) = (Era(reader.varint()?), Epoch(reader.varint()?));
        Ok(Serial { era, epoch, number: reader.varint()? })
    }
}

/// The secrets that open the store.
#[derive(Clone, Default)]
pub struct Credentials {
    /// The cluster's `peers` secrets, for `surefoot store`.
    pub peers: Vec<Secret>,
    /// The password of PostgreSQL's user.
    pub password: Option<String>,
}
