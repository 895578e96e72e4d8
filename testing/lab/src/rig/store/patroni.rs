//! One machine of PostgreSQL, under patroni: a primary or one of its two synchronous standbys.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use surefoot_server::config::StoreConfig;

use crate::rig::process::Process;

/// No store takes longer to start, or to change its primary, than PostgreSQL under patroni may.
pub const READY_LIMIT: Duration = Duration::from_secs(90);

/// PostgreSQL refuses to run as root, so it gets a namespace in which we are `nobody`. The others
/// make sure that none of its processes, and none of its shared memory, outlives the lab.
const UNSHARE: &str =
    "--map-user=65534 --map-group=65534 --ipc --pid --mount-proc --fork --kill-child";

/// How readily patroni gives a primary up.
#[derive(Clone, Copy)]
pub enum Failover {
    /// After 6 s, to keep trials short. Patroni from version 3.2 on raises that to 20 s.
    Quick,
    /// As in `deploy/postgres/patroni.yml`, where a primary also outlasts a slow etcd.
    AsShipped,
}

pub struct Patroni {
    /// From 1.
    pub number: u8,
    /// Where the others reach it.
    pub host: IpAddr,
    pub listen: IpAddr,
    /// PostgreSQL's, and patroni's own.
    pub ports: (u16, u16),
    /// The URLs of etcd's members.
    pub etcd: Vec<String>,
    /// Of every user.
    pub password: String,
    pub failover: Failover,
}

impl Patroni {
    /// What a server is told of these machines.
    pub fn config(hosts: impl IntoIterator<Item = SocketAddr>) -> StoreConfig {
        let hosts: Vec<_> = hosts.into_iter().map(|it| it.to_string()).collect();
        let url = format!("postgres://surefoot@{}/surefoot?sslmode=disable", hosts.join(","));
        StoreConfig { url, ..StoreConfig::default() }
    }

    pub fn name(&self) -> String {
        format!("postgres-{}", self.number)
    }

    /// Writes its settings beside `data`.
    pub(super) fn command(&self, data: &Path, cores: &[usize]) -> Result<Command> {
        check_version()?;
        let (file, script) = (data.with_file_name("patroni.yml"), data.with_file_name("found.sh"));
        let role = format!("create role surefoot login password '{}'", self.password);
        let database = "create database surefoot owner surefoot";
        // No standby exists yet, so these commits must wait for none.
        let psql = "psql -X -v ON_ERROR_STOP=1 -c 'set synchronous_commit = local'";
        fs::write(&script, format!("#!/bin/sh\n{psql} -c \"{role}\" -c '{database}' \"$1\"\n"))?;
        fs::set_permissions(&script, fs::Permissions::from_mode(0o700))?;
        fs::write(&file, self.settings(data, &script).to_string())?;
        let mut command = Process::command("unshare", cores);
        command.args(UNSHARE.split(' ')).arg("patroni").arg(file);
        Ok(command)
    }

    /// `deploy/postgres/patroni.yml` is the same for production, and explains each setting.
    fn settings(&self, data: &Path, script: &Path) -> Value {
        let at = |ip, port| SocketAddr::new(ip, port).to_string();
        let etcd: Vec<_> = self.etcd.iter().map(|it| it.trim_start_matches("http://")).collect();
        let user = |name| json!({ "username": name, "password": self.password });
        let (ttl, loop_wait, retry_timeout, failsafe_mode) = match self.failover {
            Failover::Quick => (6, 1, 2, false),
            Failover::AsShipped => (20, 2, 5, true),
        };
        json!({
            "scope": "surefoot",
            "name": self.name(),
            "restapi": {
                "listen": at(self.listen, self.ports.1),
                "connect_address": at(self.host, self.ports.1),
            },
            "etcd3": { "hosts": etcd, "use_proxies": true },
            "watchdog": { "mode": "off" },
            "bootstrap": {
                "dcs": {
                    "ttl": ttl,
                    "loop_wait": loop_wait,
                    "retry_timeout": retry_timeout,
                    "failsafe_mode": failsafe_mode,
                    "synchronous_mode": true,
                    "synchronous_mode_strict": true,
                    "synchronous_node_count": 2,
                    "maximum_lag_on_failover": i64::MAX,
                    // Patroni ignores this limit among a member's own parameters.
                    "postgresql": { "use_pg_rewind": true, "parameters": { "max_connections": 400 } },
                },
                "initdb": ["data-checksums", "no-sync", { "locale": "C" }, { "encoding": "UTF8" }],
                "post_bootstrap": script,
            },
            "postgresql": {
                "listen": at(self.listen, self.ports.0),
                "connect_address": at(self.host, self.ports.0),
                "data_dir": data,
                "bin_dir": programs(),
                "pgpass": data.with_file_name("pgpass"),
                "authentication": { "superuser": user("postgres"), "replication": user("standby") },
                "pg_hba": ["host all all all scram-sha-256", "host replication all all scram-sha-256"],
                "basebackup": { "checkpoint": "fast" },
                "remove_data_directory_on_rewind_failure": true,
                "parameters": {
                    "unix_socket_directories": "",
                    "dynamic_shared_memory_type": "sysv",
                    "shared_buffers": "1GB",
                    "max_wal_size": "8GB",
                    "wal_sender_timeout": "5s",
                    "wal_receiver_timeout": "5s",
                    "wal_retrieve_retry_interval": "500ms",
                },
            },
        })
    }

    /// Whether this machine knows of a primary with two synchronous standbys.
    pub fn is_ready(&self) -> bool {
        self.members().is_ok_and(|members| members.matches("\"sync_standby\"").count() == 2)
    }

    /// The same as `patronictl failover --candidate`, unless there is a primary.
    pub(super) fn promote_unless_led(&self) -> Result<()> {
        if !self.members()?.contains("\"leader\"") {
            let order = http()?.post(self.url("failover"));
            let order = order.body(json!({ "candidate": self.name() }).to_string());
            // Patroni answers only when it is done, and the lab cannot wait for that.
            std::thread::spawn(move || order.timeout(READY_LIMIT).send());
        }
        Ok(())
    }

    /// As JSON, with each one's role.
    fn members(&self) -> Result<String> {
        Ok(http()?.get(self.url("cluster")).send()?.text()?)
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}/{path}", SocketAddr::new(self.host, self.ports.1))
    }

    pub fn superuser(&self) -> tokio_postgres::Config {
        let mut config = tokio_postgres::Config::new();
        config.host(self.host.to_string()).port(self.ports.0);
        config.user("postgres").password(&self.password).clone()
    }
}

/// With `etcd3`, patroni 3.0.2 lets a frozen primary take the lead back when it wakes.
fn check_version() -> Result<()> {
    let said = Command::new("patroni").arg("--version").output().map(|it| it.stdout);
    let said = String::from_utf8(said.unwrap_or_default())?;
    let version = Vec::<u32>::from_iter(said.split([' ', '.', '\n']).flat_map(str::parse));
    ensure!(
        version >= vec![3, 1, 2],
        "patroni 3.1.2 or later is needed: `cargo xtask install` gets it"
    );
    Ok(())
}

fn http() -> Result<reqwest::blocking::Client> {
    Ok(reqwest::blocking::Client::builder().no_proxy().timeout(Duration::from_secs(1)).build()?)
}

/// Debian keeps PostgreSQL's programs out of the path. Elsewhere, patroni looks there.
fn programs() -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let directories = versions.map(|version| version.path().join("bin"));
    directories.filter(|it| it.join("postgres").exists()).max().unwrap_or_default()
}
