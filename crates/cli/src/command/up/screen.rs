//! The live figures of `up`: a page that is redrawn on a terminal, and otherwise a line at a time.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::DEFAULT_DIR;
use super::children::{RESTART_AFTER, Server};
use crate::api::ClusterStatus;
use crate::command::{say, summary};

const REDRAW_EVERY: Duration = Duration::from_secs(1);
const CLEAR: &str = "\x1b[H\x1b[J";
const COUNTED: [&str; 3] =
    ["surefoot_inputs_total", "surefoot_replies_total", "surefoot_worker_cpu_seconds_total"];

pub struct Screen {
    dir: PathBuf,
    links: String,
    drawn_at: Option<Instant>,
    /// By process, so that a restart does not count backwards.
    totals: BTreeMap<u32, [f64; 3]>,
}

impl Screen {
    pub fn new(dir: &Path, site: SocketAddr, has_page: bool) -> Result<Screen> {
        let play = has_page.then(|| format!("Play:                  http://{site}/\n"));
        let play = play.unwrap_or_default();
        let links = format!("{play}Dashboard:             http://{site}/dashboard");
        say(&links)?;
        Ok(Screen { dir: dir.into(), links, drawn_at: None, totals: BTreeMap::new() })
    }

    pub fn show(&mut self, status: &ClusterStatus, servers: &[Server]) -> Result<()> {
        let elapsed = self.drawn_at.map_or(REDRAW_EVERY, |at| at.elapsed());
        if elapsed < REDRAW_EVERY {
            return Ok(());
        }
        self.drawn_at = Some(Instant::now());
        let [inputs, replies, cores] = self.growth(servers).map(|it| it / elapsed.as_secs_f64());
        let rates = format!("{inputs:.0} inputs/s, {replies:.0} replies/s, on {cores:.2} cores");
        if !std::io::stdout().is_terminal() {
            return say(&format!("{}; {rates}", summary::headline(status)));
        }
        say(&format!("{CLEAR}{}\n{rates}\n\n{}", summary::describe(status), self.hints(servers)))
    }

    fn growth(&mut self, servers: &[Server]) -> [f64; 3] {
        let mut growth = [0.0; 3];
        for server in servers {
            let Some(pid) = server.pid() else { continue };
            let Ok(metrics) = server.client.metrics() else { continue };
            let now = COUNTED.map(|name| metrics.sum(name, &[]));
            let before = self.totals.insert(pid, now).unwrap_or(now);
            growth = std::array::from_fn(|it| growth[it] + now[it] - before[it]);
        }
        growth
    }

    fn hints(&self, servers: &[Server]) -> String {
        let dir = self.dir.display();
        let flag =
            if self.dir == Path::new(DEFAULT_DIR) { "".into() } else { format!(" --dir {dir}") };
        let token = format!("A token for player 1:  {} token 1{flag}", program().display());
        let mut lines = vec![self.links.clone(), token];
        if let Some((id, pid)) = servers.iter().rev().find_map(|it| Some((it.id.0, it.pid()?))) {
            let back_s = RESTART_AFTER.as_secs();
            lines.push(format!(
                "Crash server {id}:        kill -9 {pid}   (it is back in {back_s} s)"
            ));
        }
        lines.push(format!("Logs are in {dir}. Ctrl-C stops the cluster and keeps the world."));
        lines.join("\n")
    }
}

/// This program as it was called, so that a hint works whether or not it is on the `PATH`.
fn program() -> PathBuf {
    std::env::args_os().next().unwrap_or("surefoot".into()).into()
}
