//! A model of how one shard changes hands and followers, small enough to check in every order.
//!
//! It shares no code with `surefoot-node`: it checks the protocol, and the simulator checks the
//! program. `state` has the nouns, `rules` the protocol, `steps` all that can happen, and
//! `properties` what must hold. `journal/decisions/model-check.md` has the results. `lease` is a second,
//! smaller model, of an accepted loss.

pub mod lease;
mod log;
mod properties;
mod rules;
mod shortcuts;
mod state;
mod steps;

use stateright::{Checker, HasDiscoveries, Model, Property};

pub use state::{Followers, Member, State};
pub use steps::{Disk, Step};

/// How much may happen in one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bounds {
    /// Servers: 3 to 5.
    pub servers: u8,
    /// How many followers a leader may name.
    pub sizes: Sizes,
    /// Claims, whether or not they succeed: at most 3.
    pub claims: u8,
    /// Entries that leaders append, besides epoch entries: at most 4.
    pub appends: u8,
    /// Changes of followers that leaders propose.
    pub changes: u8,
    /// Restarts, over all servers: at most 3. Any of them may find an old disk.
    pub restarts: u8,
    /// Whether an operator may resume the shard from unsealed disks.
    pub resumes: bool,
    /// Which followers a leader may name as learners.
    pub learners: Learners,
    /// Skips runs that others stand in for. The last candidate then stops once it has its log.
    pub shortcuts: bool,
}

/// How many followers a replica set may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sizes {
    /// One or two, each of which has the leader's epoch before it is named.
    UpToTwo,
    /// One, two or three, as the leader likes. A straggler may be named before it has the epoch.
    UpToThree,
    /// Three, and fewer only in place of a member that has ended. The promise about two crashes is
    /// checked too.
    Three,
}

/// Which followers are left out of the quorums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Learners {
    /// Every follower votes.
    None,
    /// Either of two, as the leader likes.
    Any,
    /// Those in the leader's zone, except for one beside two voters elsewhere. The promises about
    /// zones are checked too.
    ByZone,
}

/// A rule left out on purpose, to show that the rule is needed and that the check can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// One live follower's answer completes the proof.
    FenceOneFollower,
    /// Disks that were not sealed are proof without an operator's word.
    TrustUnsealedDisks,
    /// A seal counts although another incarnation has run since it was made.
    TrustOldSeal,
    /// The operator says that the disks are the latest when one is not.
    FalseWord,
    /// The operator's word makes any answers a proof, even those of emptied disks.
    ResumeFromGaps,
    /// While a proposal is out, an ack from a follower of the record is enough.
    NoJointRule,
    /// A proposal goes out before any of its members holds all that is saved.
    ProposeEarly,
    /// A restarted server is taken for the incarnation that the record names.
    RestartCountsAtOnce,
    /// The candidate takes whatever its source holds by the time of the pull.
    UncheckedPull,
    /// A disk that was emptied and then fed again vouches for the incarnations before it.
    RefilledDiskVouches,
    /// A candidate serves before it is named with the followers that it has proposed.
    ActWithoutOldLeader,
    /// A learner serves before it is named, with the old leader and none of its voters.
    ActWithoutOldVoter,
    /// A learner's ack saves an entry, though no takeover waits for its answer.
    LearnerCommits,
    /// A follower in the leader's zone is named as a voter.
    VoterInLeadersZone,
    /// One ack of three saves an entry, though a takeover hears only two.
    OneAckOfThree,
    /// A set is named as soon as any one of its followers has the leader's epoch.
    NameWithoutQuorum,
    /// A set shrinks although all its members run.
    ShrinkForStraggler,
    /// The answer of a straggler that was named is no proof until it has the leader's epoch.
    StragglerIsStranger,
    /// A restarted server that lacks the leader's epoch is taken for a straggler.
    RestartPassesForStraggler,
}

/// The protocol, within bounds, perhaps with a flaw.
#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    bounds: Bounds,
    flaw: Option<Flaw>,
}

/// Bounds that the model's fixed-size state has no room for.
#[derive(Debug, PartialEq, Eq)]
pub struct TooLarge;

impl Protocol {
    /// The protocol as it is, or with one flaw.
    ///
    /// # Errors
    /// If a bound is outside what [`Bounds`] allows.
    pub fn new(bounds: Bounds, flaw: Option<Flaw>) -> Result<Self, TooLarge> {
        let fits = (3..=state::SERVERS).contains(&bounds.servers.into())
            && (bounds.servers > 3 || bounds.sizes == Sizes::UpToTwo)
            && usize::from(bounds.claims) < state::EPOCHS
            && usize::from(bounds.appends) + state::EPOCHS <= log::ENTRIES
            && usize::from(bounds.restarts) < state::INCARNATIONS;
        fits.then_some(Self { bounds, flaw }).ok_or(TooLarge)
    }

    /// Visits every state, or stops at the first that breaks a promise.
    pub fn check(self) -> impl Checker<Self> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_dfs().join()
    }

    /// A shortest run that breaks a promise, if there is one. It needs far more memory than
    /// [`Protocol::check`].
    pub fn counterexample(self) -> Option<Vec<Step>> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let path = properties::PROMISES.iter().find_map(|name| checker.discovery(name))?;
        Some(path.into_actions())
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let [leader, first, second, third] =
            [0, 1, 2, 3].map(|server| Member { server, incarnation: 0 });
        let all = [
            Followers::One(first),
            Followers::Two(first, second),
            Followers::WithLearner(first, second),
            Followers::Three(first, second, third),
        ];
        let has_size = |it: &Followers| it.are_three() || self.bounds.sizes != Sizes::Three;
        let allowed = all.into_iter().filter(has_size).filter(|it| self.may_name(leader, *it));
        allowed.map(|followers| State::new(self.bounds, followers)).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.candidates(state, steps);
        steps.retain(|&step| !self.bounds.shortcuts || shortcuts::is_needed(state, step));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        if self.bounds.shortcuts {
            shortcuts::forget(&mut next);
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::all(self.bounds)
    }
}
