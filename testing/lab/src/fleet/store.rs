//! One machine's part of the store. It shares no machine with a server, so no fault of one reaches it.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use surefoot_net::thread::allowed_cores;
use surefoot_server::Secrets;
use surefoot_server::config::StoreConfig;

use super::etcd;
use super::stage::Stage;
use crate::cli::StoreKind;
use crate::rig;
use crate::rig::store::{EMBEDDED_PORT, Failover, Machine, Patroni, Watch};
use crate::wait;

/// PostgreSQL's and patroni's. They are not the usual ones, which a package's own server may hold.
const PORTS: (u16, u16) = (5441, 8441);
/// A kill comes this early, so that no generator takes the primary's last commit for its return.
const KILL_LEAD: Duration = Duration::from_millis(50);

/// What the servers are told.
pub fn config(stage: &Stage) -> StoreConfig {
    let hosts = stage.addresses_of(&stage.roles.postgres).into_iter();
    match stage.run.keys.store {
        StoreKind::Embedded => StoreConfig::embedded((stage.addresses[&0], EMBEDDED_PORT).into()),
        StoreKind::Postgres => Patroni::config(hosts.map(|host| SocketAddr::new(host, PORTS.0))),
    }
}

/// Starts this machine's part, if it has one: PostgreSQL on machines of its own, or
/// `surefoot store` on the first machine.
pub fn start(stage: &Stage, secrets: &Secrets) -> Result<Option<Machine>> {
    let (cores, listen) = (allowed_cores()?, Ipv4Addr::UNSPECIFIED.into());
    match (stage.run.keys.store, stage.place_among(&stage.roles.postgres)) {
        (StoreKind::Embedded, _) if stage.options.index == 0 => {
            secrets.write(&stage.workspace.root().join("secrets.toml"))?;
            let bind = SocketAddr::new(listen, EMBEDDED_PORT);
            Machine::embedded(&rig::program(None)?, bind, &cores, stage.workspace).map(Some)
        }
        (StoreKind::Postgres, Some(place)) => {
            let member = member(stage, place, secrets)?;
            let mut machine = Machine::patroni(&member, &cores, stage.workspace)?;
            machine.until(|| member.is_ready()).map(|()| Some(machine))
        }
        _ => Ok(None),
    }
}

fn member(stage: &Stage, place: usize, secrets: &Secrets) -> Result<Patroni> {
    let members = stage.addresses_of(&stage.roles.etcd);
    Ok(Patroni {
        number: place as u8 + 1,
        host: stage.addresses[&stage.roles.postgres[place]],
        listen: Ipv4Addr::UNSPECIFIED.into(),
        ports: PORTS,
        failover: Failover::AsShipped,
        etcd: members.into_iter().map(etcd::client_url).collect(),
        password: secrets.store_password.clone().context("there is no password")?,
    })
}

/// Looks at PostgreSQL, if a fault will hit it.
pub fn watch(stage: &Stage, secrets: &Secrets) -> Result<Option<Watch>> {
    let scenario = &stage.run.scenario;
    let login = |place| Ok(member(stage, place, secrets)?.superuser());
    let watch =
        || Watch::postgres((0..stage.roles.postgres.len()).map(login).collect::<Result<_>>()?);
    scenario.faults.iter().any(|fault| scenario.hits_store(fault)).then(watch).transpose()
}

/// Kills this machine's PostgreSQL for good, if it is the primary when a fault is due.
pub fn play(stage: &Stage, machine: &mut Machine, secrets: &Secrets, start: Instant) -> Result<()> {
    let (scenario, Some(watch)) = (&stage.run.scenario, watch(stage, secrets)?) else {
        return Ok(());
    };
    for fault in scenario.faults.iter().filter(|fault| scenario.hits_store(fault)) {
        wait::until_instant(start + fault.at().saturating_sub(KILL_LEAD))?;
        let primary = watch.primary().context("PostgreSQL has no primary to kill")?;
        if stage.roles.postgres[primary] == stage.options.index {
            machine.bury();
        }
    }
    Ok(())
}
