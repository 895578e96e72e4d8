//! The faults of the story `facts`. Each undoes itself.

use std::rc::Rc;

use futures::future::{join, join_all};
use surefoot_node::map::ServerId;
use surefoot_node::store::Run;

use super::store::Log;
use super::{COORDINATOR, Ends, STORE, Scene, Server, end_of};

const MOST_SERVERS: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub(super) enum Fault {
    Crash,
    /// At most one in a round.
    LoseDisk,
    CrashAll,
    BreakDisk,
    Pause,
    /// A server stops in order, and starts in any zone.
    ChangeZone,
    Join,
    CutFromCoordinator,
    CutFromStore,
    CutOff,
    /// Some servers are cut off with the store, which then comes back to the others as a copy. Afterwards
    /// the later copy may return, or the store may go back again with those servers the first to reach it.
    CutOffWithStore,
    RestartStore,
    PutStoreBack,
    /// Some servers go on with the store as it was, and the others with a copy. Either may be kept.
    SplitStore,
    /// The operator does not wait for the faults to end.
    AcceptLosses,
}

impl Scene {
    pub async fn strike(self: Rc<Self>, fault: Fault) {
        let (one, some) = (self.any_server(), self.some_servers());
        match fault {
            Fault::Crash => self.crash_for_a_while(end_of(one)).await,
            Fault::LoseDisk if self.has_lost_disk.replace(true) => {}
            Fault::LoseDisk => {
                self.crash(one);
                self.log(format!("server {} loses its disk", one.0));
                self.server(one).noted = None;
                self.crash_for_a_while(end_of(one)).await
            }
            Fault::CrashAll => {
                let goes_back = self.rng.borrow_mut().chance(0.5);
                let back = self.restart_store(goes_back.then(|| self.earlier_copy()));
                join(self.crash_for_a_while(self.ends_of_all()), back).await;
            }
            Fault::BreakDisk => {
                self.log(format!("the disk of server {} fails", one.0));
                self.server(one).disk_failures += 1;
                self.sleep_millis(100..=6_000).await;
                self.server(one).disk_failures -= 1;
            }
            Fault::SplitStore if self.store.borrow().fork.is_some() => {}
            Fault::SplitStore => self.split_store(some).await,
            Fault::AcceptLosses => {
                self.salvage_shard();
                self.accept_loss().await
            }
            Fault::Pause => {
                let span = self.rng.borrow_mut().any_scale_millis(32..=4_000);
                self.log(format!("server {} pauses for {span:.3?}", one.0));
                self.tasks.pause(one, span);
                self.tasks.sleep(span).await
            }
            Fault::ChangeZone => {
                let zone = self.rng.borrow_mut().within(0..3);
                self.log(format!("server {} stops, and moves to zone {zone}", one.0));
                self.end(one);
                self.server(one).zone = zone;
                self.start(one).await
            }
            Fault::Join if self.servers.borrow().len() >= MOST_SERVERS => {}
            Fault::Join => {
                let id = ServerId(self.servers.borrow().len() as u16);
                let server = Server::new(id.0 % self.plan.zones, &mut self.rng.borrow_mut());
                self.servers.borrow_mut().push(server);
                self.start(id).await
            }
            Fault::CutFromCoordinator => self.cut(some, COORDINATOR, 8_000).await,
            Fault::CutFromStore => self.cut(some, STORE, 4_000).await,
            Fault::CutOff => self.cut(some, !some, 4_000).await,
            Fault::CutOffWithStore => self.cut_off_with_store(some).await,
            Fault::RestartStore => self.restart_store(None).await,
            Fault::PutStoreBack => self.restart_store(Some(self.earlier_copy())).await,
        }
    }

    async fn cut_off_with_store(self: &Rc<Self>, some: Ends) {
        let others = self.ends_of_all() & !some;
        self.cut(some | STORE, others, 2_000).await;
        let later = self.store.borrow().log.clone();
        let earlier = self.earlier_copy();
        let [dies, sequel] = [(); 2].map(|()| self.rng.borrow_mut().chance(0.5));
        let back = self.restart_store(Some(earlier.clone()));
        if dies {
            join(self.crash_for_a_while(some), back).await;
        } else {
            join(self.cut(some, !some, 6_000), back).await;
        }
        match (dies, sequel) {
            (true, true) => self.restart_store(Some(later)).await,
            (false, true) => {
                let first = self.cut(some | STORE, others, 4_000);
                join(first, self.restart_store(Some(earlier))).await;
            }
            _ => {}
        }
    }

    async fn split_store(&self, some: Ends) {
        self.log(format!(
            "{} go on with the store, and the others with a copy",
            self.describe(some)
        ));
        self.judge.borrow_mut().lists_may_be_old = true;
        let old = self.store.borrow().log.clone();
        self.store.borrow_mut().fork = Some((some, old));
        self.restart_store(None).await;
        self.sleep_millis(200..=4_000).await;
        let (keeps_old, store) = (self.rng.borrow_mut().chance(0.3), &mut *self.store.borrow_mut());
        let (_, mut dropped) = store.fork.take().expect("there is one split at a time");
        if keeps_old {
            std::mem::swap(&mut store.log, &mut dropped);
        }
        store.copies.push(dropped);
        self.log(format!("all go on with the {} store", if keeps_old { "old" } else { "new" }));
    }

    fn ends_of_all(&self) -> Ends {
        (1 << self.servers.borrow().len()) - 1
    }

    /// Most often those of one rack, so that several faults hit the same.
    fn some_servers(&self) -> Ends {
        let mut rng = self.rng.borrow_mut();
        match rng.chance(0.8) {
            true => (1 << self.plan.rack) - 1,
            false => rng.within(1..self.ends_of_all()),
        }
    }

    async fn cut(&self, these: Ends, those: Ends, longest_ms: u64) {
        let span = self.rng.borrow_mut().millis(longest_ms / 20..=longest_ms);
        let [these_are, those_are] = [these, those].map(|it| self.describe(it));
        self.log(format!("{these_are} cannot reach {those_are} for {span:.3?}"));
        self.cuts.borrow_mut().push((these, those));
        self.tasks.sleep(span).await;
        let mut cuts = self.cuts.borrow_mut();
        cuts.iter().position(|it| *it == (these, those)).map(|at| cuts.remove(at));
    }

    fn describe(&self, ends: Ends) -> String {
        let servers = self.ids().into_iter().filter(|it| ends & end_of(*it) != 0);
        let others = [(STORE, "the store"), (COORDINATOR, "the coordinator")];
        let others = others.into_iter().filter(|it| ends & it.0 != 0).map(|it| it.1.to_owned());
        Vec::from_iter(servers.map(|it| it.0.to_string()).chain(others)).join(", ")
    }

    async fn crash_for_a_while(self: &Rc<Self>, ends: Ends) {
        let mut victims = self.ids();
        victims.retain(|it| ends & end_of(*it) != 0);
        victims.iter().for_each(|it| self.crash(*it));
        self.sleep_millis(64..=6_000).await;
        join_all(victims.into_iter().map(|it| self.start(it))).await;
    }

    pub fn copy_store(&self) {
        let mut store = self.store.borrow_mut();
        let copy = store.log.clone();
        store.copies.push(copy);
    }

    fn earlier_copy(&self) -> Log {
        let count = self.store.borrow().copies.len();
        if self.plan.keeps_later_copies {
            self.copy_store();
        }
        let nth = count.saturating_sub(self.rng.borrow_mut().one_of([1, 1, 1, 2, 3, 5]));
        self.store.borrow().copies[nth].clone()
    }

    pub async fn restart_store(&self, copy: Option<Log>) {
        self.log(match &copy {
            Some(it) => format!("the store comes back as a copy that ends at {}", it.head.position),
            None => "the store restarts".into(),
        });
        let mut log = copy.unwrap_or_else(|| self.store.borrow().log.clone());
        log.head.run = Run(self.rng.borrow_mut().number());
        self.store.borrow_mut().log = log;
        self.store.borrow_mut().outages += 1;
        self.sleep_millis(1..=1_000).await;
        self.store.borrow_mut().outages -= 1;
    }
}
