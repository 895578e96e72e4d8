//! The connection on which a server reads and changes facts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use surefoot_facts::{Append, Mirror, Page};
use surefoot_types::store::Failure;
use tokio::runtime::{Builder, Runtime};

use crate::connection::{Connection, READ_LIMIT, WRITE_LIMIT, within};
use crate::{Client, Error};

/// Its calls block, and do all their work on the caller's thread, with a connection of their own.
/// So no storm of logins delays a door, and no page of facts a login.
pub struct FactsPort {
    client: Client,
    connection: Option<Connection>,
    runtime: Runtime,
    silence: Silence,
}

/// Tells another thread for how long a port's call has heard nothing from the store.
#[derive(Clone, Default)]
pub struct Silence(Arc<Mutex<Option<Instant>>>);

type Call<'a, T> = BoxFuture<'a, Result<Result<T, Failure>>>;

impl Silence {
    /// It is zero between calls, and while a large answer is being read.
    pub fn length(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }
}

impl FactsPort {
    /// It connects when it is first used.
    pub fn new(client: &Client) -> FactsPort {
        let silence = Silence::default();
        let (at_park, at_unpark) = (silence.clone(), silence.clone());
        let runtime = Builder::new_current_thread()
            .on_thread_park(move || *at_park.0.lock() = Some(Instant::now()))
            .on_thread_unpark(move || *at_unpark.0.lock() = None)
            .enable_all()
            .build();
        let runtime = runtime.expect("a process that starts has file descriptors left");
        FactsPort { client: client.clone(), connection: None, runtime, silence }
    }

    /// Follows all of this port's calls.
    pub fn silence(&self) -> Silence {
        self.silence.clone()
    }

    /// The records that follow a position, if the store is `cluster`'s.
    pub fn read(&mut self, cluster: u64, after: u64) -> Result<Page, Error> {
        self.call(READ_LIMIT, move |it| Box::pin(it.read_facts(cluster, after)))
    }

    /// Reads until the mirror is current. Returns the names of the facts that have changed.
    pub fn catch_up(&mut self, cluster: u64, mirror: &mut Mirror) -> Result<Vec<String>, Error> {
        let mut changed = Vec::new();
        loop {
            changed.extend(mirror.take(self.read(cluster, mirror.position())?));
            if mirror.is_current() {
                return Ok(changed);
            }
        }
    }

    /// Returns once the change is durable.
    pub fn append(&mut self, append: Append) -> Result<(), Error> {
        self.call(WRITE_LIMIT, |it| Box::pin(async move { it.append_facts(&append).await }))
    }

    /// Fails unless the database that has been read can still commit, which a deposed primary cannot.
    pub fn confirm_reads(&mut self) -> Result<(), Error> {
        self.call(READ_LIMIT, |it| Box::pin(async { it.confirm_reads().await.map(Ok) }))
    }

    fn call<T>(
        &mut self,
        limit: Duration,
        call: impl FnOnce(&mut Connection) -> Call<T>,
    ) -> Result<T, Error> {
        let (connector, kept) = (&self.client.connector, self.connection.take());
        let called = self.runtime.block_on(async move {
            let mut connection = match kept {
                Some(kept) => kept,
                None => connector.connect().await?,
            };
            let outcome = within(limit, call(&mut connection)).await?;
            Ok((connection, outcome))
        });
        let (connection, outcome) = called.map_err(Error::unavailable)?;
        self.connection = Some(connection);
        outcome.map_err(|failure| Error { failure, cause: format!("the store says `{failure:?}`") })
    }
}
