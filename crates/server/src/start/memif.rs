//! Players' ports on a memif link. `docs/operate/memif.md` says how to run behind a data plane.

use std::net::{SocketAddr, SocketAddrV4};

use anyhow::{Context, Result, bail};
use surefoot_net::{Endpoint, MemifInterface, MemifOptions};

use crate::Secrets;
use crate::config::{Config, Io};

/// Fails if [`open`] would. Secrets that a running server takes must also do for its next start.
pub fn check(config: &Config, secrets: &Secrets) -> Result<()> {
    if config.io != Io::Memif {
        return Ok(());
    }
    let (options, first) = options(config, secrets)?;
    options.check((first, config.workers.into())).context("cannot use memif")
}

fn options(config: &Config, secrets: &Secrets) -> Result<(MemifOptions, SocketAddrV4)> {
    let (Some(memif), SocketAddr::V4(first)) = (&config.memif, config.players.bind) else {
        bail!("io = \"memif\" needs [memif] and an IPv4 players.bind");
    };
    let options = MemifOptions {
        socket: memif.socket.clone(),
        id: memif.id,
        secret: secrets.memif_password.clone().unwrap_or_default(),
        queues: memif.queues.unwrap_or(config.workers),
        buffer_bytes: memif.buffer_bytes,
        gateway: memif.gateway,
        mac: memif.mac()?,
    };
    Ok((options, first))
}

/// Returns at once. A server whose link is down can still follow, and its own players are carried.
pub fn open(config: &Config, secrets: &Secrets) -> Result<Vec<Box<dyn Endpoint>>> {
    let (options, first) = options(config, secrets)?;
    let log = |news: Result<(), &str>| match news {
        Ok(()) => tracing::info!("the memif link is up"),
        Err(why) => tracing::warn!("the memif link is down: {why}"),
    };
    let workers = config.workers.into();
    let interface =
        MemifInterface::open(options, (first, workers), log).context("cannot use memif")?;
    (0..workers).map(|worker| Ok(Box::new(interface.endpoint(worker)?) as _)).collect()
}
