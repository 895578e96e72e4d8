//! The cluster as `patch` sees it: the coordinator's map, and what each server says of itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_ok};
use reqwest::{Method, RequestBuilder, StatusCode};
use surefoot_coordinator::{ClusterRecord, Coordinator};
use surefoot_node::map::{Member, Peer, ReplicaSet, ServerId};
use surefoot_server::http::patch::{NO_COORDINATOR, PROGRESS_PATH, Progress, REHEARSAL_PATH};
use surefoot_server::process;
use surefoot_server::process::staging::{NoCoordinator, REHEARSED_WITHIN};
use surefoot_service::signals::Stop;
use tokio::runtime::Runtime;

use crate::api::Problem;
use crate::{AdminClient, Config, Secrets};

/// A dead machine closes no connection, and players are waiting.
const ANSWER_WITHIN: Duration = Duration::from_millis(700);
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Fleet<'a> {
    pub config: &'a Config,
    pub secrets: &'a Secrets,
    pub coordinator: Coordinator,
    /// Of a command that must not simply end at a signal.
    stop: Option<&'a Stop>,
    runtime: Runtime,
    http: reqwest::Client,
}

/// What one round of questions has found.
pub struct Round {
    pub answers: BTreeMap<ServerId, Progress>,
    /// Why each other member has not answered.
    pub silent: BTreeMap<ServerId, String>,
    /// Of the shards that have a leader and no claim.
    replica_sets: Vec<ReplicaSet>,
    leaders: BTreeSet<ServerId>,
}

impl<'a> Fleet<'a> {
    pub fn connect(
        config: &'a Config,
        secrets: &'a Secrets,
        stop: Option<&'a Stop>,
    ) -> Result<Self> {
        let coordinator =
            Coordinator::connect(&config.coordinator, secrets.etcd_password.as_deref())?;
        let http = surefoot_api::protocol::client(config.tls.as_ref().map(|it| &*it.ca))
            .context("bad tls.ca")?;
        let http = http.timeout(ANSWER_WITHIN).build()?;
        Ok(Fleet { config, secrets, coordinator, stop, runtime: process::runtime()?, http })
    }

    /// Every wait asks this.
    pub fn check_not_stopped(&self) -> Result<()> {
        ensure!(!self.stop.is_some_and(Stop::is_requested), "it was told to stop");
        Ok(())
    }

    /// Gives the first success, or the last failure once `limit` has passed.
    pub fn retry<T>(&self, limit: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let began = Instant::now();
        loop {
            match attempt() {
                Err(_) if began.elapsed() < limit => self.check_not_stopped()?,
                outcome => return outcome,
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }

    pub fn record(&self) -> Result<ClusterRecord> {
        self.coordinator.cluster_record().context("the coordinator holds no cluster")
    }

    pub fn members(&self) -> Vec<Member> {
        self.coordinator
            .read(|map| map.members.values().filter(|it| it.is_expected()).cloned().collect())
    }

    pub fn client_of(&self, member: &Member) -> Result<AdminClient> {
        let ca = self.config.tls.as_ref().map(|it| &*it.ca);
        Ok(AdminClient::connect([member.admin.to_string()], &self.secrets.admin[0], ca)?)
    }

    pub fn ask_all(&self) -> Round {
        let members = self.members();
        let outcomes = self.runtime.block_on(join_all(members.iter().map(|it| self.ask(it))));
        let (mut answers, mut silent) = (BTreeMap::new(), BTreeMap::new());
        for (member, outcome) in members.iter().zip(outcomes) {
            match outcome {
                Ok(progress) => drop(answers.insert(progress.server, progress)),
                Err(why) => drop(silent.insert(member.id, format!("{why:#}"))),
            }
        }
        let replica_sets = self.coordinator.read(|map| {
            let unclaimed = map.placements.values().filter(|(_, it)| it.claim.is_none());
            unclaimed.filter_map(|(_, it)| it.active.clone()).collect()
        });
        let leaders = self.coordinator.read(|map| {
            map.placements.keys().filter_map(|it| Some(map.leader(*it)?.worker.server)).collect()
        });
        Round { answers, silent, replica_sets, leaders }
    }

    /// Whether the game that runs has facts. It fails unless some server then believes the store's.
    pub fn has_facts(&self) -> Result<bool> {
        let ask = async |member: &Member| {
            let response = self.request(Method::GET, member, "/v1/facts/any")?.send().await?;
            match response.status() {
                StatusCode::OK | StatusCode::NOT_FOUND => Ok(true),
                StatusCode::BAD_REQUEST => Ok(false),
                _ => bail!(response.json::<Problem>().await?.error),
            }
        };
        let members = self.members();
        ensure!(!members.is_empty(), "the cluster has no server");
        let first = self.runtime.block_on(select_ok(members.iter().map(|it| Box::pin(ask(it)))));
        Ok(first.context("no server gives the facts")?.0)
    }

    /// Whether the staged `release` could start on each of these servers. `false` if that has died.
    pub fn rehearse(&self, release: &str, servers: &[Member]) -> Vec<Result<bool>> {
        let ask = async |member: &Member| {
            let request = self.request(Method::POST, member, REHEARSAL_PATH)?;
            let request =
                request.body(release.to_owned()).timeout(REHEARSED_WITHIN + ANSWER_WITHIN);
            let response = match request.send().await {
                Ok(response) => response,
                Err(_) if self.ask(member).await.is_err() => return Ok(false),
                Err(why) => bail!(why),
            };
            match response.status() {
                NO_COORDINATOR => bail!(NoCoordinator(response.json::<Problem>().await?.error)),
                _ => match response.error_for_status()?.json::<Option<String>>().await? {
                    Some(why) => bail!(why),
                    None => Ok(true),
                },
            }
        };
        self.runtime.block_on(join_all(servers.iter().map(ask)))
    }

    /// The members whose answers in a `round` are as `wanted`.
    pub fn members_in(&self, round: &Round, wanted: impl Fn(&Progress) -> bool) -> Vec<Member> {
        let is_wanted = |it: &Member| round.answers.get(&it.id).is_some_and(&wanted);
        self.members().into_iter().filter(is_wanted).collect()
    }

    /// A client of all the servers that answer now. It begins with leaders, since others may be cut off.
    pub fn client(&self) -> Result<AdminClient> {
        let round = self.ask_all();
        let mut up = self.members_in(&round, |_| true);
        up.sort_by_key(|it| !round.leads(it.id));
        let client = self.client_of(up.first().context("no server answers")?)?;
        Ok(client.with_servers(&Vec::from_iter(up.iter().map(|it| it.admin))))
    }

    fn request(&self, method: Method, member: &Member, path: &str) -> Result<RequestBuilder> {
        let scheme = if self.config.tls.is_some() { "https" } else { "http" };
        let request = self.http.request(method, format!("{scheme}://{}{path}", member.admin));
        // A patch asks servers on both sides of its switch, so it names only their cluster.
        let request = request.header(surefoot_api::protocol::CLUSTER, self.record()?.cluster.id);
        Ok(request.bearer_auth(self.secrets.admin[0].reveal()))
    }

    async fn ask(&self, member: &Member) -> Result<Progress> {
        let response = self.request(Method::POST, member, PROGRESS_PATH)?.send().await?;
        let progress: Progress = response.error_for_status()?.json().await?;
        ensure!(
            progress.lists_residents,
            "its release is too old: upgrade it to release 0.7 first"
        );
        Ok(progress)
    }
}

impl Round {
    /// What the very process that is `peer` has said.
    fn word_of(&self, peer: Peer) -> Option<&Progress> {
        self.answers.get(&peer.worker.server).filter(|it| it.incarnation == peer.incarnation)
    }

    /// Whether the coordinator has this server lead any shard.
    pub fn leads(&self, server: ServerId) -> bool {
        self.leaders.contains(&server)
    }

    /// A server that lacks the coordinator and leads nothing misses a switch, like one that is down.
    pub fn takes_part(&self, server: ServerId) -> bool {
        let answer = self.answers.get(&server);
        answer.is_some_and(|it| it.vouched_record.is_some() || self.leads(server))
    }

    /// How many shards are led by a process that started after so many patches.
    pub fn served(&self, patches: u32) -> usize {
        let leaders = self.replica_sets.iter().filter_map(|set| self.word_of(set.leader));
        leaders.filter(|it| it.patches == patches).count()
    }

    /// How many shards have every replica settled. The new build then finds a recovery quorum,
    /// whichever server fails to seal its disk.
    pub fn settled(&self) -> usize {
        let is_settled = |peer| self.word_of(peer).is_some_and(|it| it.is_settled);
        self.replica_sets.iter().filter(|set| set.members().all(is_settled)).count()
    }

    /// A server that holds a replica, and could not hear that the world closes.
    pub fn without_coordinator(&self) -> Option<ServerId> {
        let replicas = self.replica_sets.iter().flat_map(|set| set.members());
        replicas
            .filter_map(|it| self.word_of(it))
            .find(|it| it.vouched_record.is_none())
            .map(|it| it.server)
    }

    /// Whether a server is sure of a coordinator that has this very record.
    pub fn vouches_for(&self, record: &ClusterRecord) -> bool {
        self.answers.values().any(|it| it.vouched_record == Some(record.version))
    }
}
