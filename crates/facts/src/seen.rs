//! How far the log of facts is known to have got, by this server's disk and by its peers. A store that
//! has not got so far has lost confirmed changes.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use surefoot_types::map::ServerId;
use surefoot_types::store::Run;

use crate::quorum::Quorum;
use crate::{Host, Message, Service};

/// A peer that is starting too does not answer, and the whole cluster may be waiting.
pub(crate) const SEEN_WITHIN: Duration = Duration::from_millis(300);

/// What a process knows as it starts.
pub struct Start {
    /// The position on its disk.
    pub position: u64,
    /// See [`Seen::remembers`].
    pub remembers: bool,
    /// See [`Service::settle_in`].
    pub is_newcomer: bool,
    /// What the process before it gave to [`Host::note_informed`], if this one has replaced that.
    pub inherited: Option<(Run, u64)>,
}

/// What a server says of itself.
#[derive(Serialize, Deserialize)]
pub struct Seen {
    /// How far the log is known to have got.
    pub position: u64,
    /// The position up to which the server holds the facts themselves, unless it has none.
    pub held: Option<u64>,
    /// Its position takes in every change that was confirmed before this run of the store.
    pub informed_in: Option<Run>,
    /// Whether its position takes in every change of which this server was ever a witness.
    pub remembers: bool,
    /// Those by whom it reckons a quorum of witnesses.
    pub members: Vec<ServerId>,
}

impl<H: Host> Service<H> {
    pub(crate) fn seen(&self) -> Seen {
        let members = self.host.members().into_keys().collect();
        // The position is read last, so that it takes in all that the others say.
        let (informed_in, held) = (*self.informed_in.lock(), self.held());
        let remembers = self.remembers.load(Acquire) && !self.is_newcomer.load(Acquire);
        Seen { position: self.position.load(Relaxed), held, informed_in, remembers, members }
    }

    /// Whether this server [remembers](Seen::remembers), and the position that its disk should have.
    pub fn to_note(&self) -> (bool, u64) {
        (self.remembers.load(Acquire), self.position.load(Relaxed))
    }

    pub(crate) fn peers(&self) -> Vec<ServerId> {
        self.host.members().into_keys().filter(|it| *it != self.host.me()).collect()
    }

    pub(crate) fn is_informed_in(&self, run: Run) -> bool {
        *self.informed_in.lock() == Some(run)
    }

    /// Asks every peer for its position, as a server must before it believes a `run` of the store that is new to it.
    /// Only three servers may know of the last change before that run. A change that was made before one of
    /// them is heard would take the store beyond their position, and so hide the loss for good.
    pub(crate) async fn get_informed(&self, run: Run) {
        if let Some((_, position)) = self.inherited.filter(|it| it.0 == run) {
            self.position.fetch_max(position, Relaxed);
            return self.note_informed(run);
        }
        let (quorum, me) = (Quorum(self.host.members()), self.host.me());
        let members = quorum.members().len();
        let mut heard = self.exchange(quorum.members().filter(|it| *it != me).collect()).await;
        heard.insert(me, self.seen());
        let unknown = quorum.members().filter(|it| heard.get(it).is_none_or(|it| !it.remembers));
        // Once all have answered, there is nobody to wait for.
        let is_enough = heard.len() == members
            || 2 * heard.len() > members && !quorum.is_met_by(&unknown.collect());
        if is_enough || heard.values().any(|it| it.informed_in == Some(run)) {
            self.note_informed(run);
        }
    }

    /// A run cannot go back, so this also holds for a process that replaces this one, as at a patch.
    pub(crate) fn note_informed(&self, run: Run) {
        *self.informed_in.lock() = Some(run);
        self.remembers.store(true, Release);
        self.host.note_informed(run, self.position.load(Relaxed));
    }

    /// Swaps positions with those peers.
    pub(crate) async fn exchange(&self, peers: Vec<ServerId>) -> BTreeMap<ServerId, Seen> {
        let swap = |server| async move {
            let call = self.host.send(server, Message::Seen(self.position.load(Relaxed)));
            let seen = self.host.within(SEEN_WITHIN, call).await??;
            self.position.fetch_max(seen.position, Relaxed);
            Some((server, seen))
        };
        join_all(peers.into_iter().map(swap)).await.into_iter().flatten().collect()
    }

    /// The furthest position that this server, or any that answers, knows of.
    pub async fn furthest_known(&self) -> u64 {
        self.exchange(self.peers()).await;
        self.position.load(Relaxed)
    }
}
