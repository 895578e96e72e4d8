//! The roll call on real etcd, through crashes, restarts and a restore.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use rustix::process::Signal;
use surefoot_coordinator::roll_call::StoreCheck;
use surefoot_coordinator::{Config, Coordinator};
use surefoot_game::{Era, Identity};
use surefoot_types::map::{Cluster, Placement, Proposal, ServerId, Version, WorkerId};
use surefoot_wire::ShardId;

use crate::etcd_cluster::EtcdCluster;
use crate::{member, wait_until};

const WORKER: WorkerId = WorkerId { server: ServerId(1), index: 0 };

fn start(config: &Config, id: u16, remembers: bool) -> Coordinator {
    let coordinator = Coordinator::connect(config, None).unwrap();
    let game = Identity::default();
    coordinator
        .found(&Cluster { id: 1, shards: 1, shard_key: [0; 16], game, world_seed: 0 })
        .unwrap();
    let me = coordinator.register(member(id), [].into(), "").unwrap();
    coordinator.begin_roll_call(&me, remembers).unwrap();
    coordinator.note_store_check(StoreCheck::Agrees);
    coordinator
}

fn wait_until_vouched(servers: &[Coordinator]) {
    wait_until("it is vouched for", || servers.iter().all(Coordinator::is_reachable));
}

fn found(config: &Config, servers: u16) -> Vec<Coordinator> {
    let servers = Vec::from_iter((1..=servers).map(|id| start(config, id, true)));
    wait_until_vouched(&servers);
    servers
}

/// Another registration stands for a member that nobody answers for.
fn add_absent_member(config: &Config, id: u16) {
    Coordinator::connect(config, None).unwrap().register(member(id), [].into(), "").unwrap();
}

fn wait_for_trouble(server: &Coordinator, trouble: &str) {
    wait_until(trouble, || server.trouble().is_some_and(|it| it.ends_with(trouble)));
}

fn propose(server: &Coordinator) {
    let (shard, placement) = (ShardId(0), Placement::default());
    server.propose(&Proposal { shard, expected: Version(0), placement });
}

#[test]
fn after_a_restart_of_etcd_the_members_vouch_together() {
    let mut etcd = EtcdCluster::start(1);
    let servers = found(&etcd.config(0), 20);
    etcd.restart_all();
    servers[0].catch_up(WORKER).unwrap();
    wait_until_vouched(&servers);
}

#[test]
fn a_server_that_stays_connected_vouches_for_one_that_has_crashed() {
    let etcd = EtcdCluster::start(3);
    let leader = etcd.leader();
    let only_the_leader = Config::etcd(etcd.config(leader).etcd.into_iter().take(1));
    let servers = found(&only_the_leader, 2);
    add_absent_member(&only_the_leader, 3);
    // Nothing shows when they have connected to the other members.
    std::thread::sleep(Duration::from_secs(2));
    etcd.signal(leader, Signal::KILL);
    servers[0].confirm_map(WORKER).unwrap();
    wait_until_vouched(&[start(&etcd.config(0), 3, false)]);
}

/// A way to etcd on which the connections that are open can be held up, as TCP's backoff does on a full link.
#[derive(Default)]
struct Link {
    accepted: AtomicUsize,
    /// So many of the first connections pass nothing for now.
    held: AtomicUsize,
}

impl Link {
    fn to(etcd: &EtcdCluster) -> (Arc<Link>, Config) {
        let far = etcd.config(0).etcd[0].strip_prefix("http://").unwrap().to_owned();
        let (link, listener) = (Arc::<Link>::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let config = Config::etcd([format!("http://{}", listener.local_addr().unwrap())]);
        let ours = link.clone();
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let (link, far) = (ours.clone(), TcpStream::connect(&far).unwrap());
                let nth = link.accepted.fetch_add(1, SeqCst);
                std::thread::spawn(move || {
                    std::thread::scope(|scope| {
                        scope.spawn(|| link.pass(nth, &near, &far));
                        link.pass(nth, &far, &near);
                    });
                });
            }
        });
        (link, config)
    }

    fn pass(&self, nth: usize, mut from: &TcpStream, mut to: &TcpStream) {
        let mut buffer = vec![0; 1 << 16];
        to.set_nodelay(true).ok();
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            while nth < self.held.load(SeqCst) {
                std::thread::sleep(Duration::from_millis(5));
            }
            to.write_all(&buffer[..len]).ok();
        }
        to.shutdown(Shutdown::Both).ok();
    }
}

#[test]
fn a_connection_that_answers_long_after_a_break_vouches_although_a_server_has_crashed() {
    let etcd = EtcdCluster::start(1);
    let (link, config) = Link::to(&etcd);
    let mut servers = found(&config, 2);
    add_absent_member(&etcd.config(0), 3);
    // The second break must not make it forget the connections from before the first.
    for _ in 0..2 {
        let accepted = link.accepted.load(SeqCst);
        link.held.store(accepted, SeqCst);
        wait_until("both dial again", || link.accepted.load(SeqCst) >= accepted + 2);
        servers.iter().for_each(|it| wait_for_trouble(it, "old copy; server 3 has not answered"));
    }
    servers.push(start(&etcd.config(0), 3, false));
    wait_for_trouble(&servers[0], "old copy; server 3 has crashed or lost a disk");
    link.held.store(0, SeqCst);
    wait_until_vouched(&servers);
}

/// The third server may have seen anything that the copy lacks.
#[test]
fn a_restored_etcd_grants_nothing_until_an_operator_has_begun_an_era() {
    let mut etcd = EtcdCluster::start(1);
    let servers = found(&etcd.config(0), 2);
    add_absent_member(&etcd.config(0), 3);
    etcd.copy_data("copy");
    etcd.restart_as(0, "copy");
    servers.iter().for_each(|it| wait_for_trouble(it, "old copy; server 3 has not answered"));
    let crashed = start(&etcd.config(0), 3, false);
    wait_for_trouble(&servers[0], "old copy; server 3 has crashed or lost a disk");
    propose(&servers[0]);
    servers[0].catch_up(WORKER).unwrap();
    assert!(servers[0].read(|map| map.placements.is_empty()));
    assert!(servers[0].confirm_map(WORKER).is_err());
    assert!(servers[0].retire(&servers[0].read(|map| map.members[&ServerId(3)].clone())).is_err());

    let doubt = servers[1].doubt().unwrap();
    wait_until("it is written", || servers[1].propose_on_operators_word(&doubt, Era(7), false));
    let written = servers[1].read(|map| map.clone());
    wait_until("it is repeated", || servers[1].repeat_operators_word(&doubt, &written));
    let (version, placement) =
        servers[1].read(|map| map.placements.values().next().cloned()).unwrap();
    assert_eq!((version.0, placement.era), (2, Era(7)));
    assert!(!servers[1].is_reachable());
    servers[1].take_operators_word(&doubt).unwrap();
    wait_until_vouched(&[servers[0].clone(), crashed.clone()]);
    assert_eq!(crashed.read(|map| map.highest_era()), Era(7));
}

#[test]
fn an_objection_keeps_the_members_from_vouching() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config::embedded(dir.path());
    let objector = Coordinator::connect(&config, None).unwrap();
    objector.set_objection(ServerId(9), true).unwrap();
    let server = start(&config, 1, true);
    wait_for_trouble(&server, "old copy; server 9 has seen a write that it lacks");
    objector.set_objection(ServerId(9), false).unwrap();
    wait_until_vouched(&[server]);
}
