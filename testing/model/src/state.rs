//! The state of the whole system: the register, each server's replica, and each epoch's term.

use crate::Bounds;
use crate::log::{Epoch, Log, Position};

pub const SERVERS: usize = 5;
pub const EPOCHS: usize = 4;
pub const INCARNATIONS: usize = 4;

pub type Server = u8;
pub type Incarnation = u8;

/// One start of one server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Member {
    /// Which server, from 0.
    pub server: Server,
    /// How often it had restarted.
    pub incarnation: Incarnation,
}

/// One, two or three members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Followers {
    /// One voter.
    One(Member),
    /// Two voters, in order of server.
    Two(Member, Member),
    /// Three voters, in order of server.
    Three(Member, Member, Member),
    /// A voter, and a learner, which is sent the log and is in no quorum.
    WithLearner(Member, Member),
}

impl Followers {
    pub(crate) fn iter(self) -> impl Iterator<Item = Member> {
        let learner = if let Followers::WithLearner(_, it) = self { Some(it) } else { None };
        self.voters().chain(learner)
    }

    pub(crate) fn voters(self) -> impl Iterator<Item = Member> {
        let (voters, count) = match self {
            Followers::One(voter) | Followers::WithLearner(voter, _) => ([voter; 3], 1),
            Followers::Two(first, second) => ([first, second, second], 2),
            Followers::Three(first, second, third) => ([first, second, third], 3),
        };
        voters.into_iter().take(count)
    }

    pub(crate) fn are_three(self) -> bool {
        matches!(self, Followers::Three(..))
    }
}

impl Member {
    /// Servers 0 and 2 share a zone, and so do 1 and 4.
    pub(crate) fn zone(self) -> u8 {
        [0, 1, 0, 2, 1][usize::from(self.server)]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Active {
    pub epoch: Epoch,
    pub leader: Member,
    pub followers: Followers,
}

/// The linearizable register. Every write is a compare-and-set on `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub version: u8,
    pub active: Active,
    /// The highest epoch claimed. It is an open claim while it is above `active.epoch`.
    pub claimed: Epoch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub incarnation: Incarnation,
    /// In memory only.
    pub promised: Epoch,
    pub copy: Log,
    /// The disk claims to hold all that was confirmed by this incarnation and those after it.
    pub disk_since: Incarnation,
    /// Each incarnation from this one on is the running one, or sealed the disk as it ended.
    pub sealed_since: Incarnation,
    /// Known to the model and to the operator alone.
    pub had_old_disk: bool,
}

/// What an answer to a fence is worth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Standing {
    #[default]
    Unheard,
    /// It proves nothing, though its log may still be the highest.
    Stranger,
    /// From a disk that claims to have kept it all, and may be an old one.
    Unsealed,
    /// From the heir to a sealed disk.
    Sealed,
    Live,
}

/// What a term's leader is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    /// Not yet claimed; or the leader has restarted, or has promised a higher epoch.
    #[default]
    Idle,
    /// Collecting answers from the members that were active when the claim landed.
    Fencing { of: Active, answers: [Standing; SERVERS], highest: Position, source: Server },
    /// Getting its epoch entry to others. One that was a follower may serve meanwhile, with the help
    /// of this old replica set.
    Spreading(Option<Active>),
    /// Appending and saving, with the followers that it last saw in the record.
    Serving(Followers),
}

/// A compare-and-set whose outcome its sender has not seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Proposal {
    pub followers: Followers,
    pub landed: bool,
}

/// One epoch, as its candidate lives it. It outlasts the candidate, as messages in flight do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Term {
    pub leader: Member,
    pub phase: Phase,
    /// The version of the record that the leader last saw.
    pub version: u8,
    pub proposal: Option<Proposal>,
    /// Empty until the proof is complete.
    pub log: Log,
    /// How much of `log` clients have seen. It is 0 until the leader serves.
    pub saved: u8,
    /// The most that has arrived at each server. Links keep order, so no older head can follow.
    pub delivered: [u8; SERVERS],
    acked: [[u8; INCARNATIONS]; SERVERS],
}

impl Term {
    pub fn acked(&self, by: Member) -> u8 {
        self.acked[usize::from(by.server)][usize::from(by.incarnation)]
    }

    /// Only acks that cover the epoch entry can count, and only while there is a leader to count.
    pub fn ack(&mut self, by: Member, len: u8) {
        if self.phase != Phase::Idle && len >= self.log.through_epoch_entry() {
            self.acked[usize::from(by.server)][usize::from(by.incarnation)] = len;
        }
    }

    /// The leader stops. A proposal that is on its way may land all the same.
    pub fn end(&mut self) {
        self.phase = Phase::Idle;
        self.acked = Default::default();
        self.proposal = self.proposal.filter(|proposal| !proposal.landed);
        if self.proposal.is_none() {
            // Forgetting what can no longer matter lets equal states meet.
            (self.leader.incarnation, self.version) = (0, 0);
        }
    }
}

/// Everything that is true at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(crate) record: Record,
    pub(crate) replicas: [Replica; SERVERS],
    pub(crate) terms: [Term; EPOCHS],
    /// What may still happen.
    pub(crate) left: Bounds,
}

impl State {
    /// Server 0 serves epoch 0.
    pub(crate) fn new(bounds: Bounds, followers: Followers) -> Self {
        let mut term = Term { phase: Phase::Serving(followers), saved: 1, ..Term::default() };
        term.log.push(0);
        let mut replicas = [Replica::default(); SERVERS];
        replicas[0].copy = term.log;
        for follower in followers.iter() {
            replicas[usize::from(follower.server)].copy = term.log;
            term.delivered[usize::from(follower.server)] = 1;
            term.ack(follower, 1);
        }
        let mut terms = [Term::default(); EPOCHS];
        terms[0] = term;
        let active = Active { epoch: 0, leader: Member::default(), followers };
        Self { record: Record { version: 0, active, claimed: 0 }, replicas, terms, left: bounds }
    }

    pub(crate) fn replica(&mut self, server: Server) -> &mut Replica {
        &mut self.replicas[usize::from(server)]
    }

    pub(crate) fn term(&mut self, epoch: Epoch) -> &mut Term {
        &mut self.terms[usize::from(epoch)]
    }

    pub(crate) fn member(&self, server: Server) -> Member {
        Member { server, incarnation: self.replicas[usize::from(server)].incarnation }
    }

    pub(crate) fn is_running(&self, member: Member) -> bool {
        self.member(member.server) == member
    }

    /// The server hears of `epoch`, and stops leading any below it. `None` if it ignores it.
    pub(crate) fn promise(&mut self, server: Server, epoch: Epoch) -> Option<()> {
        (epoch >= self.replica(server).promised).then_some(())?;
        self.replica(server).promised = epoch;
        self.end_terms(server, epoch.into());
        Some(())
    }

    pub(crate) fn end_terms(&mut self, server: Server, below: usize) {
        let led = self.terms[..below].iter_mut().filter(|term| term.leader.server == server);
        led.for_each(Term::end);
    }
}
