//! Runs a server's [`RollCall`] on the keys `question/ID`, `answer` and `objection/ID`. From then on
//! the coordinator counts as away whenever it is not vouched for.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::{Condvar, Mutex, MutexGuard};
use surefoot_game::Era;
use surefoot_types::map::{Member, Proposal, ServerId, WorkerId};
use surefoot_wire::ShardId;

use crate::keys::{ANSWER, QUESTION};
use crate::kv::write;
use crate::roll_call::{Doubt, Post, RollCall, StoreCheck, in_new_era};
use crate::{Coordinator, Entry, Record, Versions};

/// How soon a break is noticed, and a write that was lost is repeated.
const POLL_EVERY: Duration = Duration::from_millis(50);
const NEVER: u64 = u64::MAX;

/// Empty in a command that an operator runs, which believes the coordinator that it is given.
pub(crate) type Vouching = Arc<OnceLock<Arc<Shared>>>;

pub(crate) struct Shared {
    state: Mutex<State>,
    has_news: Condvar,
    /// The count of breaks at which the coordinator was last vouched for. Workers read it in each pass.
    vouched_at: AtomicU64,
    nonce_base: u64,
}

struct State {
    roll_call: RollCall,
    /// The count of breaks that the roll call knows of.
    breaks: u64,
}

/// A doubt, and the connection that it is about.
pub struct OpenDoubt {
    /// Who is missing.
    pub doubt: Doubt,
    breaks: u64,
}

/// An operator's command that stays connected while every server restarts. One server that has
/// crashed meanwhile would otherwise leave nobody who could vouch for the coordinator.
pub struct Witness {
    coordinator: Coordinator,
    breaks: u64,
}

impl Witness {
    /// Answers the servers' questions, unless there has been a break since the witness was made.
    /// Call it only if a server has said since then that it is sure of this very coordinator.
    pub fn answer(&self) {
        let Coordinator { kv, .. } = &self.coordinator;
        let servers = self.coordinator.read(|map| Vec::from_iter(map.members.keys().copied()));
        let post = |key: &str| Post::parse(&kv.get(key)?);
        let nonce = |server: ServerId| match post(&format!("question/{}", server.0))? {
            Post::Question(_, _, question) => Some(question.nonce),
            _ => None,
        };
        let nonces = BTreeSet::from_iter(servers.into_iter().filter_map(nonce));
        let (version, answered) = match post("answer") {
            Some(Post::Answer(version, answered)) => (version, answered),
            _ => Default::default(),
        };
        if !nonces.is_subset(&answered) {
            kv.write_before_break(self.breaks, Post::Answer(version + 1, nonces).into_write());
        }
    }
}

impl Coordinator {
    /// A witness of the present connection.
    pub fn witness(&self) -> Witness {
        Witness { coordinator: self.clone(), breaks: self.kv.breaks() }
    }

    /// Doubts the coordinator until it is vouched for, now and after each break. `me` has just
    /// registered, and `remembers` if all that its earlier processes saw has been found here. It
    /// does not vouch before [`Coordinator::note_store_check`].
    pub fn begin_roll_call(&self, me: &Member, remembers: bool) -> Result<()> {
        let (nonce_base, breaks) = (getrandom::u64()?, self.kv.breaks());
        let mut roll_call = RollCall::new(me.id, me.incarnation, remembers, nonce_base ^ breaks);
        roll_call.handle_store_check(StoreCheck::Unanswered);
        let shared = Arc::new(Shared {
            state: Mutex::new(State { roll_call, breaks }),
            has_news: Condvar::new(),
            vouched_at: NEVER.into(),
            nonce_base,
        });
        ensure!(self.vouching.set(shared.clone()).is_ok(), "the roll call has begun already");
        let listening = shared.clone();
        self.kv.subscribe(move |entry| listening.hear(entry));
        let coordinator = self.clone();
        let thread = std::thread::Builder::new().name("roll-call".into());
        thread.spawn(move || coordinator.keep_calling(&shared))?;
        Ok(())
    }

    /// Takes a comparison with the player store. It is ignored once the coordinator has been vouched for.
    pub fn note_store_check(&self, check: StoreCheck) {
        let Some(shared) = self.vouching.get() else { return };
        let mut state = shared.state.lock();
        if !self.was_ever_vouched_for() {
            state.roll_call.handle_store_check(check);
            shared.has_news.notify_one();
        }
    }

    fn keep_calling(&self, shared: &Shared) {
        let origin = Instant::now();
        while !self.is_given_up() {
            let mut state = self.lock(shared);
            if self.kv.has_run_on(shared.vouched_at.load(SeqCst), state.breaks) {
                state.roll_call.handle_proof_of_no_restore();
            }
            if let Some(post) = state.roll_call.poll(origin.elapsed().into()) {
                self.kv.write_before_break(state.breaks, post.into_write());
            }
            shared.publish(&state);
            shared.has_news.wait_for(&mut state, POLL_EVERY);
        }
    }

    /// A break is counted before anything is heard after it, so the roll call learns of it in time.
    fn lock<'a>(&self, shared: &'a Shared) -> MutexGuard<'a, State> {
        let mut state = shared.state.lock();
        let breaks = self.kv.breaks();
        if std::mem::replace(&mut state.breaks, breaks) != breaks {
            state.roll_call.handle_break(shared.nonce_base ^ breaks);
        }
        state
    }

    /// The present count of breaks, if the coordinator has been vouched for since the last.
    pub(crate) fn vouched_at(&self) -> Option<u64> {
        let breaks = self.kv.breaks();
        self.vouching.get().is_none_or(|it| it.vouched_at.load(SeqCst) == breaks).then_some(breaks)
    }

    /// Whether it is known not to be an old copy. It takes no lock.
    pub fn is_vouched_for(&self) -> bool {
        self.vouched_at().is_some()
    }

    /// Why it is not vouched for, if it answers and is not.
    pub fn doubt(&self) -> Option<OpenDoubt> {
        let state = self.lock(self.vouching.get().filter(|_| self.kv.is_reachable())?);
        Some(OpenDoubt { doubt: state.roll_call.doubt()?, breaks: state.breaks })
    }

    /// Why it counts as away, unless it does not.
    pub fn trouble(&self) -> Option<String> {
        self.kv.trouble().or_else(|| Some(self.doubt()?.doubt.to_string()))
    }

    /// Proposes what [`in_new_era`] gives, though the coordinator is not vouched for. Returns
    /// whether nothing is left to propose.
    pub fn propose_on_operators_word(&self, open: &OpenDoubt, era: Era, is_loss: bool) -> bool {
        let proposals = self.read(|map| {
            let shards = (0..map.cluster.as_ref().map_or(0, |it| it.shards)).map(ShardId);
            Vec::from_iter(shards.filter_map(|shard| {
                let (expected, placement) = map.placements.get(&shard).cloned().unwrap_or_default();
                let placement = in_new_era(&placement, era, is_loss)?;
                Some(Proposal { shard, expected, placement })
            }))
        });
        proposals.iter().for_each(|it| self.propose_before_break(open.breaks, it));
        proposals.is_empty()
    }

    /// Proposes each placement of `written` once more, and returns whether all have a later version.
    ///
    /// An heir may have heard of its claim from a peer, and so be one version ahead of a restored
    /// coordinator without objecting. It would ignore an operator's write of that version, and overwrite it.
    pub fn repeat_operators_word(&self, open: &OpenDoubt, written: &crate::Map) -> bool {
        let mut is_done = true;
        for (&shard, (expected, placement)) in &written.placements {
            if self.read(|map| map.placements.get(&shard).is_some_and(|it| it.0 == *expected)) {
                let proposal =
                    Proposal { shard, expected: *expected, placement: placement.clone() };
                self.propose_before_break(open.breaks, &proposal);
                is_done = false;
            }
        }
        is_done
    }

    /// Ends the doubt, once nothing is left to propose. It fails after a break, since the word was
    /// given for another coordinator.
    pub fn take_operators_word(&self, open: &OpenDoubt) -> Result<()> {
        let shared = self.vouching.get().context("there is no roll call")?;
        let mut state = self.lock(shared);
        ensure!(state.breaks == open.breaks, "the coordinator has been away meanwhile: try again");
        state.roll_call.take_operators_word();
        shared.publish(&state);
        shared.has_news.notify_one();
        Ok(())
    }

    /// [`Coordinator::catch_up`], which succeeds only if the coordinator is vouched for throughout.
    pub fn confirm_map(&self, caller: WorkerId) -> Result<()> {
        let before = self.vouched_at().context("the coordinator is not vouched for")?;
        self.catch_up(caller)?;
        ensure!(self.vouched_at() == Some(before), "the coordinator has been away meanwhile");
        Ok(())
    }

    /// Whether the coordinator has been vouched for since this process began, even if it is not now.
    pub fn was_ever_vouched_for(&self) -> bool {
        self.vouching.get().is_some_and(|it| it.vouched_at.load(SeqCst) != NEVER)
    }

    /// For a process that is ending. It can still report a crash, but learns of no other write, so the
    /// versions are all that it will have seen. Also says whether it remembers what came before it.
    pub fn stop_following(&self, me: ServerId) -> (Versions, bool) {
        self.kv.follow_only("crash/");
        let remembers = self.vouching.get().is_some_and(|it| it.state.lock().roll_call.remembers());
        (self.versions_for(me), remembers)
    }
}

impl Shared {
    fn hear(&self, entry: &Entry) {
        if let Some(post) = Post::parse(entry) {
            self.state.lock().roll_call.handle_post(post);
        } else if entry.key.starts_with("member/")
            && let Ok(Some(Record::Member(member))) = Record::parse(entry)
        {
            self.state.lock().roll_call.handle_member(&member);
        } else {
            return;
        }
        self.has_news.notify_one();
    }

    fn publish(&self, state: &State) {
        if state.roll_call.is_sure() && self.vouched_at.swap(state.breaks, SeqCst) != state.breaks {
            tracing::info!("the coordinator is vouched for");
        }
    }
}

impl Post {
    fn parse(Entry { key, version, value }: &Entry) -> Option<Post> {
        let (version, server) = (*version, |id: &str| id.parse().ok().map(ServerId));
        Some(match key.split_once('/') {
            None if key == "answer" => Post::Answer(version, serde_json::from_str(value).ok()?),
            Some(("question", id)) => {
                Post::Question(server(id)?, version, serde_json::from_str(value).ok()?)
            }
            Some(("objection", id)) => Post::Objection(server(id)?, value == "true"),
            _ => return None,
        })
    }

    fn into_write(self) -> crate::Write {
        match self {
            Post::Question(id, version, it) => write(QUESTION.key(id.0), version - 1, &it),
            Post::Answer(version, nonces) => write(ANSWER.key(), version - 1, &nonces),
            Post::Objection(..) => unreachable!("a roll call makes no objection"),
        }
    }
}
