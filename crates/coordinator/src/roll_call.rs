//! Deciding whether the coordinator is the one that the cluster last used, and not an old copy.
//!
//! A restore ends every connection. So a server that starts, or whose connections have all broken,
//! is in doubt, and posts a question. Its doubt ends on the word of one of these:
//!
//! - a connection from when it was last sure, which turns out to be open after all;
//! - a server that is not in doubt, and so has been connected ever since it was sure;
//! - every member, each of which remembers all that it has seen and has found that here;
//! - an operator, who first moves every shard to a new era.
//!
//! The members' word is enough because the first write that a copy lacks, of those that anybody acted on,
//! was seen by a member that the copy lists: that member made it, or answered the server that did.
//! That member's disk may have been put back too, so one that has restarted also asks the player store.
//! A server that has left is not waited for, and returns as a new one joins.
//!
//! This is only the logic, which the simulator and the model check run too.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surefoot_game::{Era, Time};
use surefoot_types::map::{
    Claim, Departures, Incarnation, Member, Peer, Placement, ServerId, WorkerId,
};
use surefoot_wire::Epoch;

/// A server in doubt asks again this often, so that those who connected later hear from it too.
pub const ASK_EVERY: Duration = Duration::from_secs(1);

/// No process has this incarnation.
const NOBODY: Peer =
    Peer { worker: WorkerId { server: ServerId(0), index: 0 }, incarnation: Incarnation(0) };

/// What a server in doubt writes. It writes only to a coordinator that has all that it remembers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    /// Random, and drawn anew at each start and each break.
    pub nonce: u64,
    /// Of the process that asks.
    pub incarnation: Incarnation,
    /// Whether it knows all that its server has seen: from memory, or from a sealed file.
    pub remembers: bool,
    /// How many servers it has heard of, each once more for every return. It speaks only to those that it would remember.
    pub servers: usize,
    /// What the player store has told it. It asks only until it is first sure.
    #[serde(default)]
    pub store: StoreCheck,
}

/// How the coordinator compares with the last writes in the player store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StoreCheck {
    /// The store knows of no leader that the coordinator lacks.
    #[default]
    Agrees,
    /// The store has not answered.
    Unanswered,
    /// A leader that the coordinator lacks has written to the store.
    KnowsBetter,
}

/// A record in the coordinator that bears on the roll call, with the version of its key.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Post {
    /// A server is in doubt.
    Question(ServerId, u32, Question),
    /// The nonces of the questions that a server which is sure has seen. All share this one key.
    Answer(u32, BTreeSet<u64>),
    /// Whether a server knows of a write that the coordinator lacks.
    Objection(ServerId, bool),
}

/// One server's part in the roll call. It must hear of members and posts in the coordinator's order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RollCall {
    me: ServerId,
    /// Ours. It also counts the servers.
    question: Question,
    /// When our question was last seen to be written, if it has been since the last poll.
    asked_at: Option<Time>,
    is_sure: bool,
    /// No incarnation for one that has left or is retired.
    members: BTreeMap<ServerId, (Option<Incarnation>, Departures)>,
    questions: BTreeMap<ServerId, (u32, Question)>,
    /// Who has asked since our own question was written. Any earlier question may be part of a copy.
    present: BTreeSet<ServerId>,
    answer: (u32, BTreeSet<u64>),
    objectors: BTreeSet<ServerId>,
}

/// Why a server is still in doubt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Doubt {
    /// The members that vouch for the coordinator.
    pub vouchers: BTreeSet<ServerId>,
    /// Those that are there, but have crashed or lost their disks since they were last sure.
    pub forgetful: BTreeSet<ServerId>,
    /// Those that would vouch, but have yet to hear from the player store.
    pub without_store: BTreeSet<ServerId>,
    /// Those that have found a leader's write in the player store, and no such leader here.
    pub contradicted: BTreeSet<ServerId>,
    /// Those that have not been heard from.
    pub absent: BTreeSet<ServerId>,
    /// The servers that know of a write which the coordinator lacks.
    pub objectors: BTreeSet<ServerId>,
}

impl RollCall {
    /// For a process that has just registered. See [`Question`] for the arguments.
    pub fn new(me: ServerId, incarnation: Incarnation, remembers: bool, nonce: u64) -> RollCall {
        let store = StoreCheck::Agrees;
        RollCall {
            me,
            question: Question { nonce, incarnation, remembers, servers: 0, store },
            asked_at: None,
            is_sure: false,
            members: BTreeMap::new(),
            questions: BTreeMap::new(),
            present: BTreeSet::new(),
            answer: Default::default(),
            objectors: BTreeSet::new(),
        }
    }

    /// Whether the coordinator has been vouched for since the last break.
    pub fn is_sure(&self) -> bool {
        self.is_sure
    }

    /// See [`Question::remembers`]. A server that has been sure has seen all that there was to see.
    pub fn remembers(&self) -> bool {
        self.question.remembers
    }

    /// The coordinator may have been restored. What was heard since that must not have been polled.
    pub fn handle_break(&mut self, nonce: u64) {
        (self.question.nonce, self.is_sure) = (nonce, false);
        self.present.clear();
    }

    /// The very coordinator of which this process was last sure has run on through every break since.
    pub fn handle_proof_of_no_restore(&mut self) {
        self.become_sure();
    }

    /// Takes the latest comparison with the player store. Until the first, the store counts as agreeing.
    pub fn handle_store_check(&mut self, check: StoreCheck) {
        self.question.store = check;
    }

    /// Takes a member's record.
    pub fn handle_member(&mut self, member: &Member) {
        let incarnation = member.is_expected().then_some(member.incarnation);
        self.members.insert(member.id, (incarnation, member.departures));
        self.question.servers = self.members.values().map(|(_, it)| 1 + it.returns as usize).sum();
    }

    /// Takes a post, which may be our own.
    pub fn handle_post(&mut self, post: Post) {
        match post {
            Post::Question(server, version, question) => {
                let is_ours = server == self.me && question.nonce == self.question.nonce;
                if is_ours || self.present.contains(&self.me) {
                    self.present.insert(server);
                }
                self.asked_at = self.asked_at.filter(|_| !is_ours);
                self.questions.insert(server, (version, question));
            }
            Post::Answer(version, nonces) => self.answer = (version, nonces),
            Post::Objection(server, true) => _ = self.objectors.insert(server),
            Post::Objection(server, false) => _ = self.objectors.remove(&server),
        }
    }

    /// An operator vouches. All that [`in_new_era`] gives must have been written.
    pub fn take_operators_word(&mut self) {
        self.become_sure();
    }

    fn become_sure(&mut self) {
        (self.is_sure, self.question.remembers) = (true, true);
        self.question.store = StoreCheck::Agrees;
    }

    /// What to write now, if its key still has the version before. That must be dropped at a break.
    /// Call this after each event, and at least every 100 ms.
    pub fn poll(&mut self, now: Time) -> Option<Post> {
        let is_answered = self.answer.1.contains(&self.question.nonce);
        if self.doubt().is_some_and(|it| is_answered || it.is_settled()) {
            self.become_sure();
        }
        if self.is_sure {
            let asked = self.questions.iter().filter(|(server, _)| !self.is_retired(server));
            let nonces = BTreeSet::from_iter(asked.map(|(_, (_, question))| question.nonce));
            let (version, answered) = &self.answer;
            return (!nonces.is_subset(answered)).then(|| Post::Answer(version + 1, nonces));
        }
        let (version, written) = self.questions.get(&self.me).copied().unzip();
        let is_due = now - *self.asked_at.get_or_insert(now) >= ASK_EVERY;
        (is_due || written != Some(self.question))
            .then(|| Post::Question(self.me, version.unwrap_or(0) + 1, self.question))
    }

    /// `None` once it is sure.
    pub fn doubt(&self) -> Option<Doubt> {
        if self.is_sure {
            return None;
        }
        let objectors = self.objectors.iter().filter(|it| !self.is_retired(it));
        let mut doubt = Doubt { objectors: objectors.copied().collect(), ..Doubt::default() };
        for (server, (incarnation, _)) in self.members.iter().filter(|(_, it)| it.0.is_some()) {
            let asked = self.questions.get(server).filter(|(_, question)| {
                self.present.contains(server)
                    && Some(question.incarnation) == *incarnation
                    && question.servers == self.question.servers
            });
            let group = match asked.map(|(_, it)| (it.remembers, it.store)) {
                None => &mut doubt.absent,
                Some((_, StoreCheck::KnowsBetter)) => &mut doubt.contradicted,
                Some((false, _)) => &mut doubt.forgetful,
                Some((true, StoreCheck::Unanswered)) => &mut doubt.without_store,
                Some((true, StoreCheck::Agrees)) => &mut doubt.vouchers,
            };
            group.insert(*server);
        }
        Some(doubt)
    }

    fn is_retired(&self, server: &ServerId) -> bool {
        self.members
            .get(server)
            .is_some_and(|(incarnation, it)| incarnation.is_none() && !it.has_left)
    }
}

/// See [`Question::remembers`], for the process that has registered after the record `before`.
/// `sealed_by` is the process that has sealed its server's file, or 0 if there is no file.
pub fn remembers(me: Incarnation, sealed_by: Option<Incarnation>, before: Option<&Member>) -> bool {
    // Like a new server, one that had left has nothing to remember.
    let departure = before.filter(|it| it.departures.has_left).map(|it| it.incarnation);
    [sealed_by, departure].contains(&Some(Incarnation(me.0 - 1)))
}

impl Doubt {
    fn is_settled(&self) -> bool {
        let do_all_vouch = self.absent.is_empty() && self.vouchers.len() == self.present();
        do_all_vouch && !self.vouchers.is_empty() && self.objectors.is_empty()
    }

    /// How many members have been heard from.
    pub fn present(&self) -> usize {
        let groups = [&self.vouchers, &self.forgetful, &self.without_store, &self.contradicted];
        groups.iter().map(|it| it.len()).sum()
    }
}

/// What an operator writes for each shard before vouching, unless it is in `era` already: a new era and
/// a new epoch, since it may have gone on in a way that the coordinator has forgotten.
///
/// That holds even if all of its replicas vouch. A proposal of their leader's may have named another
/// follower unseen by them, and that one may have taken over.
pub fn in_new_era(placement: &Placement, era: Era, is_loss: bool) -> Option<Placement> {
    if placement.era >= era {
        return None;
    }
    // Logins, nonces and replicas are ordered by their epochs, so none that was forgotten may be
    // used again. An era counts seconds, and no shard has changed hands once in each.
    let last = placement.latest_claim().unwrap_or(Claim { epoch: Epoch(0), by: NOBODY });
    let claim = Some(Claim { epoch: Epoch(era.0.max(last.epoch.0 + 1)), ..last });
    let last_loss = if is_loss || placement.is_salvaging() { era } else { placement.last_loss };
    Some(Placement { era, last_loss, claim, ..placement.clone() })
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the coordinator is not vouched for, and may be an old copy")?;
        for (servers, trouble) in [
            (&self.objectors, "seen a write that it lacks"),
            (&self.contradicted, "found a later leader's write in the player store"),
            (&self.absent, "not answered"),
            (&self.forgetful, "crashed or lost a disk"),
            (&self.without_store, "not reached the player store"),
        ] {
            match &Vec::from_iter(servers.iter().map(|it| it.0.to_string()))[..] {
                [] => {}
                [one] => write!(f, "; server {one} has {trouble}")?,
                many => write!(f, "; servers {} have {trouble}", many.join(", "))?,
            }
        }
        Ok(())
    }
}
