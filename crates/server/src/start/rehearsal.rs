//! The rest of a start that is only [rehearsed](crate::process::staging::Staging::rehearse).
//!
//! Whatever fails at a patch's switch ends every server at once. So this tries all that a start does before
//! it registers, short of taking the ports and the disks, which the running server has.

use std::net::{SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result, ensure};
use surefoot_coordinator::Coordinator;
use surefoot_node::map::Member;

use super::devices;
use crate::config::{Config, Io, Listen};
use crate::process::staging::{NoCoordinator, Release};
use crate::{founding, http};

pub fn finish(
    config: &Config,
    (coordinator, store): (Result<Coordinator>, &surefoot_store::Client),
    ours: &Release,
    expected: &str,
) -> Result<()> {
    let mut running = None;
    if let Ok(coordinator) = &coordinator {
        let record = coordinator.cluster_record().context("its coordinator holds no cluster")?;
        founding::check_constants(config, &record.cluster)?;
        // A server starts without its store, but not with another.
        if let Ok(found) = store.describe() {
            founding::check_commits(store)?;
            founding::check_owner(coordinator, config.id, found, &record.cluster)?;
        }
        devices::check_disks(config, &record.as_founded())?;
        running = coordinator.read(|map| map.members.get(&config.id).cloned());
    }
    ensure!(ours.name() == expected, "the staged files are damaged: run `stage` again");
    http::identity(config)?;
    surefoot_api::protocol::client(config.tls.as_ref().map(|tls| &*tls.ca))
        .context("bad tls.ca")
        .map(drop)?;
    devices::rehearse(config)?;
    try_ports(config, running.as_ref())?;
    // This comes last, since `patch` may excuse it.
    coordinator.map(drop).map_err(|why| NoCoordinator(format!("{why:#}")).into())
}

/// Of a port that the `running` server may have, only the address can be tried.
fn try_ports(config: &Config, running: Option<&Member>) -> Result<()> {
    let is_held = |port| {
        running.is_none_or(|it| {
            let workers = it.workers.iter().flat_map(|it| [it.players, it.peers]);
            workers.chain([it.admin]).any(|it| it.port() == port)
        })
    };
    let address = |it: Listen| match is_held(it.bind.port()) || is_held(it.advertised().port()) {
        true => SocketAddr::new(it.bind.ip(), 0),
        false => it.bind,
    };
    let failure = |key, it: Listen| format!("cannot listen on {}, which is {key}.bind", it.bind);
    TcpListener::bind(address(config.admin)).with_context(|| failure("admin", config.admin))?;
    let players = (config.io != Io::Memif).then_some(("players", config.players));
    for (key, first) in players.into_iter().chain([("peers", config.peers)]) {
        for it in (0..config.workers).map(|index| first.nth(index)) {
            UdpSocket::bind(address(it)).with_context(|| failure(key, it))?;
        }
    }
    Ok(())
}
