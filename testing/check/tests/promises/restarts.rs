//! Eras that are no loss: each must go on from the last state of the one before.

use surefoot_check::Promise;
use surefoot_client::Event;
use surefoot_game::{Era, Game, Playtest};
use surefoot_node::outbox::ToldStep;

use crate::rig::{Rig, SESSION, played};

/// The same client comes back in the next era, where the server has made so many `fillers`.
fn restart(rig: &mut Rig, fillers: u64) {
    rig.audit.expect_restarts();
    let account = &mut rig.owner.account;
    (account.tick, account.fillers) = (Era(account.tick.era().0 + 1).first_tick(), 0);
    rig.owner.base = None;
    rig.owner.marks.clear();
    if fillers > 0 {
        rig.fill(fillers);
    }
}

#[test]
fn an_era_may_go_on_from_steps_that_nobody_saw() {
    for runs in [&[][..], &[3], &[0, 5], &[4, 6, 2], &[0, 2, 3, 4]] {
        let mut rig = played(10);
        for (nth, steps) in runs.iter().enumerate().filter(|it| *it.1 > 0) {
            match nth % 2 {
                0 => (0..*steps).for_each(|_| rig.step_next()),
                _ => rig.fill(*steps),
            }
        }
        rig.send_next();
        restart(&mut rig, 2);
        rig.answer();
        rig.play(5);
        rig.read_back();
        rig.passes();
    }
}

/// Inputs and fillers take turns unseen, and `then` a read follows. Returns the counts of violations
/// and of undecided states.
fn alternate(is_told: bool, then: fn(&mut Rig)) -> (u64, u64) {
    let mut rig = played(10);
    for nth in 0..60 {
        let input = rig.rng.any();
        rig.send(input);
        if nth % 3 > 0 {
            rig.step(input);
        } else {
            rig.fill(1);
            let tick = rig.owner.account.tick;
            let step = ToldStep {
                session: SESSION,
                epoch: surefoot_wire::Epoch(1),
                tick,
                is_filler: is_told,
                states: None,
                offers: Vec::new(),
            };
            rig.checker.step_told(&rig.audit, rig.now, &step);
        }
    }
    then(&mut rig);
    rig.read_back();
    rig.checker.finish(&mut rig.audit);
    (rig.audit.findings().violation_count, rig.audit.findings().honest_states_undecided)
}

#[test]
fn told_fillers_lead_the_way_to_a_read_and_into_an_era() {
    assert_eq!(alternate(false, |_| {}), (0, 1));
    assert_eq!(alternate(true, |_| {}), (0, 0));
    assert_eq!(alternate(true, |rig| restart(rig, 0)), (0, 0));
}

#[test]
fn told_fillers_excuse_no_state_that_a_replay_does_not_give() {
    let spoil = |rig: &mut Rig| rig.game.command(&mut rig.owner.state, &rig.game.sample_command(1));
    assert_ne!(alternate(true, spoil), (0, 0));
}

#[test]
fn an_era_that_goes_on_from_an_earlier_state_breaks_s1() {
    for is_read in [false, true] {
        let mut rig = played(10);
        let earlier = rig.owner.state;
        rig.play(1);
        rig.owner.state = earlier;
        restart(&mut rig, 0);
        if is_read {
            rig.read_back()
        } else {
            rig.answer()
        }
        rig.breaks(Promise::S1);
    }
}

#[test]
fn so_does_one_that_lacks_what_only_a_read_has_shown() {
    let mut rig = played(10);
    let earlier = rig.owner.state;
    rig.step_next();
    rig.read_back();
    rig.owner.state = earlier;
    restart(&mut rig, 0);
    rig.answer();
    rig.breaks(Promise::S1);
}

#[test]
fn so_does_one_whose_state_no_steps_lead_to() {
    let mut rig = played(10);
    rig.game.command(&mut rig.owner.state, &rig.game.sample_command(1));
    restart(&mut rig, 0);
    rig.answer();
    rig.breaks(Promise::S1);
}

#[test]
fn a_client_must_not_be_told_of_a_loss() {
    let mut rig = played(10);
    let confirmed = Some(rig.owner.account.tick);
    restart(&mut rig, 0);
    rig.tell(Event::ProgressLost { confirmed, resumed: rig.owner.account.tick });
    rig.answer();
    rig.breaks(Promise::S1);
}

#[test]
fn a_pending_command_must_be_applied_in_the_next_era_and_an_applied_one_must_not() {
    for (times_before, times_after) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut rig = played(10);
        rig.promise(1);
        if times_before == 1 {
            rig.apply_command(1);
            rig.play(1);
        }
        restart(&mut rig, 0);
        rig.answer();
        rig.read_back();
        if times_after == 1 {
            rig.apply_command(1);
        }
        rig.play(3);
        rig.read_back();
        if times_before + times_after == 1 { drop(rig.passes()) } else { rig.breaks(Promise::S10) }
    }
}

#[test]
fn a_command_in_steps_that_nobody_saw_is_placed_by_a_read() {
    let mut rig = played(10);
    rig.promise(1);
    rig.apply_command(1);
    (0..3).for_each(|_| rig.step_next());
    restart(&mut rig, 0);
    rig.answer();
    assert!(rig.checker.awaits_commands());
    rig.read_back();
    rig.passes();
}
