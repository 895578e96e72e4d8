//! What a server says of a session's commands is verified, and nothing is guessed in its place.

use surefoot_check::{Promise, Undecided};
use surefoot_game::{Game, Playtest, TICK};
use surefoot_wire::state::Mark;

use crate::rig::{CHEATER, Rig, played};

/// One reply shows six commands, of which its marks have room for four.
fn burst() -> Rig {
    let mut rig = played(10);
    for key in 1..=6 {
        rig.issue(key);
        rig.apply_command(key);
        rig.step_next();
    }
    rig.play(5);
    assert!(rig.checker.awaits_commands());
    rig
}

#[test]
fn a_burst_that_outruns_the_marks_waits_for_a_list() {
    let mut rig = burst();
    rig.read_back();
    assert!(!rig.checker.awaits_commands());
    rig.passes();
}

#[test]
fn a_state_whose_commands_are_never_told_fails_the_run_even_for_a_cheat() {
    let mut cheat = Rig::new(CHEATER);
    cheat.promise(1);
    cheat.play(1);
    for rig in [burst(), cheat] {
        let (findings, _) = rig.finish();
        assert_eq!(findings.honest_states_undecided, 1);
        assert_eq!(findings.undecided, [(Undecided::CommandsUntold, 1)].into());
    }
}

#[test]
fn a_list_that_is_wrong_in_any_way_is_caught() {
    type Lie = fn(&mut Rig);
    let lies: [(Lie, Promise); 7] = [
        (|rig| _ = rig.owner.applied.remove(1), Promise::S10),
        (|rig| _ = rig.owner.applied.pop(), Promise::S10),
        (|rig| rig.owner.applied[0].0 = 99, Promise::S6),
        (|rig| rig.owner.applied[0].0 = 2, Promise::S10),
        (|rig| rig.owner.applied[0].1.number = 0, Promise::S10),
        (|rig| rig.owner.applied[0].1.tick.0 -= 1, Promise::S10),
        (|rig| rig.owner.applied[0].1.tick.0 += 1, Promise::S5),
    ];
    for (lie, promise) in lies {
        let mut rig = burst();
        lie(&mut rig);
        rig.read_back();
        rig.breaks(promise);
    }
}

#[test]
fn a_read_must_not_rewrite_the_commands_of_the_past() {
    for was_applied in [false, true] {
        let mut rig = played(10);
        let receipt = rig.issue(1);
        if was_applied {
            rig.apply_command(1);
        }
        rig.play(10);
        rig.owner.applied = if was_applied { vec![] } else { vec![(1, receipt)] };
        rig.read_back();
        rig.breaks(Promise::S10);
    }
}

#[test]
fn a_command_that_is_marked_and_not_applied_or_applied_and_not_marked_is_caught() {
    for is_marked in [false, true] {
        let mut rig = played(10);
        rig.issue(1);
        let before = rig.owner.state;
        rig.apply_command(1);
        if is_marked {
            rig.owner.state = before
        } else {
            rig.owner.marks.clear()
        }
        rig.play(1);
        rig.breaks(Promise::S5);
    }
}

#[test]
fn a_late_reply_must_not_mark_a_command_that_the_history_lacks() {
    let mut rig = played(10);
    rig.owner.marks.push(Mark::Command { tick: rig.owner.account.tick, number: 1, bytes: [1; _] });
    rig.answer();
    rig.breaks(Promise::S10);
}

#[test]
fn a_read_beyond_every_reply_must_have_the_promised_command() {
    for is_listed in [false, true] {
        let mut rig = played(10);
        let receipt = rig.issue(1);
        rig.checker.command_promised(&mut rig.audit, rig.now, 1, receipt);
        rig.owner.applied.extend(is_listed.then_some((1, receipt)));
        rig.step_next();
        rig.read_back();
        rig.breaks(if is_listed { Promise::S5 } else { Promise::S10 });
    }
}

#[test]
fn a_command_that_is_issued_while_a_state_waits_is_not_that_states() {
    for later in [0, 1] {
        let mut rig = Rig::new(CHEATER);
        let receipt = rig.issue(1);
        rig.game.command(&mut rig.owner.state, &rig.game.sample_command(2));
        rig.play(1);
        rig.now += TICK * later;
        rig.issue(2);
        rig.owner.applied.push((2, receipt));
        rig.read_back();
        rig.breaks(Promise::S6);
    }
}

#[test]
fn a_command_that_is_applied_before_its_promised_tick_is_caught_though_that_never_comes() {
    for receipt_comes_first in [false, true] {
        let mut rig = played(10);
        let mut receipt = rig.issue(1);
        receipt.tick = receipt.tick + 100;
        if receipt_comes_first {
            rig.checker.command_promised(&mut rig.audit, rig.now, 1, receipt);
        }
        rig.apply_command(1);
        rig.step_next();
        rig.read_back();
        if !receipt_comes_first {
            rig.checker.command_promised(&mut rig.audit, rig.now, 1, receipt);
        }
        rig.breaks(Promise::S10);
    }
}
