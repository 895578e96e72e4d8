//! `surefoot store`: the store of offline players for a cluster on one machine.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use surefoot_server::process::{self, start_logging};
use surefoot_service::{Reloaded, signals};
use surefoot_store::embedded::Server;

use crate::Secrets;
use crate::config::Log;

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
    #[command(flatten)]
    parent: process::Parent,
}

impl Store {
    pub fn run(self) -> Result<()> {
        // Whatever it has confirmed is on its disk, so it has nothing to do before it ends.
        signals::exit_with(0);
        self.parent.watch()?;
        let _logging = start_logging(&Log { filter: self.log_filter, json: false })?;
        let secrets = Secrets::load_any(self.secrets.as_deref())?;
        let server = Server::open(&self.data, &secrets.peers)?;
        let listener =
            TcpListener::bind(self.bind).with_context(|| format!("cannot bind {}", self.bind))?;
        tracing::info!(address = %self.bind, "serving one copy, which is not for production");
        let (load, follower) = (move || Secrets::load_any(self.secrets.as_deref()), server.clone());
        let apply = move |fresh: &Secrets| follower.set_secrets(&fresh.peers);
        let _secrets = Reloaded::applying("secrets", secrets, load, apply)?;
        server.serve(listener)
    }
}
