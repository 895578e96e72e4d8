//! What a client tells the game.

use std::time::Duration;

use surefoot_game::{Blocks, Tick};
use surefoot_wire::join::Refusal;
use surefoot_wire::state::Reply;

/// Something that a datagram brought.
#[derive(Debug)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Event<'a> {
    /// An authentic state, whatever the client makes of it: it may be old, or a duplicate.
    /// Games can ignore this; the lab checks every one.
    Heard(&'a Reply<'a>, Option<AsPredicted<'a>>),
    /// A login succeeded. This can recur: the client logs in again after a long outage.
    Joined,
    /// The client adopted a newer saved state, and replayed its later inputs on top.
    /// `corrected` is whether that changed any byte of what it had predicted, outside its surroundings and its `Touch`.
    Confirmed { tick: Tick, corrected: bool },
    /// An operator accepted a loss, restored a backup or old disks, or emptied the cluster.
    /// The state at `resumed` may not follow
    /// from the one at `confirmed`, or, if this client has had none, from the player's last visit.
    ProgressLost { confirmed: Option<Tick>, resumed: Tick },
    /// The cluster said no. The client tries again by itself after `retry_after`, if given, and
    /// otherwise waits for [`Client::set_token`](crate::Client::set_token).
    Refused { why: Refusal, retry_after: Option<Duration> },
    /// The connection is over, and the client will not log in again.
    Ended(Ending),
}

/// A reply's state has turned out to be the client's own prediction, in every byte: the result of
/// stepping the state that it had confirmed with its inputs, and with nothing else.
#[derive(Clone, Copy, Debug)]
pub struct AsPredicted<'a> {
    /// The tick that the client had confirmed before.
    pub from: Tick,
    /// The reply's state. It is aligned as the game's type needs.
    pub state: &'a [u8],
    /// Outside these blocks, it is the same as the state at `from`.
    pub changed: Blocks,
}

/// Why a client stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The game called [`Client::leave`](crate::Client::leave).
    Left,
    /// The player logged in somewhere else.
    Replaced,
    /// The studio kicked the player.
    Kicked,
    /// The game's code failed on this player at the server. Once an operator has released the
    /// player, a new client can log in.
    Quarantined,
}

/// How a client is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// It has no state yet.
    Joining,
    /// States are arriving.
    Playing,
    /// The owner is silent. The client predicts on while it looks for the new one.
    Searching,
    /// Its last login was refused, and no state has come since.
    Refused(Refusal),
    /// It has stopped for good.
    Ended(Ending),
}

impl Status {
    /// Whether the cluster has other rules, another world or another protocol, as after a patch.
    pub fn needs_update(self) -> bool {
        matches!(self, Status::Refused(why) if why.needs_update())
    }
}
