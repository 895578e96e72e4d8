//! One port's open connections, and which of them gives way to a newcomer.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Limits;

/// What stands for one machine in a limit: an IPv4 address, or the /64 of an IPv6 one.
pub fn machine_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

pub(crate) struct Connections {
    limits: Limits,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// The spared requests that are in progress.
    busy: usize,
    /// The other connections, by a number that rises with the time at which each fell idle.
    idle: BTreeMap<u64, (IpAddr, Arc<Notify>)>,
    idle_by_machine: HashMap<IpAddr, BTreeSet<u64>>,
    last_number: u64,
}

pub(crate) struct Connection {
    all: Arc<Connections>,
    machine: IpAddr,
    eviction: Arc<Notify>,
    /// Its latest number among the idle, and whether it has made a request.
    state: Mutex<(u64, bool)>,
}

/// A spared request in progress. Its connection is not evicted meanwhile.
pub(crate) struct Busy(Arc<Connection>);

impl Connections {
    pub fn new(limits: Limits) -> Arc<Connections> {
        Arc::new(Connections { limits, table: Mutex::default() })
    }

    /// `None` only if the port is full of spared requests in progress.
    pub fn admit(self: &Arc<Self>, from: IpAddr) -> Option<Arc<Connection>> {
        let (machine, mut table) = (machine_of(from), self.table.lock());
        let its_own = table.idle_by_machine.get(&machine);
        if let Some(its_own) = its_own.filter(|it| it.len() >= self.limits.idle_per_machine) {
            let oldest = *its_own.first()?;
            table.remove_idle(oldest)?.notify_one();
        } else if table.busy + table.idle.len() >= (self.limits.connections)() {
            table.evict_longest_idle()?;
        }
        let eviction = Arc::new(Notify::new());
        let state = Mutex::new((table.add_idle(machine, &eviction), false));
        Some(Arc::new(Connection { all: self.clone(), machine, eviction, state }))
    }

    pub fn evict_longest_idle(&self) {
        self.table.lock().evict_longest_idle();
    }
}

impl Table {
    fn add_idle(&mut self, machine: IpAddr, eviction: &Arc<Notify>) -> u64 {
        self.last_number += 1;
        self.idle.insert(self.last_number, (machine, eviction.clone()));
        self.idle_by_machine.entry(machine).or_default().insert(self.last_number);
        self.last_number
    }

    fn remove_idle(&mut self, number: u64) -> Option<Arc<Notify>> {
        let (machine, eviction) = self.idle.remove(&number)?;
        let its_own = self.idle_by_machine.get_mut(&machine)?;
        its_own.remove(&number);
        if its_own.is_empty() {
            self.idle_by_machine.remove(&machine);
        }
        Some(eviction)
    }

    fn evict_longest_idle(&mut self) -> Option<()> {
        let oldest = *self.idle.first_key_value()?.0;
        self.remove_idle(oldest).map(|eviction| eviction.notify_one())
    }
}

impl Connection {
    /// Any other request leaves the connection in its place among the idle.
    pub fn begin_request(self: &Arc<Self>, is_spared: bool) -> Option<Busy> {
        let (mut table, mut state) = (self.all.table.lock(), self.state.lock());
        state.1 = true;
        is_spared.then(|| {
            table.remove_idle(state.0);
            table.busy += 1;
            Busy(self.clone())
        })
    }

    pub fn has_asked(&self) -> bool {
        self.state.lock().1
    }

    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let Connection { all, machine, eviction, state } = &*self.0;
        let mut table = all.table.lock();
        table.busy -= 1;
        state.lock().0 = table.add_idle(*machine, eviction);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.all.table.lock().remove_idle(self.state.get_mut().0);
    }
}
