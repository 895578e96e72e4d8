//! Steps among bodies whose offers no client has heard, as after a goodbye.

use std::fs;
use std::sync::Arc;

use hockey::{Hockey, State};
use surefoot_check::{Audit, Checker, MarkedSteps, Profile, Promise, check_lines};
use surefoot_client::Event;
use surefoot_game::bytemuck::bytes_of;
use surefoot_game::{
    Body, Era, Game, Knowledge, Loaded, Offer, OfferedBody, Offers, SessionId, Tick, Time,
};
use surefoot_node::admin::Player;
use surefoot_wire::state::{Account, Downlink, Mark, Newest, Outgoing, Payload, Reply};
use surefoot_wire::{Epoch, Key, offer};

use crate::rig::{HONEST, SESSION};

const STEPS: u64 = 60;
const NOW: Time = Time(100_000_000_000);

/// How the checker comes by the state in the middle of the fillers, or at their end.
#[derive(Clone, Copy, Debug)]
enum Shown {
    InAReply,
    ByARead,
    AfterALaterOne,
    BeforeItsErasFirst,
    AfterItsEraEnded,
}

const WAYS: [Shown; 5] = {
    use Shown::*;
    [InAReply, ByARead, AfterALaterOne, BeforeItsErasFirst, AfterItsEraEnded]
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Passes,
    FailsAsUndecided,
    Breaks(Promise),
}

/// A skater who has gone is pushed along by another. Gives each state, and what the leader writes.
fn pushed(game: &Hockey, first: Tick) -> (Vec<State>, Vec<u8>) {
    pushed_from(game, (Epoch(1), first), 0, |_| Some(500))
}

/// The same, from a leader that takes over after `taken_at` steps. Each offer has the other where `gap_mm` says.
fn pushed_from(
    game: &Hockey,
    (epoch, first): (Epoch, Tick),
    taken_at: u64,
    gap_mm: impl Fn(u64) -> Option<i64>,
) -> (Vec<State>, Vec<u8>) {
    let (mut states, mut written, mut offers) =
        (vec![game.spawn(SESSION)], Vec::new(), Offers::NONE);
    for nth in 1..=STEPS {
        let mut state = states[nth as usize - 1];
        if let Some(gap_mm) = gap_mm(nth).filter(|_| nth % 5 == 1) {
            let (time, position_mm) = (state.world.now(), game.position(&state));
            let own = OfferedBody { session: SESSION, time, position_mm, body: Body::default() };
            let mut pusher = OfferedBody { session: SessionId(1), ..own };
            pusher.position_mm[0] += gap_mm;
            let offer = Offer { own, bodies: vec![pusher], fence: None };
            offers.insert(offers.date(offer, time + 1));
        }
        let (filler, marks) = (game.filler(&state), state.touch.marks());
        offers.step(game, &mut state, &filler, Knowledge::Full);
        if nth == taken_at + 1 || nth > taken_at && state.touch.marks() != marks {
            let used = Vec::from_iter(offers.used_for(game, &state).into_iter().flatten());
            offer::write_marked_step(&mut written, (SESSION, epoch, first + nth), &used);
        }
        states.push(state);
    }
    (states, written)
}

fn judge(shown: Shown, is_told: bool, off_by_mm: i32) -> Outcome {
    let (game, folder) = (Loaded::<Hockey>::new(0), tempfile::tempdir().unwrap());
    let first = Era(matches!(shown, Shown::BeforeItsErasFirst).into()).first_tick();
    let (mut states, written) = pushed(&game, first);
    let late = STEPS - 5;
    assert_ne!(states[late as usize].position, states[STEPS as usize].position);
    states[late as usize].position[1] += off_by_mm;
    // A leader that was killed as it wrote has left half a step.
    fs::write(folder.path().join("killed"), &written[..10]).unwrap();
    if is_told {
        fs::write(folder.path().join("worker"), written).unwrap();
    }

    let mut audit = Audit::recording(&game);
    audit.read_marked_steps(Arc::new(MarkedSteps::new(folder.path().into())));
    audit.accept_loss(Time(0));
    let mut checker = Checker::new(&mut audit, SESSION, HONEST);
    checker.client_started(&mut audit, Time(0), 0);
    let mut hear = |first: Tick, nth: u64| {
        reply((&mut checker, &mut audit), (Epoch(1), first, nth), &states[nth as usize])
    };
    hear(Tick(0), 0);
    match shown {
        Shown::InAReply => hear(first, late),
        Shown::AfterALaterOne | Shown::BeforeItsErasFirst => {
            hear(first, STEPS);
            hear(first, late);
        }
        Shown::AfterItsEraEnded => {
            hear(Era(1).first_tick(), 0);
            hear(first, late);
        }
        Shown::ByARead => {
            checker.read_back(&mut audit, NOW, NOW, Some(&player(late, &states[late as usize])))
        }
    }
    outcome(checker, audit)
}

/// Has the client hear the state after `nth` fillers.
fn reply(
    (checker, audit): (&mut Checker<Hockey>, &mut Audit<Hockey>),
    (epoch, first, nth): (Epoch, Tick, u64),
    state: &State,
) {
    let account = Account { tick: first + nth, fillers: nth, ..Account::default() };
    let marks =
        Vec::from_iter((nth > 0).then(|| Mark::Fillers { first: first + 1, last: first + nth }));
    let (key, mut packet) = (Key([1; 16]), Vec::new());
    Outgoing { account, marks: &marks, state: bytes_of(state), payload: Payload::Whole }
        .write(Downlink { key: &key, epoch, number: 0 }, &mut packet);
    let reply = Reply::open(&mut packet, &key, &Newest::default()).unwrap();
    checker.client_event(audit, NOW, 0, ([127, 0, 0, 1], 1).into(), &Event::Heard(&reply, None));
}

fn outcome(mut checker: Checker<Hockey>, mut audit: Audit<Hockey>) -> Outcome {
    checker.finish(&mut audit);
    let findings = audit.findings().clone();
    assert_eq!(check_lines::<Hockey>(&audit.take_record()).unwrap(), findings);
    match findings.violations.first() {
        Some(violation) => Outcome::Breaks(violation.promise),
        None if findings.honest_states_undecided > 0 => Outcome::FailsAsUndecided,
        None => Outcome::Passes,
    }
}

fn player(fillers: u64, state: &State) -> Player {
    Player {
        session: SESSION,
        tick: Tick(fillers),
        fillers,
        state: bytes_of(state).into(),
        online: false,
        quarantined: false,
        barred_before_unix_ms: 0,
        oldest_token_unix_ms: 0,
        strikes: 0,
        earlier_version: None,
        commands: None,
    }
}

#[test]
fn fillers_among_bodies_are_replayed_by_what_their_leader_wrote() {
    for shown in WAYS {
        assert_eq!(judge(shown, true, 0), Outcome::Passes, "{shown:?}");
    }
}

#[test]
fn a_state_that_is_a_millimetre_off_breaks_a_promise() {
    use Promise::*;
    for (shown, promise) in WAYS.into_iter().zip([S5, S5, S4, S1, S1]) {
        assert_eq!(judge(shown, true, 1), Outcome::Breaks(promise), "{shown:?}");
    }
}

#[test]
fn a_state_whose_offers_nobody_tells_fails_the_run() {
    for shown in WAYS {
        assert_eq!(judge(shown, false, 1), Outcome::FailsAsUndecided, "{shown:?}");
    }
}

#[test]
fn the_limits_of_motion_judge_it_all_the_same() {
    for shown in
        [Shown::InAReply, Shown::ByARead, Shown::BeforeItsErasFirst, Shown::AfterItsEraEnded]
    {
        assert_eq!(judge(shown, false, 50_000), Outcome::Breaks(Promise::S5), "{shown:?}");
    }
}

/// A leader is deposed after some steps, and steps on among other offers than its successor's. The client then
/// hears the state that `pick` makes of the two leaders' last ones.
fn judge_failover(
    (taken_at, successors_gap_mm): (u64, Option<i64>),
    is_read_early: bool,
    pick: fn([State; 2]) -> State,
) -> Outcome {
    let (game, folder) = (Loaded::<Hockey>::new(0), tempfile::tempdir().unwrap());
    let gap_mm = |later| move |nth| if nth > taken_at { later } else { Some(500) };
    let (deposed, old) = pushed_from(&game, (Epoch(1), Tick(0)), 0, gap_mm(Some(-500)));
    let (saved, new) = pushed_from(&game, (Epoch(2), Tick(0)), taken_at, gap_mm(successors_gap_mm));
    assert_ne!(bytes_of(&deposed[STEPS as usize]), bytes_of(&saved[STEPS as usize]));

    let mut audit = Audit::recording(&game);
    audit.read_marked_steps(Arc::new(MarkedSteps::new(folder.path().into())));
    let mut checker = Checker::new(&mut audit, SESSION, HONEST);
    checker.client_started(&mut audit, Time(0), 0);
    fs::write(folder.path().join("old"), old).unwrap();
    for nth in [0, taken_at - 2].into_iter().take(1 + usize::from(is_read_early)) {
        reply((&mut checker, &mut audit), (Epoch(1), Tick(0), nth), &saved[nth as usize]);
    }
    fs::write(folder.path().join("new"), new).unwrap();
    let last = pick([deposed, saved].map(|it| it[STEPS as usize]));
    reply((&mut checker, &mut audit), (Epoch(2), Tick(0), STEPS), &last);
    outcome(checker, audit)
}

#[test]
fn after_a_failover_only_the_successors_steps_replay() {
    // Steps are marked from the 41st on, unless the offers have ceased.
    // The deposed leader's state has more marks there than any leader has told of.
    let (untold, undone) = (Outcome::FailsAsUndecided, Outcome::Breaks(Promise::S1));
    for (case, deposed) in [((20, None), untold), ((45, None), undone), ((45, Some(500)), undone)] {
        for is_read_early in [false, true] {
            let judge = |pick| judge_failover(case, is_read_early, pick);
            assert_eq!(judge(|[_, saved]| saved), Outcome::Passes, "{case:?}");
            assert_eq!(judge(|[deposed, _]| deposed), deposed, "{case:?}");
            let moved = |[_, mut saved]: [State; 2]| {
                saved.position[1] += 1;
                saved
            };
            assert_eq!(judge(moved), Outcome::Breaks(Promise::S1), "{case:?}");
        }
    }
}

/// No offer has been made, so none can be missing.
#[test]
fn a_cheats_wrong_state_is_not_excused_by_offers_that_it_cannot_have_seen() {
    let game = Loaded::<Hockey>::new(0);
    for (off_by_mm, expected) in [(0, Outcome::Passes), (1, Outcome::Breaks(Promise::S5))] {
        let (mut states, _) = pushed_from(&game, (Epoch(1), Tick(0)), 0, |_| None);
        states[30].position[1] += off_by_mm;
        let mut audit = Audit::recording(&game);
        let mut checker = Checker::new(&mut audit, SESSION, Profile { honest: false, ..HONEST });
        checker.client_started(&mut audit, Time(0), 0);
        for nth in [0, 30] {
            reply((&mut checker, &mut audit), (Epoch(1), Tick(0), nth), &states[nth as usize]);
        }
        assert_eq!(outcome(checker, audit), expected);
    }
}
