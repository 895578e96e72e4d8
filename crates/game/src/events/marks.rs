//! Which marks a game's rules can bear.
//!
//! A trial shows the rules a state that they did not make, and sound rules in C may assert that there
//! is none. So each kind of mark is rehearsed before play, where a crash does no harm.

use std::time::{Duration, Instant};

use bytemuck::{bytes_of, bytes_of_mut};

use super::EventsLayout;
use crate::fixed::Rng;
use crate::surroundings::spawn_in_made_up_world;
use crate::{Game, SessionId};

const PLAYERS: u64 = 4;
const TURNS_PER_PLAYER: u32 = 64;
const STEPS_PER_TURN: u32 = 16;
/// Costly rules get a shorter rehearsal.
const LONGEST_PLAY: Duration = Duration::from_millis(50);

/// Runs some code where it may crash, and says whether it returned. `None` if that cannot be told.
pub type Sandbox = fn(&dyn Fn()) -> Option<bool>;

/// The ways in which a trial may change a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks {
    /// An event in a slot beyond the count.
    pub in_spare_slot: bool,
    /// Another event in place of the last.
    pub in_last_slot: bool,
    /// The last event once more, and counted.
    pub one_more_event: bool,
}

/// For rules that have not been rehearsed: the marks without which events would be lost.
impl Default for Marks {
    fn default() -> Marks {
        Marks { one_more_event: false, ..Marks::ALL }
    }
}

impl Marks {
    /// For rules that bear every mark.
    pub const ALL: Marks = Marks { in_spare_slot: true, in_last_slot: true, one_more_event: true };
    /// No call is repeated.
    pub const NONE: Marks =
        Marks { in_spare_slot: false, in_last_slot: false, one_more_event: false };

    /// Those on which `game` does not crash, in a short run of random inputs and commands.
    pub fn borne_by<G: Game>(game: &G, sandbox: Sandbox) -> Marks {
        let Some(layout) = game.events().filter(|it| !it.is_opaque) else {
            return Marks::default();
        };
        let bears = |mark: Mark| sandbox(&|| rehearse(game, layout, mark));
        // A crash that needs no mark says nothing of marks.
        if bears(|_, _, _| {}) != Some(true) {
            return Marks::default();
        }
        Marks {
            in_spare_slot: bears(put_in_spare_slot) != Some(false),
            in_last_slot: bears(put_in_last_slot) != Some(false),
            one_more_event: bears(append) == Some(true),
        }
    }
}

/// Marks a state with an event, as far as a trial would.
type Mark = fn(EventsLayout, &mut [u8], &[u8]);

fn put_in_spare_slot(layout: EventsLayout, state: &mut [u8], event: &[u8]) {
    let (count, last) = (layout.count(state), layout.slots as u64 - 1);
    // With a count of 0, the rules may take the ring's last slot for their last event.
    if count < layout.slots as u64 && last > 0 {
        state[layout.slot(if count == 0 { 0 } else { last })].copy_from_slice(event);
    }
}

fn put_in_last_slot(layout: EventsLayout, state: &mut [u8], event: &[u8]) {
    if let Some(last) = layout.count(state).checked_sub(1) {
        state[layout.slot(last)].copy_from_slice(event);
    }
}

/// Does to `state` what emitting `event` does.
pub(super) fn append(layout: EventsLayout, state: &mut [u8], event: &[u8]) {
    let count = layout.count(state);
    state[layout.slot(count)].copy_from_slice(event);
    let next = count.wrapping_add(1);
    state[layout.offset..][..size_of::<u64>()].copy_from_slice(bytes_of(&next));
}

/// Makes a step and a command from marked copies of states that the rules have made.
fn rehearse<G: Game>(game: &G, layout: EventsLayout, mark: Mark) {
    let mut turns = play(game);
    let last_event = |state: &G::State| {
        let last = layout.count(bytes_of(state)).checked_sub(1)?;
        Some(bytes_of(state)[layout.slot(last)].to_vec())
    };
    // In play, a mark is a real event, and only a player who has had one gets it.
    let event = turns.iter().find_map(|it| last_event(&it.state));
    turns.retain(|it| event.is_none() || last_event(&it.state).is_some());
    let made_up = || Vec::from_iter((0..layout.event_bytes).map(|at| u8::from(at == 0)));
    let event = event.unwrap_or_else(made_up);
    for Turn::<G> { mut state, input, command } in turns {
        mark(layout, bytes_of_mut(&mut state), &event);
        command.iter().for_each(|command| game.command(&mut { state }, command));
        game.step(&mut state, &input);
    }
}

struct Turn<G: Game> {
    state: G::State,
    input: G::Input,
    command: Option<G::Command>,
}

fn play<G: Game>(game: &G) -> Vec<Turn<G>> {
    let (began, mut turns) = (Instant::now(), Vec::new());
    for player in 0..PLAYERS {
        let mut rng = Rng::new(player);
        let mut state = spawn_in_made_up_world(game, SessionId(player));
        for turn in (0..TURNS_PER_PLAYER).take_while(|_| began.elapsed() < LONGEST_PLAY) {
            let command: Option<G::Command> = (player % 2 == 1 && turn % 4 == 0).then(|| rng.any());
            let input = game.sample_input(&mut rng);
            turns.push(Turn { state, input, command });
            command.iter().for_each(|command| game.command(&mut state, command));
            (0..STEPS_PER_TURN).for_each(|_| game.step(&mut state, &input));
        }
    }
    turns
}
