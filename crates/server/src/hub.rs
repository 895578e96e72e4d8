//! What the threads that are not workers share: who this server is, and how to reach its workers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::RwLock;
use reqwest::Method;
use surefoot_coordinator::{Coordinator, OpenDoubt};
use surefoot_net::thread::BootInstant;
use surefoot_node::map::{Cluster, Member, ServerId};
use surefoot_node::status::{ServerStatus, ShardHealth, Status};
use tokio::sync::Mutex;

use crate::failovers::Failovers;
use crate::route::Leaders;
use crate::rules::Rules;
use crate::staging::Release;
use crate::translator::Translator;
use crate::view_servers::ViewServers;
use crate::worker::{Control, Handle, Report};
use crate::{Config, Secrets};

/// Where a server tells the others the date by its own clock. It is not part of the public API.
pub const DATE_PATH: &str = "/internal/v1/date";

pub struct Hub {
    pub config: Config,
    pub cluster: Cluster,
    /// How many times the cluster had switched builds when this process started.
    pub patches: u32,
    pub release: Release,
    pub me: Member,
    pub rules: Arc<dyn Rules>,
    pub translator: Translator,
    pub coordinator: Coordinator,
    /// What the other servers' maps say, while the coordinator is away.
    pub heard_leaders: RwLock<Leaders>,
    pub store: surefoot_store::Client,
    pub facts: crate::facts::Handle,
    pub workers: Vec<Handle>,
    pub secrets: RwLock<Secrets>,
    pub failovers: Failovers,
    pub views: ViewServers,
    pub draining: AtomicBool,
    pub recent_servers: Mutex<Option<(Instant, Arc<[ServerStatus]>)>>,
    /// The date by the first worker, and when it said so.
    pub recent_date: Mutex<Option<(BootInstant, u64)>>,
    /// For calls to the other servers.
    pub http: reqwest::Client,
    /// Where batches of commands, events and facts are read, passed on and answered.
    pub for_batches: tokio::runtime::Handle,
}

impl Hub {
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
        if recent.as_ref().is_none_or(|(at, _)| at.elapsed() > Duration::from_millis(100)) {
            *recent = Some((Instant::now(), self.status().await?.servers.into()));
        }
        recent.as_ref().map(|(_, servers)| servers.clone())
    }

    /// The date for a new era: the median of the clocks of the servers that answer. An operator's
    /// word can come right after a start, before gossip has shown that this machine's is wrong.
    pub async fn median_unix_s(&self) -> u64 {
        let date_of = async |server: ServerId| {
            let call =
                self.call(Method::GET, server, DATE_PATH)?.timeout(Duration::from_millis(500));
            call.send().await.ok()?.json::<u64>().await.ok()
        };
        let members = self.coordinator.read(|map| Vec::from_iter(map.members.keys().copied()));
        let others = members.into_iter().filter(|it| *it != self.me.id).map(date_of);
        let mut dates = vec![crate::unix_ms()];
        let asked_at = BootInstant::now();
        dates.extend(join_all(others).await.into_iter().flatten());
        dates.sort_unstable();
        (dates[dates.len() / 2] + asked_at.elapsed().as_millis() as u64) / 1_000
    }

    /// The date for a new token: this machine's, unless the other servers have outvoted it.
    pub async fn unix_ms(&self) -> u64 {
        let mut recent = self.recent_date.lock().await;
        if recent.is_none_or(|(at, _)| at.elapsed() > Duration::from_secs(1))
            && let Some(report) = self.workers[0].report().await
        {
            *recent = Some((BootInstant::now(), report.unix_ms));
        }
        let agreed = recent.map(|(at, unix_ms)| unix_ms + at.elapsed().as_millis() as u64);
        // The agreed date wavers with the network's delay, and a later token must not seem older.
        let own = crate::unix_ms();
        agreed.filter(|agreed| agreed.abs_diff(own) > 1_000).unwrap_or(own)
    }

    /// Every worker's figures, unless one is stuck or has stopped.
    pub async fn reports(&self) -> Option<Vec<Report>> {
        join_all(self.workers.iter().map(Handle::report)).await.into_iter().collect()
    }

    pub fn drain(&self) {
        if !self.draining.swap(true, Relaxed) {
            tracing::info!("draining");
            self.workers.iter().for_each(|worker| worker.tell(Control::Drain));
        }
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
