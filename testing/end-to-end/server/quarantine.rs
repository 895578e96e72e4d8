//! What a studio sees and does when its game's code fails on one player.

mod new_cluster;

use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use skyreach::{Command, Input};
use surefoot_client::{Ending, Status};
use surefoot_coordinator::Coordinator;
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Bug, PLANTED_PANIC, SessionId};
use surefoot_node::incident::{Call, Cause};
use surefoot_server::AdminClient;
use surefoot_server::api::Incident;
use surefoot_server::config::CoordinatorConfig;

use crate::player::{Player, token};
use crate::rig::Rig;
use crate::views::Running;
use crate::wait_until;

const ALICE: SessionId = SessionId(1);

pub fn buggy(servers: u16) -> Rig {
    let mut rig = Rig::new(servers);
    rig.program = env!("CARGO_BIN_EXE_surefoot-buggy");
    rig.start_all();
    rig
}

pub fn the_incident(admin: &AdminClient, player: &Player) -> Incident {
    wait_until("it is told", || player.seen().status == Status::Ended(Ending::Quarantined));
    let [incident] = admin.quarantine().unwrap().try_into().unwrap();
    incident
}

#[test]
fn a_panic_keeps_the_state_and_the_input_until_the_player_is_released() {
    let mut rig = buggy(3);
    let owner = rig.owner(ALICE);
    let admin = rig.admin((owner + 1) % 3);
    let alice = Player::playing(&admin, ALICE);
    alice.send(Bug::Panic.trigger());
    let incident = the_incident(&admin, &alice);
    assert_eq!(
        (incident.session, incident.cause, incident.call),
        (ALICE, Cause::Panic, Call::Step)
    );
    assert_eq!(incident.message, PLANTED_PANIC);
    let saved = admin.player(ALICE).unwrap().unwrap();
    assert!(saved.quarantined && !saved.online);
    assert_eq!((saved.tick, &saved.state), (alice.seen().tick, &alice.seen().state));
    let [kept] = incident.inputs.try_into().unwrap();
    assert_eq!(
        (kept.tick, &*kept.input),
        (saved.tick + 1, bytes_of(&Bug::Panic.trigger::<Input>()))
    );

    // A follower's state was never touched by the failed step, so it shows whether that was undone.
    rig.kill(owner);
    assert_eq!(admin.player(ALICE).unwrap().unwrap(), saved);
    the_incident(&admin, &Player::knocking(token(&admin, ALICE)));
    assert!(rig.cli(&["quarantine"]).unwrap().contains("b0b0b0b0b0b0"));
    rig.cli(&["release", "1"]).unwrap();
    Player::playing(&admin, ALICE);
}

#[test]
fn a_command_that_panics_waits_until_an_operator_drops_it() {
    let rig = buggy(3);
    let (admin, command) = (rig.admin(0), Bug::Panic.trigger::<Command>());
    let alice = Player::playing(&admin, ALICE);
    admin.command(ALICE, "bad", bytes_of(&command)).unwrap();
    let pending_and_lost = || {
        let commands = admin.player(ALICE).unwrap().unwrap().commands.unwrap();
        (commands.pending.len(), commands.lost.len())
    };
    the_incident(&admin, &alice);
    rig.cli(&["release", "1"]).unwrap();
    the_incident(&admin, &Player::knocking(token(&admin, ALICE)));
    assert_eq!(pending_and_lost(), (1, 0));
    rig.cli(&["release", "1", "--drop-commands"]).unwrap();
    assert_eq!(pending_and_lost(), (0, 1));
    Player::playing(&admin, ALICE);

    let unborn = SessionId(Bug::Panic.trigger());
    assert_eq!(the_incident(&admin, &Player::knocking(token(&admin, unborn))).call, Call::Spawn);
    rig.cli(&["release", &unborn.to_string()]).unwrap();
    assert!(admin.quarantine().unwrap().is_empty());
}

#[test]
fn a_crash_report_keeps_the_input_and_is_acted_on_only_once() {
    let mut rig = buggy(4);
    let first = rig.owner(ALICE);
    let admin = rig.admin((first + 1) % 4);
    let alice = Player::playing(&admin, ALICE);
    alice.send(Bug::Crash.trigger());
    assert!(!rig.wait(first).success());
    let incident = the_incident(&admin, &alice);
    assert_eq!(incident.cause, Cause::Crash);
    assert_eq!(incident.inputs.last().unwrap().input, bytes_of(&Bug::Crash.trigger::<Input>()));

    rig.cli(&["release", "1"]).unwrap();
    let alice = Player::playing(&admin, ALICE);
    rig.start(first);
    wait_until("all is protected", || rig.admin(first).status().is_ok_and(|it| it.is_protected()));
    rig.kill(rig.owner(ALICE));
    alice.plays_on();
}

#[test]
fn a_released_player_stays_released_when_every_replica_is_lost() {
    let mut rig = buggy(3);
    let first = rig.owner(ALICE);
    let admin = rig.admin((first + 1) % 3);
    let alice = Player::playing(&admin, ALICE);
    alice.send(Bug::Crash.trigger());
    assert!(!rig.wait(first).success());
    the_incident(&admin, &alice);
    rig.cli(&["release", "1"]).unwrap();

    (0..3).filter(|server| *server != first).for_each(|server| rig.kill(server));
    rig.configs.iter().for_each(|config| std::fs::remove_dir_all(&config.data).unwrap());
    (0..3).for_each(|server| rig.start(server));
    wait_until("the loss is accepted", || {
        rig.cli(&["accept-loss", "--yes"]).is_ok()
            && admin.status().is_ok_and(|it| it.is_protected())
    });
    assert!(admin.quarantine().unwrap().is_empty());
    Player::playing(&admin, ALICE);
}

#[test]
fn a_repeated_deletion_that_spares_a_quarantined_player_is_no_release() {
    let mut rig = buggy(3);
    Player::playing(&rig.admin(0), ALICE);
    rig.admin(0).delete(ALICE, "once").unwrap();
    let first = rig.owner(ALICE);
    let admin = rig.admin((first + 1) % 3);
    let alice = Player::playing(&admin, ALICE);
    alice.send(Bug::Crash.trigger());
    assert!(!rig.wait(first).success());
    the_incident(&admin, &alice);

    admin.delete(ALICE, "once").unwrap();
    the_incident(&admin, &alice);
    let coordinator = Coordinator::connect(&rig.configs[0].coordinator, None).unwrap();
    assert!(coordinator.read(|map| map.reported.contains_key(&ALICE)));
}

#[test]
fn a_loop_costs_one_server_even_if_its_successor_meets_it_before_any_report() {
    let mut rig = buggy(5);
    let admin = rig.admin(0);
    let alice = Player::playing(&admin, ALICE);
    let first = rig.owner(ALICE);
    alice.send(Bug::Loop.trigger());
    // The input leaves within 10 ms, and the watchdog needs 40 ms of the loop.
    sleep(Duration::from_millis(25));
    rig.signal(first, Signal::STOP);
    wait_until("it is told", || alice.seen().status == Status::Ended(Ending::Quarantined));
    rig.signal(first, Signal::CONT);
    wait_until("the first server is back or gone", || {
        rig.admin(first).status().is_ok() || rig.ended().contains(&first)
    });
    wait_until("a server has ended", || !rig.ended().is_empty());
    sleep(Duration::from_millis(500));
    assert_eq!(rig.ended().len(), 1);
}

#[test]
fn a_step_that_sleeps_for_ever_is_reported_like_a_loop() {
    let mut rig = buggy(4);
    let first = rig.owner(ALICE);
    let admin = rig.admin((first + 1) % 4);
    let alice = Player::playing(&admin, ALICE);
    alice.send(Bug::Hang.trigger());
    assert!(!rig.wait(first).success());
    assert_eq!(the_incident(&admin, &alice).cause, Cause::Loop);
}

#[test]
fn no_shard_stalls_when_players_end_every_server_at_once() {
    let mut rig = buggy(3);
    let admin = rig.admin(0);
    let on_server = |id| (2..).map(SessionId).find(|session| rig.owner(*session) == id).unwrap();
    let poisoners = [0, 1, 2].map(|id| Player::playing(&admin, on_server(id)));
    let alice = Player::playing(&admin, ALICE);
    for (poisoner, bug) in poisoners.iter().zip([Bug::Loop, Bug::Crash, Bug::Hang]) {
        poisoner.send(bug.trigger());
    }
    let is_told = |it: &Player| it.seen().status == Status::Ended(Ending::Quarantined);
    let (mut restarts, deadline) = (0, Instant::now() + Duration::from_secs(20));
    while !poisoners.iter().all(is_told) {
        assert!(Instant::now() < deadline, "a shard has stalled");
        for id in rig.ended() {
            restarts += 1;
            rig.start(id);
        }
        sleep(Duration::from_millis(10));
    }
    assert!((2..=3).contains(&restarts), "{restarts} servers ended");
    alice.plays_on();
}

/// Restarts the servers that end, until all is protected and `is_done`.
fn supervise(rig: &mut Rig, is_done: impl Fn(&AdminClient) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    let is_well = |it: AdminClient| it.status().is_ok_and(|it| it.is_protected()) && is_done(&it);
    while !(0..rig.configs.len()).all(|server| is_well(rig.admin(server))) {
        assert!(Instant::now() < deadline, "the cluster has not recovered");
        rig.ended().into_iter().for_each(|server| rig.start(server));
        sleep(Duration::from_millis(10));
    }
}

/// A player with a saved step whose replay crashes every server.
fn player_whose_replay_crashes(rig: &mut Rig) -> SessionId {
    // The owner may log a whole state after that step, or hand the shard over before it.
    for session in (1..10).map(SessionId) {
        let (player, owner) = (Player::playing(&rig.admin(0), session), rig.owner(session));
        let mended = rig.file(&format!("mended-{owner}"));
        std::fs::write(&mended, "").unwrap();
        player.send(Bug::Crash.trigger());
        let goal = player.seen().tick + 20;
        wait_until("it is saved", || {
            player.seen().tick >= goal || matches!(player.seen().status, Status::Ended(_))
        });
        rig.kill(owner);
        // If a follower's replay has crashed already, the owner has kept the state, and nothing needs a replay.
        let has_state = rig.log(owner).contains(&format!("a player session={session} cause"));
        std::fs::remove_file(mended).unwrap();
        rig.start(owner);
        supervise(rig, |admin| admin.quarantine().is_ok());
        let is_it = |it: &Incident| it.session == session && it.call == Call::Replay;
        if !has_state && rig.admin(0).quarantine().unwrap().iter().any(is_it) {
            return session;
        }
    }
    panic!("every replay succeeded");
}

#[test]
fn a_release_whose_replay_crashes_ends_one_server_and_with_a_loss_accepted_none() {
    let mut rig = buggy(5);
    let session = player_whose_replay_crashes(&mut rig);
    let id = session.to_string();
    // The command line may lose the server that it is talking to, or that server may lose the owner.
    for first_after_owner in [0, 1] {
        let mut addresses = Vec::from_iter(rig.configs.iter().map(|it| it.admin.bind.to_string()));
        addresses.rotate_left((rig.owner(session) + first_after_owner) % 5);
        rig.cli(&["release", &id, "--cluster", &addresses.join(",")]).unwrap_err();
        sleep(Duration::from_secs(1));
        assert!(rig.ended().len() <= 1, "these ended: {:?}", rig.ended());
        supervise(&mut rig, |_| true);
    }
    rig.cli(&["release", &id, "--accept-loss"]).unwrap();
    Player::playing(&rig.admin(0), session);
    assert!(rig.ended().is_empty());
}

#[test]
fn servers_that_are_ended_while_their_reports_wait_for_etcd_leave_no_shard_stalled() {
    let mut rig = Rig::new(3);
    let url = |port| format!("http://{}:{port}", rig.configs[0].players.bind.ip());
    let (clients, peers) = (url(27_950), url(27_951));
    let mut etcd = std::process::Command::new("etcd");
    etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
    etcd.args(["--listen-peer-urls", &peers]).current_dir(rig.file("")).stderr(Stdio::null());
    let mut start_etcd = || {
        let running = Running(etcd.spawn().expect("this test needs `etcd` on the PATH"));
        let health = || reqwest::blocking::get(format!("{clients}/health"))?.text();
        wait_until("etcd is up", || health().is_ok_and(|it| it.contains("true")));
        running
    };
    let first_etcd = start_etcd();
    for config in &mut rig.configs {
        (config.workers, config.coordinator) = (1, CoordinatorConfig::etcd([clients.clone()]));
    }
    rig.program = env!("CARGO_BIN_EXE_surefoot-buggy");
    rig.start_all();
    let players = Vec::from_iter(
        (0..60).map(|it| (it, Player::knocking(token(&rig.admin(0), SessionId(it))))),
    );
    players.iter().for_each(|(_, player)| player.plays_on());
    drop(first_etcd);

    // No shard can move any more.
    let poisoners = Vec::from_iter(players.iter().filter(|it| rig.owner(SessionId(it.0)) != 2));
    poisoners.iter().for_each(|(_, player)| player.send(Bug::Crash.trigger()));
    let has_failed = |server| rig.log(server).contains("still trying to report the player");
    wait_until("one report has timed out", || has_failed(0));
    wait_until("the other has", || has_failed(1));
    sleep(Duration::from_millis(2_500));
    drop(players);
    (0..2).for_each(|server| rig.kill(server));
    let _etcd = start_etcd();
    (0..2).for_each(|server| rig.start(server));
    supervise(&mut rig, |_| true);
}
