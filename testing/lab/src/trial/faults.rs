//! Carries out a scenario's faults on the rig, and undoes them, each at its time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rand::SeedableRng;
use rand::rngs::StdRng;
use surefoot_load::scenario::{self, Action, Disk, Fault, Target};
use surefoot_load::{Hit, Scenario};
use surefoot_node::map::ServerId;
use surefoot_server::api::{AbsentServers, AcceptLoss, ClusterStatus};

use super::aim::{self, Struck};
use super::throttle::{self, MEASURED_FOR, Reading};
use super::zones;
use super::{degrade, store_faults};
use crate::generator::Generators;
use crate::rig::{Cause, Cut, End, Life, Rig};

/// How soon to look again at a server that must finish stopping or dying before it can start.
const RETRY: Duration = Duration::from_millis(2);
const STARVED_FOR: Duration = Duration::from_millis(60);
const FED_FOR: Duration = Duration::from_millis(10);
const CRASH_WITHIN: Duration = Duration::from_secs(3);
/// A server whose step loops is as good as dead until its watchdog ends it, which takes less than this.
const HANGS_FOR: Duration = Duration::from_millis(200);
const AN_HOUR_BACK_S: i64 = -3_600;

/// One thing to do. Faults are named by their index in the scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// Copy every disk, for a later restart with an old one.
    RememberDisks,
    /// Note what the servers have used so far, for a later throttle.
    Measure(usize),
    Undo(usize),
    /// End a fault in this machine of the store.
    MendStore(usize, usize),
    /// Stop or wake a server that is being starved.
    Stutter(usize, bool),
    /// Cut or mend the links of a partition that flaps.
    Flap(usize, bool),
    /// Start a server again, with the disk that this fault calls for.
    Revive(usize, ServerId),
    Strike(usize),
}

/// A fault that has just been carried out.
pub struct Strike {
    pub index: usize,
    pub at: Duration,
    pub servers: Vec<ServerId>,
}

/// What is still to be done, and what has been.
pub struct Faults<'a> {
    scenario: &'a Scenario,
    list: &'a [Fault],
    timetable: BTreeSet<(Duration, Step)>,
    struck: BTreeMap<usize, Struck>,
    /// The machine of the store that a fault hit, by the fault's ID.
    struck_in_store: BTreeMap<&'a str, usize>,
    readings: BTreeMap<usize, Reading>,
    random: StdRng,
    can_filter: bool,
}

impl<'a> Faults<'a> {
    pub fn new(scenario: &'a Scenario, can_filter: bool) -> Self {
        let list = &scenario.faults[..];
        let strikes = list.iter().enumerate().map(|(index, it)| (it.at(), Step::Strike(index)));
        let mut timetable: BTreeSet<_> = strikes.collect();
        if list.iter().any(|fault| fault.disk == Disk::Old) {
            timetable.insert((list[0].at() / 2, Step::RememberDisks));
        }
        for (index, fault) in list.iter().enumerate().filter(|(_, it)| it.throttle().is_some()) {
            timetable.insert((fault.at().saturating_sub(MEASURED_FOR), Step::Measure(index)));
        }
        let random = StdRng::seed_from_u64(scenario.seed);
        Faults {
            scenario,
            list,
            timetable,
            struck: BTreeMap::new(),
            struck_in_store: BTreeMap::new(),
            readings: BTreeMap::new(),
            random,
            can_filter,
        }
    }

    /// When there is next something to do.
    pub fn next_due(&self) -> Duration {
        self.timetable.first().map_or(Duration::MAX, |(at, _)| *at)
    }

    /// Takes the next step.
    pub fn step(
        &mut self,
        rig: &mut Rig,
        status: &ClusterStatus,
        generators: &Generators,
    ) -> Result<Option<Strike>> {
        let Some((_, step)) = self.timetable.pop_first() else { return Ok(None) };
        match step {
            Step::RememberDisks => self.remember_disks(rig)?,
            Step::MendStore(index, machine) => {
                if !store_faults::undo(index, &self.list[index], machine, rig, &mut self.random)? {
                    self.timetable.insert((generators.elapsed() + RETRY, step));
                }
            }
            Step::Measure(index) => {
                let reading = self.list[index].resource.map(|it| Reading::take(it, rig));
                self.readings.extend(reading.transpose()?.map(|reading| (index, reading)));
            }
            Step::Undo(index) => self.hold(index, rig, false)?,
            Step::Stutter(index, stop) => self.stutter(index, stop, rig, generators.elapsed()),
            Step::Flap(index, on) => self.flap(index, on, rig, generators.elapsed())?,
            Step::Revive(index, id) => self.revive(index, id, rig, generators.elapsed())?,
            Step::Strike(index) => {
                let outcome = self.strike(index, rig, status, generators);
                return outcome
                    .map(Some)
                    .with_context(|| format!("fault `{}`", self.list[index].id));
            }
        }
        Ok(None)
    }

    fn strike(
        &mut self,
        index: usize,
        rig: &mut Rig,
        status: &ClusterStatus,
        generators: &Generators,
    ) -> Result<Strike> {
        let fault = &self.list[index];
        let pools = [&mut rig.relays.pool, &mut rig.views];
        if let Some(hit) = pools.into_iter().find_map(|it| it.strike(fault, generators.elapsed())) {
            generators.fault_hit(index, hit);
            return Ok(Strike { index, at: generators.elapsed(), servers: Vec::new() });
        }
        if self.scenario.hits_store(fault) {
            return self.strike_store(index, rig, generators);
        }
        let due = generators.elapsed();
        let struck = self.aim(fault, rig, status)?;
        let shards = fault.with.map_or(Vec::new(), |_| aim::lost_two_followers(&struck));
        let (ids, etcd_member) = (struck.servers.clone(), struck.etcd_member);
        self.struck.insert(index, struck);
        let is_up = |id: &ServerId| matches!(rig.server(*id).life, Life::Starting | Life::Running);
        let up: Vec<_> = ids.iter().copied().filter(is_up).collect();
        if fault.action != Action::Add {
            for &id in &ids {
                rig.server(id).read_meters();
                rig.server(id).faults_suffered += u32::from(up.contains(&id));
            }
        }
        let victims = if fault.action == Action::Add { Vec::new() } else { ids.clone() };
        let now = generators.elapsed();
        let began = match fault.action {
            Action::AwaitCrash => due.max(now.saturating_sub(HANGS_FOR)),
            _ => now,
        };
        generators.fault_hit_at(began, index, Hit { servers: victims, shards, ..Hit::default() });
        match fault.action {
            Action::Kill | Action::AwaitCrash | Action::Restart | Action::Stop => {
                rig.etcd.iter_mut().zip(etcd_member).for_each(|(etcd, member)| etcd.kill(member));
                match fault.action {
                    Action::Stop => ids.iter().for_each(|&id| rig.server(id).stop()),
                    Action::Kill | Action::AwaitCrash => rig.kill(&ids, self.can_filter)?,
                    _ => rig.kill(&up, self.can_filter)?,
                }
                let at_once = (fault.action == Action::Restart).then_some(Duration::ZERO);
                if let Some(lasts) = fault.lasts().or(at_once) {
                    self.timetable
                        .extend(ids.iter().map(|&id| (now + lasts, Step::Revive(index, id))));
                }
            }
            Action::Partition if fault.flap().is_some() => self.flap(index, true, rig, now)?,
            Action::Add => {}
            Action::Promote => rig.store.as_ref().context("there is no store")?.promote()?,
            Action::Starve => self.stutter(index, true, rig, now),
            Action::Resume => {
                let (admin, _) = rig.status().context("no server answers")?;
                admin.resume(AbsentServers {
                    absent_are_stopped: false,
                    absent_are_not_paused: true,
                })?;
            }
            Action::AcceptLoss => {
                let (admin, _) = rig.status().context("no server answers")?;
                // No fault stops a server's clocks.
                admin.accept_loss(AcceptLoss::Stalled {
                    absent_are_stopped: false,
                    absent_are_not_paused: true,
                })?;
            }
            _ => {
                self.hold(index, rig, true)?;
                self.timetable.extend(fault.lasts().map(|lasts| (now + lasts, Step::Undo(index))));
            }
        }
        if let (Target::Zone, Some(number)) = (&fault.target, etcd_member) {
            self.strike_store_in_zone(index, number, rig, now)?;
        }
        Ok(Strike { index, at: now, servers: ids })
    }

    /// `number` is that of any machine in the zone. A partition has cut the store's off already.
    fn strike_store_in_zone(
        &mut self,
        index: usize,
        number: u8,
        rig: &mut Rig,
        now: Duration,
    ) -> Result<()> {
        let (fault, store) = (&self.list[index], rig.store.as_ref().context("there is no store")?);
        store.expect_return();
        if let Some(machine) = store.machine_beside(number)
            && fault.action != Action::Partition
        {
            store_faults::strike(index, fault, Some(machine), rig, self.can_filter)?;
            let mend = |lasts| (now + lasts, Step::MendStore(index, machine));
            self.timetable.extend(fault.lasts().map(mend));
        }
        Ok(())
    }

    fn strike_store(&mut self, index: usize, rig: &mut Rig, crowd: &Generators) -> Result<Strike> {
        let (fault, at) = (&self.list[index], crowd.elapsed());
        let same = fault.target.earlier_fault().and_then(|id| self.struck_in_store.get(id));
        crowd.fault_hit(index, Hit::default());
        let machine = store_faults::strike(index, fault, same.copied(), rig, self.can_filter)?;
        self.struck_in_store.insert(&fault.id, machine);
        let lasts = fault.lasts().or((fault.action == Action::Restart).then_some(Duration::ZERO));
        self.timetable.extend(lasts.map(|lasts| (at + lasts, Step::MendStore(index, machine))));
        Ok(Strike { index, at, servers: Vec::new() })
    }

    fn remember_disks(&self, rig: &Rig) -> Result<()> {
        let for_store = |it: &Fault| it.disk == Disk::Old && self.scenario.hits_store(it);
        let store = rig.store.iter().filter(|_| self.list.iter().any(for_store));
        let of_store = store.flat_map(|store| &store.machines).map(|it| &it.disk);
        rig.servers.iter().map(|it| &it.disk).chain(of_store).try_for_each(|it| it.remember())
    }

    fn aim(&mut self, fault: &Fault, rig: &mut Rig, status: &ClusterStatus) -> Result<Struck> {
        let servers = match fault.action {
            Action::Add => vec![rig.add()?],
            Action::AwaitCrash => vec![await_crash(rig)?],
            Action::Resume | Action::AcceptLoss | Action::CoordinatorOutage | Action::Promote => {
                Vec::new()
            }
            _ => {
                let id = fault.target.earlier_fault();
                let earlier = self.list.iter().position(|other| Some(other.id.as_str()) == id);
                let earlier = earlier.and_then(|index| self.struck.get(&index));
                let mut struck = aim::aim(&fault.target, earlier, rig, status, &mut self.random)?;
                fault.with.map(|it| aim::add_partner(&mut struck, it, rig)).transpose()?;
                return Ok(struck);
            }
        };
        Ok(Struck { servers, etcd_member: None, shards_before: status.shards.clone() })
    }

    /// Begins or ends a fault that leaves the process alive.
    fn hold(&mut self, index: usize, rig: &mut Rig, on: bool) -> Result<()> {
        let (fault, struck) = (&self.list[index], &self.struck[&index]);
        let isolates = fault.action == Action::Partition && cuts_off_from_cluster(fault.drop);
        // A filter cannot tell which member a connection between members comes from, so one
        // that is cut off is frozen instead.
        let zone = struck.etcd_member.filter(|_| fault.target == Target::Zone);
        let zone = zone.and_then(|member| rig.sandbox.zone_of(member));
        let freezes_member = struck.etcd_member.is_some()
            && (isolates && zone.is_none() || fault.action == Action::Pause);
        if let Some(etcd) = &mut rig.etcd
            && (freezes_member || fault.action == Action::CoordinatorOutage)
        {
            etcd.set_paused(struck.etcd_member, on);
        }
        match (fault.action, on) {
            (Action::Partition, true) => {
                let cuts = match zone {
                    Some(zone) => zones::partition(fault.drop, zone),
                    None => partition(fault.drop, struck, rig),
                };
                match fault.loss {
                    Some(share) => rig.filter.lose(Cause::Partition(index), cuts, share)?,
                    None => rig.filter.cut([(Cause::Partition(index), cuts)])?,
                }
            }
            (Action::Partition, false) => rig.filter.heal(Cause::Partition(index))?,
            _ => {}
        }
        match fault.throttle() {
            Some(it) if on => {
                let reading = self.readings.get(&index).context("its need was not measured")?;
                reading.impose(it, &struck.servers, rig)?;
            }
            Some(it) => {
                struck
                    .servers
                    .iter()
                    .try_for_each(|&id| throttle::lift(it.resource, rig.server(id)))?;
            }
            None => {}
        }
        let by_s = fault.by_s.map_or(AN_HOUR_BACK_S, i64::from);
        for &id in &struck.servers {
            let server = rig.server(id);
            match fault.action {
                Action::Pause => server.set_paused(on),
                Action::Drain if on => server.drain()?,
                Action::ClockStep => server.clock.step(if on { by_s } else { -by_s })?,
                Action::DiskFull => server.disk.set_full(on)?,
                Action::DiskStall => server.disk.set_frozen(on)?,
                _ => degrade::set(on, fault, self.scenario.seed, server)?,
            }
            if isolates {
                server.partitions = if on { server.partitions + 1 } else { server.partitions - 1 };
            }
        }
        Ok(())
    }

    fn flap(&mut self, index: usize, on: bool, rig: &mut Rig, now: Duration) -> Result<()> {
        let fault = &self.list[index];
        let (down, up) = fault.flap().unwrap_or_default();
        let end = fault.lasts().map_or(Duration::MAX, |lasts| fault.at() + lasts);
        if on || now + up < end {
            let next = if on { end.min(now + down) } else { now + up };
            self.timetable.insert((next, Step::Flap(index, !on)));
        }
        self.hold(index, rig, on)
    }

    fn stutter(&mut self, index: usize, stop: bool, rig: &mut Rig, now: Duration) {
        self.struck[&index].servers.iter().for_each(|&id| rig.server(id).set_paused(stop));
        let fault = &self.list[index];
        if stop || fault.lasts().is_none_or(|lasts| now < fault.at() + lasts) {
            let next = now + if stop { STARVED_FOR } else { FED_FOR };
            self.timetable.insert((next, Step::Stutter(index, !stop)));
        }
    }

    fn revive(&mut self, index: usize, id: ServerId, rig: &mut Rig, now: Duration) -> Result<()> {
        let life = rig.server(id).life;
        match life {
            Life::Down if rig.server(id).bury()? => {
                rig.server(id).disk.prepare(self.list[index].disk, &mut self.random)?;
                rig.revive(id)?;
            }
            Life::Down | Life::Stopping(_) => {
                self.timetable.insert((now + RETRY, Step::Revive(index, id)));
            }
            Life::Starting | Life::Running => {}
        }
        Ok(())
    }
}

/// The first server to end by itself.
fn await_crash(rig: &mut Rig) -> Result<ServerId> {
    let began = Instant::now();
    while began.elapsed() < CRASH_WITHIN {
        if let Some(id) =
            rig.servers.iter_mut().find_map(|it| it.has_crashed().then_some(it.config.id))
        {
            return Ok(id);
        }
        std::thread::sleep(RETRY);
    }
    bail!("no server ended within {CRASH_WITHIN:?}")
}

fn cuts_off_from_cluster(drop: scenario::Cut) -> bool {
    use scenario::Cut::{ClusterBothWays, ClusterToTarget, Everything, TargetToCluster};
    matches!(drop, Everything | ClusterBothWays | TargetToCluster | ClusterToTarget)
}

/// "The cluster" is the other servers, etcd and the store. The HTTP API stays reachable, as it would on a
/// management network.
fn partition(drop: scenario::Cut, struck: &Struck, rig: &Rig) -> Vec<Cut> {
    let peer = aim::closest_peer(struck, rig).map(|peer| End::Host(rig.address(peer)));
    let cuts_of = |&id: &ServerId| {
        let (target, others) = (End::Host(rig.address(id)), End::ServersBut(rig.address(id)));
        let etcd = rig.etcd_address_of(id);
        let outward = [Cut::Datagrams(target, others), Cut::To(etcd)];
        let inward = [Cut::Datagrams(others, target), Cut::From(etcd)];
        let clients = [Cut::Datagrams(target, End::Clients), Cut::Datagrams(End::Clients, target)];
        match drop {
            scenario::Cut::Everything => [outward, inward, clients].concat(),
            scenario::Cut::ClusterBothWays => [outward, inward].concat(),
            scenario::Cut::TargetToCluster => outward.into(),
            scenario::Cut::ClusterToTarget => inward.into(),
            scenario::Cut::TargetToClients => vec![clients[0]],
            scenario::Cut::ClientsToTarget => vec![clients[1]],
            scenario::Cut::OneLinkBothWays => {
                let link = |peer| [Cut::Datagrams(target, peer), Cut::Datagrams(peer, target)];
                peer.into_iter().flat_map(link).collect()
            }
        }
    };
    struck.servers.iter().flat_map(cuts_of).collect()
}
