//! Which marks a game's rules can bear.
//!
//! A trial shows the rules a state that they did not make, and sound rules in C may assert that there
//! is none. So each kind of mark is rehearsed before play, where a crash does no harm.

use std::time::{Duration, Instant};

use bytemuck::{bytes_of, bytes_of_mut};

use super::EventsLayout;
use super::resets::is_mostly_zeroed;
use crate::fixed::Rng;
use crate::surroundings::spawn_in_made_up_world;
use crate::{Game, SessionId};

const PLAYERS: u64 = 4;
const TURNS_PER_PLAYER: u32 = 64;
const STEPS_PER_TURN: u32 = 16;
/// Costly rules get a shorter rehearsal.
const LONGEST_PLAY: Duration = Duration::from_millis(50);

/// Runs some code where it may crash or loop, and says whether it returned true. `None` if that cannot be told.
pub type Sandbox = fn(&dyn Fn() -> bool) -> Option<bool>;

/// A set of the ways in which a trial may change a state, one to a bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks(pub u8);

/// For rules that have not been rehearsed: the marks without which events would be lost.
impl Default for Marks {
    fn default() -> Marks {
        Marks::ALL.without(Marks::ONE_MORE_EVENT)
    }
}

impl Marks {
    /// An event in a slot beyond the count.
    pub const IN_SPARE_SLOT: Marks = Marks(1);
    /// Another event in place of the last.
    pub const IN_LAST_SLOT: Marks = Marks(2);
    /// The last event once more, and counted.
    pub const ONE_MORE_EVENT: Marks = Marks(4);
    /// All three.
    pub const ALL: Marks = Marks(7);

    /// Whether it has that mark.
    pub fn has(self, mark: Marks) -> bool {
        self.0 & mark.0 != 0
    }

    /// The others.
    pub fn without(self, marks: Marks) -> Marks {
        Marks(self.0 & !marks.0)
    }

    /// Those on which `game` does not fail, in a short run of random inputs and commands.
    pub fn borne_by<G: Game>(game: &G, sandbox: Sandbox) -> Marks {
        let Some(layout) = game.events().filter(|it| !it.is_opaque) else {
            return Marks::default();
        };
        let fails = |mark: Mark| {
            let outcome = sandbox(&|| {
                rehearse(game, layout, mark);
                true
            });
            outcome.map(|has_returned| !has_returned)
        };
        // A failure that needs no mark says nothing of marks.
        if fails(|_, _, _| {}) != Some(false) {
            return Marks::default();
        }
        // This mark only takes a false gap away, so it must have been borne where it is used: at a halt.
        let bears_one_more = sandbox(&|| rehearse(game, layout, append)) == Some(true);
        let failures = [
            (Marks::IN_SPARE_SLOT, fails(put_in_spare_slot) == Some(true)),
            (Marks::IN_LAST_SLOT, fails(put_in_last_slot) == Some(true)),
            (Marks::ONE_MORE_EVENT, !bears_one_more),
        ];
        failures.into_iter().filter(|it| it.1).fold(Marks::ALL, |all, it| all.without(it.0))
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

/// Makes a step and a command from marked copies of states that the rules have made. Returns whether
/// one of those calls has zeroed most of the state.
fn rehearse<G: Game>(game: &G, layout: EventsLayout, mark: Mark) -> bool {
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
    let mut has_halted = false;
    for Turn::<G> { mut state, input, command } in turns {
        mark(layout, bytes_of_mut(&mut state), &event);
        let mut after = [state; 2];
        command.iter().for_each(|command| game.command(&mut after[0], command));
        game.step(&mut after[1], &input);
        let is_halt = |it| is_mostly_zeroed(layout.bytes(), bytes_of(&state), bytes_of(it));
        has_halted = has_halted || after.iter().any(is_halt);
    }
    has_halted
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
            for step in 0..STEPS_PER_TURN {
                let command = command.filter(|_| step == 0);
                turns.push(Turn { state, input, command });
                command.iter().for_each(|command| game.command(&mut state, command));
                game.step(&mut state, &input);
            }
        }
    }
    turns
}
