//! Upgrades from the real servers of earlier releases, which `cargo xtask earlier-releases` builds.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use surefoot::Region;
use surefoot::server::api::{Event, EventsRequest, Fact, FactRequest, PendingCommand};
use surefoot_coordinator::{Config, Coordinator, Stage};

use crate::studio::{Studio, wait_until};
use crate::world::{Build, Fault, PLAYER, World};

const GAME: &str = "-DFACTS=1 -DEVENTS=4";
const SERVERS: u8 = 4;

/// All that the cluster has confirmed.
#[derive(Debug, PartialEq)]
struct Confirmed {
    state: Vec<u8>,
    pending: Vec<PendingCommand>,
    events: Vec<Event>,
    facts: Vec<Fact>,
}

/// A cluster of the earlier release, which is staged, and the same game on this one.
fn old_world(commit: &str) -> (World, Build) {
    let studio = Studio::new();
    let mut world = World::of(Build::of_release(&studio, commit, GAME), studio);
    let new = world.build(GAME);
    // One copy of each large program will do for all servers.
    fs::create_dir(world.studio.path("releases")).unwrap();
    for server in 0..SERVERS {
        symlink("../releases", world.studio.path(&format!("data-{server}/releases"))).unwrap();
    }
    world.as_server(0, &world.first, "stage", 0);
    // As the changelog says.
    world.studio.kill_store();
    world.studio.start_store(|| new.server());
    wait_until("the facts can be read", || world.admin.facts().is_ok());
    wait_until("the player can be read", || world.admin.player(PLAYER).is_ok());
    (world, new)
}

fn put(world: &World, name: &str) {
    let (Region { min_mm, max_mm }, hex) = (Region::around([0; 3], 10), Some("07".repeat(8)));
    let fact = FactRequest { min_mm, max_mm, hex, ..FactRequest::default() };
    wait_until("a fact is put", || {
        let others = world.admin.facts().unwrap_or_default().into_iter().map(|it| (it.name, None));
        world.admin.change_facts(others.chain([(name.into(), Some(fact.clone()))])).is_ok()
    });
}

fn confirmed(world: &World) -> Option<Confirmed> {
    let player = world.admin.player(PLAYER).ok()??;
    let page = world.admin.events(&EventsRequest::default()).ok()?;
    let (state, pending) = (player.state, player.commands.unwrap_or_default().pending);
    let facts = world.admin.facts().ok().filter(|_| page.missing_shards.is_empty())?;
    assert_eq!(page.gaps, []);
    Some(Confirmed { state, pending, events: page.events, facts })
}

/// Replaces the fact, has the player of `build` apply a command, and leaves another one pending.
fn live(world: &World, build: &Build, fact: &str) -> Confirmed {
    put(world, fact);
    world.send(1, Fault::None);
    assert!(world.visit(build));
    world.send(1, Fault::None);
    let all = wait_for(world);
    assert!(all.pending.len() == 1 && all.facts.len() == 1 && !all.events.is_empty(), "{all:?}");
    all
}

fn wait_for(world: &World) -> Confirmed {
    let all = std::cell::Cell::new(None);
    wait_until("all can be read", || confirmed(world).map(|it| all.set(Some(it))).is_some());
    all.take().unwrap()
}

/// The old release must still be the one that can go on, and then the upgrade must succeed.
fn assert_is_back_whole(world: &World, new: &Build, before: &Confirmed) {
    assert_eq!(wait_for(world), *before);
    let before = live(world, &world.first, "back");
    world.patch(new, &[], 0);
    assert_eq!(wait_for(world), before);
    live(world, new, "upgraded");
}

fn goes_back_from_a_closed_world(commit: &str) {
    let (world, new) = old_world(commit);
    let before = live(&world, &world.first, "old");
    // What a `patch` leaves that is interrupted before its switch.
    let dir = Some(world.studio.path("coordinator"));
    let config = Config { dir, ..Config::default() };
    let coordinator = Coordinator::connect(&config, None).unwrap();
    let record = coordinator.cluster_record().unwrap();
    coordinator.advance_patch(&record, Stage::ClosedFor("new".into()), None).unwrap();
    wait_until("it is closed", || world.admin.status().is_ok_and(|it| it.patching));
    world.patch(&world.first, &[], 0);
    assert_is_back_whole(&world, &new, &before);
}

fn goes_back_from_servers_that_never_start(commit: &str) {
    let (mut world, new) = old_world(commit);
    let before = live(&world, &world.first, "old");
    let stuck = world.build(&format!("{GAME} -DFAILS_TO_START"));
    world.patch(&stuck, &["--wait-s=30"], 1);
    world.wait_for_losses(SERVERS.into());
    go_back_and_start(&mut world);
    assert_is_back_whole(&world, &new, &before);
}

fn goes_back_from_servers_that_serve(commit: &str) {
    let (world, new) = old_world(commit);
    let before = live(&world, &world.first, "old");
    world.patch(&new, &["--keep-closed"], 0);
    // An operator who looks must not make the new servers begin a term of the facts.
    assert!(world.admin.facts().unwrap_err().to_string().contains("closed for an upgrade"));
    world.patch(&world.first, &[], 0);
    assert_is_back_whole(&world, &new, &before);
}

fn goes_back_from_servers_that_have_stopped(commit: &str) {
    let (mut world, new) = old_world(commit);
    let before = live(&world, &world.first, "old");
    world.patch(&new, &["--keep-closed"], 0);
    // The first is drained, and could say that it has left.
    world.studio.signal(SERVERS - 1, "TERM");
    world.wait_for_losses(1);
    (0..SERVERS - 1).for_each(|server| world.studio.signal(server, "TERM"));
    world.wait_for_losses(SERVERS.into());
    go_back_and_start(&mut world);
    assert_is_back_whole(&world, &new, &before);
}

/// No server runs. The old `patch` switches back, and waits until they are started.
fn go_back_and_start(world: &mut World) {
    assert!(world.patch(&world.first, &["--wait-s=0"], 1).contains("switching to this build"));
    world.studio.restart_lost(|| world.first.server());
    world.patch(&world.first, &[], 0);
}

fn upgrades_a_game_that_has_had_no_fact(commit: &str) {
    let (mut world, new) = old_world(commit);
    world.patch(&new, &["--keep-closed"], 0);
    // The old servers may or may not have had time to note the patch's fence.
    (0..SERVERS).for_each(|server| world.studio.signal(server, "TERM"));
    world.wait_for_losses(SERVERS.into());
    for dir in (0..SERVERS).map(|it| world.studio.path(&format!("data-{it}"))) {
        let files = fs::read_dir(dir).unwrap().map(Result::unwrap);
        let notes = files.filter(|it| it.file_name().to_string_lossy().starts_with("facts-"));
        notes.for_each(|it| fs::remove_file(it.path()).unwrap());
    }
    world.studio.restart_lost(|| new.server());
    world.patch(&new, &[], 0);
    live(&world, &new, "first");
}

fn has_no_way_back_once_it_has_opened(commit: &str) {
    let (world, new) = old_world(commit);
    let before = live(&world, &world.first, "old");
    world.patch(&new, &[], 0);
    assert!(world.patch(&world.first, &[], 1).contains("nothing was done"));
    // Nor from a later patch that has yet to open.
    world.patch(&world.build(&format!("{GAME} -DLEVEL=999")), &["--keep-closed"], 0);
    assert!(world.patch(&world.first, &[], 1).contains("nothing was done"));
    world.patch(&new, &[], 0);
    assert_eq!(wait_for(&world), before);
}

fn is_backed_up_by_the_new_command(commit: &str) {
    let (mut world, new) = old_world(commit);
    let before = live(&world, &world.first, "old");
    let printed = world.cli(&new, "backup all.jsonl", 0);
    let has_events = !printed.contains("export no events");
    assert_eq!(has_events, commit != "5205a21d", "{printed}");
    world.studio.crash();
    for dir in ["coordinator", "store", "data-0", "data-1", "data-2", "data-3"] {
        fs::remove_dir_all(world.studio.path(dir)).unwrap();
    }
    world.studio.serve(|| new.server());
    world.cli(&new, "restore all.jsonl", 0);
    assert_eq!(world.admin.player(PLAYER).unwrap().unwrap().state, before.state);
    assert_eq!(world.admin.facts().unwrap()[0].hex, before.facts[0].hex);
}

fn admit(world: &mut World, build: &Build) {
    world.studio.settings.push(format!("admit_build={}", world.cli(build, "build", 0).trim()));
}

fn refuses_the_disks_of_an_admitted_upgrade(commit: &str) {
    let (mut world, new) = old_world(commit);
    live(&world, &world.first, "old");
    world.studio.stop();
    admit(&mut world, &new);
    world.studio.serve(|| new.server());
    let before = live(&world, &new, "upgraded");
    world.studio.stop();

    let disks = |world: &World| {
        let dirs = (0..SERVERS).map(|it| world.studio.path(&format!("data-{it}/worker-0")));
        let files = dirs.flat_map(|it| fs::read_dir(it).unwrap()).map(|it| it.unwrap().path());
        BTreeMap::<PathBuf, _>::from_iter(files.map(|it| (it.clone(), fs::read(it).ok())))
    };
    let sealed = disks(&world);
    world.studio.start_store(|| new.server());
    world.studio.start(|| world.first.server(), SERVERS);
    world.wait_for_losses(SERVERS.into());
    assert!(disks(&world) == sealed);
    world.studio.serve(|| new.server());
    assert_eq!(wait_for(&world), before);

    // It is still admitted, but is no way back from the next patch.
    world.patch(&world.build(&format!("{GAME} -DLEVEL=999")), &["--keep-closed"], 0);
    assert!(world.patch(&world.first, &[], 1).contains("not staged"));
}

fn does_not_hear_a_server_of_this_release(commit: &str) {
    let (mut world, new) = old_world(commit);
    admit(&mut world, &new);
    world.studio.restart(SERVERS - 1, || new.server());
    let (old, new) = (world.studio.client_of(0), world.studio.client_of(SERVERS - 1));
    wait_until("the old ones do without it", || {
        old.status().is_ok_and(|it| {
            let mut replicas =
                it.shards.iter().flat_map(|it| it.leader.iter().chain(&it.followers));
            it.servers[3].member.incarnation.0 == 2
                && it.is_protected()
                && replicas.all(|it| it.server.0 != 3)
        })
    });
    wait_until("they serve the player", || old.player(PLAYER).is_ok());
    // It would have to ask the player's owner.
    assert!(new.player(PLAYER).is_err());
}

#[test]
fn a_relay_of_5205a21d_is_named_in_the_log() {
    let mut world = World::new();
    let (old, log) = (Build::of_release(&world.studio, "5205a21d", GAME), world.studio.path("log"));
    world.studio.restart(0, || {
        let mut command = world.first.server();
        command.stderr(fs::File::create(&log).unwrap());
        command
    });
    let server = world.studio.client_of(1).status().unwrap().servers[0].member.workers[0].players;
    let mut command = old.server();
    world.studio.pointed(&mut command).args(["relay", "--stop-with-parent"]);
    command.args(
        [("servers", server.port()), ("players", 27_900), ("admin", 27_899)]
            .map(|(flag, port)| format!("--{flag}={}:{port}", server.ip())),
    );
    let mut relay = command.spawn().unwrap();
    wait_until("the server names it", || {
        fs::read_to_string(&log).unwrap().contains("upgrade it to this release")
    });
    relay.kill().and_then(|()| relay.wait()).unwrap();
}

macro_rules! for_each_release {
    ($($test:ident),* $(,)?) => {
        mod from_04a29ea8 {
            $(#[test] fn $test() { super::$test("04a29ea8") })*
        }
        mod from_5205a21d {
            $(#[test] fn $test() { super::$test("5205a21d") })*
        }
    };
}

for_each_release!(
    goes_back_from_a_closed_world,
    goes_back_from_servers_that_never_start,
    goes_back_from_servers_that_serve,
    goes_back_from_servers_that_have_stopped,
    upgrades_a_game_that_has_had_no_fact,
    has_no_way_back_once_it_has_opened,
    is_backed_up_by_the_new_command,
    refuses_the_disks_of_an_admitted_upgrade,
    does_not_hear_a_server_of_this_release,
);
