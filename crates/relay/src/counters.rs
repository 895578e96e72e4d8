//! What a relay counts. Every packet that it ignores is counted under one cause.

use enum_map::{Enum, EnumMap};
use strum::IntoStaticStr;
use surefoot_wire::Rejected;
use surefoot_wire::bundle::Unopened;

/// Something that happened. `<&str>::from` gives its name for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Count {
    /// Players' packets passed on to the servers.
    PacketsUp,
    /// Servers' packets passed on to players.
    PacketsDown,
    /// Connection IDs given to new addresses.
    ConnectionIdsIssued,
    /// Strangers whom a server has accepted as players.
    Admissions,
}

/// Why a packet or a bundle was ignored. `<&str>::from` gives its name for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Dropped {
    /// It does not parse.
    Malformed,
    /// It is a bundle whose encrypt is wrong.
    Forged,
    /// It is a bundle that has been seen already.
    Replayed,
    /// No leader of its shard is known.
    NoRoute,
    /// Its sender has sent more than any client needs to.
    TooFast,
    /// Strangers have used up their rate limit.
    Strangers,
    /// It is for a connection ID that has expired, or was never issued here.
    UnknownConnectionId,
    /// It is for a stranger, and is more than that address has sent or been asked.
    Unsolicited,
    /// It would admit one player too many. A Join is answered with a refusal.
    Full,
    /// The relay is overloaded, and it had waited too long.
    Overloaded,
}

/// Totals since the relay started, and how it stands.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    /// What happened.
    pub counts: EnumMap<Count, u64>,
    /// What was ignored.
    pub dropped: EnumMap<Dropped, u64>,
    /// The addresses that a server has sent states to lately.
    pub players: usize,
    /// The other addresses that hold a connection ID.
    pub strangers: usize,
}

impl From<Rejected> for Dropped {
    fn from(rejected: Rejected) -> Dropped {
        match rejected {
            Rejected::Malformed => Dropped::Malformed,
            Rejected::Forged => Dropped::Forged,
        }
    }
}

impl From<Unopened> for Dropped {
    fn from(unopened: Unopened) -> Dropped {
        match unopened {
            Unopened::Rejected(rejected) => rejected.into(),
            Unopened::Replayed => Dropped::Replayed,
        }
    }
}
