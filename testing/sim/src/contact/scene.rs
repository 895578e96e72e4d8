//! Who plays in a run with contact, and what its outcome must be besides the checker's rules.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use surefoot_game::fixed::sqrt;
use surefoot_game::{Presence, SessionId};
use surefoot_load::scenario::{Behaviour, Ids, Moments, Network, Population, Span};
use surefoot_load::{Report, Scenario};

use super::doorway::{CHARGE_TICKS, Part, WALL_MM};
use crate::fault::Fault;
use crate::plan::{Fixed, Plan, Story};
use crate::rng::Rng;

const WIDTH_MM: i64 = 800;
/// By then the guards stand.
pub(super) const OTHERS_JOIN_S: f64 = 1.5;

/// What the players of a run with contact do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scene {
    /// They jostle in a yard, in whatever story the seed tells
    Yard,
    /// Some run at three guards in a doorway, while servers or the view server crash. No honest player may pass, nor a cheat without a fault
    Wall,
    /// Cheats try to keep those guards out of their offers: by a stack of friends, by running as they log in, or by a burst from afar while servers crash. None may pass
    Cheats,
    /// Two hundred walk through that doorway, with no fault and a round trip of 100 ms
    Gate,
}

/// What came of contact in some runs.
#[derive(Clone, Debug, Default)]
pub struct Figures {
    /// Offers that the view server made.
    pub offers: u64,
    /// Bodies in them that were held against a replay.
    pub bodies_checked: u64,
    /// Runs at the guards, by honest players and by cheats.
    pub charges: [u64; 2],
    /// Cheats who passed the guards during a fault.
    pub cheats_through: u64,
    corrections: u64,
    inputs: u64,
    /// For each time and each pair that touches, how far it overlaps. It is kept only at the gate.
    overlaps_mm: Vec<i64>,
}

/// Where each player has been read, by world time.
#[derive(Default)]
pub(super) struct Tracks(BTreeMap<SessionId, BTreeMap<u64, [i64; 2]>>);

impl Scene {
    pub(crate) fn plan(self, fixed: &Fixed, rng: &mut Rng) -> Plan {
        let fixed = Fixed { contact: None, ..fixed.clone() };
        if self == Scene::Yard {
            let plan = Plan::draw(&fixed, rng);
            return Plan { scene: Some(self), players: plan.players.max(4), ..plan };
        }
        let kills = [Fault::Crash, Fault::FadingCrash, Fault::Bounce, Fault::Stop];
        let trick = (self == Scene::Cheats)
            .then(|| rng.one_of([Part::Creeper, Part::Newcomer, Part::Sprinter]));
        let has_kills = (self == Scene::Wall || trick == Some(Part::Sprinter)) && rng.chance(0.5);
        let faults =
            fixed.faults.clone().unwrap_or(if has_kills { kills.into() } else { Vec::new() });
        let seconds = fixed.seconds.or(Some(if self == Scene::Gate { 30 } else { 8 }));
        let (story, faults) = (Some(Story::Within), Some(faults));
        let plan = Plan::draw(&Fixed { story, faults, seconds, ..fixed }, rng);
        let rtt_ms =
            if self == Scene::Wall { rng.one_of([20.0, 100.0, 100.0, 250.0]) } else { 100.0 };
        let cast = match (self, trick) {
            (_, Some(Part::Creeper)) => {
                vec![(Part::Guard, 3), (Part::Friend, rng.within(30..=40)), (Part::Creeper, 1)]
            }
            (_, Some(trick)) => vec![(Part::Guard, 3), (trick, rng.within(1..=4))],
            (Scene::Wall, _) => {
                let cheats = rng.within(1..=2);
                vec![
                    (Part::Guard, 3),
                    (Part::Bystander, 1),
                    (Part::Charger, rng.within(0..=10)),
                    (Part::Cheat, cheats),
                    (Part::Sleeper, rng.within(0..=1)),
                ]
            }
            _ => vec![(Part::Walker, 200)],
        };
        let players = cast.iter().map(|it| it.1).sum();
        let cast = cast.into_iter().filter(|it| it.1 > 0);
        let network = Network {
            rtt_ms: Span::exactly(rtt_ms),
            jitter_mean_ms: Span::exactly(2.0),
            loss: Span::exactly(0.01),
            ..Network::default()
        };
        let scenario = Scenario {
            seed: rng.number(),
            duration_s: plan.trouble.as_secs_f64() + 1.0,
            networks: [("far".into(), network)].into(),
            populations: cast
                .map(|(part, count)| population(part, f64::from(count) / f64::from(players), rng))
                .collect(),
            ..Scenario::default()
        };
        let (calm, store) =
            (Duration::from_secs(2), crate::store::StoreProfile::draw(None, Story::Drift, rng));
        Plan { scene: Some(self), players, shards: 6, scenario, calm, store, ..plan }
    }
}

fn population(part: Part, share: f64, rng: &mut Rng) -> Population {
    use Behaviour::*;
    let is_early = matches!(part, Part::Guard | Part::Walker | Part::Friend);
    let join_s = if is_early { 0.0 } else { OTHERS_JOIN_S };
    let cheat = rng.one_of([HoldThenDump, HoldThenDump, FastClock, ExtremeFields, Equivocate]);
    let (is_sleeper, is_sprinter) = (part == Part::Sleeper, part == Part::Sprinter);
    let jumps_the_gun = is_sleeper || part == Part::Newcomer;
    let cheat = if is_sprinter { HoldThenDump } else { cheat };
    let returns = matches!(part, Part::Charger | Part::Cheat) && rng.chance(0.4);
    Population {
        leave_s: returns.then_some(Span::between(3.0, 5.0)),
        // Its inputs are too far ahead for a goodbye, so it rests only after the silence of 5 s.
        forget_everything_at_s: Moments(Vec::from_iter(is_sleeper.then_some(Span::exactly(2.2)))),
        rejoin_after_s: if is_sleeper {
            Some(Span::between(5.3, 6.3))
        } else {
            returns.then_some(Span::between(1.2, 3.0))
        },
        name: format!("{part:?}"),
        share,
        network: if jumps_the_gun || is_sprinter { "clean" } else { "far" }.into(),
        ids: Ids::Sequential,
        id_start: Some(part.first_id()),
        join_s: Span::between(join_s, join_s + 0.2),
        honest: !part.cheats(),
        behaviour: part.cheats().then_some(if jumps_the_gun { FastClock } else { cheat }),
        send_hz: jumps_the_gun.then_some(Span::exactly(1_000.0)),
        hold_s: if is_sprinter { Span::between(0.4, 1.2) } else { Span::between(0.2, 0.6) },
        every_s: if is_sprinter { Span::between(1.2, 1.5) } else { Span::between(0.6, 1.0) },
        ..Population::default()
    }
}

impl Tracks {
    pub fn note(&mut self, it: &Presence) {
        let [x, _, z] = it.position_mm;
        self.0.entry(it.session).or_default().insert(it.tick.0, [x, z]);
    }

    /// Judges a run that has ended. `is_calm` if neither a server nor the view server has failed.
    pub fn judge(
        &self,
        (scene, play_ticks): (Scene, u64),
        is_calm: bool,
        report: &Report,
        figures: &mut Figures,
    ) -> Result<(), String> {
        figures.corrections = report.players.corrections;
        figures.inputs = report.players.inputs_applied;
        if scene == Scene::Gate {
            figures.overlaps_mm = self.overlaps();
        }
        // Once the guards have left, the others' last steps may pass.
        let guards = self.0.iter().filter(|it| Part::of(*it.0) == Part::Guard);
        let held_until = guards.filter_map(|(_, track)| track.keys().last()).min().copied();
        for (session, track) in
            self.0.iter().filter(|_| matches!(scene, Scene::Wall | Scene::Cheats))
        {
            let part = Part::of(*session);
            if part != Part::Charger && !part.cheats() {
                continue;
            }
            let (first, until) =
                (track.keys().next().copied().unwrap_or(0), held_until.unwrap_or(0));
            let played = play_ticks.min(until.saturating_sub(first));
            let tries_once = matches!(part, Part::Sleeper | Part::Creeper | Part::Newcomer);
            figures.charges[usize::from(part.cheats())] +=
                if tries_once { 1 } else { played / CHARGE_TICKS };
            match track.range(..until).find(|(_, at)| at[0] > WALL_MM) {
                Some(_) if part.cheats() && !is_calm && scene == Scene::Wall => {
                    figures.cheats_through += 1
                }
                Some((time, _)) => {
                    return Err(format!("{part:?} {session} passed the guards at {time}"));
                }
                None => {}
            }
        }
        let bystander = report.populations.get("Bystander");
        match bystander.map_or(0, |it| it.corrections) {
            count @ 1.. if is_calm => {
                Err(format!("a player who touched nobody had {count} corrections"))
            }
            _ => Ok(()),
        }
    }

    fn overlaps(&self) -> Vec<i64> {
        let times = self.0.values().flat_map(BTreeMap::keys);
        let (first, last) =
            (times.clone().min().copied().unwrap_or(0), times.max().copied().unwrap_or(0));
        let mut overlaps = Vec::new();
        for time in (first..last).step_by(5) {
            let places = Vec::from_iter(self.0.values().filter_map(|track| {
                let ((start, from), (end, to)) =
                    (track.range(..=time).next_back()?, track.range(time + 1..).next()?);
                let between = |axis: usize| {
                    (to[axis] - from[axis]) * (time - start) as i64 / (end - start) as i64
                };
                Some([0, 1].map(|axis| from[axis] + between(axis)))
            }));
            for (nth, [x, z]) in places.iter().enumerate() {
                let apart = places[..nth]
                    .iter()
                    .map(|it| sqrt(((it[0] - x).pow(2) + (it[1] - z).pow(2)) as u64) as i64);
                overlaps.extend(
                    apart.filter(|it| *it < WIDTH_MM + 20).map(|it| (WIDTH_MM - it).max(0)),
                );
            }
        }
        overlaps
    }
}

impl Figures {
    pub(crate) fn add(&mut self, other: &Figures) {
        self.offers += other.offers;
        self.bodies_checked += other.bodies_checked;
        self.charges = [0, 1].map(|kind| self.charges[kind] + other.charges[kind]);
        self.cheats_through += other.cheats_through;
        self.corrections += other.corrections;
        self.inputs += other.inputs;
        self.overlaps_mm.extend(&other.overlaps_mm);
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { offers, bodies_checked, charges: [honest, cheats], cheats_through, .. } =
            self;
        let each_second = 100.0 * self.corrections as f64 / self.inputs.max(1) as f64;
        write!(
            f,
            "{offers} offers, {bodies_checked} bodies replayed, {each_second:.2} corrections a second"
        )?;
        if honest + cheats > 0 {
            write!(
                f,
                "\n    charges: {honest} honest, {cheats} by cheats, of whom {cheats_through} passed during a fault"
            )?;
        }
        let mut overlaps = self.overlaps_mm.clone();
        if !overlaps.is_empty() {
            let p99 = *overlaps.select_nth_unstable(self.overlaps_mm.len() * 99 / 100).1;
            write!(f, "\n    overlap: p99 {p99} mm")?;
        }
        Ok(())
    }
}
