//! Requests that must find a leader which the map does not name, or that take long to answer.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use surefoot_game::{Era, SessionId};
use surefoot_node::commands::{CommandLog, MAX_PENDING_COMMANDS};
use surefoot_node::map::ServerId;
use surefoot_server::AdminError;
use surefoot_server::api::{self, AcceptLoss, Restore};
use surefoot_server::config::{CoordinatorConfig, StoreConfig};

use crate::api::teleport;
use crate::rig::Rig;
use crate::wait_until;

/// The fourth server loses the coordinator before the claim, so its map is as an outage would leave it.
#[test]
fn a_server_that_has_not_heard_of_a_handover_can_still_read_that_shards_players() {
    let mut rig = Rig::new(4);
    fs::create_dir_all(rig.file("coordinator")).unwrap();
    std::os::unix::fs::symlink(rig.file("coordinator"), rig.file("link")).unwrap();
    rig.configs[3].coordinator = CoordinatorConfig::embedded(rig.file("link"));
    rig.start_all();
    let (admin, blind) = (rig.admin(0), rig.admin(3));
    let (cluster, shards) = (admin.cluster().unwrap(), admin.status().unwrap().shards);
    let is_elsewhere = |session: &SessionId| {
        let shard = &shards[usize::from(cluster.shard_of(*session).0)];
        shard.leader.iter().chain(&shard.followers).all(|it| it.server != ServerId(3))
    };
    let session = (0..1_000).map(SessionId).find(is_elsewhere).unwrap();
    blind.send_command(session, &teleport("exist", 0.0)).unwrap();

    fs::remove_file(rig.file("link")).unwrap();
    wait_until("it has lost the coordinator", || rig.log(3).contains("it has been deleted"));
    assert!(blind.player(session).unwrap().is_some());
    let owner = blind.locate(&[session]).unwrap()[0].owner.unwrap().server;
    admin.drain(owner).unwrap();
    wait_until("another server serves the player", || {
        rig.owner(session) != usize::from(owner.0) && admin.player(session).is_ok()
    });
    let read = blind.player(session);
    assert!(!is_unavailable(&read), "api-misses-handover: {read:?}");
    assert!(read.unwrap().is_some());
}

/// The frozen server's kernel takes the forwarded command, so no error ever tells of its fate.
#[test]
fn a_command_that_lies_at_a_silent_leader_follows_its_shard() {
    let mut rig = Rig::new(4);
    rig.start_all();
    let session = SessionId(1);
    let owner = rig.owner(session);
    rig.signal(owner, Signal::STOP);
    rig.admin((owner + 1) % 4).send_command(session, &teleport("exist", 0.0)).unwrap();
}

fn is_unavailable<T>(answer: &Result<T, AdminError>) -> bool {
    matches!(answer, Err(AdminError::Refused(status, _)) if status.as_u16() == 503)
}

/// Returns another address for `service`, at which each connection brings 12 Mbit/s from it.
fn slow_link_to(service: SocketAddr) -> SocketAddr {
    link_to(service, Duration::ZERO, Duration::from_secs(8) / 12_000_000)
}

/// Returns another address for `service`, at which each byte takes so long on its way `there` or `back`.
fn link_to(service: SocketAddr, there: Duration, back: Duration) -> SocketAddr {
    let pump = |mut from: TcpStream, mut to: TcpStream, each_byte: Duration| -> io::Result<()> {
        to.set_nodelay(true)?;
        let mut bytes = [0; 16_384];
        while let Ok(size @ 1..) = from.read(&mut bytes) {
            thread::sleep(each_byte * size as u32);
            to.write_all(&bytes[..size])?;
        }
        to.shutdown(Shutdown::Both)
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(service) else { continue };
            let (from, to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            thread::spawn(move || pump(from, to, there));
            thread::spawn(move || pump(far, near, back));
        }
    });
    address
}

#[test]
fn a_read_that_keeps_the_link_to_the_store_busy_for_over_ten_seconds_is_answered() {
    let mut rig = Rig::new(2);
    let store = rig.configs[0].store.url.strip_prefix("surefoot://").unwrap().parse().unwrap();
    let link = StoreConfig::embedded(slow_link_to(store));
    rig.configs.iter_mut().for_each(|config| config.store = link.clone());
    reads_large_players_at_either_server(rig);
}

#[test]
fn a_read_that_keeps_the_link_between_two_servers_busy_for_over_ten_seconds_is_answered() {
    let mut rig = Rig::new(2);
    for config in &mut rig.configs {
        config.admin.advertise = Some(slow_link_to(config.admin.bind));
    }
    reads_large_players_at_either_server(rig);
}

/// The players are in one shard, and have 3.2 MB between them. The link takes 2 Mbit/s.
#[test]
fn an_import_that_takes_over_ten_seconds_to_reach_its_leader_is_saved() {
    let mut rig = Rig::new(2);
    for config in &mut rig.configs {
        let link = link_to(config.admin.bind, Duration::from_micros(4), Duration::ZERO);
        config.admin.advertise = Some(link);
    }
    rig.start_all();
    let admin = rig.admin(0);
    admin.accept_loss(AcceptLoss::All { after: Era(0) }).unwrap();
    admin.send_command(SessionId(0), &teleport("exist", 0.0)).unwrap();
    let small = admin.players(&[SessionId(0)]).unwrap().remove(0);

    let cluster = admin.cluster().unwrap();
    let sessions = (1..).map(SessionId).filter(|it| cluster.shard_of(*it).0 == 0);
    let large = Vec::from_iter(sessions.take(44).map(|session| {
        let pending = (0..MAX_PENDING_COMMANDS).map(|key| (key as u128, [1; _])).collect();
        let commands = Some(CommandLog { pending, ..CommandLog::default() }.into());
        api::Player { session, commands, ..small.clone() }
    }));
    let other = rig.admin(1 - rig.owner(large[0].session));
    assert_eq!(other.import(&large, Restore { after: None }).unwrap().saved, large.len());
}

/// The players are in one shard, and have 26 MB between them.
fn reads_large_players_at_either_server(mut rig: Rig) {
    rig.start_all();
    let admin = rig.admin(0).with_command_patience(Duration::from_secs(60));
    admin.accept_loss(AcceptLoss::All { after: Era(0) }).unwrap();
    admin.send_command(SessionId(0), &teleport("exist", 0.0)).unwrap();
    let small = admin.players(&[SessionId(0)]).unwrap().remove(0);

    let cluster = admin.cluster().unwrap();
    let sessions = (1..).map(SessionId).filter(|it| cluster.shard_of(*it).0 == 0);
    let sessions = Vec::from_iter(sessions.take(200));
    let pending = (0..MAX_PENDING_COMMANDS).map(|key| (key as u128, [1; _])).collect();
    let commands = Some(CommandLog { pending, ..CommandLog::default() }.into());
    let mut large = [api::Player { commands, ..small }];
    for &session in &sessions {
        large[0].session = session;
        assert_eq!(admin.import(&large, Restore { after: None }).unwrap().saved, 1);
    }
    wait_until("all are only in the store", || {
        let metrics = [0, 1].map(|server| rig.admin(server).metrics().unwrap());
        let written: f64 =
            metrics.iter().map(|it| it.sum("surefoot_store_writes_total", &[])).sum();
        written as usize >= sessions.len() && admin.status().is_ok_and(|it| it.store.unsaved == 0)
    });
    assert_eq!(admin.players(&sessions[..3]).unwrap().len(), 3);
    // One of them has to pass the request on.
    for server in 0..2 {
        let admin = rig.admin(server).with_command_patience(Duration::from_secs(60));
        let read = admin.players(&sessions).map(|all| all.len());
        assert!(!is_unavailable(&read), "long-read: {read:?}");
        assert_eq!(read.unwrap(), sessions.len());
    }
}
