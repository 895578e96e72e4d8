//! The story in which every server has the same trouble at once.
//!
//! A worker that alone has such a trouble gives its shards away. When all have it, nobody would serve
//! them better, so no shard may move, and a crash must be met as at any other time.

use std::time::Duration;

use clap::ValueEnum;
use surefoot_game::{Playtest, Time};
use surefoot_load::Report;
use surefoot_node::map::ServerId;
use surefoot_node::settings::Saved;

use crate::bad_machines::Flaw;
use crate::cast;
use crate::fault::{Act, Script};
use crate::network::{End, Link, LinkProfile};
use crate::plan::{Fixed, Plan, Story};
use crate::referee::PROTECTED_WITHIN;
use crate::rng::Rng;
use crate::world::{Event, World};

/// These are all counted from when the players begin to join.
const BEGINS: Duration = Duration::from_secs(4);
const CRASH: Duration = Duration::from_secs(20);
const ENDS: Duration = Duration::from_secs(25);
/// A move that was agreed before anybody could know of the trouble may still finish.
const FELT_AFTER: Duration = Duration::from_secs(1);
const LONGEST_PAUSE_MS: f64 = 2_000.0;
/// With inputs of 100 bytes, so many players a server have its disk tens of megabytes behind by the crash.
const PLAYERS_ON_LAGGING_DISKS: u32 = 60;
const LAGGING_BYTES_PER_S: u64 = 400_000;

/// A trouble for which one worker alone would step aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Trouble {
    /// Disks write about half as fast as they must, and no reply waits for them
    ThrottledDisks,
    /// Replies wait for disks that are slow to sync
    SlowSyncs,
    /// The player store is out of reach
    NoStore,
    /// The coordinator is out of reach
    NoCoordinator,
    /// Two datagrams in five between servers are lost
    Loss,
    /// Servers run only in snatches
    Stops,
    /// Players' packets do not arrive
    NoPlayers,
    /// Servers do not hear each other
    NoPeers,
    /// Servers are stopped for 5 to 50 ms, about twice a second
    Stalls,
    /// Their links hold everything for 20 to 60 ms, about twice a second
    Jitter,
    /// Every round trip grows to 700 ms
    Lag,
    /// Disks stop answering
    StalledDisks,
    /// Disks write a fifth of what a crowd with large inputs logs, and a second server crashes too
    #[value(skip)]
    LaggingDisks,
}

impl Trouble {
    pub(crate) fn plan(fixed: &Fixed, rng: &mut Rng) -> Plan {
        let trouble = fixed.trouble.unwrap_or(rng.pick(Trouble::value_variants()).expect("some"));
        let mut plan = Plan::draw(&Fixed { story: Some(Story::Shortage), ..fixed.clone() }, rng);
        if trouble == Trouble::SlowSyncs {
            plan.settings.saved = Saved::Disk;
        }
        if trouble == Trouble::LaggingDisks {
            plan.servers = plan.servers.max(5);
            plan.settings.founding_servers = plan.servers;
            plan.players = PLAYERS_ON_LAGGING_DISKS * u32::from(plan.servers);
        }
        Plan {
            story: Story::Shared,
            trouble: trouble.ends(),
            scenario: cast::crowd(trouble.ends() + Duration::from_secs(3), rng),
            costs: Default::default(),
            shortage: None,
            shared_trouble: Some(trouble),
            ..plan
        }
    }

    fn ends(self) -> Duration {
        if self == Trouble::LaggingDisks { ENDS + PROTECTED_WITHIN } else { ENDS }
    }

    /// Whether play is promised to go on through it, and through a crash on top of it.
    fn allows_failover(self) -> bool {
        !matches!(
            self,
            Trouble::NoCoordinator | Trouble::NoPlayers | Trouble::NoPeers | Trouble::Lag
        )
    }

    fn script(self, id: ServerId, plan: &Plan, rng: &mut Rng) -> Script {
        let (servers, usual) = (plan.servers, plan.link_profile);
        let (me, lasts) = (End::Server(id), ENDS - BEGINS);
        let to_peers = Vec::from_iter((0..servers).map(|it| Link(me, End::Server(ServerId(it)))));
        let cut =
            |links: Vec<Link>| vec![(BEGINS, Act::Cut(links.clone())), (ENDS, Act::Mend(links))];
        let slow_disks = |each, wait| {
            let well = Act::SlowDisks(id, Duration::ZERO, Duration::ZERO);
            vec![(BEGINS, Act::SlowDisks(id, each, wait)), (ENDS, well)]
        };
        match self {
            // A worker that waits for no disk writes every 50 ms.
            Trouble::ThrottledDisks => slow_disks(rng.millis(80..=130), Duration::ZERO),
            Trouble::SlowSyncs => slow_disks(Duration::ZERO, rng.millis(50..=90)),
            Trouble::NoStore => vec![(BEGINS, Act::CutFromStore(id, lasts))],
            Trouble::NoCoordinator => cut(vec![Link(me, End::Coordinator)]),
            Trouble::NoPlayers => cut(vec![Link(End::Players, me)]),
            Trouble::NoPeers => cut(to_peers),
            Trouble::Loss => {
                vec![(BEGINS, Act::Lose(to_peers.clone(), 0.4)), (ENDS, Act::Lose(to_peers, 0.0))]
            }
            Trouble::Stalls => Flaw::Stalls.script(id, [BEGINS, ENDS], rng),
            Trouble::Jitter => Flaw::Jitter.script(id, [BEGINS, ENDS], rng),
            Trouble::StalledDisks => vec![(BEGINS, Act::StallDisks(id, lasts))],
            Trouble::LaggingDisks => vec![
                (BEGINS, Act::LimitDisks(id, Some(LAGGING_BYTES_PER_S))),
                (self.ends(), Act::LimitDisks(id, None)),
            ],
            Trouble::Lag => {
                // A sudden one is a silence, which nobody could tell from a crash.
                let lagging = |nth: u32| {
                    let delay = Duration::from_millis(10) * nth;
                    (BEGINS + 10 * delay, Act::LinkProfile(LinkProfile { delay, ..usual }))
                };
                (1..=35).map(lagging).chain([(ENDS, Act::LinkProfile(usual))]).collect()
            }
            Trouble::Stops => {
                let (stop, run) = (rng.millis(30..=60), Duration::from_millis(10));
                let starts = (0..).map(|nth| BEGINS + (stop + run) * nth);
                starts.take_while(|at| *at < ENDS).map(|at| (at, Act::Pause(id, stop))).collect()
            }
        }
    }
}

impl<G: Playtest> World<G> {
    /// Called as the players begin to join.
    pub fn schedule_shared_trouble(&mut self) {
        let (Some(trouble), servers) = (self.plan.shared_trouble, self.plan.servers) else {
            return;
        };
        let each =
            (0..servers).flat_map(|id| trouble.script(ServerId(id), &self.plan, &mut self.rng));
        let mut script = Script::from_iter(each);
        if trouble.allows_failover() {
            let first = self.rng.within(0..servers);
            script.push((CRASH, Act::Crash(ServerId(first))));
            if trouble == Trouble::LaggingDisks {
                // T3: by then the cluster can survive another.
                let second = ServerId((first + self.rng.within(1..servers)) % servers);
                script.push((CRASH + PROTECTED_WITHIN, Act::Crash(second)));
            }
        }
        script.into_iter().for_each(|(delay, act)| self.after(delay, Event::Act(act)));
    }

    /// A shard has a new leader in place of `old`.
    pub fn judge_move_in_shared_trouble(&mut self, old: ServerId, players_began: Time) {
        let since = self.now - players_began;
        if self.plan.shared_trouble.is_some() && (BEGINS + FELT_AFTER..CRASH).contains(&since) {
            self.breach("T3", format!("a shard left server {}, though all had its trouble", old.0));
        }
    }

    pub fn judge_shared_trouble(&mut self, report: &Report) {
        let pause_ms = report.players.pause_max_ms_outside_faults;
        if self.plan.shared_trouble.is_some_and(Trouble::allows_failover) {
            self.outcome.worst_pause = Some(Duration::from_secs_f64(pause_ms / 1e3));
            if pause_ms > LONGEST_PAUSE_MS {
                self.breach("T3", format!("an honest player paused for {pause_ms:.0} ms"));
            }
        }
    }
}
