//! What `patch` refuses before it closes the world, and what it leaves as it was.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};

use surefoot::server::api::Release;

use crate::studio::wait_until;
use crate::world::{Fault, NARROW, PLAYER, World};

#[test]
fn every_server_serves_the_open_world_once_patch_has_returned() {
    let world = World::new();
    let slow = world.build("-DSLOW_START");
    world.patch(&slow, &[], 0);
    for server in 0..4 {
        let status = world.studio.client_of(server).status().unwrap();
        assert!(status.patches == 1 && !status.patching);
    }
}

#[test]
fn a_player_whose_steps_do_not_replay_is_named_before_the_world_closes() {
    let mut world = World::new();
    world.send(0, Fault::ThrowsDice);
    let _playing = world.first.play(&world.admin);
    // A kill just after the whole state was logged leaves nothing to replay.
    while !world.is_quarantined() {
        let before = world.steps();
        wait_until("it plays", || world.steps() != before);
        let owner = world.admin.locate(&[PLAYER]).unwrap()[0].owner.unwrap().server.0 as u8;
        world.studio.restart(owner, || world.first.server());
        let restarted = world.studio.client_of(owner);
        wait_until("it is back", || restarted.status().is_ok_and(|it| it.is_protected()));
    }
    let next = world.build("-DVERSION=2");
    for flag in ["--dry-run", "--wait-s=20"] {
        let refusal = world.patch(&next, &[flag], 1);
        assert!(refusal.contains("nothing was done: the saved steps of players 1 do"), "{refusal}");
    }
    world.admin.release(PLAYER, Release { accept_loss: true, drop_commands: false }).unwrap();
    world.patch(&next, &[], 0);
}

#[test]
fn a_patch_brings_an_earlier_world_back_only_when_it_is_asked_to() {
    let world = World::new();
    fs::write(world.studio.path("level"), "2").unwrap();
    (0..4).for_each(|server| _ = world.as_server(server, &world.first, "stage --world level", 0));
    world.as_server(0, &world.first, "patch --world level", 0);
    let next = world.build(NARROW);
    assert!(world.patch(&next, &[], 1).contains("a world that a patch has replaced"));
    assert!(world.patch(&next, &["--earlier-world"], 0).contains("another world file"));
}

#[test]
fn a_cluster_that_is_named_by_its_settings_gets_none_from_the_directory_of_up() {
    let world = World::new();
    fs::create_dir(world.studio.path(".surefoot")).unwrap();
    fs::write(world.studio.path(".surefoot/server-1.toml"), "world = 'level'").unwrap();
    fs::write(world.studio.path("level"), "2").unwrap();
    assert!(world.as_server(0, &world.first, "patch --dry-run", 0).contains("the same game"));
}

#[test]
fn a_patch_replaces_a_build_that_was_only_admitted() {
    let mut world = World::new();
    let other = world.build(NARROW);
    let [ours, theirs] =
        [&world.first, &other].map(|it| world.cli(it, "build", 0).trim().to_owned());
    world.studio.settings.push(format!("admit_build={theirs}"));
    world.studio.restart(0, || other.server());
    let restarted = world.studio.client_of(0);
    wait_until("it is back", || restarted.status().is_ok_and(|it| it.is_protected()));
    world.patch(&world.first, &[], 0);
    assert!(restarted.status().unwrap().builds.values().all(|it| *it == ours));
}

#[test]
fn a_drain_outlasts_a_patch() {
    let world = World::new();
    world.cli(&world.first, "drain 3", 0);
    world.patch(&world.build("-DVERSION=2"), &[], 0);
    let status = world.studio.client_of(3).status().unwrap();
    assert_eq!(format!("{:?}", status.servers[3].loads[0].condition), "Draining");
    let mut replicas = status.shards.iter().flat_map(|it| it.leader.iter().chain(&it.followers));
    assert!(replicas.all(|it| it.server.0 != 3));
    let drained = world.studio.client_of(3);
    wait_until("it would take no shard even after a crash", || {
        drained.status().is_ok_and(|it| it.servers[3].loads[0].is_drained)
    });
}

/// A drain that cannot finish looks like that of a server which is stopping.
#[test]
fn a_patch_does_not_drain_a_server_that_has_restarted_meanwhile() {
    let mut world = World::new();
    ["drain 3", "drain 2"].into_iter().for_each(|it| _ = world.cli(&world.first, it, 0));
    world.cli(&world.first, "drain 1", 1);
    let next = world.build("-DVERSION=2");
    world.patch(&next, &["--keep-closed"], 0);
    world.studio.restart(1, || next.server());
    let restarted = world.studio.client_of(1);
    wait_until("it is back", || restarted.status().is_ok());
    world.patch(&next, &[], 0);
    let status = restarted.status().unwrap();
    assert_ne!(format!("{:?}", status.servers[1].loads[0].condition), "Draining");
}

/// An address at which `server` seems to be of release 0.6, whose answers lack one field.
fn disguise_as_old(server: SocketAddr) -> SocketAddr {
    fn relay(mut from: &TcpStream, mut to: &TcpStream) {
        let (field, mut buffer) = (b"lists_residents", vec![0; 1 << 16]);
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            let found = buffer[..len].windows(field.len()).position(|it| it == field);
            found.inspect(|at| buffer[*at] = b'_');
            _ = to.write_all(&buffer[..len]);
        }
        _ = to.shutdown(Shutdown::Both);
    }
    let listener = TcpListener::bind((server.ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(server) else { continue };
            std::thread::spawn(move || {
                std::thread::scope(|scope| {
                    scope.spawn(|| relay(&client, &server));
                    relay(&server, &client);
                });
            });
        }
    });
    address
}

#[test]
fn a_patch_from_a_release_before_the_last_is_refused() {
    let mut world = World::new();
    let disguise = disguise_as_old(world.admin.status().unwrap().servers[3].member.admin);
    world.studio.restart(3, || {
        let mut command = world.first.server();
        command.env("SUREFOOT__ADMIN__ADVERTISE", disguise.to_string());
        command
    });
    wait_until("all know it by that address", || {
        let mut statuses = (0..4).map(|id| world.studio.client_of(id).status());
        statuses.all(|it| {
            it.is_ok_and(|it| it.is_protected() && it.servers[3].member.admin == disguise)
        })
    });
    wait_until("it leads a shard", || {
        let shards = world.admin.status().unwrap().shards;
        shards.iter().any(|it| it.leader.is_some_and(|leader| leader.server.0 == 3))
    });
    let report = world.patch(&world.build("-DVERSION=2"), &[], 1);
    assert!(
        report.contains("nothing was done") && report.contains("to release 0.7 first"),
        "{report}"
    );
}

#[test]
fn a_server_whose_worker_is_pinned_is_patched() {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find_map(|it| it.strip_prefix("Cpus_allowed_list:")).unwrap();
    let last = cores.trim().rsplit([',', '-']).next().unwrap();
    let mut world = World::new();
    world.studio.restart(2, || {
        let mut command = world.first.server();
        command.env("SUREFOOT__CORES", format!("[{last}]"));
        command
    });
    let restarted = world.studio.client_of(2);
    wait_until("it is back", || restarted.status().is_ok_and(|it| it.is_protected()));
    world.patch(&world.build("-DVERSION=2"), &[], 0);
}

#[test]
fn a_server_with_an_empty_zone_starts_and_keeps_that_of_its_file() {
    let mut world = World::new();
    let file = world.studio.path("server.toml");
    fs::write(&file, "zone = 'east'").unwrap();
    world.studio.settings.push("zone=\"\"".into());
    world.studio.restart(2, || {
        let mut command = world.first.server();
        command.env("SUREFOOT_CONFIG", &file).env("SUREFOOT__ZONE", "");
        command
    });
    let restarted = world.studio.client_of(2);
    wait_until("it is back in its zone", || {
        restarted.status().is_ok_and(|it| it.servers[2].member.zone == "east")
    });
}

#[test]
fn servers_that_are_all_draining_still_serve_after_a_patch() {
    let world = World::new();
    world.walk(1);
    for server in world.admin.status().unwrap().servers {
        world.admin.drain(server.member.id).unwrap();
    }
    let next = world.build("-DVERSION=2");
    world.patch(&next, &["--wait-s=20"], 0);
    assert_ne!(world.steps(), [0; 4]);
}

#[test]
fn a_patch_is_refused_if_a_server_could_not_start_again() {
    let mut world = World::new();
    let (next, file) = (world.build("-DVERSION=2"), world.studio.path("server.toml"));
    fs::write(&file, "").unwrap();
    world.studio.restart(2, || {
        let mut command = world.first.server();
        command.env("SUREFOOT_CONFIG", &file);
        command
    });
    let restarted = world.studio.client_of(2);
    wait_until("it is back", || restarted.status().is_ok_and(|it| it.is_protected()));
    fs::write(&file, "wokers = 2").unwrap();
    let refusal = world.patch(&next, &[], 1);
    assert!(
        refusal.contains("could not start on server 2") && refusal.contains("wokers"),
        "{refusal}"
    );
    fs::write(&file, "").unwrap();

    let staged = fs::read_dir(world.studio.path("data-1/releases")).unwrap().next().unwrap();
    fs::write(staged.unwrap().path().join("world"), "another").unwrap();
    assert!(
        world.as_server(0, &next, "patch", 1).contains("server 1: the staged files are damaged")
    );
    world.patch(&next, &[], 0);
    assert_eq!(world.studio.servers_lost(), 0);
}

/// Each setting would pass a reading of the file, and fail as the server opens its ports and disks.
#[test]
fn a_patch_is_refused_if_a_server_could_not_open_its_devices() {
    let mut world = World::new();
    let (next, file) = (world.build("-DVERSION=2"), world.studio.path("server.toml"));
    fs::write(&file, "workers = 2").unwrap();
    world.studio.restart(2, || {
        let mut command = world.first.server();
        command.env("SUREFOOT_CONFIG", &file);
        command
    });
    let restarted = world.studio.client_of(2);
    wait_until("it is back", || restarted.status().is_ok_and(|it| it.is_protected()));
    let mut third_port = restarted.status().unwrap().servers[2].member.workers[1].peers;
    third_port.set_port(third_port.port() + 1);
    let _rival = UdpSocket::bind(third_port).unwrap();
    for (settings, why) in [
        ("workers = 1", "worker-1 exists"),
        ("workers = 3", "which is peers.bind"),
        ("workers = 2\nio = 'xdp'\nxdp_interface = 'none'", "no network interface called"),
        ("workers = 2\nmarked_steps = 'server.toml'", "which `marked_steps` names"),
    ] {
        fs::write(&file, settings).unwrap();
        let refusal = world.patch(&next, &[], 1);
        assert!(
            refusal.contains("could not start on server 2") && refusal.contains(why),
            "{refusal}"
        );
    }
    fs::write(&file, "workers = 2").unwrap();
    world.patch(&next, &[], 0);
    assert_eq!(world.studio.servers_lost(), 0);
}
