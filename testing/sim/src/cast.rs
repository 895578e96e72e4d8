//! Who plays in a run: a scenario for the crowd, drawn from the seed.

use std::time::Duration;

use surefoot_game::Bug;
use surefoot_load::Scenario;
use surefoot_load::scenario::{
    Action, Behaviour, Event, EventAction, Fault, Intrusion, Moments, Network, Outsider,
    Population, Span, Target, Windows,
};

use crate::plan::Story;
use crate::rng::Rng;

/// The place, among the scenario's faults, of the operator's acceptance of a loss. The crowd is
/// told of no other fault, so it excuses no pause.
pub(crate) const ACCEPT_LOSS: usize = 0;

/// How long play goes on after the last fault.
const AFTERMATH: Duration = Duration::from_secs(3);

pub(crate) fn draw(story: Story, trouble: Duration, bug: Bug, rng: &mut Rng) -> Scenario {
    let duration = trouble + AFTERMATH;
    let duration_s = duration.as_secs_f64();
    let mut populations = vec![steady(rng)];
    populations.extend(rng.chance(0.6).then(|| restless(duration_s, rng)));
    populations.extend(rng.chance(0.3).then(|| cheats(rng)));
    populations.extend(rng.chance(0.2).then(|| poisoners(bug, trouble)));
    let share = 1.0 / populations.len() as f64;
    populations.iter_mut().for_each(|population| population.share = share);
    let accept_loss = Fault::new("accept-loss", duration, Action::AcceptLoss, Target::All);
    Scenario {
        seed: rng.number(),
        duration_s,
        networks: [("home".into(), home(rng))].into(),
        populations,
        outsiders: rng.chance(0.15).then(|| outsider(rng)).into_iter().collect(),
        events: events(trouble, rng),
        faults: (story == Story::Beyond).then_some(accept_loss).into_iter().collect(),
        ..Scenario::default()
    }
}

/// Half of the players make the game loop, at one moment or close together.
pub(crate) fn conspirators(trouble: Duration, rng: &mut Rng) -> Scenario {
    let act_at_s = Moments(vec![Span::between(1.0, 1.0 + rng.one_of([0.0, 0.1, 1.0]))]);
    let poisoners = Population { act_at_s, ..poisoners(Bug::Loop, trouble) };
    Scenario {
        seed: rng.number(),
        duration_s: (trouble + AFTERMATH).as_secs_f64(),
        networks: [("home".into(), home(rng))].into(),
        populations: [steady(rng), poisoners].map(|it| Population { share: 0.5, ..it }).into(),
        ..Scenario::default()
    }
}

pub(crate) fn drifters(duration: Duration, rng: &mut Rng) -> Scenario {
    let off_by = |(name, error_ppm): (&str, f64)| Population {
        name: name.into(),
        share: 0.5,
        clock_error_ppm: Span::exactly(error_ppm),
        ..Population::default()
    };
    Scenario {
        seed: rng.number(),
        duration_s: duration.as_secs_f64(),
        populations: [("fast", 1_000.0), ("slow", -1_000.0)].map(off_by).into(),
        ..Scenario::default()
    }
}

/// Honest players on clean links, who join at once and stay.
pub(crate) fn crowd(duration: Duration, rng: &mut Rng) -> Scenario {
    let players = Population { join_s: Span::between(0.0, 0.5), ..Population::default() };
    Scenario {
        seed: rng.number(),
        duration_s: duration.as_secs_f64(),
        populations: vec![Population { share: 1.0, ..players }],
        ..Scenario::default()
    }
}

/// A poor link between the players and the cluster.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum PlayerLinks {
    /// A round trip of 250 ms, and 2% lost
    Far,
    /// A round trip of 160 ms, 15 ms of jitter, and 5% lost in bursts
    Mobile,
    /// A round trip of up to 2 s, and nothing lost
    Distant,
    /// A round trip of up to 300 ms, and nothing lost, for games with 2 to 60 frames a second
    SlowDevices,
}

impl PlayerLinks {
    pub(crate) fn lose_nothing(self) -> bool {
        matches!(self, PlayerLinks::Distant | PlayerLinks::SlowDevices)
    }
}

pub(crate) fn on_links(links: Option<PlayerLinks>, mut scenario: Scenario) -> Scenario {
    let Some(links) = links else { return scenario };
    let network = match links {
        PlayerLinks::Far => Network {
            rtt_ms: Span::exactly(250.0),
            jitter_mean_ms: Span::exactly(3.0),
            loss: Span::exactly(0.02),
            ..Network::default()
        },
        PlayerLinks::Mobile => Network {
            rtt_ms: Span::exactly(160.0),
            jitter_mean_ms: Span::exactly(15.0),
            loss: Span::exactly(0.05),
            loss_burst_packets: Span::between(2.0, 10.0),
            ..Network::default()
        },
        PlayerLinks::Distant => {
            Network { rtt_ms: Span::between(2.0, 2_000.0), ..Network::default() }
        }
        PlayerLinks::SlowDevices => {
            Network { rtt_ms: Span::between(2.0, 300.0), ..Network::default() }
        }
    };
    let fewest_frames = if let PlayerLinks::SlowDevices = links { 2.0 } else { 30.0 };
    scenario.networks.insert("poor".into(), network);
    for players in &mut scenario.populations {
        (players.network, players.frame_hz) =
            ("poor".into(), Some(Span::between(fewest_frames, 60.0)));
    }
    scenario
}

fn home(rng: &mut Rng) -> Network {
    Network {
        rtt_ms: Span::between(2.0, rng.one_of([10.0, 80.0])),
        jitter_mean_ms: Span::exactly(rng.one_of([0.0, 3.0])),
        loss: Span::exactly(rng.one_of([0.0, 0.02])),
        duplicate: Span::exactly(rng.one_of([0.0, 0.02])),
        duplicate_delay_ms: Span::between(0.0, 1_000.0),
        ..Network::default()
    }
}

fn steady(rng: &mut Rng) -> Population {
    Population {
        name: "steady".into(),
        network: rng.one_of(["clean", "clean", "home"]).into(),
        clock_error_ppm: Span::between(-1_000.0, 1_000.0),
        join_s: Span::between(0.0, 0.5),
        change_source_port_every_s: rng.chance(0.1).then_some(Span::between(2.0, 5.0)),
        ..Population::default()
    }
}

/// Players who fall silent and get fillers, or leave for the player store and come back from it.
fn restless(duration_s: f64, rng: &mut Rng) -> Population {
    let mut players = steady(rng);
    let moment_s = rng.within(1.0..duration_s / 2.0);
    players.name = rng
        .one_of(["churning", "returning", "reconnecting", "forgetful", "silent", "absent"])
        .into();
    match players.name.as_str() {
        "churning" => {
            players.stay_s = Some(Span::between(0.2, 2.0));
            players.replacement_is_returning_share = Span::exactly(0.8);
        }
        "returning" => {
            players.leave_s = Some(Span::between(0.6, moment_s));
            players.rejoin_after_s = Some(Span::between(0.1, duration_s / 2.0));
        }
        "reconnecting" => players.reconnect_every_s = Some(Span::between(0.5, 3.0)),
        "forgetful" => {
            players.forget_everything_at_s = Moments(vec![Span::between(0.6, duration_s - 2.0)]);
            players.rejoin_after_s = Some(Span::between(0.0, 2.0));
        }
        "absent" => {
            // The leader closes the connection after 5 s, and evictions the session soon after.
            let from = rng.within(0.6..2.0);
            let until = from + 5.0 + rng.within(0.0..(duration_s - 7.5).max(0.1));
            players.silent_windows_s = Windows(vec![Span::between(from, until)]);
        }
        _ => {
            let starts_s = (0..duration_s as u32 / 2).map(|nth| f64::from(nth * 2 + 1));
            let windows = starts_s.map(|from| Span::between(from, from + rng.within(0.4..1.6)));
            players.silent_windows_s = Windows(windows.collect());
        }
    }
    players.leave_silently_share = Span::exactly(rng.one_of([0.0, 0.3]));
    players
}

fn cheats(rng: &mut Rng) -> Population {
    use Behaviour::*;
    let behaviours = [
        FastClock,
        FastClock,
        HoldThenDump,
        ExtremeFields,
        BadSequence,
        Rollback,
        TwoClients,
        Equivocate,
        Equivocate,
        Flood,
        ConfirmNothing,
        Hover,
        Hover,
        FutureToken,
    ];
    Population {
        name: "cheats".into(),
        honest: false,
        behaviour: Some(rng.one_of(behaviours)),
        every_s: Span::between(1.5, 3.0),
        ..Population::default()
    }
}

/// Players on whose inputs the servers' step fails, at any moment of the trouble.
fn poisoners(bug: Bug, trouble: Duration) -> Population {
    Population {
        name: "poisoners".into(),
        honest: false,
        behaviour: Some(Behaviour::Poison),
        bug,
        act_at_s: Moments(vec![Span::between(0.5, (trouble.as_secs_f64() - 1.0).max(0.5))]),
        ..Population::default()
    }
}

fn outsider(rng: &mut Rng) -> Outsider {
    use Intrusion::*;
    Outsider {
        name: String::new(),
        behaviour: rng.one_of([Garbage, Impersonate, Impersonate, HalfOpenJoins]),
        packets_per_s_per_n: Span::exactly(20.0),
        window_s: Windows::default(),
    }
}

fn events(trouble: Duration, rng: &mut Rng) -> Vec<Event> {
    let commands = std::iter::repeat_n(EventAction::Command, rng.one_of([0, 2, 12]));
    let outages = std::iter::repeat_n(EventAction::ClientOutage, usize::from(rng.chance(0.3)));
    let count = rng.one_of([1, 1, 12]);
    let longest_outage_s = rng.one_of([3.0, 3.0, 9.0]);
    let event = |action| Event {
        name: String::new(),
        at_s: Span::between(0.5, trouble.as_secs_f64()),
        population: None,
        fraction: Span::exactly(0.5),
        action,
        count,
        for_s: Span::between(0.2, longest_outage_s),
        within_s: Span::default(),
    };
    commands.chain(outages).map(event).collect()
}
