//! The story in which a cluster has far less CPU or network than its players need.
//!
//! Either the servers lose most of a resource, or a crowd joins servers that had little to spare.
//! *Capacity* is the number of players whom the limited servers could serve on time. That is less
//! than they could carry, so this judge is laxer than T8.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use surefoot_game::{Playtest, TICK};
use surefoot_load::scenario::{Population, Span};
use surefoot_load::{Report, Scenario};
use surefoot_node::counters::Count;
use surefoot_node::map::ServerId;
use surefoot_node::settings::Admit;

use crate::cast::{self, PlayerLinks};
use crate::plan::{Fixed, Plan, Story};
use crate::resources::{Costs, Resource};
use crate::rng::Rng;
use crate::world::World;

/// T8: the least share of its capacity that a cluster goes on serving.
const LEAST_SERVED: f64 = 0.8;
/// The controller has so many seconds to find what fits, and T8 gives it these to forget a shortage.
const FOUND_WITHIN_S: usize = 5;
const FORGOTTEN_WITHIN_S: usize = 5;
/// Nobody joins or leaves during a cut but the few players whom the backend deletes, and they may get so many.
const FILLERS_OF_LOGINS: u64 = 100;
const ON_TIME_SHARE: f64 = 0.99;
/// Admission can see a link's limit only once it is passed, so the first players lose a little.
/// T5 asks for 99%, which is not met on a full link.
const ON_TIME_BESIDE_A_CROWD: f64 = 0.95;
/// A new client repeats its inputs more often, so the need is measured only after this many seconds.
const LIMITED_FROM_S: usize = 7;
const DIP_ENDS_S: usize = LIMITED_FROM_S + 10;
/// Players are on time with this much of what they need.
const SPARE: f64 = 1.1;
/// A crowd moves shards, and those who stay behind it must still fit every server. So they are fewer
/// than its capacity, by this factor.
const CROWD_SPARE: f64 = 1.25;
/// The first players take this share of a core that is to be the limit.
const FULL_CORE: f64 = 0.85;

/// What the servers have too little of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Bottleneck {
    /// Their cores are too slow
    Cpu,
    /// Their cores are granted for a part of each period, as a container's are
    Quota,
    /// Their links, both ways, behind a queue
    Queue,
    /// Only what they receive
    QueueIn,
    /// Only what they send
    QueueOut,
    /// Only what they send to each other
    QueuePeers,
    /// Their links, both ways, behind a policer
    Policer,
    /// Only what they receive
    PolicerIn,
    /// Only what they send
    PolicerOut,
    /// Only what they send to each other
    PolicerPeers,
}

/// How the players come to need more than there is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Onset {
    /// The servers lose most of the resource at once, and later get it back
    Cut,
    /// A crowd joins with admission off, and later leaves
    Crowd,
    /// A crowd asks to join, and admission must protect the first players
    Admission,
    /// The same, but the resource is short only for some seconds, and later logins must find room
    Dip,
}

/// What the caller fixes of the story `overload`.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct FixedOverload {
    /// In the story `overload`, what the servers lack.
    #[arg(long, requires = "story")]
    pub short_of: Option<Bottleneck>,
    /// In the story `overload`, how it begins.
    #[arg(long, requires = "story")]
    pub onset: Option<Onset>,
    /// In the story `overload`, how many times their capacity the servers are offered.
    #[arg(long, requires = "story", value_parser = clap::value_parser!(u8).range(1..=20))]
    pub times: Option<u8>,
}

/// One overload, drawn from the seed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Overload {
    bottleneck: Bottleneck,
    onset: Onset,
    times: u8,
    /// Whether queues, policers and quotas are of the kind that lets a long burst through.
    is_deep: bool,
    links: Option<PlayerLinks>,
    is_limited: bool,
    /// The fillers that all workers had made when the limit was set.
    fillers_before: u64,
    /// Those that they have made since, until a crowd leaves or a cut should be forgotten.
    fillers: u64,
}

/// What a cluster achieved in an overload.
#[derive(Clone, Debug)]
pub struct Throughput {
    /// The inputs that saved states first showed to their players in each second, in capacities.
    applied: Vec<f64>,
    /// The same by the second in which the players made them. A backlog counts for earlier seconds.
    made: Vec<f64>,
    /// The share of them that was on time.
    on_time: Vec<f64>,
    judged: Range<usize>,
    ended_s: usize,
    /// The share on time of those who played before the crowd came.
    first_on_time: f64,
    fillers: u64,
}

impl Overload {
    pub fn plan(fixed: &Fixed, rng: &mut Rng) -> Plan {
        let FixedOverload { short_of, onset, times } = fixed.overload;
        let overload = Overload {
            bottleneck: short_of.unwrap_or(rng.pick(Bottleneck::value_variants()).expect("some")),
            onset: onset.unwrap_or(rng.one_of([Onset::Cut, Onset::Crowd])),
            times: times.unwrap_or(rng.within(2..=6)),
            is_deep: rng.chance(0.5),
            links: None,
            is_limited: false,
            fillers_before: 0,
            fillers: 0,
        };
        let servers = fixed.servers.unwrap_or(4);
        let shortage =
            Fixed { story: Some(Story::Shortage), servers: Some(servers), ..fixed.clone() };
        let mut plan = Plan::draw(&shortage, rng);
        // With few players, the servers' heartbeats would be much of what a narrowed link carries.
        let each = if overload.onset == Onset::Cut { 100 } else { 32 };
        let busy = match overload.bottleneck {
            Bottleneck::Cpu => FULL_CORE / overload.capacity().max(1.0),
            _ if overload.onset == Onset::Cut => 0.4,
            _ => 0.4 / f64::from(overload.times),
        };
        if !overload.admits() {
            plan.settings.admit = Admit::Everyone;
        }
        Plan {
            story: Story::Overload,
            players: u32::from(servers) * each,
            scenario: cast::on_links(
                fixed.player_links,
                Scenario { seed: rng.number(), ..overload.scenario() },
            ),
            costs: Costs::for_input(TICK.mul_f64(busy) / each, rng.within(0.3..0.7)),
            // A follower that is skipped leaves its shard unprotected, and T6 asks only for safety meanwhile.
            trouble: Duration::from_secs(overload.judged_s().end as u64),
            shortage: None,
            overload: Some(Overload { links: fixed.player_links, ..overload }),
            ..plan
        }
    }

    fn admits(&self) -> bool {
        matches!(self.onset, Onset::Admission | Onset::Dip)
    }

    /// The seconds in which the players need more than there is, or ever more of them join.
    fn onset_s(&self) -> Range<usize> {
        match self.onset {
            Onset::Cut => LIMITED_FROM_S..LIMITED_FROM_S,
            Onset::Crowd => LIMITED_FROM_S + 1..LIMITED_FROM_S + 3,
            Onset::Admission => LIMITED_FROM_S + 1..LIMITED_FROM_S + 12,
            Onset::Dip => LIMITED_FROM_S + 1..DIP_ENDS_S,
        }
    }

    /// How many players fit, for each of the first.
    fn capacity(&self) -> f64 {
        match self.onset {
            Onset::Cut => 1.0 / f64::from(self.times),
            Onset::Crowd => CROWD_SPARE,
            Onset::Admission | Onset::Dip => 1.0,
        }
    }

    /// A real worker has dozens of inputs in each pass. With a pass for each, the log's headers would be
    /// most of the need, and would melt away in a shortage. But a wait at each hop would make
    /// slowed inputs late, so a run that is judged by those has none.
    pub fn least_pass_gap(&self) -> Duration {
        Duration::from_millis(if self.admits() { 0 } else { 2 })
    }

    fn judged_s(&self) -> Range<usize> {
        let from = self.onset_s().end + FOUND_WITHIN_S;
        from..from + 10
    }

    fn scenario(&self) -> Scenario {
        let (joins, judged) = (self.onset_s(), self.judged_s());
        let join_s = Span::between(0.0, 1.0);
        let first =
            Population { name: "first".into(), share: 1.0, join_s, ..Population::default() };
        let end_s = judged.end as f64;
        let crowd = Population {
            name: "crowd".into(),
            share: f64::from(self.times) * self.capacity().max(1.0) - 1.0,
            join_s: Span::between(joins.start as f64, joins.end as f64),
            leave_s: (self.onset == Onset::Crowd).then_some(Span::exactly(end_s)),
            ..Population::default()
        };
        if self.onset == Onset::Dip {
            return after_a_dip(first, crowd, end_s);
        }
        let has_crowd = self.onset != Onset::Cut && crowd.share > 0.0;
        let aftermath = if self.admits() { 0 } else { FORGOTTEN_WITHIN_S + 2 };
        Scenario {
            duration_s: end_s + aftermath as f64,
            measure_from_s: judged.start as f64,
            populations: [first].into_iter().chain(has_crowd.then_some(crowd)).collect(),
            ..Scenario::default()
        }
    }

    fn resources(&self) -> Vec<Resource> {
        use Bottleneck::*;
        let period = Duration::from_millis(if self.is_deep { 100 } else { 10 });
        match self.bottleneck {
            Cpu => vec![],
            Quota => vec![Resource::Cpu { period }],
            Queue => vec![Resource::NetworkIn, Resource::NetworkOut],
            QueueIn => vec![Resource::NetworkIn],
            QueueOut | QueuePeers => vec![Resource::NetworkOut],
            Policer => vec![Resource::PolicedIn, Resource::PolicedOut],
            PolicerIn => vec![Resource::PolicedIn],
            PolicerOut | PolicerPeers => vec![Resource::PolicedOut],
        }
    }
}

/// The `crowd` leaves as the dip ends, and so do some of the `first`. So the load at which links filled
/// is not reached again until the last players join.
fn after_a_dip(first: Population, crowd: Population, duration_s: f64) -> Scenario {
    let (leave_s, late_s) = (Some(Span::exactly(DIP_ENDS_S as f64)), duration_s - 2.0);
    let join_s = Span::between(late_s, late_s + 0.5);
    let populations = vec![
        Population { name: "leavers".into(), share: 0.15, leave_s, ..first.clone() },
        Population { name: "late".into(), share: 0.3, join_s, ..first.clone() },
        Population { share: 0.85, ..first },
        Population { leave_s, ..crowd },
    ];
    Scenario { duration_s, populations, ..Scenario::default() }
}

impl<G: Playtest> World<G> {
    /// Called at each inspection, to set and lift the limit.
    pub fn tend_overload(&mut self) {
        let (Some(overload), Some(players)) = (&mut self.plan.overload, &self.players) else {
            return;
        };
        let (second, times) = ((self.now - players.started_at).as_secs() as usize, overload.times);
        let threads = self.servers.iter().flat_map(|it| &it.process).flat_map(|it| &it.threads);
        let fillers: u64 = threads.map(|it| it.worker.counters().counts[Count::Fillers]).sum();
        if second < LIMITED_FROM_S {
            overload.fillers_before = fillers;
        } else if second
            < overload.judged_s().end
                + FORGOTTEN_WITHIN_S * usize::from(overload.onset == Onset::Cut)
        {
            overload.fillers = fillers.saturating_sub(overload.fillers_before);
        }
        let is_cut = overload.onset == Onset::Cut;
        let until = match overload.onset {
            Onset::Crowd => usize::MAX,
            Onset::Dip => DIP_ENDS_S,
            _ => overload.judged_s().end,
        };
        let is_limited = (LIMITED_FROM_S..until).contains(&second);
        let has_changed = std::mem::replace(&mut overload.is_limited, is_limited) != is_limited;
        let overload = *overload;
        if has_changed && is_cut && overload.bottleneck == Bottleneck::Cpu {
            self.plan.costs.scale(f64::from(times).powi(if is_limited { 1 } else { -1 }));
        }
        let share = is_limited.then_some(SPARE * overload.capacity());
        for id in (0..self.plan.servers).map(ServerId) {
            for resource in overload.resources().into_iter().filter(|_| has_changed) {
                self.throttle(id, resource, share);
            }
            let server = self.server(id);
            server.outward.spares_players =
                matches!(overload.bottleneck, Bottleneck::QueuePeers | Bottleneck::PolicerPeers);
            for pipe in [&mut server.inward, &mut server.outward] {
                pipe.needs_room = true;
                pipe.set_depth(overload.is_deep);
            }
        }
    }

    pub fn judge_overload(&mut self, report: &Report) {
        let Some(overload) = self.plan.overload else { return };
        let first = f64::from(self.plan.players) / TICK.as_secs_f64();
        let capacity = first * overload.capacity();
        let seconds = || report.seconds.iter();
        let shown_in = |second: usize| -> u64 {
            report.servers.iter().filter_map(|it| it.inputs_applied.get(second)).sum()
        };
        let found = Throughput {
            applied: (0..report.seconds.len()).map(|it| shown_in(it) as f64 / capacity).collect(),
            made: seconds().map(|it| it.inputs_applied as f64 / capacity).collect(),
            on_time: seconds().map(|it| it.on_time_share.unwrap_or(0.0)).collect(),
            judged: overload.judged_s(),
            ended_s: overload.judged_s().end,
            first_on_time: report.populations["first"].on_time_share,
            fillers: overload.fillers,
        };
        let later = found.ended_s + FORGOTTEN_WITHIN_S;
        if overload.links.is_some_and(PlayerLinks::lose_nothing) {
            // Such players are never on time, and some get fillers before they hear that time is slow.
            let judged = &report.seconds[overload.judged_s()];
            let lost: u64 = judged.iter().map(|it| it.inputs_scheduled - it.inputs_applied).sum();
            if lost > 0 {
                self.breach("T8", format!("{lost} inputs were lost in slowed time"));
            }
        } else if overload.onset == Onset::Dip {
            let late = &report.populations["late"];
            if late.joins_refused > 0 || late.sessions_joined < late.sessions_offered {
                self.breach("T5", "logins were still closed 13 s after the dip");
            }
        } else if overload.onset == Onset::Admission {
            if found.first_on_time < ON_TIME_BESIDE_A_CROWD {
                let percent = 100.0 * found.first_on_time;
                self.breach("admission", format!("the first players were {percent:.1}% on time"));
            }
        } else if found.least() < LEAST_SERVED {
            self.breach("T8", format!("one second had {:.2} of capacity", found.least()));
        } else if overload.onset == Onset::Cut && overload.fillers > FILLERS_OF_LOGINS {
            self.breach("T8", format!("{} steps were fillers", overload.fillers));
        } else if found.on_time[later].min(found.made[later] * capacity / first) < ON_TIME_SHARE {
            self.breach("T8", format!("play was not on time again in second {later}"));
        }
        self.outcome.throughput = Some(found);
    }
}

impl Throughput {
    fn least(&self) -> f64 {
        self.applied[self.judged.clone()].iter().copied().fold(f64::MAX, f64::min)
    }

    /// For how many seconds after the overload's end under 99% of inputs were on time.
    fn recovery_s(&self) -> usize {
        let afterwards = self.on_time.iter().skip(self.ended_s).take(FORGOTTEN_WITHIN_S + 2);
        afterwards.enumerate().rfind(|it| *it.1 < ON_TIME_SHARE).map_or(0, |it| it.0 + 1)
    }
}

impl fmt::Display for Throughput {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mean =
            |of: &[f64]| of[self.judged.clone()].iter().sum::<f64>() / self.judged.len() as f64;
        write!(
            f,
            "applied {:.2} of capacity, {:.2} in the worst second; ",
            mean(&self.applied),
            self.least()
        )?;
        write!(f, "{} fillers; ", self.fillers)?;
        write!(f, "made {:.2}; ", mean(&self.made))?;
        write!(f, "first players {:.1}% on time; ", 100.0 * self.first_on_time)?;
        write!(f, "recovered in {} s\nby the second:", self.recovery_s())?;
        self.applied.iter().try_for_each(|it| write!(f, " {it:.2}"))?;
        write!(f, "\npercent on time:")?;
        self.on_time.iter().try_for_each(|it| write!(f, " {:.0}", 100.0 * it))
    }
}
