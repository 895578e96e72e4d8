//! The cluster as `patch` sees it: the coordinator's map, and what each server says of itself.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_ok};
use reqwest::{Method, Response, StatusCode};
use surefoot_coordinator::{ClusterRecord, Coordinator};
use surefoot_node::map::{Member, Peer, ReplicaSet, ServerId};
use tokio::runtime::Runtime;

use crate::api::Problem;
use crate::http::patch::{PROGRESS_PATH, Progress};
use crate::serve::process;
use crate::{AdminClient, Config, Secrets, http, origin};

/// A dead machine closes no connection, and players are waiting.
const ANSWER_WITHIN: Duration = Duration::from_millis(700);

pub struct Fleet<'a> {
    pub config: &'a Config,
    pub secrets: &'a Secrets,
    pub coordinator: Coordinator,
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
}

impl<'a> Fleet<'a> {
    pub fn connect(config: &'a Config, secrets: &'a Secrets) -> Result<Self> {
        let coordinator =
            Coordinator::connect(&config.coordinator, secrets.etcd_password.as_deref())?;
        let http = http::client(config.tls.as_ref().map(|it| &*it.ca)).context("bad tls.ca")?;
        let http = http.timeout(ANSWER_WITHIN).build()?;
        Ok(Fleet { config, secrets, coordinator, runtime: process::runtime()?, http })
    }

    pub fn record(&self) -> Result<ClusterRecord> {
        self.coordinator.cluster_record().context("the coordinator holds no cluster")
    }

    pub fn members(&self) -> Vec<Member> {
        self.coordinator.read(|map| map.members.values().cloned().collect())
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
        Round { answers, silent, replica_sets }
    }

    /// Whether the game that runs has facts. It fails unless some server then believes the store's.
    pub fn has_facts(&self) -> Result<bool> {
        let ask = async |member: &Member| {
            let response = self.call(Method::GET, member, "/v1/facts/any").await?;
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

    async fn call(&self, method: Method, member: &Member, path: &str) -> Result<Response> {
        let scheme = if self.config.tls.is_some() { "https" } else { "http" };
        let request = self.http.request(method, format!("{scheme}://{}{path}", member.admin));
        // A patch asks servers on both sides of its switch, so it names only their cluster.
        let request = request.header(origin::CLUSTER, self.record()?.cluster.id);
        Ok(request.bearer_auth(self.secrets.admin[0].reveal()).send().await?)
    }

    async fn ask(&self, member: &Member) -> Result<Progress> {
        let response = self.call(Method::POST, member, PROGRESS_PATH).await?;
        Ok(response.error_for_status()?.json().await?)
    }
}

impl Round {
    /// What the very process that is `peer` has said.
    fn word_of(&self, peer: Peer) -> Option<&Progress> {
        self.answers.get(&peer.worker.server).filter(|it| it.incarnation == peer.incarnation)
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

    /// Whether a server is sure of a coordinator that has this very record.
    pub fn vouches_for(&self, record: &ClusterRecord) -> bool {
        self.answers.values().any(|it| it.vouched_record == Some(record.version))
    }
}
