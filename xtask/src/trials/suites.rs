//! Which trials make up each suite, and at what size. Each server has one worker, unless the flags say otherwise.

/// The longest come first, so that lanes finish together.
const FAULTS: &str = "rolling-restart three-heirs two-at-once accept-loss kill-all stop-all \
    restart-kept restart-empty restart-old restart-damaged pause partition-both-ways \
    partition-outbound partition-inbound partition-to-clients partition-from-clients \
    partition-one-link disk-stall disk-full kill kill-coordinator coordinator-outage \
    starve forget-at-kill clock-step stop drain poison-loop poison-crash poison-panic";
const STORE_FAULTS: &str = "store-kill store-pause store-partition";
const FAULTS_ON_DISK: &str = "resume-two resume-all disk-stall kill";
const ON_POSTGRES: &str = "--sessions 1500 --offline-players 20000 --store postgres";
const ABUSE: &str = "home-networks churn cheaters lossy storm-reconnect storm-random \
    storm-sequential storm-strided storm-clustered";
const ZONE_FAULTS: &str = "zone-dies zone-cut zone-deaf zone-mute zone-lossy zone-flaps";
const IN_ZONES: &str = "--servers 9 --zones 3 --zone-rtt-ms 2 --store postgres --generators 12";
const PAIRS: &str = "pair-successor pair-last-follower pair-followers pair-coordinator \
    pair-in-handover pair-in-repair";
const ON_FOUR: &str = "--servers 9 --followers 3";
const MOMENTS_OF_PATCH: [&str; 5] = ["checking", "closing", "switching", "starting", "opening"];
const TRADE_OFFS: [(&str, &str, &str); 8] = [
    ("kill", "default", ""),
    ("kill", "whole-states", "--full-states"),
    ("kill", "gather-500", "--set gather_us=500"),
    ("kill", "gather-1000", "--set gather_us=1000"),
    ("kill", "gather-2000", "--set gather_us=2000"),
    ("kill", "one-follower", "--followers 1"),
    ("pause", "default", ""),
    ("pause", "one-follower", "--followers 1"),
];

const WORLD: [(&str, &str); 9] = [
    ("+door", "--servers 8 --sessions 5000 --backend doors"),
    // Its third opening is put just as the server dies.
    ("+door-at-kill", "--servers 8 --sessions 5000 --backend doors --first-ms 7000"),
    ("+facts", "--servers 8 --sessions 5000 --store postgres --backend doors --facts 100000"),
    ("+plate", "--sessions 1000 --backend plate --players 3000 --crossings 100000"),
    ("+commands", "--sessions 1000 --backend plate --players 2000 --commands-per-s 55000"),
    ("+figures-100", "--sessions 2000 --views 1 --figures 100"),
    ("+figures-100000", "--sessions 2000 --views 1 --figures 100000"),
    ("+rewinds", "--servers 8 --sessions 10000 --bundled --views 1 --rewinds 10000"),
    (
        "+rewind-batches",
        "--servers 8 --sessions 10000 --bundled --views 1 --rewinds 10000 --rewind-batch 50",
    ),
];
const SCALING: [(&str, &str); 2] = [
    ("", "--servers 14 --sessions 2000 --backend doors --facts 1000"),
    ("+zones", "--servers 14 --zones 3 --followers 3 --sessions 2000 --backend doors --facts 1000"),
];
/// These are played by Hockey's example `contact_trial`, and have no scenario.
const CONTACT: &str = "wall cheats bursts bystander shove gate passenger";
/// The one trial that is played by browsers, and not by a lab.
pub const FERRY: &str = "ferry";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Suite {
    /// Every fault, with 3,000 sessions unless it is about large shards.
    Faults,
    /// Cheats, storms and bad networks at 75% of --capacity, and overload.
    Abuse,
    /// Both meanings of "saved", three times each, at 75% of --capacity.
    Saved,
    /// Each side of the trade-offs of speed, three times, at 75% of --capacity.
    TradeOffs,
    /// A patch with 20,000 players online, and each fault at each of its stages with 3,000.
    Patch,
    /// Every fault of a zone, on nine servers in three zones that are offered more than they admit.
    Zones,
    /// Two of nine servers crash at once, with three followers and more players than are admitted: every
    /// kind of pair, with zones and without, and during a handover, a repair and a patch.
    TwoCrashes,
    /// Puck's ferry in two browsers, and its door and its plate under load, each through a kill.
    World,
    /// Views in a crowd, at 100 ms with 1% loss. `crowd-square`, with 20,000 players, takes 32 cores.
    Crowd,
    /// Hockey's walls, shoves, crowd and passenger, at 100 ms with 1% loss, and its capacity. `load` takes 24 cores.
    Contact,
    /// Puck's 14 servers become 6 and then 14 again, three times, while facts change.
    Scaling,
    /// 50,000 direct players on one server for two minutes, and then its kill. It takes 32 cores.
    FullServer,
}

pub struct Trial {
    pub name: String,
    pub scenario: &'static str,
    pub flags: String,
}

impl Trial {
    /// These have a lab of their own, and no scenario.
    pub fn is_patch(&self) -> bool {
        self.name.starts_with("patch-")
    }
}

impl Suite {
    pub fn trials(self, capacity: u32, is_rehearsal: bool) -> Vec<Trial> {
        let percent = |percent: u32| format!("--sessions {}", capacity * percent / 100);
        // Six servers share what five survivors can carry.
        let seated = |share| format!("{} --seats {}", percent(share), capacity / 6);
        let each = |scenarios: &'static str, variant: &str, flags: &str| -> Vec<Trial> {
            let trial = |scenario| Trial {
                name: format!("{scenario}{variant}"),
                scenario,
                flags: flags.into(),
            };
            scenarios.split_whitespace().map(trial).collect()
        };
        let groups = match self {
            Suite::World => {
                let loads = WORLD.iter().map(|(variant, flags)| each("world", variant, flags));
                let shots =
                    each("crowd-shots", "", "--servers 4 --sessions 1000 --views 1 --rewinds 100");
                loads.chain([shots, each(FERRY, "", "")]).collect()
            }
            Suite::Scaling => SCALING.map(|it| each("night-and-day", it.0, it.1)).into(),
            Suite::FullServer => {
                vec![each("full-server", "", &super::full_server::flags(is_rehearsal))]
            }
            Suite::Crowd => super::crowd::TRIALS.map(|(it, flags)| each(it, "", flags)).into(),
            Suite::Contact => vec![each(super::contact_load::NAME, "", ""), each(CONTACT, "", "")],
            Suite::Patch => vec![patches()],
            Suite::Faults => vec![
                each(FAULTS, "", "--sessions 3000"),
                each(FAULTS_ON_DISK, "+disk", "--sessions 3000 --saved disk"),
                each("two-kills", "+large-shards", "--sessions 24000 --shards 6"),
                each("two-kills", "+offline", "--sessions 3000 --offline-players 2000000"),
                each(STORE_FAULTS, "", "--sessions 1500 --offline-players 20000"),
                each(STORE_FAULTS, "+postgres", ON_POSTGRES),
                each("store-two-disks", "", ON_POSTGRES),
                each("kill-relay", "", "--sessions 3000 --relays 4"),
            ],
            Suite::Abuse => vec![
                each(ABUSE, "", &seated(75)),
                // Its crowd alone is then 1.3 times what one server carries.
                each("one-owner", "", &seated(80)),
                each("overload", "+2x", &seated(100)),
                each("overload", "+1_5x", &seated(75)),
                each("overload", "+2x-no-seats", &percent(100)),
            ],
            Suite::Zones => vec![each(ZONE_FAULTS, "", &format!("{IN_ZONES} {}", percent(100)))],
            Suite::TwoCrashes => {
                let flags = format!("{ON_FOUR} --generators 12 {}", percent(100));
                let in_patch = |moment| Trial {
                    name: format!("patch-pair-{moment}"),
                    scenario: "",
                    flags: format!("{ON_FOUR} {} --fault two-servers --at {moment}", percent(66)),
                };
                vec![
                    each(PAIRS, "", &flags),
                    each(PAIRS, "+zones", &format!("{flags} --zones 3 --zone-rtt-ms 2")),
                    MOMENTS_OF_PATCH.map(in_patch).into(),
                ]
            }
            Suite::Saved => (1..=3)
                .flat_map(|run| ["memory", "disk"].map(|saved| (run, saved)))
                .map(|(run, saved)| {
                    let flags = format!("{} --saved {saved}", percent(75));
                    each("kill", &format!("+{saved}-{run}"), &flags)
                })
                .collect(),
            Suite::TradeOffs => (1..=3)
                .flat_map(|run| TRADE_OFFS.map(|side| (run, side)))
                .map(|(run, (scenario, name, flags))| {
                    each(scenario, &format!("+{name}-{run}"), &format!("{} {flags}", percent(75)))
                })
                .collect(),
        };
        groups.into_iter().flatten().collect()
    }
}

fn patches() -> Vec<Trial> {
    let trial = |name: String, flags: String| Trial {
        name: format!("patch-{name}"),
        scenario: "",
        flags: format!("--store postgres {flags}"),
    };
    let usual = "--sessions 3000 --offline-players 20000";
    // Six workers admit about 5,000 players who each send their own datagrams. This takes 32 cores.
    let full = "--sessions 20000 --workers 2 --bundled --generators 14 --limit-s 10";
    let mut trials = Vec::from([1_000_000, 100_000].map(|offline| {
        trial(format!("full-{offline}"), format!("{full} --offline-players {offline}"))
    }));
    trials.push(trial("failing".into(), format!("{usual} --failing")));
    for fault in ["server", "etcd", "store", "command"] {
        for moment in MOMENTS_OF_PATCH {
            let flags = format!("{usual} --fault {fault} --at {moment}");
            trials.push(trial(format!("{fault}-{moment}"), flags));
        }
    }
    trials
}
