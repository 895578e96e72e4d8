//! Commands from a studio's backend, of which the harness is not told.

use surefoot_check::{Promise, Undecided};

use crate::rig::{Rig, played};

fn beside_a_backend() -> Rig {
    let mut rig = played(10);
    rig.audit.expect_foreign_commands();
    rig
}

#[test]
fn they_are_replayed_among_the_harnesss_own_whether_a_read_or_a_reply_shows_them_first() {
    let mut rig = beside_a_backend();
    for key in 1..=12 {
        if key % 3 == 0 {
            rig.promise(key);
        }
        rig.apply_command(key);
        rig.step_next();
        if key % 2 == 0 {
            rig.read_back();
        }
        rig.play(3);
        rig.read_back();
        assert!(!rig.checker.awaits_commands());
    }
    rig.passes();
}

#[test]
fn an_invented_or_repeated_command_is_still_caught() {
    type Lie = fn(&mut Rig);
    let lies: [(Lie, Promise); 5] = [
        (|rig| _ = rig.owner.applied.pop(), Promise::S10),
        (|rig| rig.owner.applied[2].0 = 1, Promise::S10),
        (|rig| rig.owner.applied[2].0 = 2, Promise::S10),
        (|rig| rig.apply_command(1), Promise::S10),
        (|rig| rig.owner.marks.clear(), Promise::S5),
    ];
    for (lie, promise) in lies {
        let mut rig = beside_a_backend();
        rig.promise(1);
        for key in 1..=2 {
            rig.apply_command(key);
            rig.play(2);
        }
        rig.apply_command(3);
        lie(&mut rig);
        rig.play(2);
        rig.read_back();
        rig.breaks(promise);
    }
}

#[test]
fn a_burst_that_outruns_the_marks_is_no_violation_and_holds_up_no_later_state() {
    let mut rig = beside_a_backend();
    (1..=6).for_each(|key| rig.apply_command(key));
    rig.play(5);
    rig.read_back();
    assert!(!rig.checker.awaits_commands());
    rig.read_back();
    let (findings, _) = rig.finish();
    assert_eq!(findings.violations, []);
    assert_eq!(findings.undecided, [(Undecided::CommandsUntold, 1)].into());
}
