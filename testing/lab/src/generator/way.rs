//! The way from the generators to the cluster: direct, through relays, or bundled on the spot.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use surefoot_relay::{Limits, Setup};
use surefoot_server::Secrets;
use surefoot_testbed::Testbed;

use super::transport::{self, Connect};
use super::{bundled, xdp};
use crate::cli::Route;
use crate::rig::{PlayerLinks, Relays};

/// How clients are connected, and what their tokens say.
pub struct Way {
    pub connect: Connect,
    /// Empty if they go direct.
    pub relays: Vec<SocketAddr>,
    pub by_shard: bool,
}

impl Way {
    /// Direct, over AF_XDP or memif.
    pub fn xdp(testbed: Arc<Testbed>, links: PlayerLinks) -> Way {
        let connect = Arc::new(move |lane| xdp::open(&testbed, links.clone(), lane));
        Way { connect, relays: Vec::new(), by_shard: false }
    }

    /// `workers` are any of the cluster's, and `started` the relays that `--relays` asked for.
    pub fn of(
        route: &Route,
        secrets: &Secrets,
        workers: Vec<SocketAddr>,
        started: &Relays,
    ) -> Result<Way> {
        let by_shard = route.by_shard;
        if route.bundled {
            let keys = secrets.relay_keys()?.context("--bundled needs the `relays` secret")?;
            let limits = Limits { players: Limits::MOST, ..Limits::default() };
            let setup = Setup { seeds: workers, keys, shape: route.shape()?, limits };
            let connect = Arc::new(move |_| bundled::open(setup.clone()));
            return Ok(Way { connect, relays: vec![bundled::ENDPOINT], by_shard });
        }
        let relays = started.pool.endpoints();
        if let Some(street) = started.street.clone() {
            return Ok(Way {
                connect: Arc::new(move |lane| xdp::to_relays(&street, lane)),
                relays,
                by_shard,
            });
        }
        let endpoint = *relays.first().or(workers.first()).context("no worker takes players")?;
        Ok(Way {
            connect: Arc::new(move |lane| transport::sockets(endpoint, lane)),
            relays,
            by_shard,
        })
    }
}
