//! Players' ports on a memif link. `docs/operate/memif.md` says how to run behind a data plane.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use surefoot_net::{Endpoint, MemifInterface, MemifOptions};

use crate::config::Config;

/// Returns at once. A server whose link is down can still follow, and its own players are carried.
pub fn open(config: &Config, secret: Option<&str>) -> Result<Vec<Box<dyn Endpoint>>> {
    let (Some(memif), SocketAddr::V4(first)) = (&config.memif, config.players.bind) else {
        bail!("io = \"memif\" needs [memif] and an IPv4 players.bind");
    };
    let options = MemifOptions {
        socket: memif.socket.clone(),
        id: memif.id,
        secret: secret.unwrap_or_default().into(),
        queues: memif.queues.unwrap_or(config.workers),
        buffer_bytes: memif.buffer_bytes,
        gateway: memif.gateway,
        mac: memif.mac()?,
    };
    let log = |news: Result<(), &str>| match news {
        Ok(()) => tracing::info!("the memif link is up"),
        Err(why) => tracing::warn!("the memif link is down: {why}"),
    };
    let workers = config.workers.into();
    let interface =
        MemifInterface::open(options, (first, workers), log).context("cannot use memif")?;
    (0..workers).map(|worker| Ok(Box::new(interface.endpoint(worker)?) as _)).collect()
}
