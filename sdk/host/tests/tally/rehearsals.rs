//! Servers that come or go while `patch` makes its checks.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Stdio;

use surefoot::server::api::ClusterStatus;

use crate::studio::wait_until;
use crate::world::{Build, World};

const LAST: u8 = 3;
const LINK: &str = "link";

fn staged(world: &World) -> Build {
    let next = world.build("-DVERSION=2 -DWAITS_IN_REHEARSAL");
    (0..=LAST).for_each(|server| _ = world.as_server(server, &next, "stage", 0));
    next
}

/// Runs `patch`, and does `meanwhile` once it has chosen the servers that rehearse, and before any of
/// them has read a file. Gives all that it printed.
fn patch(world: &mut World, next: &Build, code: i32, meanwhile: impl FnOnce(&mut World)) -> String {
    let mut command = next.server();
    world.studio.pointed(&mut command).args(["patch", "--set=id=0", "--set=data=data-0"]);
    command.args(world.studio.settings.iter().map(|it| format!("--set={it}")));
    command.current_dir(world.studio.path("")).stdout(Stdio::piped()).stderr(Stdio::piped());
    let patching = command.spawn().unwrap();
    wait_until("they rehearse", || world.studio.path("rehearsing").exists());
    meanwhile(world);
    fs::write(world.studio.path("go-on"), "").unwrap();
    let output = patching.wait_with_output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(code), "{printed}");
    printed
}

fn is_protected_without_the_last(status: ClusterStatus) -> bool {
    let mut replicas = status.shards.iter().flat_map(|it| it.leader.iter().chain(&it.followers));
    status.is_protected() && replicas.all(|it| it.server.0 != u16::from(LAST))
}

/// The last server holds no replica, and reaches the coordinator through a link of its own.
fn with_a_link() -> World {
    let mut world = World::new();
    symlink("coordinator", world.studio.path(LINK)).unwrap();
    world.studio.settings.push(format!("coordinator.dir={LINK}"));
    world.studio.restart(LAST, || world.first.server());
    world.studio.settings.pop();
    let last = world.studio.client_of(LAST);
    wait_until("it is back", || last.status().is_ok_and(|it| it.is_protected()));
    let id = world.admin.status().unwrap().servers[usize::from(LAST)].member.id;
    wait_until("it drains", || last.drain(id).is_ok());
    wait_until("it is drained", || last.status().is_ok_and(is_protected_without_the_last));
    world
}

fn cut_the_link(world: &mut World) {
    fs::write(world.studio.path("no-directory"), "").unwrap();
    fs::rename(world.studio.path("no-directory"), world.studio.path(LINK)).unwrap();
    let last = world.studio.client_of(LAST);
    wait_until("it knows", || last.status().is_ok_and(|it| !it.coordinator_reachable));
}

#[test]
fn a_patch_goes_on_without_a_server_that_finds_itself_cut_off_in_its_rehearsal() {
    let mut world = with_a_link();
    let next = staged(&world);
    let printed = patch(&mut world, &next, 0, cut_the_link);
    assert!(printed.contains("Server 3 cannot use the coordinator"), "{printed}");
    // The one that is cut off still answers, with the old version.
    assert_eq!(world.studio.client_of(0).status().unwrap().game_version, 2);
}

#[test]
fn a_cut_excuses_no_other_failure_of_a_rehearsal() {
    let mut world = with_a_link();
    let next = staged(&world);
    let mut releases = fs::read_dir(world.studio.path("data-3/releases")).unwrap();
    fs::write(releases.next().unwrap().unwrap().path().join("world"), "another").unwrap();
    let printed = patch(&mut world, &next, 1, cut_the_link);
    assert!(printed.contains("server 3: the staged files are damaged"), "{printed}");
}

#[test]
fn a_server_that_returns_after_the_rehearsals_makes_its_own_before_the_world_closes() {
    let mut world = World::new();
    let next = staged(&world);
    let mut releases = fs::read_dir(world.studio.path("data-3/releases")).unwrap();
    fs::write(releases.next().unwrap().unwrap().path().join("world"), "another").unwrap();
    world.studio.signal(LAST, "KILL");
    wait_until("it is replaced", || world.admin.status().is_ok_and(is_protected_without_the_last));
    let printed = patch(&mut world, &next, 1, |world| {
        world.studio.restart(LAST, || world.first.server());
        let last = world.studio.client_of(LAST);
        wait_until("it is back", || last.status().is_ok_and(|it| it.coordinator_reachable));
    });
    assert!(printed.contains("server 3: the staged files are damaged"), "{printed}");
    assert!(printed.contains("the world stays open"), "{printed}");
}
