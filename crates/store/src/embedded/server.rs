//! The threads of `surefoot store`: one for all connections, one that commits, and a few that read.

use std::collections::BTreeMap;
use std::net::{IpAddr, TcpListener};
use std::panic::catch_unwind;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use rustix::net::sockopt;
use surefoot_wire::Secret;
use tokio::net::TcpStream;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;

use super::channel::{Call, Channel};
use super::file::{Changes, File};
use super::tls::Identity;
use crate::connection::within;

/// How many connections may be proving themselves at once, and for how long each.
const STRANGERS: usize = 256;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(2);
/// The kernel asks whether a server that has been silent for this long is still there.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(4);
const KEEPALIVE_EVERY: Duration = Duration::from_secs(2);
/// The connections of a machine that has vanished end after this long, and then count as no reader.
const VANISHED_AFTER_MS: u32 = 10_000;
const CALLS_PER_COMMIT: usize = 64;
const READING_THREADS: usize = 4;
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(50);

/// Makes one call's changes, and gives what must be done once they are durable.
type Change = Box<dyn FnOnce(&mut Changes) -> Result<Confirm> + Send>;
type Confirm = Box<dyn FnOnce()>;

/// An open file, and the keys of those who may use it.
pub struct Server {
    file: File,
    keys: watch::Sender<Vec<Arc<Identity>>>,
    /// The cluster that each connection reads for. An entry dies with its connection.
    readers: Mutex<Vec<Weak<u64>>>,
}

impl Server {
    /// Opens the file in `dir`, or creates it. A damaged file is refused, and is not deleted.
    pub fn open(dir: &Path, peers: &[Secret]) -> Result<Arc<Server>> {
        let keys = watch::Sender::new(identities(peers)?);
        let file = catch_unwind(|| File::open(dir)).unwrap_or(Err(anyhow!("it is damaged")));
        let file = file.with_context(|| format!("cannot open the store in {}", dir.display()))?;
        Ok(Arc::new(Server { file, keys, readers: Mutex::default() }))
    }

    /// Lets connections in by these secrets, and ends those that came by any other.
    pub fn set_secrets(&self, peers: &[Secret]) -> Result<()> {
        self.keys.send_replace(identities(peers)?);
        Ok(())
    }

    /// Answers until a commit fails. After that, nobody can say what the file holds.
    pub fn serve(self: Arc<Self>, listener: TcpListener) -> Result<()> {
        listener.set_nonblocking(true)?;
        let mut builder = Builder::new_current_thread();
        let runtime = builder.enable_all().max_blocking_threads(1 + READING_THREADS).build()?;
        runtime.block_on(async {
            let listener = tokio::net::TcpListener::from_std(listener)?;
            let (changes, queue) = mpsc::channel(CALLS_PER_COMMIT);
            let committer = self.clone();
            tokio::select! {
                failed = spawn_blocking(move || committer.commit_in_groups(queue)) => {
                    failed?.context("cannot write to the store's file")
                }
                failed = self.accept(listener, changes) => failed,
            }
        })
    }

    /// All the calls that came during one sync share the next.
    fn commit_in_groups(&self, mut queue: mpsc::Receiver<Change>) -> Result<()> {
        let mut group = Vec::new();
        while queue.blocking_recv_many(&mut group, CALLS_PER_COMMIT) > 0 {
            let confirms: Vec<_> = self
                .file
                .change(|tables| group.drain(..).map(|change| change(tables)).collect())?;
            confirms.into_iter().for_each(|confirm| confirm());
        }
        Ok(())
    }

    async fn accept(
        self: Arc<Self>,
        listener: tokio::net::TcpListener,
        changes: mpsc::Sender<Change>,
    ) -> Result<()> {
        let mut strangers = Strangers::default();
        loop {
            // Accepting fails while the process has no file descriptor left.
            let Ok((stream, from)) = listener.accept().await else {
                tokio::time::sleep(PAUSE_AFTER_REFUSAL).await;
                continue;
            };
            let talk = self.clone().talk(stream, strangers.admit(from.ip()), changes.clone());
            tokio::spawn(async move {
                talk.await.inspect_err(|error| tracing::debug!(%from, "{error:#}")).ok()
            });
            // Lets the newcomer be read, and a displaced connection close, before the next.
            tokio::task::yield_now().await;
        }
    }

    async fn talk(
        self: Arc<Self>,
        stream: TcpStream,
        displaced: oneshot::Receiver<()>,
        changes: mpsc::Sender<Change>,
    ) -> Result<()> {
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, KEEPALIVE_AFTER)?;
        sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_EVERY)?;
        sockopt::set_tcp_user_timeout(&stream, VANISHED_AFTER_MS)?;
        let (keys, mut later_keys) = (self.keys.borrow().clone(), self.keys.subscribe());
        let (mut channel, proved) = tokio::select! {
            accepted = within(HANDSHAKE_LIMIT, Channel::accept(stream, &keys)) => accepted?,
            _ = displaced => bail!("a newcomer has taken its place"),
        };
        let mut reader = None;
        loop {
            tokio::select! {
                biased;
                _ = later_keys.wait_for(|it| !it.contains(&proved)) => bail!("its secret is gone"),
                answered = self.clone().answer(&mut channel, &changes, &mut reader) => answered?,
            }
        }
    }

    /// After an error of the disk, the library refuses everything. An empty commit then fails too,
    /// which ends the process. After one damaged record it does not.
    async fn read<T: Send + 'static>(
        self: Arc<Self>,
        changes: &mpsc::Sender<Change>,
        work: impl FnOnce(&File) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let outcome = spawn_blocking(move || work(&self.file)).await?;
        if let Err(why) = &outcome {
            tracing::error!("cannot read the store's file: {why:#}");
            commit(changes, |_| Ok(())).await?;
        }
        outcome
    }

    fn add_reader(&self, cluster: u64) -> Arc<u64> {
        let (reader, mut readers) = (Arc::new(cluster), self.readers.lock());
        readers.retain(|it| it.strong_count() > 0);
        readers.push(Arc::downgrade(&reader));
        reader
    }

    fn count_readers(&self, cluster: u64) -> u64 {
        let readers = self.readers.lock();
        readers.iter().filter_map(Weak::upgrade).filter(|it| **it == cluster).count() as u64
    }

    async fn answer(
        self: Arc<Self>,
        channel: &mut Channel,
        changes: &mpsc::Sender<Change>,
        reader: &mut Option<Arc<u64>>,
    ) -> Result<()> {
        match channel.receive_call().await? {
            Call::Date => {
                channel.send(&(std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64)).await
            }
            Call::CountReaders(cluster) => channel.send(&self.count_readers(cluster)).await,
            Call::Read(it) => {
                if let Some(first) = it.first() {
                    reader.get_or_insert_with(|| self.add_reader(first.cluster));
                }
                channel.send(&self.read(changes, move |file| file.read(&it)).await?).await
            }
            Call::CountVersions(shard) => {
                channel
                    .send(&self.read(changes, move |file| file.count_versions(shard)).await?)
                    .await
            }
            Call::ReadFacts { cluster, after } => {
                channel
                    .send(&self.read(changes, move |file| file.read_facts(cluster, after)).await?)
                    .await
            }
            Call::AppendFacts(it) => {
                channel.send(&commit(changes, move |to| to.append_facts(&it)).await?).await
            }
            Call::Events(it) => {
                channel.send(&commit(changes, move |to| to.events.call(it)).await?).await
            }
            Call::GameHistory => {
                channel.send(&self.read(changes, move |file| file.game_history()).await?).await
            }
            Call::Describe => {
                channel.send(&self.read(changes, move |file| file.describe()).await?).await
            }
            Call::Write(it) => channel.send(&commit(changes, move |to| to.write(&it)).await?).await,
            Call::Assign(it) => {
                channel.send(&commit(changes, move |to| to.assign(&it)).await?).await
            }
            Call::Replace(it) => {
                channel.send(&commit(changes, move |to| to.replace(&it)).await?).await
            }
        }
    }
}

/// The connections that have yet to prove themselves, oldest first.
#[derive(Default)]
struct Strangers(Vec<(IpAddr, oneshot::Sender<()>)>);

impl Strangers {
    /// Returns what tells the newcomer that it has been displaced in its turn. The address that has
    /// the most gives way, so a flood displaces only itself.
    fn admit(&mut self, from: IpAddr) -> oneshot::Receiver<()> {
        self.0.retain(|(_, place)| !place.is_closed());
        if self.0.len() >= STRANGERS {
            let mut counts = BTreeMap::<_, usize>::new();
            self.0.iter().for_each(|(address, _)| *counts.entry(*address).or_default() += 1);
            let oldest = (0..self.0.len()).rev().max_by_key(|at| counts[&self.0[*at].0]);
            self.0.remove(oldest.expect("it is full"));
        }
        let (place, displaced) = oneshot::channel();
        self.0.push((from, place));
        displaced
    }
}

fn identities(peers: &[Secret]) -> Result<Vec<Arc<Identity>>> {
    ensure!(!peers.is_empty(), "a `peers` secret is needed");
    peers.iter().map(Identity::new).collect()
}

/// Gives what `work` returned, once its changes are durable.
async fn commit<T: Send + 'static>(
    changes: &mpsc::Sender<Change>,
    work: impl FnOnce(&mut Changes) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, durable) = oneshot::channel();
    let change: Change = Box::new(move |tables| {
        let outcome = work(tables)?;
        Ok(Box::new(move || drop(sender.send(outcome))))
    });
    changes.send(change).await.ok().context("nothing more is committed")?;
    Ok(durable.await?)
}
