//! `stage` and `patch`, as an operator meets them. The lab's tests patch under load and through faults.

use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use skyreach_bin::next::Next;
use surefoot_client::{Refusal, Status};
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{Game, SessionId};
use surefoot_server::api::ClusterStatus;
use surefoot_server::{AdminClient, Secrets};

use crate::api::teleport;
use crate::player::Player;
use crate::rig::{Rig, run};
use crate::stopping::lose_the_coordinator;
use crate::wait_until;

pub const OLD: &str = env!("CARGO_BIN_EXE_surefoot");
pub const NEXT: &str = env!("CARGO_BIN_EXE_surefoot-next");
/// Another build of the same game.
pub const UPGRADED: &str = env!("CARGO_BIN_EXE_surefoot-buggy");
const PLAYER: SessionId = SessionId(7);

/// Runs a command of `program` with the settings of one server.
pub fn as_server(rig: &Rig, server: usize, program: &str, words: &str) -> Result<String, String> {
    let config = rig.file(&format!("server-{server}.toml"));
    let mut command = Command::new(program);
    run(command
        .env_clear()
        .current_dir(rig.file(""))
        .args(words.split(' '))
        .arg("--config")
        .arg(config))
}

pub fn stage(rig: &Rig, program: &str) {
    (0..rig.configs.len()).for_each(|server| _ = as_server(rig, server, program, "stage").unwrap());
}

pub fn patch(rig: &Rig, program: &str) {
    stage(rig, program);
    as_server(rig, 0, program, "patch").unwrap();
}

pub fn saving_to_disk() -> Rig {
    let mut rig = Rig::new(3);
    rig.configs.iter_mut().for_each(|it| it.node.saved = surefoot_node::settings::Saved::Disk);
    rig.start_all();
    rig
}

/// Its client must have been told to update, and the cluster must have the migration of its last state.
fn assert_migrated(rig: &Rig, player: &Player) {
    wait_until("it must update", || player.seen().status.needs_update());
    let expected = Next::new(1).migrate(1, PLAYER, &player.seen().state).unwrap();
    assert_eq!(rig.admin(0).player(PLAYER).unwrap().unwrap().state, bytes_of(&expected));
}

fn assert_plays_on(player: &Player) {
    wait_until("it has logged in again", || player.seen().logins > 1);
    player.plays_on();
    assert!(!player.seen().told_of_loss);
}

#[test]
fn a_new_version_is_refused_until_it_is_staged_and_patched_in_and_then_the_old_one_becomes_it() {
    let mut rig = Rig::started(3);
    let player = Player::playing(&rig.admin(0), PLAYER);
    assert!(as_server(&rig, 0, NEXT, "serve").unwrap_err().contains("run its `patch` command"));
    assert!(
        as_server(&rig, 0, NEXT, "patch").unwrap_err().contains("not staged on servers 0, 1, 2")
    );
    assert!(as_server(&rig, 0, NEXT, "patch --dry-run").unwrap().contains("1 on version 1"));
    assert_eq!(player.seen().logins, 1);

    patch(&rig, NEXT);
    assert_migrated(&rig, &player);
    let build = run(Command::new(NEXT).arg("build")).unwrap();
    let status = rig.cli(&["status", "--versions"]).unwrap();
    assert_eq!(status.matches(build.trim()).count(), 3, "{status}");
    assert!(status.contains("Saved players: 1 on version 1."), "{status}");
    assert!(as_server(&rig, 0, NEXT, "patch").unwrap().contains("already"));
    assert!(as_server(&rig, 0, OLD, "patch").unwrap_err().contains("give the old rules version 3"));

    rig.stop_all();
    rig.start_all();
    assert_migrated(&rig, &player);
}

#[test]
fn an_upgrade_only_pauses_clients_and_a_forgotten_setting_admits_no_replaced_build() {
    let mut rig = Rig::started(3);
    let player = Player::playing(&rig.admin(0), PLAYER);
    patch(&rig, UPGRADED);
    assert_plays_on(&player);

    rig.kill(0);
    std::fs::remove_dir_all(rig.configs[0].data.join("releases")).unwrap();
    rig.configs[0].admit_build = Some(run(Command::new(OLD).arg("build")).unwrap().trim().into());
    assert!(run(&mut rig.serve(0)).unwrap_err().contains("a patch has replaced this build"));
}

#[test]
fn going_back_before_the_world_has_opened_loses_nothing() {
    let rig = Rig::started(3);
    let player = Player::playing(&rig.admin(0), PLAYER);
    stage(&rig, NEXT);
    let printed = as_server(&rig, 0, NEXT, "patch --keep-closed").unwrap();
    assert!(printed.contains("To go back, run its `stage` first"), "{printed}");
    assert_eq!(player.seen().status, Status::Refused(Refusal::Patching));
    assert_eq!(rig.command(&["status"]).output().unwrap().status.code(), Some(3));
    assert_eq!(rig.admin(0).status().unwrap().game_version, 2);
    patch(&rig, OLD);
    assert_plays_on(&player);
}

#[test]
fn unstaged_servers_exit_for_the_platform_and_a_build_that_never_starts_can_be_taken_back() {
    for program in [NEXT, OLD] {
        let mut rig = Rig::started(3);
        let player = Player::playing(&rig.admin(0), PLAYER);
        let gave_up = as_server(&rig, 0, NEXT, "patch --unstaged --wait-s 4").unwrap_err();
        assert!(gave_up.contains("Run `patch` again"), "{gave_up}");
        (0..3).for_each(|server| assert_eq!(rig.wait(server).code(), Some(6)));
        as_server(&rig, 0, program, "patch --wait-s 0").unwrap_err();
        rig.program = program;
        rig.start_all();
        as_server(&rig, 0, program, "patch").unwrap();
        if program == NEXT { assert_migrated(&rig, &player) } else { assert_plays_on(&player) }
    }
}

#[test]
fn a_server_that_is_frozen_throughout_follows_when_it_thaws() {
    let rig = Rig::started(4);
    let player = Player::playing(&rig.admin(0), PLAYER);
    let owner = rig.owner(PLAYER);
    stage(&rig, NEXT);
    rig.signal(owner, Signal::STOP);
    as_server(&rig, 0, NEXT, "patch").unwrap();
    rig.signal(owner, Signal::CONT);
    let has_followed =
        || rig.admin(owner).status().is_ok_and(|it| it.patches == 1 && it.is_protected());
    wait_until("it has followed", has_followed);
    assert_migrated(&rig, &player);
}

#[test]
fn a_loss_of_power_while_the_world_is_closed_needs_only_resume() {
    let mut rig = saving_to_disk();
    let player = Player::playing(&rig.admin(0), PLAYER);
    stage(&rig, NEXT);
    as_server(&rig, 0, NEXT, "patch --keep-closed").unwrap();
    (0..3).for_each(|server| rig.signal(server, Signal::STOP));
    (0..3).for_each(|server| rig.kill(server));
    (0..3).for_each(|server| rig.start(server));
    let refusal = as_server(&rig, 0, NEXT, "patch --wait-s 0").unwrap_err();
    assert!(refusal.contains("`surefoot resume`"), "{refusal}");
    wait_until("it is resumed", || {
        rig.cli(&["resume", "--yes"]).is_ok()
            && rig.admin(0).status().is_ok_and(|it| it.is_served())
    });
    as_server(&rig, 0, NEXT, "patch").unwrap();
    assert_migrated(&rig, &player);
}

#[test]
fn backups_from_before_and_after_a_patch_restore_into_a_new_cluster_of_the_new_version() {
    let mut rig = Rig::started(3);
    Player::playing(&rig.admin(0), PLAYER).leave();
    wait_until("it is offline", || rig.admin(0).online().unwrap() == 0);
    let old = rig.admin(0).player(PLAYER).unwrap().unwrap().state;
    let expected = Next::new(1).migrate(1, PLAYER, &old).unwrap();
    rig.cli(&["backup", "before"]).unwrap();
    patch(&rig, NEXT);
    rig.cli(&["backup", "after"]).unwrap();
    for backup in ["before", "after"] {
        rig.stop_and_erase_all();
        rig.program = NEXT;
        rig.start_all();
        rig.cli(&["restore", backup]).unwrap();
        assert_eq!(rig.admin(0).player(PLAYER).unwrap().unwrap().state, bytes_of(&expected));
    }
}

/// Opens a new cluster of `program` on the store and the disks of three servers, which lose power now.
fn lose_all_but_store_and_disks(rig: &mut Rig, program: &'static str, other: &str) {
    const ADOPT: &str = "adopt-store --yes --absent-are-stopped";
    (0..3).for_each(|server| rig.signal(server, Signal::STOP));
    (0..3).for_each(|server| rig.kill(server));
    let disks = lose_the_coordinator(rig).join(" ");
    assert!(as_server(rig, 0, other, ADOPT).unwrap_err().contains("does not match"));
    as_server(rig, 0, program, ADOPT).unwrap();
    as_server(rig, 0, program, &format!("save-disks {disks}")).unwrap();
    rig.program = program;
    rig.start_all();
}

#[test]
fn a_new_cluster_takes_over_the_store_and_the_disks_just_after_a_patch() {
    let mut rig = saving_to_disk();
    let sessions = [PLAYER, SessionId(8), SessionId(9)];
    let [_, commanded, offline] = sessions;
    Player::playing(&rig.admin(0), offline).leave();
    let read_offline = || rig.admin(0).player(offline).unwrap().unwrap();
    wait_until("it is offline", || !read_offline().online);
    wait_until("it is evicted", || rig.admin(0).status().is_ok_and(|it| it.sessions() == 0));
    let left = read_offline().state;
    let online = [PLAYER, commanded].map(|it| Player::playing(&rig.admin(0), it));
    patch(&rig, NEXT);
    rig.admin(0).send_command(commanded, &teleport("a", 1_000.0)).unwrap();

    lose_all_but_store_and_disks(&mut rig, NEXT, OLD);
    let found = rig.admin(0).players(&sessions).unwrap();
    let old = online.iter().map(|it| it.seen().state).chain([left]);
    let migrate = |(id, old): (_, Vec<u8>)| Next::new(1).migrate(1, id, &old).unwrap();
    let expected = sessions.into_iter().zip(old).map(|it| bytes_of(&migrate(it)).to_vec());
    assert!(found.iter().map(|it| it.state.clone()).eq(expected));
    assert_eq!(found[1].commands.as_ref().unwrap().pending.len(), 1);
}

#[test]
fn the_old_build_takes_over_the_store_and_the_disks_of_a_patch_that_never_opened() {
    let mut rig = saving_to_disk();
    let player = Player::playing(&rig.admin(0), PLAYER);
    stage(&rig, NEXT);
    as_server(&rig, 0, NEXT, "patch --keep-closed").unwrap();
    let last = player.seen().state;
    drop(player);
    lose_all_but_store_and_disks(&mut rig, OLD, NEXT);
    assert_eq!(rig.admin(0).player(PLAYER).unwrap().unwrap().state, last);
}

#[test]
fn up_patches_the_world_that_another_build_has_saved() {
    let rig = Rig::new(0);
    let in_dir = |program, words: &str| {
        let mut command = Command::new(program);
        command.args(words.split(' ')).arg("--dir").arg(rig.file("up"));
        command
    };
    let [before, after] = [(OLD, 1), (NEXT, 2)].map(|(program, version)| {
        let mut up = in_dir(program, "up --servers 3 --port 31000").spawn().unwrap();
        wait_until("it is open", || {
            let json = run(&mut in_dir(program, "status --json")).unwrap_or_default();
            serde_json::from_str::<ClusterStatus>(&json)
                .is_ok_and(|it| it.is_protected() && it.identity.version == version && !it.patching)
        });
        if program == OLD {
            let token = run(&mut in_dir(program, "token 7")).unwrap();
            let player = Player::knocking(token.parse().unwrap());
            wait_until("it has a state", || !player.seen().state.is_empty());
            player.plays_on();
        }
        let addresses = std::fs::read_to_string(rig.file("up/cluster")).unwrap();
        let addresses = Vec::from_iter(addresses.split(',').map(|it| it.parse().unwrap()));
        let secrets = Secrets::load(Some(&rig.file("up/secrets.toml"))).unwrap();
        let player = AdminClient::new(&addresses, &secrets.admin[0]).unwrap().player(PLAYER);
        kill_process(Pid::from_child(&up), Signal::INT).unwrap();
        assert!(up.wait().unwrap().success());
        player.unwrap().unwrap()
    });
    let kept = &after.state[..before.state.len()];
    assert!(after.tick > before.tick && after.state.len() == size_of::<<Next as Game>::State>());
    assert_ne!(kept, &bytes_of(&Next::new(1).spawn(PLAYER))[..kept.len()]);
}

#[test]
fn staging_needs_no_file_of_settings() {
    let rig = Rig::new(0);
    let of_server = "--set data=d --set coordinator.dir=c --set store.url=surefoot://127.0.0.1:1";
    let names = [("--releases views", "views"), (of_server, "d/releases")].map(|(flags, dir)| {
        run(Command::new(NEXT).current_dir(rig.file("")).arg("stage").args(flags.split(' ')))
            .unwrap();
        std::fs::read_dir(rig.file(dir)).unwrap().next().unwrap().unwrap().file_name()
    });
    assert_eq!(names[0], names[1]);
}

#[test]
fn servers_that_are_told_to_stop_as_they_switch_still_seal_their_disks() {
    let mut rig = saving_to_disk();
    let player = Player::playing(&rig.admin(0), PLAYER);
    stage(&rig, NEXT);
    let pids = [0, 1, 2].map(|server| rig.pid(server));
    let logs = [0, 1, 2].map(|server| rig.file(&format!("server-{server}.log")));
    std::thread::scope(|scope| {
        for (pid, log) in pids.into_iter().zip(logs) {
            scope.spawn(move || {
                // The seal takes only milliseconds, so this looks far more often than `wait_until`.
                let began = Instant::now();
                while !std::fs::read_to_string(&log).unwrap().contains("a patch switches builds") {
                    assert!(began.elapsed().as_secs() < 60, "it does not switch");
                    std::thread::sleep(Duration::from_micros(100));
                }
                kill_process(pid, Signal::TERM).unwrap();
            });
        }
        as_server(&rig, 0, NEXT, "patch --wait-s=30").ok();
    });
    for server in 0..3 {
        let status = rig.wait(server);
        // A signal that comes after the seal ends the next program before it serves.
        let is_orderly = matches!(status.code(), Some(0 | 4))
            || std::os::unix::process::ExitStatusExt::signal(&status)
                == Some(Signal::TERM.as_raw());
        assert!(is_orderly, "{status}: {}", rig.log(server));
    }
    (0..3).for_each(|server| rig.start(server));
    as_server(&rig, 0, NEXT, "patch").unwrap();
    assert_migrated(&rig, &player);
}
