//! One player costs one player, however the game's code fails on it, and wherever that code runs.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use surefoot_game::SessionId;
use surefoot_node::incident::{Call, Cause};
use surefoot_server::AdminClient;
use surefoot_server::api::{CommandRequest, TokenRequest};

use crate::brittle::*;
use crate::crowd::Crowd;
use crate::rig::Rig;
use crate::views::{Running, view_of};
use crate::wait_until;

const LIMIT: Duration = Duration::from_secs(2);

pub fn brittle(servers: u16) -> Rig {
    let mut rig = Rig::new(servers);
    rig.program = env!("CARGO_BIN_EXE_surefoot-brittle");
    rig.configs.iter_mut().for_each(|config| config.workers = 1);
    rig.start_all();
    rig
}

/// Starts each server that has ended again, with its disk, and returns how many there were.
fn supervise(rig: &mut Rig) -> usize {
    rig.ended().into_iter().map(|server| rig.start(server)).count()
}

#[test]
fn a_player_whose_step_is_slow_pauses_nobody_else() {
    let mut rig = brittle(4);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..40);
    crowd.members[0].input = SLEEPS_15_MS;
    let pause = crowd.play(30, |_| _ = supervise(&mut rig));
    assert!(pause <= LIMIT, "others paused for {pause:?}");
}

#[test]
fn a_crash_pauses_a_game_with_a_costly_step_no_longer_than_any_other() {
    let mut rig = brittle(3);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..9);
    crowd.members.iter_mut().for_each(|it| it.input = WORKS_1_MS);
    let before = crowd.play(6, |_| {});
    let victim = rig.owner(SessionId(1));
    rig.kill(victim);
    let pause = crowd.play(10, |_| {});
    assert!(pause <= LIMIT || before > LIMIT, "a pause of {pause:?}");
    assert!(rig.admin((victim + 1) % 3).quarantine().unwrap().is_empty());
}

#[test]
fn a_step_that_ends_the_process_without_a_signal_costs_one_server() {
    let mut rig = brittle(4);
    let (mut crowd, mut ends) = (Crowd::playing(&rig.admin(0), 0..1), 0);
    crowd.members[0].input = ENDS_SILENTLY;
    crowd.play(20, |_| {
        ends += supervise(&mut rig);
        assert!(ends <= 1, "one player has ended {ends} servers");
    });
    // A server that starts afresh does not end, so the count alone could miss an endless round.
    wait_until("it is quarantined", || rig.admin(0).quarantine().is_ok_and(|it| it.len() == 1));
}

#[test]
fn a_step_that_loops_round_a_system_call_costs_one_server() {
    let mut rig = brittle(4);
    let (mut crowd, mut ends) = (Crowd::playing(&rig.admin(0), 0..1), 0);
    crowd.members[0].input = LOOPS_IN_KERNEL;
    wait_until("a server has ended for it", || {
        crowd.play(1, |_| ends += supervise(&mut rig));
        ends > 0
    });
    wait_until("it is quarantined", || {
        crowd.play(1, |_| ends += supervise(&mut rig));
        matches!(rig.admin(0).quarantine().as_deref(), Ok([it]) if it.cause == Cause::Loop)
    });
    assert_eq!(ends, 1);
}

/// From now on, this thread and the processes that it starts find no seccomp, as under an emulator.
fn refuse_seccomp() {
    let (calls, arch) = ([(libc::SYS_seccomp, Vec::new())], std::env::consts::ARCH);
    let (allow, refuse) = (SeccompAction::Allow, SeccompAction::Errno(libc::ENOSYS as u32));
    let filter = SeccompFilter::new(calls.into(), allow, refuse, arch.try_into().unwrap());
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

#[test]
fn where_seccomp_is_refused_the_game_is_run_only_if_the_operator_insists() {
    let rig = Rig::new(1);
    let log = || fs::read_to_string(rig.file("log")).unwrap();
    let start = |command: &mut Command| {
        Running(command.stderr(File::create(rig.file("log")).unwrap()).spawn().unwrap())
    };
    let check = || {
        refuse_seccomp();
        for mut command in [rig.serve(0), view_of(rig.program, &rig, 0, &rig.secrets.views[0])] {
            let mut refused = start(&mut command);
            wait_until("it refuses to start", || refused.0.try_wait().unwrap().is_some());
            assert!(log().contains("seccomp is refused"), "{}", log());
        }
        let _allowed = start(rig.serve(0).env("SUREFOOT_SECCOMP_OPTIONAL", "true"));
        wait_until("it serves", || log().contains("serving") && log().contains("could spread"));
    };
    std::thread::scope(|scope| scope.spawn(check).join().unwrap());
}

#[test]
fn reading_a_player_whose_json_crashes_costs_one_server() {
    let mut rig = brittle(4);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..1);
    crowd.members[0].input = CRASHES_JSON;
    wait_until("the trap is saved", || {
        crowd.play(1, |_| {});
        crowd.members[0].player.client().confirmed().is_some_and(|it| it.1.0 == CRASHES_JSON)
    });
    let admins = [0, 1].map(|server| rig.admin(server));
    let mut ends = 0;
    for admin in admins {
        // A backend tries the next server.
        let read = std::thread::spawn(move || admin.player(SessionId(0)).is_ok());
        while !read.is_finished() {
            crowd.play(1, |_| {});
        }
        crowd.play(1, |_| {});
        ends += supervise(&mut rig);
    }
    assert!(ends <= 1, "reading one player has ended {ends} servers");
}

#[test]
fn a_player_on_whom_may_see_crashes_costs_one_view_server() {
    let rig = brittle(3);
    let start = |number| {
        let mut command = view_of(rig.program, &rig, number, &rig.secrets.views[0]);
        Running(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let mut views = [0, 1, 2].map(start);
    let request = TokenRequest::new(SessionId(0));
    wait_until("tokens name all", || rig.admin(0).token(&request).unwrap().views.len() == 3);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..2);
    crowd.members[0].input = CRASHES_MAY_SEE;
    for _ in 0..30 {
        crowd.play(1, |_| {});
        let ends = views.iter_mut().flat_map(|it| it.0.try_wait().unwrap()).count();
        assert!(ends <= 1, "one player has ended {ends} view servers");
    }
}

#[test]
fn several_players_whose_steps_sleep_or_spin_are_quarantined_and_end_no_server() {
    let mut rig = brittle(3);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..40);
    let mut slow = Crowd::playing(&rig.admin(0), 100..112);
    let inputs = [SLEEPS_15_MS, WORKS_15_MS].into_iter().cycle();
    slow.members.iter_mut().zip(inputs).for_each(|(it, input)| it.input = input);
    let pause = crowd.play(8, |_| slow.frame());
    assert!(pause <= LIMIT, "others paused for {pause:?}");
    let mut held = Vec::new();
    wait_until("all are quarantined", || {
        crowd.play(1, |_| slow.frame());
        held = rig.admin(0).quarantine().unwrap();
        held.len() >= slow.members.len()
    });
    assert!(held.iter().all(|it| it.session.0 >= 100 && it.cause == Cause::Slow), "{held:?}");
    assert!(rig.ended().is_empty());
}

#[test]
fn no_player_of_a_costly_game_is_quarantined_because_its_server_is_frozen_again_and_again() {
    let rig = brittle(3);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..6);
    crowd.members.iter_mut().for_each(|it| it.input = WORKS_1_MS);
    for _ in 0..150 {
        (0..3).for_each(|server| rig.signal(server, Signal::STOP));
        sleep(Duration::from_millis(25));
        (0..3).for_each(|server| rig.signal(server, Signal::CONT));
        crowd.frame();
        sleep(Duration::from_millis(2));
    }
    crowd.play(1, |_| {});
    assert!(rig.admin(0).quarantine().unwrap().is_empty());
}

#[test]
fn a_player_whose_json_loops_or_is_slow_is_quarantined_and_can_still_be_read() {
    for (trap, cause, most_ends) in [(LOOPS_JSON, Cause::Loop, 1), (SLOWS_JSON, Cause::Slow, 0)] {
        let mut rig = brittle(4);
        let mut crowd = Crowd::playing(&rig.admin(0), 0..2);
        crowd.members[0].input = trap;
        let mut ends = 0;
        wait_until("it is read without its view", || {
            crowd.frame();
            let addresses = Vec::from_iter(rig.configs.iter().map(|it| it.admin.bind));
            let backend = AdminClient::new(&addresses, &rig.secrets.admin[0]).unwrap();
            let read = backend.player(SessionId(0));
            ends += supervise(&mut rig);
            matches!(read, Ok(Some(it)) if it.quarantined && it.view.is_none())
        });
        assert!(ends <= most_ends, "{ends} servers have ended");
        let [incident] = rig.admin(3).quarantine().unwrap().try_into().unwrap();
        assert_eq!((incident.cause, incident.call), (cause, Call::Json));
        assert!(rig.admin(3).player(SessionId(1)).unwrap().unwrap().view.is_some());
    }
}

#[test]
fn only_the_player_on_whom_may_see_fails_is_barred_from_views_however_it_fails() {
    let rig = brittle(3);
    let start = |number| {
        let mut command = view_of(rig.program, &rig, number, &rig.secrets.views[0]);
        Running(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let mut views = [10, 11].map(start);
    let request = TokenRequest::new(SessionId(0));
    wait_until("tokens name all", || rig.admin(0).token(&request).unwrap().views.len() == 2);
    let traps = [CRASHES_MAY_SEE, CRASHES_AS_VIEWER, LOOPS_MAY_SEE, SLOWS_MAY_SEE];
    let players = traps.len() + 3;
    let mut crowd = Crowd::playing(&rig.admin(0), 0..players as u64);
    let wait_until_all_see_all_from = |crowd: &mut Crowd, first: usize| {
        let expected = BTreeSet::from_iter(first as u64..players as u64);
        wait_until("the others see each other, and nobody else", || {
            crowd.play(1, |_| {});
            let now = crowd.now();
            crowd.members.iter_mut().zip(0..).skip(first).all(|(member, own)| {
                let seen = member.player.neighbours(now).map(|it| it.session.0);
                BTreeSet::from_iter(seen.chain([own])) == expected
            })
        });
    };
    wait_until_all_see_all_from(&mut crowd, 0);
    for (culprit, trap) in traps.into_iter().enumerate() {
        crowd.members[culprit].input = trap;
        wait_until_all_see_all_from(&mut crowd, culprit + 1);
    }
    assert!(views.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()));
}

#[test]
fn nobody_is_quarantined_for_being_read_in_a_game_whose_json_is_costly_for_all() {
    let rig = brittle(3);
    let (admin, mut crowd) = (rig.admin(0), Crowd::playing(&rig.admin(0), 0..2));
    crowd.members.iter_mut().for_each(|it| it.input = COSTLY_JSON);
    crowd.play(1, |_| {});
    for read in 0..600 {
        crowd.frame();
        let player = admin.player(SessionId(read % 2)).unwrap().unwrap();
        assert!(player.view.is_some() && !player.quarantined, "after {read} reads");
    }
}

#[test]
fn a_command_that_crashes_the_parser_costs_one_server_however_many_players_it_is_sent_to() {
    let mut rig = brittle(4);
    let send = |rig: &Rig, server, session, order: u8| {
        let request =
            CommandRequest { key: order.to_string(), command: Some(order.into()), hex: None };
        rig.admin(server).send_command(SessionId(session), &request)
    };
    send(&rig, 0, 0, CRASHES_PARSER).unwrap_err();
    wait_until("it has ended a server", || supervise(&mut rig) > 0);
    for server in 0..4 {
        let session = 1 + server as u64;
        wait_until("it has the report, and takes other commands", || {
            has_report(&rig.admin(server)) && send(&rig, server, session, 1).is_ok()
        });
        let refusal = send(&rig, server, session, CRASHES_PARSER).unwrap_err().to_string();
        assert!(refusal.contains("on this command, for player 0"), "{refusal}");
    }
    let [incident] = rig.admin(3).quarantine().unwrap().try_into().unwrap();
    assert_eq!(incident.session, SessionId(0));
    assert!(rig.ended().is_empty());
}

#[test]
fn players_who_crash_may_see_among_themselves_cost_one_fresh_start_each_at_most() {
    const PLAYERS: usize = 8;
    let rig = brittle(3);
    let log = rig.file("view.log");
    let mut command = view_of(rig.program, &rig, 20, &rig.secrets.views[0]);
    let _view = Running(command.stderr(File::create(&log).unwrap()).spawn().unwrap());
    let request = TokenRequest::new(SessionId(0));
    wait_until("tokens name it", || rig.admin(0).token(&request).unwrap().views.len() == 1);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..PLAYERS as u64);
    crowd.members.iter_mut().for_each(|it| it.input = CRASHES_MAY_SEE);
    let starts = || fs::read_to_string(&log).unwrap().matches("starting afresh").count();
    wait_until("it has met one", || {
        crowd.play(1, |_| {});
        starts() > 0
    });
    for _ in 0..12 {
        crowd.play(1, |_| {});
        assert!(starts() <= PLAYERS, "{} fresh starts", starts());
    }
}

#[test]
fn a_view_server_whose_program_was_installed_again_can_start_afresh() {
    let rig = brittle(3);
    let (log, program) = (rig.file("view.log"), rig.file("installed"));
    let install = || Command::new("install").arg(rig.program).arg(&program).status().unwrap();
    assert!(install().success());
    let mut command = view_of(program.to_str().unwrap(), &rig, 22, &rig.secrets.views[0]);
    let _view = Running(command.stderr(File::create(&log).unwrap()).spawn().unwrap());
    let request = TokenRequest::new(SessionId(0));
    wait_until("tokens name it", || rig.admin(0).token(&request).unwrap().views.len() == 1);
    assert!(install().success());
    let mut crowd = Crowd::playing(&rig.admin(0), 0..4);
    crowd.members[0].input = CRASHES_MAY_SEE;
    wait_until("it has started again", || {
        crowd.play(1, |_| {});
        let logged = fs::read_to_string(&log).unwrap();
        logged
            .split_once("starting afresh")
            .is_some_and(|(_, since)| since.contains("serving views"))
    });
}

#[test]
fn a_group_on_whom_may_see_is_slow_is_barred_although_nobody_else_is_near() {
    // Each pair has four slow bystanders, so no trial with one of those can tell who is at fault.
    const SLOW: usize = 6;
    let rig = brittle(3);
    let log = rig.file("view.log");
    let mut command = view_of(rig.program, &rig, 21, &rig.secrets.views[0]);
    let _view = Running(command.stderr(File::create(&log).unwrap()).spawn().unwrap());
    let request = TokenRequest::new(SessionId(0));
    wait_until("tokens name it", || rig.admin(0).token(&request).unwrap().views.len() == 1);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..SLOW as u64 + 2);
    let seen_by = |crowd: &mut Crowd, viewer: usize| {
        let now = crowd.now();
        crowd.members[viewer].player.neighbours(now).count()
    };
    crowd.members[SLOW..].iter_mut().for_each(|it| it.input = GOES_FAR);
    wait_until("the two groups are apart", || {
        crowd.play(1, |_| {});
        seen_by(&mut crowd, 0) == SLOW - 1 && seen_by(&mut crowd, SLOW) == 1
    });
    crowd.members[..SLOW].iter_mut().for_each(|it| it.input = SLOWS_MAY_SEE);
    let logged = |text: &str| fs::read_to_string(&log).unwrap().contains(text);
    let is_barred = |player: &usize| logged(&format!("{:?}", SessionId(*player as u64)));
    wait_until("too few are left to make a pair, and the others see each other", || {
        crowd.play(1, |_| {});
        (0..SLOW).filter(is_barred).count() >= SLOW - 1 && seen_by(&mut crowd, SLOW) == 1
    });
    assert!(!is_barred(&SLOW) && !is_barred(&(SLOW + 1)));
    assert!(!logged("Pair") && !logged("starting afresh"));
}

fn order(admin: &AdminClient, session: u64, order: u8) -> Result<(), String> {
    let request = CommandRequest { key: order.to_string(), command: Some(order.into()), hex: None };
    admin.send_command(SessionId(session), &request).map(drop).map_err(|it| it.to_string())
}

/// Of player 0. Each try has a new key, since one that was taken before the report stays known.
fn has_report(admin: &AdminClient) -> bool {
    let key = format!("{:?}", Instant::now());
    let request = CommandRequest { key, command: Some(1.into()), hex: None };
    admin
        .send_command(SessionId(0), &request)
        .is_err_and(|it| it.to_string().contains("release it"))
}

#[test]
fn a_repeat_gets_its_receipt_though_its_players_json_is_no_longer_read() {
    let mut rig = brittle(4);
    let admin = rig.admin(1);
    let request = CommandRequest { key: "gift".into(), command: Some(2.into()), hex: None };
    let receipt = admin.send_command(SessionId(0), &request).unwrap();
    order(&rig.admin(0), 0, CRASHES_PARSER).unwrap_err();
    wait_until("it has ended a server", || supervise(&mut rig) > 0);
    wait_until("another has the report", || has_report(&admin));
    assert_eq!(admin.send_command(SessionId(0), &request).unwrap(), receipt);
}

#[test]
fn different_commands_that_crash_or_hang_the_parser_cost_one_server_in_all() {
    let mut rig = brittle(4);
    order(&rig.admin(0), 0, CRASHES_PARSER).unwrap_err();
    wait_until("it has ended a server", || supervise(&mut rig) > 0);
    for server in 0..4 {
        let (admin, session) = (rig.admin(server), 1 + server as u64);
        wait_until("it has the report, and takes other commands", || {
            has_report(&admin) && order(&admin, session, 1).is_ok()
        });
        wait_until("it refuses one that crashes", || {
            let refusal = order(&admin, session, ALSO_CRASHES_PARSER + server as u8).unwrap_err();
            assert!(rig.ended().is_empty(), "a second server has ended");
            refusal.contains("has crashed on this command")
        });
    }
    let refusal = order(&rig.admin(1), 1, LOOPS_PARSER).unwrap_err();
    assert!(refusal.contains("stuck"), "{refusal}");
    wait_until("it still takes commands", || order(&rig.admin(1), 1, 2).is_ok());
    let [incident] = rig.admin(3).quarantine().unwrap().try_into().unwrap();
    assert_eq!(incident.session, SessionId(0));
    assert!(rig.ended().is_empty());
}

#[test]
fn one_players_commands_that_hang_the_parser_do_not_hold_up_anothers() {
    const LOOPS: usize = 10;
    let mut rig = brittle(4);
    order(&rig.admin(0), 0, CRASHES_PARSER).unwrap_err();
    wait_until("it has ended a server", || supervise(&mut rig) > 0);
    let admin = rig.admin(1);
    wait_until("another has the report, and takes other commands", || {
        has_report(&admin) && order(&admin, 2, 1).is_ok()
    });
    let loops = [(); LOOPS].map(|()| {
        let admin = admin.clone();
        std::thread::spawn(move || order(&admin, 1, LOOPS_PARSER))
    });
    let refused = || loops.iter().filter(|it| it.is_finished()).count();
    wait_until("one is refused, so the others wait", || refused() > 0);
    order(&admin, 2, 2).unwrap();
    assert!(refused() < LOOPS - 2, "it has waited for {} of them", refused());
}

#[test]
fn several_players_commands_that_hang_the_parser_do_not_hold_up_anothers() {
    const LOOPS: usize = 12;
    let mut rig = brittle(4);
    order(&rig.admin(0), 0, CRASHES_PARSER).unwrap_err();
    wait_until("it has ended a server", || supervise(&mut rig) > 0);
    let admin = rig.admin(1);
    wait_until("another has the report, and takes other commands", || {
        has_report(&admin) && order(&admin, 2, 1).is_ok()
    });
    let loops: [_; LOOPS] = std::array::from_fn(|nth| {
        let admin = admin.clone();
        std::thread::spawn(move || order(&admin, 100 + nth as u64, LOOPS_PARSER))
    });
    let refused = || loops.iter().filter(|it| it.is_finished()).count();
    wait_until("one is refused, so the others wait", || refused() > 0);
    let is_taken = order(&admin, 2, 2).is_ok();
    let waited_for = refused();
    assert!(is_taken && waited_for < LOOPS / 2, "looping-commands: it waited for {waited_for}");
}

#[test]
fn commands_that_crash_every_parser_at_once_cost_a_server_each_at_most_and_no_move() {
    let mut rig = brittle(4);
    let mut crowd = Crowd::playing(&rig.admin(0), 0..8);
    crowd.play(1, |_| {});
    let confirmed = |crowd: &Crowd| {
        Vec::from_iter(crowd.members.iter().map(|it| it.player.client().confirmed().unwrap().0))
    };
    let senders = [0, 1, 2, 3].map(|server| {
        let admin = rig.admin(server.into());
        std::thread::spawn(move || {
            order(&admin, 100 + u64::from(server), ALSO_CRASHES_PARSER + server)
        })
    });
    let mut ends = 0;
    wait_until("all play on, with no operator", || {
        let earlier = confirmed(&crowd);
        crowd.play(1, |_| {});
        let has_ended_before = ends > 0;
        ends += supervise(&mut rig);
        has_ended_before
            && senders.iter().all(|it| it.is_finished())
            && confirmed(&crowd).iter().zip(earlier).all(|(now, earlier)| *now > earlier)
    });
    // If every server of a shard has ended, it goes on in a new era, which is no loss.
    assert!(
        crowd.members.iter().all(|it| it.player.tally(surefoot_game::Time(0)).progress_losses == 0)
    );
    assert!(senders.into_iter().all(|it| it.join().unwrap().is_err()));
    assert!(ends <= 4, "{ends} servers have ended");
}
