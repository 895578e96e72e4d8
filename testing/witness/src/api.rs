//! The cluster's HTTP API, as `docs/openapi.json` describes it.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use reqwest::blocking::Client;
use serde_json::Value;

use crate::record::{MS, now_us, sleep_until};

/// Asks one server for as long as it answers, and then the next.
pub struct Api {
    http: Client,
    servers: Vec<String>,
    token: String,
    failures: AtomicUsize,
}

impl Api {
    pub fn new(servers: Vec<String>, secrets: &Path) -> Result<Api> {
        let text = std::fs::read_to_string(secrets).context("cannot read the secrets")?;
        let secrets: toml::Table = text.parse().ok().context("the secrets are not TOML")?;
        let token = secrets.get("admin").and_then(|admin| admin.get(0)?.as_str());
        let token = token.context("the secrets have no `admin`")?.to_owned();
        let http = Client::builder().no_proxy().build()?;
        Ok(Api { http, servers, token, failures: AtomicUsize::new(0) })
    }

    /// One try: a POST if there is a body. It is short, so that some are given up half done.
    pub fn ask(&self, path: &str, body: Option<&Value>) -> Result<Value> {
        let failures = self.failures.load(Ordering::Relaxed);
        let url = format!("http://{}/v1/{path}", self.servers[failures % self.servers.len()]);
        let request = match body {
            None => self.http.get(url),
            Some(body) => {
                let post = self.http.post(url).header("content-type", "application/json");
                // The deadline is far off, so that only its key keeps a late copy from acting again.
                let not_after = (UNIX_EPOCH.elapsed()?.as_secs() + 600) * 100;
                post.header("surefoot-not-after", not_after).body(body.to_string())
            }
        };
        let answer = request.bearer_auth(&self.token).timeout(Duration::from_millis(600)).send();
        let text = answer.and_then(|answer| answer.error_for_status()?.text());
        if text.is_err() {
            self.failures.fetch_max(failures + 1, Ordering::Relaxed);
        }
        Ok(serde_json::from_str(&text?)?)
    }

    /// Tries until there is an answer, or `until_us` has passed.
    pub fn insist(&self, path: &str, body: Option<&Value>, until_us: u64) -> Result<Value> {
        loop {
            match self.ask(path, body) {
                Err(_) if now_us() < until_us => sleep_until(now_us() + 30 * MS),
                answer => return answer.with_context(|| format!("asking for {path}")),
            }
        }
    }
}

/// A number, which the API writes as text if it may be large.
pub fn number(value: &Value) -> Option<u64> {
    value.as_u64().or_else(|| value.as_str()?.parse().ok())
}

pub fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub fn is_protected(status: &Value) -> bool {
    let shards = items(&status["shards"]);
    !shards.is_empty() && shards.iter().all(|shard| shard["health"]["is"] == "protected")
}
