//! A fleet of shared machines, in the story `bad-machines`: all are somewhat noisy, a quarter are bad for
//! tens of seconds or minutes, and each is later the more it carries and the more machines it talks to.
//!
//! The figures are fitted to reports/fleet-with-spares. journal/decisions/bad-machines.md says how.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use surefoot_game::{Playtest, SessionId, TICK, Time};
use surefoot_load::Report;
use surefoot_load::scenario::{Ids, Population};
use surefoot_node::map::ServerId;
use surefoot_node::settings::Settings;

use crate::cast;
use crate::fault::Act;
use crate::plan::{Fixed, Plan, Story};
use crate::resources::Costs;
use crate::rng::Rng;
use crate::world::{Event, World};

const SHARDS_EACH: u16 = 6;
const PLAYERS_A_SHARD: usize = 2;
/// The noise is drawn at each inspection.
const STEP: Duration = Duration::from_millis(100);
/// The share of inputs that a machine makes late with its even share of the load.
const WELL: Range<f64> = 0.001..0.04;
const BAD: Range<f64> = 0.08..0.4;
const BAD_SHARE: f64 = 0.25;
/// How long a machine stays as it is. One that is well also has a few bad seconds about once a minute.
const SPELL_S: Range<f64> = 20.0..180.0;
const FLASH_S: Range<f64> = 1.0..5.0;
const FLASH: f64 = 0.15;
/// Half of a machine's cost is its players'. The rest is its datagrams', to six peers and one generator.
/// A generator counts double, for what one more server costs that generator.
const USUAL_FLOWS: f64 = 8.0;
/// Twice the players make it ten times as late, and without any it shows a tenth.
const COST_POWER: i32 = 6;
const WHEN_IDLE: f64 = 0.1;
/// About so much of a stop or a hold-up makes inputs late.
const LATE_PER_HICCUP: Duration = Duration::from_millis(22);
/// The timed part begins once all have joined, and placement has had time to measure.
const TIMED_FROM_S: usize = 25;

/// What to fix of a noisy fleet.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct FixedNoise {
    /// In the story `bad-machines`, make every machine noisy. At 1, they are as noisy as shared virtual machines.
    #[arg(long, requires = "story", conflicts_with = "flaw")]
    pub noise: Option<f64>,
    /// With `--noise`, move no player, to compare with.
    #[arg(long, requires = "noise")]
    pub no_moves: bool,
}

/// What placement achieved on a noisy fleet.
#[derive(Clone, Copy, Debug, Default)]
pub struct NoisyPlay {
    /// Of the timed inputs.
    pub late_share: f64,
    /// How often a shard changed leaders, on average.
    pub moves_a_shard: f64,
}

#[derive(Clone, Debug)]
pub(crate) struct NoisyFleet {
    noise: f64,
    hosts: Vec<Host>,
    moves: u32,
}

#[derive(Clone)]
struct Host {
    /// Its own, so that the same seed has the same noise wherever the shards are.
    rng: Rng,
    level: f64,
    level_until: Time,
    flash_until: Time,
}

impl fmt::Debug for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3}", self.level)
    }
}

impl fmt::Display for NoisyPlay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let NoisyPlay { late_share, moves_a_shard } = self;
        write!(f, "{:.2}% late, {moves_a_shard:.2} moves a shard", 100.0 * late_share)
    }
}

impl Host {
    fn new(mut rng: Rng) -> Host {
        let mut host =
            Host { rng: rng.split(), level: 0.0, level_until: Time(0), flash_until: Time(0) };
        host.begin_spell(Time(0), rng.within(0.0..1.0));
        host
    }

    fn begin_spell(&mut self, now: Time, part: f64) {
        let levels = if self.rng.chance(BAD_SHARE) { BAD } else { WELL };
        self.level = self.rng.within(levels.start.ln()..levels.end.ln()).exp();
        self.level_until = now + Duration::from_secs_f64(part * self.rng.within(SPELL_S));
    }

    /// The hiccups of the next step, and when each begins, if it is late `times` as often as with an even load.
    fn hiccups(&mut self, now: Time, id: ServerId, times: f64) -> Vec<(Duration, Act)> {
        if now >= self.level_until {
            self.begin_spell(now, 1.0);
        }
        if self.rng.chance(STEP.as_secs_f64() / 60.0) {
            self.flash_until = now + Duration::from_secs_f64(self.rng.within(FLASH_S));
        }
        let level = self.level.max(if now < self.flash_until { FLASH } else { 0.0 });
        let chance = level * times * (STEP / 2).div_duration_f64(LATE_PER_HICCUP);
        let hiccup = |half: u32| {
            let (is_due, span) = (self.rng.within(0.0..1.0) < chance, self.rng.millis(20..=60));
            // The network's tunnel runs on the machine's own cores, and is held up more often than a worker.
            let act =
                if self.rng.chance(0.25) { Act::Pause(id, span) } else { Act::HoldLink(id, span) };
            is_due.then_some((STEP / 2 * half, act))
        };
        (0..2).filter_map(hiccup).collect()
    }
}

impl NoisyFleet {
    pub fn plan(fixed: &Fixed, noise: f64, rng: &mut Rng) -> Plan {
        let servers = fixed.servers.unwrap_or(26);
        let story = Some(Story::Shortage);
        let plan = Plan::draw(&Fixed { story, servers: Some(servers), ..fixed.clone() }, rng);
        let hosts = (0..servers).map(|_| Host::new(rng.split())).collect();
        let each = u32::from(SHARDS_EACH) * PLAYERS_A_SHARD as u32;
        let lasts = Duration::from_secs(TIMED_FROM_S as u64 + fixed.seconds.unwrap_or(120));
        Plan {
            story: Story::BadMachines,
            zones: 1,
            shards: servers * SHARDS_EACH,
            players: u32::from(servers) * each,
            settings: Settings { balances_players: !fixed.noisy.no_moves, ..plan.settings },
            warm_up: Duration::from_secs(2),
            scenario: cast::crowd(lasts, rng),
            costs: Costs::for_input(TICK.mul_f64(0.35) / each, 0.7),
            shortage: None,
            noisy_fleet: Some(NoisyFleet { noise, hosts, moves: 0 }),
            ..plan
        }
    }

    pub fn note_move(&mut self) {
        self.moves += 1;
    }
}

impl<G: Playtest> World<G> {
    /// A player stands for hundreds, so each shard gets as many as the next.
    pub fn deal_players_evenly(&mut self) {
        if self.plan.noisy_fleet.is_none() {
            return;
        }
        let (cluster, like) = (&self.cluster, self.plan.scenario.populations[0].clone());
        let in_shard = |shard| (1..).filter(move |id| cluster.shard_of(SessionId(*id)) == shard);
        let ids = self.coordinator.shards().flat_map(|it| in_shard(it).take(PLAYERS_A_SHARD));
        let (ids, share) = (ids.map(Some), 1.0 / f64::from(self.plan.players));
        let player =
            |id_start| Population { share, ids: Ids::Sequential, id_start, ..like.clone() };
        self.plan.scenario.populations = ids.map(player).collect();
    }

    /// Called at each inspection.
    pub fn make_noise(&mut self) {
        let Some(mut fleet) = self.plan.noisy_fleet.take() else { return };
        for (id, host) in (0..).map(ServerId).zip(&mut fleet.hosts) {
            let times = WHEN_IDLE + (1.0 - WHEN_IDLE) * self.cost_of(id).powi(COST_POWER);
            for (delay, act) in host.hiccups(self.now, id, fleet.noise * times) {
                self.after(delay, Event::Act(act));
            }
        }
        self.plan.noisy_fleet = Some(fleet);
    }

    /// It is 1 as the cluster is founded. A generator plays the shards that one server had then.
    fn cost_of(&self, id: ServerId) -> f64 {
        let (mut led, mut peers, mut generators) = (0.0, BTreeSet::new(), BTreeSet::new());
        for shard in self.coordinator.shards() {
            let Some(set) = &self.coordinator.placement(shard).active else { continue };
            let followers = set.followers.iter().map(|it| it.worker.server);
            if set.leader.worker.server == id {
                led += 1.0;
                peers.extend(followers);
                generators.insert(shard.0 / SHARDS_EACH);
            } else if followers.into_iter().any(|it| it == id) {
                peers.insert(set.leader.worker.server);
            }
        }
        let flows = (peers.len() + 2 * generators.len()) as f64;
        (led / f64::from(SHARDS_EACH)).midpoint(flows / USUAL_FLOWS)
    }

    pub fn judge_noisy_fleet(&mut self, report: &Report) {
        let Some(fleet) = &self.plan.noisy_fleet else { return };
        let timed = &report.seconds[TIMED_FROM_S..self.plan.scenario.duration_s as usize];
        let late: f64 = timed.iter().map(|it| 1.0 - it.on_time_share.unwrap_or(0.0)).sum();
        let moves_a_shard = f64::from(fleet.moves) / f64::from(self.plan.shards);
        let play = NoisyPlay { late_share: late / timed.len() as f64, moves_a_shard };
        self.outcome.noisy_play = Some(play);
        // A quarter of the shards have reason to go and come back, about once in two minutes.
        if moves_a_shard > 0.5 + self.plan.scenario.duration_s / 240.0 {
            self.breach("storm", play.to_string());
        }
    }
}
