//! A bug in the rules themselves replays perfectly. Only the second opinion can catch it.

use std::sync::Arc;

use surefoot_check::{Audit, Checker, Promise, Sent};
use surefoot_client::{AsPredicted, Event};
use surefoot_game::{Blocks, Game, Movement, Playtest, SessionId, TICK, Tick, Time};
use surefoot_wire::Epoch;
use surefoot_wire::state::{Account, Form, Mark, Reply};

use crate::rig::{CHEATER, HONEST, SESSION};

/// It forgets to clamp the speed to 10, and that a player at 7 can move on.
struct Careless;

impl Game for Careless {
    const NAME: &'static str = "careless";
    const VERSION: u32 = 1;
    type State = u8;
    type Input = u8;
    type Command = ();

    fn new(_: u64) -> Careless {
        Careless
    }
    fn spawn(&self, _: SessionId) -> u8 {
        0
    }
    fn step(&self, place: &mut u8, speed: &u8) {
        *place += speed;
    }
    fn footprint(place: &u8) -> Blocks {
        Blocks((*place != 7).into())
    }
    fn filler(&self, _: &u8) -> u8 {
        11
    }
    fn command(&self, _: &mut u8, (): &()) {}
    fn position(&self, _: &u8) -> [i64; 3] {
        [0; 3]
    }
}

impl Playtest for Careless {
    type Bot = ();

    fn bot(&self, _: u64, _: Movement) {}
    fn play(&self, (): &mut (), _: &u8) -> u8 {
        11
    }
    fn sample_command(&self, _: u64) {}
    fn check_limits(&self, before: &u8, after: &u8, steps: u64) -> Result<(), String> {
        if u64::from(after - before) > 10 * steps { Err("too fast".into()) } else { Ok(()) }
    }
}

#[test]
fn s5_an_input_or_a_filler_that_breaks_the_limits() {
    let (tick, now) = (Tick(1), Time(0));
    let filler = vec![Mark::Fillers { first: tick, last: tick }];
    let predicted = AsPredicted { from: Tick(0), state: &[11], changed: Blocks::ALL };
    for (marks, predicted) in [(vec![], None), (vec![], Some(predicted)), (filler, None)] {
        let mut audit = Audit::new(Arc::new(Careless));
        audit.reuse_predictions();
        let mut checker = Checker::new(&mut audit, SESSION, HONEST);
        checker.input_sent(&mut audit, Sent { tick, scheduled: now, sent: now, client: 0 }, &11);
        let account = Account { tick, fillers: marks.len() as u64, ..Account::default() };
        let reply = whole(account, marks, &[11]);
        checker.client_event(
            &mut audit,
            now,
            0,
            ([0; 4], 0).into(),
            &Event::Heard(&reply, predicted),
        );
        let first = &audit.findings().violations[0];
        assert_eq!((first.promise, first.detail.as_str()), (Promise::S5, "too fast"));
    }
}

#[test]
fn s5_a_client_that_changes_an_input_is_caught_unless_its_prediction_is_trusted() {
    for is_trusted in [false, true] {
        let mut audit = Audit::new(Arc::new(Careless));
        if is_trusted {
            audit.reuse_predictions();
        }
        let mut checker = Checker::new(&mut audit, SESSION, HONEST);
        let (tick, now) = (Tick(1), Time(0));
        let sent = Sent { tick, scheduled: now, sent: now, client: 0 };
        // The game gave 5. The client cleared a bit, and both it and the server stepped with 4.
        checker.input_sent(&mut audit, sent, &5);
        let predicted = AsPredicted { from: Tick(0), state: &[4], changed: Blocks::ALL };
        let reply = whole(Account { tick, ..Account::default() }, Vec::new(), &[4]);
        let event = Event::Heard(&reply, Some(predicted));
        checker.client_event(&mut audit, now, 0, ([0; 4], 0).into(), &event);
        let found = audit.findings().violations.first().map(|it| it.promise);
        assert_eq!(found, (!is_trusted).then_some(Promise::S5));
    }
}

#[test]
fn s5_a_step_that_writes_outside_its_footprint_though_replies_are_whole() {
    let mut audit = Audit::new(Arc::new(Careless));
    let mut checker = Checker::new(&mut audit, SESSION, HONEST);
    for (tick, place, now) in [(Tick(1), [7], Time(0)), (Tick(2), [14], Time(0))] {
        assert_eq!(audit.findings().violations, []);
        checker.input_sent(&mut audit, Sent { tick, scheduled: now, sent: now, client: 0 }, &7);
        let reply = whole(Account { tick, ..Account::default() }, Vec::new(), &place);
        checker.client_event(&mut audit, now, 0, ([0; 4], 0).into(), &Event::Heard(&reply, None));
    }
    assert_eq!(
        audit.findings().violations[0].detail,
        "a step changed byte 0, outside its footprint"
    );
}

/// Its state is the highest input so far, so a higher one wipes out what the earlier ones were.
struct Highest;

impl Game for Highest {
    const NAME: &'static str = "highest";
    const VERSION: u32 = 1;
    type State = u8;
    type Input = u8;
    type Command = ();

    fn new(_: u64) -> Highest {
        Highest
    }
    fn spawn(&self, _: SessionId) -> u8 {
        0
    }
    fn step(&self, highest: &mut u8, input: &u8) {
        *highest = (*highest).max(*input);
    }
    fn filler(&self, _: &u8) -> u8 {
        0
    }
    fn command(&self, _: &mut u8, (): &()) {}
    fn position(&self, _: &u8) -> [i64; 3] {
        [0; 3]
    }
}

impl Playtest for Highest {
    type Bot = ();

    fn bot(&self, _: u64, _: Movement) {}
    fn play(&self, (): &mut (), _: &u8) -> u8 {
        0
    }
    fn sample_command(&self, _: u64) {}
    fn check_limits(&self, _: &u8, _: &u8, _: u64) -> Result<(), String> {
        Ok(())
    }
}

#[test]
fn s7_a_step_follows_a_late_payload_only_if_no_earlier_one_gives_the_same_state() {
    for (late_payload, state, found) in [(2, 5, None), (9, 9, Some(Promise::S7))] {
        let mut audit = Audit::new(Arc::new(Highest));
        let mut checker = Checker::new(&mut audit, SESSION, CHEATER);
        let (start, now) = (Time(0), Time(0) + TICK * 300);
        let sent = |tick, at, client| Sent { tick: Tick(tick), scheduled: at, sent: at, client };
        checker.input_sent(&mut audit, sent(1, start, 1), &1);
        for tick in 2..=300 {
            checker.input_sent(&mut audit, sent(tick, start, 1), &5);
        }
        checker.input_sent(&mut audit, sent(1, now, 0), &late_payload);
        let state = [state];
        let reply = whole(Account { tick: Tick(300), ..Account::default() }, Vec::new(), &state);
        for _ in 0..2 {
            let event = Event::Heard(&reply, None);
            checker.client_event(&mut audit, now, 1, ([0; 4], 0).into(), &event);
        }
        assert_eq!(audit.findings().violations.first().map(|it| it.promise), found);
    }
}

fn whole(account: Account, marks: Vec<Mark>, payload: &[u8]) -> Reply<'_> {
    Reply {
        epoch: Epoch(1),
        number: 1,
        account,
        marks,
        form: Form::Whole,
        since: None,
        payload,
        digest: None,
    }
}
