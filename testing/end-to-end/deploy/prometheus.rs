//! A real Prometheus, with the shipped settings and rules but for its targets and its pace.

use std::fs::{self, File};
use std::process::Command;

use reqwest::Url;
use serde_json::{Value, json};

use crate::pods::{Pods, Process, address};
use crate::{deploy, get, list, parse};

const HOST: u8 = 190;

pub struct Prometheus {
    address: String,
    _process: Process,
}

impl Prometheus {
    pub fn watching(pods: &Pods) -> Prometheus {
        let mut config = parse("prometheus/prometheus.yml");
        config["global"] = json!({ "scrape_interval": "1s", "evaluation_interval": "1s" });
        config["rule_files"] = json!([deploy("prometheus/alerts.yml")]);
        let servers: Vec<_> = pods.servers.iter().map(|pod| &pod.admin).collect();
        for (job, targets) in
            [servers, vec![&pods.relay.admin], vec![&pods.view.admin]].into_iter().enumerate()
        {
            config["scrape_configs"][job]["static_configs"][0]["targets"] = json!(targets);
        }
        fs::write(pods.file("prometheus.yml"), config.to_string()).unwrap();
        let address = format!("{}:9190", address(HOST));
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
        command.args(["--web.listen-address", &address]).current_dir(pods.file(""));
        let child = command.stderr(File::create(pods.file("prometheus.log")).unwrap()).spawn();
        Prometheus { address, _process: Process(child.unwrap()) }
    }

    /// Whether a query gives any series.
    pub fn finds(&self, query: &str) -> bool {
        let url = format!("http://{}/api/v1/query", self.address);
        get(Url::parse_with_params(&url, [("query", query)]).unwrap().as_str()).is_some_and(
            |body| {
                list(&serde_json::from_str::<Value>(&body).unwrap()["data"]["result"]).count() > 0
            },
        )
    }
}

/// Each metric that an expression names, with its labels.
pub fn selectors(expression: &str) -> impl Iterator<Item = &str> {
    let starts = expression.match_indices("surefoot_").chain(expression.match_indices("up{"));
    starts.map(|(start, _)| {
        let rest = &expression[start..];
        let name = rest.find(|it: char| !it.is_alphanumeric() && it != '_').unwrap_or(rest.len());
        let has_labels = rest[name..].starts_with('{');
        &rest[..if has_labels { rest.find('}').unwrap() + 1 } else { name }]
    })
}
