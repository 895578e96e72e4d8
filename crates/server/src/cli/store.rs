//! `surefoot store`: the store of offline players for a cluster on one machine.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use rustix::process::{Signal, set_parent_process_death_signal};
use surefoot_store::embedded::Server;

use crate::Secrets;
use crate::config::Log;
use crate::serve::REREAD_SECRETS_EVERY;
use crate::serve::process::start_logging;

#[derive(Args)]
pub struct Store {
    /// Where to listen. Servers are told `store.url = "surefoot://ADDRESS"`
    #[arg(long, value_name = "ADDRESS")]
    bind: SocketAddr,
    /// The directory of its one file
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The servers' file of secrets
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// What to log. `debug` names each connection that is refused
    #[arg(long, default_value = "info", value_name = "FILTER")]
    log_filter: String,
    /// Stop when the thread that started this process ends
    #[arg(long)]
    stop_with_parent: bool,
}

impl Store {
    pub fn run(self) -> Result<()> {
        if self.stop_with_parent {
            // Whatever it has confirmed is on its disk, so it has nothing to do before it ends.
            set_parent_process_death_signal(Some(Signal::TERM))?;
        }
        let _logging = start_logging(&Log { filter: self.log_filter, json: false })?;
        let secrets = Secrets::load_any(self.secrets.as_deref())?;
        let server = Server::open(&self.data, &secrets.peers)?;
        let listener =
            TcpListener::bind(self.bind).with_context(|| format!("cannot bind {}", self.bind))?;
        tracing::info!(address = %self.bind, "serving one copy, which is not for production");
        let follower = server.clone();
        std::thread::spawn(move || follow_secrets(&follower, self.secrets.as_deref()));
        server.serve(listener)
    }
}

/// A file that does not read leaves the old secrets in force.
fn follow_secrets(server: &Server, file: Option<&Path>) {
    let mut failing = false;
    loop {
        std::thread::sleep(REREAD_SECRETS_EVERY);
        let outcome = Secrets::load_any(file).and_then(|it| server.set_secrets(&it.peers));
        if let (Err(error), false) = (&outcome, failing) {
            tracing::error!("keeping the old secrets: {error:#}");
        }
        failing = outcome.is_err();
    }
}
