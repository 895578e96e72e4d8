//! Steps and commands that put a player back to an earlier state, its events included.

use std::cell::Cell;
use std::sync::LazyLock;

use surefoot_game::bytemuck::from_bytes_mut;
use surefoot_game::{Events, SessionId, Tick};
use surefoot_node::admin::{Request, Response};
use surefoot_node::counters::Count;
use surefoot_node::events::EventPage;
use surefoot_wire::ShardId;

use crate::cluster::Cluster;
use crate::cluster::toy::{EMITS_BY, IS_IN_C, TOY};
use crate::damage::answer;

// An input or a command is any of these together. They are done in this order.
const EMIT_FIRST: u8 = 0x08;
const SAVE: u8 = 0x80;
const RESPAWN: u8 = 0x40;
const GO_BACK: u8 = 0x20;
const GREET_ONCE: u8 = 0x10;
/// The mask of how many events it then emits. Each is the input itself.
const EMIT: u8 = 0x07;

thread_local! {
    /// Whether the rules were given a count or a field that they never make. In C that could be a crash.
    static IS_SHOWN_NONSENSE: Cell<bool> = const { Cell::new(false) };
}

/// The first ten bytes are the events, the next ten a checkpoint, and the ten after them a decoy.
fn act(state: &mut [u8; 70], action: u8) {
    assert!(state[20] <= 1 && state[30] == state[0], "{}", IS_SHOWN_NONSENSE.replace(true));
    if action & EMIT_FIRST != 0 {
        act(state, 1);
    }
    if action & SAVE != 0 {
        state.copy_within(0..10, 10);
    }
    if action & RESPAWN != 0 {
        state[..10].fill(0);
    }
    if action & GO_BACK != 0 {
        state.copy_within(10..20, 0);
    }
    let greetings = u8::from(action & GREET_ONCE != 0 && state[0] == 0);
    for _ in 0..(action & EMIT) + greetings {
        from_bytes_mut::<Events<u8, 2>>(&mut state[..10]).emit(action);
    }
    (state[20], state[30]) = (1, state[0]);
}

fn at_rest(rules: fn(&mut [u8; 70], u8)) -> Cluster {
    LazyLock::force(&TOY);
    EMITS_BY.set(Some(rules));
    let mut cluster = Cluster::playing();
    cluster.players.iter_mut().for_each(|it| it.input = Some([0; 3]));
    cluster.run(20);
    cluster
}

/// Reads the events from an heir, which must find every state as the client has predicted it.
fn events_after_a_crash(cluster: &mut Cluster) -> EventPage {
    cluster.run(20);
    cluster.servers[cluster.leader()].worker = None;
    cluster.run(200);
    assert_eq!(cluster.count(Count::FailedReplays), 0);
    assert!(!IS_SHOWN_NONSENSE.get());
    let request = Request::Events { shard: ShardId(0), after: Default::default(), limit: 1_000 };
    let Response::Events(page) = answer(cluster, request) else { panic!("no events") };
    page
}

/// Plays each action for a few ticks. Returns the action of each tick, and what the backend is given.
fn play(actions: &[u8]) -> (Vec<(Tick, u8)>, EventPage) {
    let (mut cluster, mut played) = (at_rest(act), Vec::new());
    let predicted = |it: &Cluster| it.players[0].client.predicted().unwrap().0.0;
    for &action in actions.iter().chain(&[0]) {
        let before = predicted(&cluster);
        cluster.players[0].input = Some([action, 0, 0]);
        cluster.run(3);
        played.extend((before + 1..=predicted(&cluster)).map(|tick| (Tick(tick), action)));
    }
    let page = events_after_a_crash(&mut cluster);
    assert_eq!(cluster.players[0].corrections, 0);
    (played, page)
}

#[test]
fn each_step_that_resets_its_player_gives_just_the_events_that_it_then_emits() {
    assert_exact(&[
        &[RESPAWN | 1, 0, RESPAWN | 1],
        &[2, RESPAWN, 1, RESPAWN | 1, RESPAWN | 2],
        &[RESPAWN | 1, SAVE, 1, GO_BACK, 0, GO_BACK | 1, GO_BACK | 2],
    ]);
}

#[test]
fn rules_that_reset_both_to_zeros_and_to_a_checkpoint_give_just_their_events() {
    assert_exact(&[
        &[RESPAWN | 1, SAVE, RESPAWN | 1],
        &[2, SAVE, RESPAWN, GO_BACK, RESPAWN | 1, GO_BACK | 1],
        &[RESPAWN | 5, SAVE, GO_BACK | 3],
    ]);
}

fn assert_exact(scripts: &[&[u8]]) {
    for script in scripts {
        let (played, page) = play(script);
        let (mut kept, mut overwritten) = (Vec::new(), 0);
        for (tick, action) in played {
            let early = u32::from(action & EMIT_FIRST != 0);
            let count = early + u32::from(action & EMIT);
            let event = |index| (tick, index, if index < early { 1 } else { action });
            kept.extend((count.saturating_sub(2)..count).map(event));
            overwritten += u64::from(count.saturating_sub(2));
        }
        let given = Vec::from_iter(page.events.iter().map(|it| (it.tick, it.index, it.bytes[0])));
        assert!(kept.len() >= 6);
        assert_eq!((given, page.dropped), (kept, overwritten), "{script:x?}");
    }
}

#[test]
fn rules_that_go_by_the_count_of_events_have_none_invented() {
    assert_eq!(play(&[GREET_ONCE; 3]).1.events.len(), 1);
}

#[test]
fn a_command_that_resets_its_player_takes_no_event_from_the_others_of_its_step() {
    let (mut cluster, actions) = (at_rest(act), [1, RESPAWN | 1, RESPAWN | 1, 3, RESPAWN]);
    for (key, action) in (1..).zip(actions) {
        let bytes = std::array::from_fn(|at| if at == 0 { action } else { 0 });
        cluster.ask(Request::Command { session: SessionId(0), key, bytes });
    }
    let page = events_after_a_crash(&mut cluster);
    let given = Vec::from_iter(page.events.iter().map(|it| (it.index, it.bytes[0])));
    assert_eq!(given, [(0, 1), (1, RESPAWN | 1), (2, RESPAWN | 1), (4, 3), (5, 3)]);
    assert_eq!(page.dropped, 1);
}

#[test]
fn an_event_from_just_before_a_reset_is_given_or_reported_as_a_gap() {
    assert_exact(&[&[
        EMIT_FIRST | RESPAWN,
        EMIT_FIRST | RESPAWN | 1,
        SAVE,
        EMIT_FIRST | GO_BACK | 2,
    ]]);
}

#[test]
fn rules_in_c_that_announce_their_events_get_the_same() {
    IS_IN_C.set(true);
    rules_that_reset_both_to_zeros_and_to_a_checkpoint_give_just_their_events();
    an_event_from_just_before_a_reset_is_given_or_reported_as_a_gap();
    each_step_that_resets_its_player_gives_just_the_events_that_it_then_emits();
    rules_that_go_by_the_count_of_events_have_none_invented();
    a_command_that_resets_its_player_takes_no_event_from_the_others_of_its_step();
}

#[test]
fn a_respawn_in_c_that_cannot_be_told_from_no_event_is_reported_as_a_gap() {
    IS_IN_C.set(true);
    // It is built on a copy, and emits what the last one did. In between, the player walks.
    let mut cluster = at_rest(|state, action| match action {
        0xff => {
            let mut fresh = [0; 70];
            (0..2).for_each(|_| from_bytes_mut::<Events<u8, 2>>(&mut fresh[..10]).emit(9));
            *state = fresh;
        }
        _ => state[40] = 1,
    });
    for key in 1..=3 {
        cluster.ask(Request::Command { session: SessionId(0), key, bytes: [0xff; 16] });
        cluster.run(20);
    }
    let page = events_after_a_crash(&mut cluster);
    assert_eq!((page.events.len(), page.dropped), (2, 2));
}

#[test]
#[should_panic(expected = "event-wiped-unheard")]
fn an_event_from_a_thread_of_the_games_own_is_not_lost_to_a_reset_in_the_same_call() {
    let mut cluster = at_rest(|state, action| {
        if action == RESPAWN {
            let events = from_bytes_mut::<Events<u8, 2>>(&mut state[..10]);
            std::thread::scope(|scope| _ = scope.spawn(|| events.emit(9)));
            state[..10].fill(0);
        }
    });
    cluster.ask(Request::Command { session: SessionId(0), key: 1, bytes: [RESPAWN; 16] });
    let page = events_after_a_crash(&mut cluster);
    assert_eq!(page.events.len() as u64 + page.dropped, 1, "event-wiped-unheard");
}
