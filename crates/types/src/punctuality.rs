//! How many of a worker's inputs are answered on time, and why the rest are not.

use enum_map::Enum;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

/// A share of late inputs is counted in these parts.
const PARTS: f64 = 10_000.0;
/// Promise T1 allows one late input in a hundred.
const MOST_LATE_PARTS: u16 = 100;

/// A share in one byte. That is its square root, so small shares are the most exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LateShare(pub u8);

impl LateShare {
    /// The nearest to `share`.
    pub fn of(share: f32) -> LateShare {
        LateShare((share.clamp(0.0, 1.0).sqrt() * 255.0).round() as u8)
    }

    /// From 0 to 1.
    pub fn share(self) -> f32 {
        (f32::from(self.0) / 255.0).powi(2)
    }
}

/// Why an input was answered late.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Enum, IntoStaticStr, strum::FromRepr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum LateCause {
    /// The machine kept the worker from running.
    Stalled,
    /// The worker ran, but had more to do than it could.
    Behind,
    /// Its shard's followers were slow to acknowledge, while other servers answered.
    Followers,
    /// Every other server was slow to reach it, so its own link is to blame.
    Link,
    /// The reply waited for the worker's own disk.
    Disk,
}

impl LateCause {
    /// The same, for an operator. It ends a sentence about one server.
    pub fn advice(self) -> &'static str {
        match self {
            LateCause::Stalled => "its machine keeps it from running",
            LateCause::Behind => "it has more to do than its cores can",
            LateCause::Followers => "its followers are slow to save its players' moves",
            LateCause::Link => "its link holds packets up",
            LateCause::Disk => "replies wait for its disk",
        }
    }
}

/// The inputs of the last five seconds, as far as their delay is the cluster's doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Shown", into = "Shown")]
pub struct Punctuality {
    /// How many in ten thousand were late.
    pub late_parts: u16,
    /// What made most of those late.
    pub cause: Option<LateCause>,
}

/// A [`Punctuality`] as JSON has it.
#[derive(Serialize, Deserialize)]
struct Shown {
    on_time_share: f64,
    late_because: Option<LateCause>,
}

impl Punctuality {
    /// For inputs of which `late_share` were late, mostly for `cause`.
    pub fn new(late_share: f64, cause: Option<LateCause>) -> Punctuality {
        let late_parts = (late_share.clamp(0.0, 1.0) * PARTS).round() as u16;
        Punctuality { late_parts, cause: cause.filter(|_| late_parts > 0) }
    }

    /// Of several workers together, each with its sessions. `None` if they have none.
    pub fn together(parts: impl IntoIterator<Item = (Punctuality, u32)>) -> Option<Punctuality> {
        let (mut late, mut all) = (enum_map::EnumMap::<LateCause, f64>::default(), 0.0);
        for (part, sessions) in parts {
            all += f64::from(sessions);
            if let Some(cause) = part.cause {
                late[cause] += f64::from(sessions) * (1.0 - part.on_time_share());
            }
        }
        (all > 0.0).then(|| Punctuality::of_counts(&late, all))
    }

    /// For so many `late` inputs of `all`.
    pub fn of_counts(late: &enum_map::EnumMap<LateCause, f64>, all: f64) -> Punctuality {
        let cause = late.iter().max_by(|one, other| one.1.total_cmp(other.1)).map(|it| it.0);
        let late_share = if all > 0.0 { late.values().sum::<f64>() / all } else { 0.0 };
        Punctuality::new(late_share, cause)
    }

    /// From 0 to 1.
    pub fn on_time_share(self) -> f64 {
        (PARTS - f64::from(self.late_parts)) / PARTS
    }

    /// The cause, if more inputs are late than is promised.
    pub fn breach(self) -> Option<LateCause> {
        self.cause.filter(|_| self.late_parts > MOST_LATE_PARTS)
    }
}

impl From<Punctuality> for Shown {
    fn from(it: Punctuality) -> Shown {
        Shown { on_time_share: it.on_time_share(), late_because: it.cause }
    }
}

impl From<Shown> for Punctuality {
    fn from(it: Shown) -> Punctuality {
        Punctuality::new(1.0 - it.on_time_share, it.late_because)
    }
}
