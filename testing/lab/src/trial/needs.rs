//! What a scenario needs of the machine and the cluster, settled before anything starts.

use anyhow::{Result, ensure};
use surefoot_load::Scenario;
use surefoot_load::scenario::{Action, Target};
use surefoot_net::thread::allowed_cores;

use super::{degrade, throttle};
use crate::cli::{self, Coordinator, Io, StoreKind};
use crate::cores::{Cores, Demand};
use crate::rig::{self, Blueprint, Direction, Filter, Medium, Relays, Sandbox, WallClock};

/// A rig that can play the scenario.
pub struct Needs {
    pub blueprint: Blueprint,
    /// Whether packets can be filtered.
    pub can_filter: bool,
    /// Where the rig falls short of separate machines.
    pub notes: Vec<String>,
}

impl Needs {
    /// Fails, saying what is missing, if the scenario cannot be played here.
    pub fn of(
        scenario: &Scenario,
        play: &cli::Play,
        options: &cli::Cluster,
        sandbox: &Sandbox,
    ) -> Result<Needs> {
        let count = |action| scenario.faults.iter().filter(|it| it.action == action).count();
        let has = |action| count(action) > 0;
        let aims_at = |target| scenario.faults.iter().any(|it| it.target == target);
        check_fleet(&options.fleet)?;
        Relays::check(&options.fleet.route, scenario)?;
        rig::check_views(play.view_servers(), scenario)?;
        ensure!(
            play.view_servers() == 0 || options.fleet.io == Io::Sockets,
            "--views needs --io sockets"
        );

        check_zones(scenario, options)?;
        let needs_etcd =
            aims_at(Target::Coordinator) || aims_at(Target::Zone) || has(Action::CoordinatorOutage);
        let has_patroni = options.store == StoreKind::Postgres;
        let fitting =
            if needs_etcd || has_patroni { Coordinator::Etcd } else { Coordinator::Embedded };
        let coordinator = options.coordinator.unwrap_or(fitting);
        let is_embedded = coordinator == Coordinator::Embedded;
        let lacks_etcd = needs_etcd && is_embedded;
        ensure!(!lacks_etcd, "a fault in the coordinator needs --coordinator etcd");

        let filter = sandbox.require_private("a partition").and_then(|()| Filter::probe());
        let can_filter = filter.is_ok();
        if has(Action::Partition) {
            filter?;
        }
        let shaped = shaped_links(scenario, options, sandbox)?;
        let medium = match (has(Action::DiskStall), has(Action::DiskFull)) {
            (true, _) => Medium::Image,
            (false, true) => Medium::Memory,
            (false, false) => Medium::Directory,
        };
        if medium != Medium::Directory {
            sandbox.require_private("a fault in a disk")?;
        }

        let offered = scenario.sizes(play.sessions).iter().sum();
        let demand = options.fleet.demand(count(Action::Add), offered);
        let demand = Demand {
            views: play.view_servers().into(),
            view_cores: rig::view_cores(play, scenario),
            ..demand
        };
        let cores = Cores::divide(&allowed_cores()?, demand);
        let caveats = [
            (options.fleet.io == Io::Memif, "memif is shared memory, and no network card"),
            (!cores.separate, "servers and generators shared their cores"),
            (
                !can_filter && has(Action::Kill),
                "with no packet filter, a kill was a freeze for good",
            ),
            (
                is_embedded && has(Action::Partition),
                "no partition cuts the embedded coordinator off",
            ),
            (options.zones.is_some() && !has_patroni, "the embedded store was in no zone"),
            (
                options.zones.is_some() && has(Action::Partition) && !aims_at(Target::Zone),
                "in zones, a server that is partitioned alone still reaches etcd and the store",
            ),
            (medium == Medium::Memory, "the disks were in memory, so that one could be filled"),
        ];
        let notes = caveats.iter().filter(|(applies, _)| *applies).map(|it| it.1.into()).collect();
        let clock_library = has(Action::ClockStep).then(WallClock::library).transpose()?;
        let world = play.world.as_deref().map(std::path::absolute).transpose()?;
        let options = suited_to(scenario, options.clone())?;
        let blueprint =
            Blueprint { options, coordinator, cores, medium, clock_library, shaped, world };
        Ok(Needs { blueprint, can_filter, notes })
    }
}

fn suited_to(scenario: &Scenario, mut options: cli::Cluster) -> Result<cli::Cluster> {
    if scenario.has_poison() && options.server_program.is_none() {
        let mut buggy = rig::program(None)?.into_os_string();
        buggy.push("-buggy");
        options.server_program = Some(buggy.into());
    }
    let (wait_us, mut nap_us) = (&mut options.fleet.route.bundle_wait_us, 0);
    throttle::fix_pace(scenario, wait_us, throttle::BUNDLE_WAIT_US);
    throttle::fix_pace(scenario, &mut nap_us, throttle::NAP_US);
    options.set.splice(..0, (nap_us > 0).then(|| format!("gather_us={nap_us}")));
    Ok(options)
}

fn check_fleet(fleet: &cli::Fleet) -> Result<()> {
    ensure!(fleet.servers >= 2, "a state is saved on two servers: raise --servers");
    ensure!(fleet.route.relay_io != Io::Memif, "a relay has no memif: use --relay-io xdp");
    fleet.most_workers().map(drop)
}

fn check_zones(scenario: &Scenario, options: &cli::Cluster) -> Result<()> {
    let (faults, fleet) = (|| scenario.faults.iter(), &options.fleet);
    let has_sockets = fleet.io == Io::Sockets && fleet.route.relay_io == Io::Sockets;
    ensure!(has_sockets || faults().all(|it| it.loss.is_none()), "a fault's `loss` needs sockets");
    if options.zones.is_none() {
        ensure!(faults().all(|it| it.target != Target::Zone), "a fault in a zone needs --zones");
        return Ok(());
    }
    let servers =
        usize::from(fleet.servers) + faults().filter(|it| it.action == Action::Add).count();
    let most = Sandbox::MOST_IN_ZONES;
    ensure!(servers <= most.into(), "--zones takes {most} servers at most");
    ensure!(has_sockets, "--zones needs sockets");
    let shapes = |it| Direction::BOTH.into_iter().any(|way| degrade::shapes(it, way));
    ensure!(!faults().any(shapes), "--zones cannot throttle a network, or give it `jitter`");
    Ok(())
}

/// The directions in which the scenario throttles links or holds them up. Fails if that cannot be done here.
fn shaped_links(
    scenario: &Scenario,
    options: &cli::Cluster,
    sandbox: &Sandbox,
) -> Result<Vec<Direction>> {
    let is_shaped = |way: &Direction| scenario.faults.iter().any(|it| degrade::shapes(it, *way));
    let shaped: Vec<_> = Direction::BOTH.into_iter().filter(is_shaped).collect();
    if !shaped.is_empty() {
        sandbox.require_private("`jitter` or a network throttle")?;
        let has_queues =
            options.fleet.io == Io::Sockets && options.fleet.route.relay_io == Io::Sockets;
        ensure!(
            has_queues,
            "`jitter` or a network throttle needs sockets: AF_XDP and memif go around its queue"
        );
    }
    Ok(shaped)
}
