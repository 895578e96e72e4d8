//! Only an import accounts for a false receipt, and only if a replay shows it.

use surefoot_check::Promise;
use surefoot_game::{Era, Movement, Playtest};
use surefoot_node::commands::{CommandLog, Lineage, Receipt};

use crate::rig::{CHEATER, Rig, played};

/// What the operator asked to have imported.
#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Nothing,
    AnotherState,
    ThisState,
}

const ALL_ASKED: [Asked; 3] = [Asked::Nothing, Asked::AnotherState, Asked::ThisState];

/// A new era has begun, and the player has not logged in yet.
fn restoring() -> Rig {
    let mut rig = played(10);
    rig.audit.accept_loss(rig.now);
    rig.owner.account.tick = Era(1).first_tick();
    rig
}

/// The owner takes an older state, and a tick for it, whatever was `asked`.
fn import(rig: &mut Rig, asked: Asked, keys: &[u128]) {
    rig.owner.state = played(5).owner.state;
    rig.owner.account.tick = rig.owner.account.tick + 1;
    match asked {
        Asked::Nothing => {}
        Asked::AnotherState => rig.ask_for_import(played(4).owner.state, keys),
        Asked::ThisState => rig.ask_for_import(rig.owner.state, keys),
    }
    rig.rejoin();
}

#[track_caller]
fn passes_only_if(is_right: bool, rig: Rig, promise: Promise) {
    if is_right { drop(rig.passes()) } else { rig.breaks(promise) }
}

#[test]
fn only_an_import_that_was_asked_for_puts_a_command_off() {
    for (asked, fillers) in ALL_ASKED.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        let mut rig = restoring();
        rig.promise(1);
        import(&mut rig, asked, &[]);
        if fillers == 0 {
            rig.answer();
        }
        rig.apply_command(1);
        if fillers > 0 {
            rig.fill(fillers);
        }
        rig.play(usize::from(fillers == 0));
        rig.answer();
        rig.read_back();
        passes_only_if(asked == Asked::ThisState, rig, Promise::S10);
    }
}

#[test]
fn a_receipt_moves_on_only_after_an_import_that_was_asked_for_and_that_shows() {
    for (is_asked_first, is_made) in [(false, true), (true, false), (true, true)] {
        let mut rig = restoring();
        let first = rig.issue(1);
        rig.checker.command_promised(&mut rig.audit, rig.now, 1, first);
        if is_asked_first {
            rig.ask_for_import(played(5).owner.state, &[]);
        }
        rig.checker.command_promised(
            &mut rig.audit,
            rig.now,
            1,
            Receipt { tick: first.tick + 1, ..first },
        );
        if is_made {
            import(&mut rig, Asked::ThisState, &[]);
        }
        rig.read_back();
        passes_only_if(is_asked_first && is_made, rig, Promise::S10);
    }
}

#[test]
fn a_command_comes_with_a_backup_only_if_the_backup_has_it() {
    for keys in [&[][..], &[1]] {
        let mut rig = restoring();
        rig.promise(1);
        import(&mut rig, Asked::ThisState, keys);
        rig.owner.applied.push((1, Receipt { tick: Era(0).first_tick() + 11, number: 1 }));
        rig.answer();
        rig.play(3);
        rig.read_back();
        passes_only_if(!keys.is_empty(), rig, Promise::S10);
    }
}

#[test]
fn only_an_import_that_was_asked_for_replaces_a_state_that_was_read() {
    for asked in ALL_ASKED {
        let mut rig = restoring();
        rig.read_back();
        import(&mut rig, asked, &[]);
        rig.answer();
        passes_only_if(asked == Asked::ThisState, rig, Promise::S6);
    }
}

#[test]
fn a_read_must_not_be_of_an_era_before_that_of_an_earlier_receipt() {
    let mut rig = played(10);
    rig.audit.accept_loss(rig.now);
    let receipt = Receipt { tick: Era(1).first_tick() + 1, ..rig.issue(1) };
    rig.checker.command_promised(&mut rig.audit, rig.now, 1, receipt);
    rig.step_next();
    rig.read_back();
    rig.breaks(Promise::S1);
}

#[test]
fn the_loss_that_began_an_era_accounts_for_none_of_its_receipts() {
    let mut rig = played(10);
    rig.issue(1);
    rig.enter_next_era();
    rig.play(3);
    rig.promise(1);
    rig.step_next();
    rig.promise(1);
    rig.apply_command(1);
    rig.step_next();
    rig.enter_next_era();
    rig.read_back();
    rig.breaks(Promise::S10);
}

#[test]
fn a_salvaged_copy_must_not_have_applied_the_command_twice() {
    for lists_both in [false, true] {
        let mut rig = played(10);
        rig.promise(1);
        rig.apply_command(1);
        rig.play(1);
        rig.apply_command(1);
        rig.step_next();
        rig.enter_next_era();
        let (_, second) = rig.owner.applied[1];
        rig.checker.command_promised(&mut rig.audit, rig.now, 1, second);
        rig.owner.applied.retain(|it| lists_both || it.1 == second);
        rig.read_back();
        rig.breaks(Promise::S10);
    }
}

#[test]
fn a_salvaged_copy_must_have_its_command_and_give_it_the_first_tick_of_the_new_era() {
    let cases = [(true, true), (true, false), (false, true), (false, false)];
    for ((has_command, is_moved), is_listed) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut rig = played(10);
        let (deposed, mut receipt) = (rig.owner.clone(), rig.issue(1));
        let inputs = [(); 5].map(|()| {
            let input = rig.send_next();
            rig.step(input);
            rig.answer();
            input
        });
        rig.owner = deposed;
        let without = rig.owner.state;
        rig.apply_command(1);
        if !has_command {
            rig.owner.state = without;
        }
        inputs[..2].iter().for_each(|input| rig.step(*input));
        rig.enter_next_era();
        if is_moved {
            receipt.tick = Era(1).first_tick();
        }
        if is_listed {
            rig.owner.applied = vec![(1, receipt)];
            rig.read_back();
        } else {
            rig.checker.command_promised(&mut rig.audit, rig.now, 1, receipt);
        }
        passes_only_if(has_command && is_moved, rig, Promise::S10);
    }
}

/// Era 1 gives command 1 its first tick, and says that the salvaged copy had it at `place`.
fn list_as_moved(rig: &mut Rig, place: Receipt) {
    let moved = Receipt { tick: Era(1).first_tick(), ..place };
    rig.checker.command_promised(&mut rig.audit, rig.now, 1, moved);
    let (applied, earlier) = (vec![(1, moved)].into(), vec![(1, (place, Lineage::default()))]);
    rig.read_back_with(Some(CommandLog { applied, earlier, ..CommandLog::default() }));
}

#[test]
fn a_salvaged_copy_must_follow_from_the_inputs_and_the_command_that_it_lists() {
    for (has_command, is_changed) in [(true, false), (false, false), (true, true)] {
        let mut rig = played(10);
        let (deposed, receipt) = (rig.owner.clone(), rig.issue(1));
        let inputs = [(); 5].map(|()| {
            let input = rig.send_next();
            rig.step(input);
            rig.answer();
            input
        });
        rig.owner = deposed;
        let without = rig.owner.state;
        rig.apply_command(1);
        if !has_command {
            rig.owner.state = without;
        }
        inputs[..2].iter().for_each(|input| rig.step(*input));
        rig.fill(7);
        rig.owner.account.fillers = 0;
        rig.owner.state.position[0] += i32::from(is_changed);
        rig.enter_next_era();
        list_as_moved(&mut rig, receipt);
        passes_only_if(has_command && !is_changed, rig, Promise::S10);
    }
}

#[test]
fn a_salvaged_copy_may_have_either_payload_that_a_cheat_sent_but_no_other() {
    for taken in [[0, 0], [1, 1], [0, 1], [1, 0], [2, 2], [1, 2]] {
        let mut rig = Rig::new(CHEATER);
        rig.play(10);
        let deposed = rig.owner.clone();
        let [applied, rival, unsent] = [1, 2, 3]
            .map(|seed| rig.game.play(&mut rig.game.bot(seed, Movement::Active), &rig.owner.state));
        for _ in 0..5 {
            rig.send(applied);
            rig.send(rival);
            rig.step(applied);
            rig.answer();
        }
        rig.owner = deposed;
        let receipt = rig.issue(1);
        rig.apply_command(1);
        taken.iter().for_each(|nth| rig.step([applied, rival, unsent][*nth]));
        rig.enter_next_era();
        list_as_moved(&mut rig, receipt);
        passes_only_if(!taken.contains(&2), rig, Promise::S10);
    }
}

#[test]
fn a_read_that_arrives_after_its_era_has_ended_must_extend_that_era() {
    for is_changed in [false, true] {
        let mut rig = played(10);
        let asked = rig.now;
        (0..3).for_each(|_| rig.step_next());
        rig.fill(2);
        let mut late = rig.player(Some(Default::default()));
        late.state[0] ^= u8::from(is_changed);
        rig.owner.account.fillers = 0;
        rig.enter_next_era();
        rig.checker.read_back(&mut rig.audit, asked, rig.now, Some(&late));
        passes_only_if(!is_changed, rig, Promise::S1);
    }
}

#[test]
fn a_new_era_applies_a_command_again_only_if_it_began_without_it() {
    for (has_it, lists_it) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut rig = played(10);
        let before = rig.owner.state;
        rig.promise(1);
        rig.apply_command(1);
        rig.play(5);
        if !has_it {
            rig.owner.state = before;
        }
        rig.owner.applied.retain(|_| lists_it);
        rig.enter_next_era();
        rig.apply_command(1);
        rig.play(1);
        rig.read_back();
        if has_it || lists_it { rig.breaks(Promise::S10) } else { drop(rig.passes()) }
    }
}
