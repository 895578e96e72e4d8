//! What the threads that are not workers share: who this server is, and how to reach its workers.

mod contacts;
pub mod deadline;
pub mod failover_watch;
pub mod failovers;
pub mod members;
mod offers;
pub mod paced;
pub mod problem;
pub mod quotas;
pub mod route;
pub mod stalls;
pub mod view_servers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::RwLock;
use reqwest::Method;
use surefoot_api::protocol::Origin;
use surefoot_coordinator::{Coordinator, OpenDoubt};
use surefoot_node::DateConfirmation;
use surefoot_node::map::{Cluster, Member, Peer, ReleaseMark, ServerId, Version};
use surefoot_node::status::{Condition, ServerStatus, ShardHealth, Status};
use surefoot_wire::ShardId;
use tokio::sync::Mutex;

use self::failovers::Failovers;
use self::quotas::Quotas;
use self::view_servers::ViewServers;
use crate::Secrets;
use crate::config::Config;
use crate::game::rules::Rules;
use crate::game::translator::Translator;
use crate::process::formats::NewFormats;
use crate::process::staging::Release;
use crate::worker::disks::Disks;
use crate::worker::{Control, Handle, Report};

/// A server that has just started has its date within this, unless the clocks disagree.
const DATED_WITHIN: Duration = Duration::from_secs(1);
const LOOK_FOR_DATE_EVERY: Duration = Duration::from_millis(5);
pub const NO_DATE: &str =
    "too few servers agree on the date: set their clocks right, or start those that are down";

/// Each shard's leader, with the version of the placement that names it.
pub type Leaders = BTreeMap<ShardId, (Version, Peer)>;

pub struct Hub {
    pub config: Config,
    pub cluster: Cluster,
    /// How many times the cluster had switched builds when this process started.
    pub patches: u32,
    /// See [`Origin::patched_to`].
    pub patched_to: u64,
    pub release: Release,
    pub release_mark: ReleaseMark,
    pub new_formats: NewFormats,
    pub me: Member,
    pub rules: Arc<dyn Rules>,
    pub translator: Translator,
    pub coordinator: Coordinator,
    /// What the other servers' maps say, while the coordinator is away.
    pub heard_leaders: RwLock<Leaders>,
    pub store: surefoot_store::Client,
    pub workers: Vec<Handle>,
    pub disks: Disks,
    pub secrets: RwLock<Secrets>,
    pub failovers: Failovers,
    pub views: ViewServers,
    pub quotas: Quotas,
    pub draining: AtomicBool,
    pub recent_servers: Mutex<Option<(Instant, Arc<[ServerStatus]>)>>,
    /// For calls to the other servers.
    pub http: reqwest::Client,
    /// Where batches of commands, events and facts are read, passed on and answered.
    pub for_batches: tokio::runtime::Handle,
}

impl Hub {
    pub fn origin(&self) -> Origin {
        Origin { cluster: self.cluster.id, patches: self.patches, patched_to: self.patched_to }
    }

    /// The cluster as the first worker sees it, unless that worker is stuck or has stopped.
    pub async fn status(&self) -> Option<Status> {
        let mut status = self.workers[0].status().await?;
        // A shard that would only be moving cannot move until the doubt ends.
        if let Some(OpenDoubt { doubt, .. }) = self.coordinator.doubt() {
            for shard in status.shards.iter_mut().filter(|it| !it.is_served()) {
                shard.health = ShardHealth::Stalled(match &shard.health {
                    ShardHealth::Stalled(why) => format!("{why}; {doubt}"),
                    _ => doubt.to_string(),
                });
            }
        }
        Some(status)
    }

    /// The servers as they were a moment ago, so that a storm of logins costs the worker nothing.
    pub async fn recent_servers(&self) -> Option<Arc<[ServerStatus]>> {
        let mut recent = self.recent_servers.lock().await;
        let is_stale = |(at, servers): &(Instant, Arc<[ServerStatus]>)| {
            // Nobody is fit at a start. No token may be refused for that once shards are served.
            let mut loads = servers.iter().flat_map(|it| &it.loads);
            at.elapsed() > Duration::from_millis(100)
                || !loads.any(|it| it.condition == Condition::Fit)
        };
        if recent.as_ref().is_none_or(is_stale) {
            *recent = Some((Instant::now(), self.status().await?.servers.into()));
        }
        recent.as_ref().map(|(_, servers)| servers.clone())
    }

    /// The date that the servers agree on, unless they [do not](NO_DATE).
    pub async fn unix_ms(&self) -> Option<u64> {
        let (date, deadline) = (&self.workers[0].date, Instant::now() + DATED_WITHIN);
        while date.unix_ms().is_none() && Instant::now() < deadline {
            tokio::time::sleep(LOOK_FOR_DATE_EVERY).await;
        }
        date.unix_ms()
    }

    /// The same, once other servers have borne it out. That takes a few milliseconds, and only that shows
    /// that no hypervisor had stopped this machine's clocks before this call.
    pub async fn confirmed_date(&self) -> Option<(u64, DateConfirmation)> {
        let confirmation = self.workers[0].confirm_date().await?;
        Some((self.workers[0].date.unix_ms()?, confirmation))
    }

    /// The date, or between two agreements what the last one would say by now. `None` until the first.
    pub fn last_unix_ms(&self) -> Option<u64> {
        self.workers[0].date.last_unix_ms()
    }

    /// [`Hub::last_unix_ms`], but a server that has just started gets a moment to agree on one.
    pub async fn await_last_unix_ms(&self) -> Option<u64> {
        match self.last_unix_ms() {
            None => self.unix_ms().await,
            known => known,
        }
    }

    /// Every worker's figures, unless one is stuck or has stopped.
    pub async fn reports(&self) -> Option<Vec<Report>> {
        join_all(self.workers.iter().map(Handle::report)).await.into_iter().collect()
    }

    pub fn drain(&self) {
        if !self.draining.swap(true, Relaxed) {
            tracing::info!("draining");
            crate::process::pass_drain_on();
            self.workers.iter().for_each(|worker| worker.tell(Control::Drain));
        }
    }

    /// An operator's drain: once the server is empty, it takes no shard even if nobody else can.
    pub fn drain_for_good(&self) {
        self.drain();
        self.workers.iter().for_each(|worker| worker.tell(Control::DrainForGood));
    }

    /// The start of a call to another server's API, if there is such a server.
    pub fn call(
        &self,
        method: Method,
        server: ServerId,
        path: &str,
    ) -> Option<reqwest::RequestBuilder> {
        let address = self.coordinator.read(|map| Some(map.members.get(&server)?.admin))?;
        let scheme = if self.config.tls.is_some() { "https" } else { "http" };
        let token = self.secrets.read().admin[0].reveal();
        let request = self.http.request(method, format!("{scheme}://{address}{path}"));
        Some(request.headers(self.origin().headers_for(server)).bearer_auth(token))
    }
}
