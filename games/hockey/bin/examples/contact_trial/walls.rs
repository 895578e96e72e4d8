//! Three braced guards hold each of many doorways, while attackers charge them again and again.

use std::collections::BTreeSet;
use std::time::Duration;

use hockey::rink::{DOOR_EVERY, DOOR_REACH};
use hockey::{Input, State};
use surefoot::fixed::mix;
use surefoot::{OfferName, SessionId, WorldTime};

use crate::Verdict;
use crate::rig::{Rink, server, towards};

const GUARDS: usize = 3;
const TRIES: usize = 1_000;
/// A try begins this far before the guards, and counts once the attacker's saved position is this close.
const RUN_UP_MM: i32 = 2_500;
const ARRIVED_MM: i32 = 1_000;
/// A trial that has not had its tries after so many stretches of 2 s fails.
const MOST_STRETCHES: usize = 120;

struct Siege {
    rink: Rink,
    /// The guards and attackers of one doorway.
    party: usize,
    has_run_up: Vec<bool>,
    tries: usize,
    passed: BTreeSet<usize>,
    deepest_mm: i32,
}

fn doorway(nth: usize) -> i32 {
    (nth as i32 - 8) * DOOR_EVERY
}

/// An attacker charges at one gap after another, and takes a new run-up every two seconds.
fn charge(party: usize, id: usize, state: &State) -> Input {
    if id % party < GUARDS {
        return Input::holding(Input::BRACE);
    }
    let time = state.world.now().0 + mix(id as u64) % 200;
    let ahead = if time % 200 < 70 { -20_000 } else { state.position[0].max(0) + 2_000 };
    towards(
        state,
        [ahead, doorway(id / party) + (mix(time / 40 + id as u64) % 5) as i32 * 400 - 800],
    )
}

impl Siege {
    fn new(doorways: usize, attackers: usize) -> Siege {
        let party = GUARDS + attackers;
        let place = |id: usize| {
            let (row, column) = ((id % party / 3) as i32, (id % party % 3) as i32 - 1);
            let x = if row == 0 { 0 } else { -4_000 - row * 1_200 };
            [x, doorway(id / party) + column * if row == 0 { DOOR_REACH } else { 1_200 }]
        };
        let rink = Rink::new(&Vec::from_iter((0..doorways * party).map(place)));
        let has_run_up = vec![false; rink.skaters.len()];
        Siege { rink, party, has_run_up, tries: 0, passed: BTreeSet::new(), deepest_mm: i32::MIN }
    }

    fn go_on(&mut self, input: impl Fn(usize, &State) -> Input) {
        self.rink.play(200, input, |rink| {
            for id in (0..rink.skaters.len()).filter(|id| id % self.party >= GUARDS) {
                let [x, _] = rink.position(id);
                self.has_run_up[id] |= x < -RUN_UP_MM;
                if x > -ARRIVED_MM && std::mem::take(&mut self.has_run_up[id]) {
                    self.tries += 1;
                }
                self.deepest_mm = self.deepest_mm.max(x);
                self.passed.extend((x > 0).then_some(id));
            }
        });
    }

    fn verdict(&self, during: &str) -> Verdict {
        let Siege { tries, passed, deepest_mm, .. } = self;
        let line = format!(
            "{} passed in {tries} tries{during}; the deepest was {} mm short of the guards' line",
            passed.len(),
            -deepest_mm
        );
        (passed.is_empty() && *tries >= TRIES, line)
    }
}

/// Servers and view servers are killed in turn, and each is started again.
pub fn against_honest_attackers() -> Verdict {
    let mut siege = Siege::new(16, 4);
    let (party, mut kills) = (siege.party, [0, 0]);
    let input = |id, state: &State| charge(party, id, state);
    for _ in 0..MOST_STRETCHES {
        siege.go_on(input);
        if siege.tries >= TRIES && kills[0] >= 4 {
            break;
        }
        if !siege.rink.admin.status().is_ok_and(|it| it.is_protected()) {
            continue;
        }
        let view = kills[1] % 2;
        siege.rink.views[view] = None;
        siege.go_on(input);
        siege.rink.start_view(view);
        siege.go_on(input);
        let located = siege.rink.admin.locate(&[SessionId(kills[0] as u64)]).unwrap();
        siege.rink.studio.restart(located[0].owner.unwrap().server.0 as u8, server);
        kills = kills.map(|it| it + 1);
    }
    siege.verdict(&format!(
        ", with {} kills of a server and {} of a view server",
        kills[0], kills[1]
    ))
}

/// They name no offer, stale ones or any at all, press any button, and send in bursts. Each has enough friends
/// around it to fill its offer.
pub fn against_cheats() -> Verdict {
    let mut siege = Siege::new(12, 10);
    let party = siege.party;
    for (id, cheat) in siege.rink.skaters.iter_mut().enumerate().filter(|it| it.0 % party >= GUARDS)
    {
        cheat.names_offers_itself = true;
        cheat.sends_every = [None, Some(200), Some(450)][id % 3].map(Duration::from_millis);
    }
    let input = |id: usize, state: &State| {
        let (honest, now) = (charge(party, id, state), state.world.now().0);
        let luck = mix(now ^ mix(id as u64));
        let offer = match id % 4 {
            0 => OfferName::NONE,
            1 => OfferName(luck as u8),
            2 => OfferName::of(state.touch.seen()),
            _ => OfferName::of(WorldTime(now.saturating_sub(30 + luck % 120))),
        };
        let buttons =
            if id.is_multiple_of(5) { mix(now / 30 + id as u64) as u8 & !Input::BRACE } else { 0 };
        if id % party < GUARDS { honest } else { Input { offer, buttons, ..honest } }
    };
    for _ in 0..MOST_STRETCHES {
        if siege.tries < TRIES {
            siege.go_on(input);
        }
    }
    siege.verdict("")
}
