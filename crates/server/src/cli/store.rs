//! `surefoot store`: the store of offline players for a cluster on one machine.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use rustix::process::{Signal, set_parent_process_death_signal};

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
    /// Stop when the thread that started this process ends
    #[arg(long)]
    stop_with_parent: bool,
}

impl Store {
    pub fn run(self) -> Result<()> {
        if self.stop_with_parent {
            set_parent_process_death_signal(Some(Signal::KILL))?;
        }
        let listener =
            TcpListener::bind(self.bind).with_context(|| format!("cannot bind {}", self.bind))?;
        surefoot_store::remote::serve(&listener);
        Ok(())
    }
}
