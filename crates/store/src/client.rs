//! A server's handle on the store, and each worker's port to it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use surefoot_types::store::{Answer, Assignment, Description, Failure, Op, Request, Run};
use tokio::runtime::{Builder, Handle};

use crate::connection::{Connector, READ_LIMIT, WRITE_LIMIT, within};
use crate::lane::{Lane, Queue, Responder};
use crate::merge::{LaterShard, copy_shard};
use crate::record::GameHistory;
use crate::{Config, Credentials, UnsafeCommits};

/// A handle on the store. Its clones share one thread, which ends with the last of them.
#[derive(Clone)]
pub struct Client {
    pub(crate) connector: Arc<Connector>,
    runtime: Handle,
    reads: Queue,
    writes: Queue,
    is_disowned: Arc<AtomicBool>,
}

/// One worker's requests and their answers. Only [`Port::wait`] waits for the store.
pub struct Port {
    client: Client,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
}

/// Why one of the calls that block has failed.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct Error {
    /// What the contract calls it.
    pub failure: Failure,
    pub(crate) cause: String,
}

impl Client {
    /// Checks the configuration. The store need not be up: connections are made when needed.
    pub fn new(config: &Config, credentials: Credentials) -> Result<Client> {
        let connector = Arc::new(Connector::new(config, credentials)?);
        let [(reads, read_lane), (writes, write_lane)] = Lane::pair(&connector);
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let (lanes, watcher) =
            (async { tokio::join!(read_lane.run(), write_lane.run()) }, connector.clone());
        let run = move || {
            runtime.block_on(async {
                tokio::select! { _ = lanes => {}, () = watcher.watch() => {} }
            })
        };
        let thread = std::thread::Builder::new().name("store".into());
        thread.spawn(run).context("cannot start the store's client")?;
        Ok(Client { connector, runtime: handle, reads, writes, is_disowned: Arc::default() })
    }

    /// Whether the store is a `surefoot store`, which is one copy.
    pub fn is_embedded(&self) -> bool {
        self.connector.is_embedded()
    }

    /// Uses these for every later connection.
    pub fn set_credentials(&self, credentials: Credentials) {
        *self.connector.credentials.lock() = credentials;
    }

    /// While this is set, every request is answered [`Failure::Foreign`]. It is for a clone's store,
    /// which has our cluster's ID, and so cannot tell that by itself.
    pub fn set_disowned(&self, is_disowned: bool) {
        self.is_disowned.store(is_disowned, Relaxed);
    }

    /// Takes each run that the coordinator lists, in order. Connections to the earlier ones end.
    pub fn note_listed(&self, run: Run) {
        self.connector.note_listed(run);
    }

    /// A new port, for one worker.
    pub fn port(&self) -> Port {
        Port { client: self.clone(), answers: mpsc::channel() }
    }

    /// What the store says of itself, or `None` if it is empty. It blocks for 2 s at most.
    pub fn describe(&self) -> Result<Option<Description>, Error> {
        let connector = self.connector.clone();
        self.wait_for(
            async move { within(READ_LIMIT, connector.connect().await?.describe()).await },
        )
    }

    /// How the store has come by its game. It blocks for 2 s at most.
    pub fn game_history(&self) -> Result<GameHistory, Error> {
        let connector = self.connector.clone();
        self.wait_for(
            async move { within(READ_LIMIT, connector.connect().await?.game_history()).await },
        )
    }

    /// [`Client::describe`], but it fails unless all that the store shows would survive the loss of its primary.
    /// A command that may find its work done asks this, since its last try may have reached no standby.
    pub fn describe_saved(&self) -> Result<Option<Description>, Error> {
        let connector = self.connector.clone();
        self.wait_for(async move {
            let mut connection = connector.connect().await?;
            let found = within(READ_LIMIT, connection.describe()).await?;
            connection.confirm_reads().await.map(|()| found)
        })
    }

    /// Why the store could lose a commit, if it could and the configuration does not allow that.
    /// No write is confirmed meanwhile. It blocks for 2 s at most.
    pub fn unsafe_commits(&self) -> Result<Option<UnsafeCommits>, Error> {
        let connector = self.connector.clone();
        self.wait_for(async move {
            within(READ_LIMIT, connector.connect().await?.unsafe_commits()).await
        })
    }

    /// The date by the store's own clock. It blocks for 2 s at most.
    pub fn unix_ms(&self) -> Result<u64, Error> {
        let connector = self.connector.clone();
        self.wait_for(async move { within(READ_LIMIT, connector.connect().await?.unix_ms()).await })
    }

    /// How many open connections have read for `cluster`. Each of its servers keeps one, even while
    /// it is frozen. It blocks for 2 s at most.
    pub fn count_readers(&self, cluster: u64) -> Result<u64, Error> {
        let connector = self.connector.clone();
        self.wait_for(async move {
            within(READ_LIMIT, connector.connect().await?.count_readers(cluster)).await
        })
    }

    /// How many players of so many shards are saved in each version of the game. The store reads
    /// every row for that, a shard at a time. It blocks until it is done.
    pub fn count_versions(&self, shards: u16) -> Result<BTreeMap<u32, u64>, Error> {
        let connector = self.connector.clone();
        self.wait_for(async move {
            let (mut connection, mut counts) = (connector.connect().await?, BTreeMap::new());
            for shard in 0..shards {
                for (version, count) in
                    within(WRITE_LIMIT, connection.count_versions(shard)).await?
                {
                    *counts.entry(version).or_default() += count;
                }
            }
            Ok(counts)
        })
    }

    /// Carries out an assignment. It blocks for 6 s at most.
    pub fn assign(&self, assignment: &Assignment) -> Result<(), Error> {
        let (connector, from, assignment) =
            (self.connector.clone(), assignment.from, assignment.clone());
        let outcome = self.wait_for(async move {
            within(WRITE_LIMIT, connector.connect().await?.assign(&assignment)).await
        })?;
        outcome.map_err(|failure| {
            let state = match (failure, from) {
                (Failure::Empty, _) => "is empty",
                (_, None) => "has been founded already",
                (_, Some(_)) => "is another cluster's",
            };
            Error { failure, cause: format!("the store {state}") }
        })
    }

    /// Replaces one shard of `cluster`'s store with the one in `other`, another copy of that store.
    /// Returns false if the shard has been written meanwhile. It blocks until it is done.
    pub fn take_shard(
        &self,
        other: &Client,
        cluster: u64,
        later: LaterShard,
    ) -> Result<bool, Error> {
        let (from, to) = (other.connector.clone(), self.connector.clone());
        self.wait_for(async move {
            copy_shard(&mut from.connect().await?, &mut to.connect().await?, cluster, later).await
        })
    }

    /// These calls are rare, so each has a connection of its own and holds up no lane.
    pub(crate) fn wait_for<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, outcome) = mpsc::channel();
        self.runtime.spawn(async move { sender.send(call.await).ok() });
        outcome.recv().context("its client has stopped").flatten().map_err(Error::unavailable)
    }
}

impl Error {
    pub(crate) fn unavailable(why: anyhow::Error) -> Error {
        Error { failure: Failure::Unavailable, cause: format!("cannot use the store: {why:#}") }
    }
}

impl Port {
    /// Queues a request, which will get exactly one answer.
    pub fn submit(&self, request: Request) {
        let responder = Responder::new(&request, self.answers.0.clone());
        if self.client.is_disowned.load(Relaxed) {
            return responder.respond(Err(Failure::Foreign));
        }
        let is_write = matches!(request.op, Op::Write(_));
        let queue = if is_write { &self.client.writes } else { &self.client.reads };
        // A full queue drops the responder, and that answers the request.
        queue.try_send((request, responder)).ok();
    }

    /// Waits for the next answer, which must be owed. It is for commands, and not for a worker.
    pub fn wait(&self) -> Answer {
        self.answers.1.recv().expect("the port keeps a sender")
    }

    /// The next answer, if one is ready.
    pub fn poll(&self) -> Option<Answer> {
        self.answers.1.try_recv().ok()
    }
}
