//! Who plays, over what network, and who else sends packets.

use serde::Deserialize;
use surefoot_game::{Bug, Movement};

use super::mtu::Mtu;
use super::value::{Moments, Rate, Share, Span, Windows, amount};

/// Players who behave alike. Each draws its own value from every [`Span`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Population {
    /// Names it in events and in the report.
    pub name: String,
    /// Its size, as a fraction of the run's sessions.
    #[serde(deserialize_with = "amount")]
    pub share: f64,
    /// A key of [`super::Scenario::networks`], or `clean`.
    pub network: String,

    /// Datagrams a second. An honest player makes one input a tick whatever this is: they leave
    /// in clumps below 100, and are repeated above. A `fast_clock` makes an input for each.
    pub send_hz: Option<Rate>,
    /// Whether all send at the same moment.
    pub send_phase: SendPhase,
    /// Inputs leave only when a frame is drawn, and so in clumps.
    pub frame_hz: Option<Span<0, 100_000>>,
    /// How fast the player's clock runs.
    pub clock_error_ppm: Span<-900_000, 100_000_000>,
    /// What the bot does.
    pub movement: Movement,
    /// When the player sends nothing and makes no inputs, but still listens.
    pub silent_windows_s: Windows,
    /// How often its router gives it a new port.
    pub change_source_port_every_s: Option<Span>,

    /// How session IDs are picked.
    pub ids: Ids,
    /// The first ID of a `sequential`, `strided` or `clustered` population.
    pub id_start: Option<u64>,
    /// The step between `strided` IDs.
    pub id_stride: u64,
    /// How many runs of consecutive IDs a `clustered` population has.
    pub id_clusters: u16,
    /// The exponent of the clusters' sizes. At 0 they are equal.
    #[serde(deserialize_with = "amount")]
    pub id_cluster_size_zipf: f64,
    /// How many servers own the IDs of a `same_owner` population.
    pub owner_count: u16,

    /// When to log in.
    pub join_s: Span,
    /// When to leave.
    pub leave_s: Option<Span>,
    /// When to come back after `leave_s`.
    pub rejoin_s: Option<Span>,
    /// How long to play before leaving and being replaced.
    pub stay_s: Option<Span>,
    /// Whether a stay goes on until the login has got a state, so that a short one hides no slow login.
    pub stay_until_joined: bool,
    /// How many leave without a goodbye.
    pub leave_silently_share: Share,
    /// How many replacements have played before.
    pub replacement_is_returning_share: Share,
    /// How often to drop the connection and log in again.
    pub reconnect_every_s: Option<Span>,
    /// When the client crashes. Only the ID and the credential survive.
    pub forget_everything_at_s: Moments,
    /// How long it stays away after that, or after `leave_s` if there is no `rejoin_s`.
    pub rejoin_after_s: Option<Span>,

    /// Only honest players are promised timely answers. See [`Population::is_honest`].
    pub honest: bool,
    /// How it cheats.
    pub behaviour: Option<Behaviour>,
    /// Which bug `poison` sets off.
    pub bug: Bug,
    /// How long `hold_then_dump` holds its inputs.
    pub hold_s: Span,
    /// How often `hold_then_dump`, `rollback` and `two_clients` act.
    pub every_s: Span,
    /// How many packets of `extreme_fields`, `bad_sequence` and `equivocate` are bad.
    pub bad_input_share: Share,
    /// How far back `rollback` goes.
    pub rollback_s: Span,
    /// When `rollback` and `two_clients` act, instead of `every_s`. Those with a share of
    /// bad inputs, `hold_then_dump` and `poison` begin then.
    pub act_at_s: Moments,
}

/// When in each 10 ms players send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SendPhase {
    /// Each at a moment of its own.
    Random,
    /// All at once.
    Aligned,
}

/// How session IDs are picked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ids {
    /// Anywhere in 64 bits.
    #[serde(rename = "random_64_bit")]
    Random64Bit,
    /// One after another.
    Sequential,
    /// A fixed step apart.
    Strided,
    /// In runs of uneven length.
    Clustered,
    /// Picked so that the same few servers own them all.
    SameOwner,
}

/// A way to cheat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behaviour {
    /// Makes inputs faster than time passes, and ignores the server's advice.
    FastClock,
    /// Holds its inputs back, then sends them all: a lag switch.
    HoldThenDump,
    /// Sends inputs whose bytes no controller produces.
    ExtremeFields,
    /// Sends inputs for ticks long past or far ahead, and stale packet numbers.
    BadSequence,
    /// Claims an old state, and sends other inputs for the ticks since.
    Rollback,
    /// Plays one session from two clients.
    TwoClients,
    /// Sends two different inputs for one tick, to the owner and to other servers.
    Equivocate,
    /// Sends well-formed packets at many times the proper rate.
    Flood,
    /// Stays online, but never says that it has received a state, and so sends no input.
    ConfirmNothing,
    /// Tries to stop its own time: it makes no inputs, logs in again and again, says goodbye, names
    /// old routes, and now and then stays away until its session rests.
    Hover,
    /// Also logs in from a second client, with a token from a clock that is a year ahead.
    FutureToken,
    /// Sends an input on which the step of a [`surefoot_game::Buggy`] server fails, until it is
    /// quarantined. It is then released, and plays on.
    Poison,
}

/// An emulated path between a player and the cluster. Each direction suffers on its own.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// The round trip, without jitter.
    pub rtt_ms: Span,
    /// The mean of an exponential extra delay for each packet, which reorders them.
    pub jitter_mean_ms: Span,
    /// The share of packets lost.
    pub loss: Share,
    /// How many are lost in a row: a single number is the mean, a pair is drawn for each burst.
    pub loss_burst_packets: Span,
    /// The share of packets that arrive twice.
    pub duplicate: Share,
    /// How long after the first the copy arrives.
    pub duplicate_delay_ms: Span,
    /// How often the link holds everything, both ways.
    pub stall_every_s: Option<Span>,
    /// For how long.
    pub stall_ms: Span,
    /// The largest IP packet that it carries.
    pub mtu: Mtu,
}

impl Network {
    /// Whether it passes at once every datagram that fits. All promises are judged on such a network.
    pub(crate) fn is_clean(&self) -> bool {
        *self == Network { mtu: self.mtu, ..Network::default() }
    }
}

/// Impatient clients, which ignore back-off.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinRetry {
    /// How often a client that is not yet in repeats its request.
    pub every_ms: Span<1>,
}

/// A stranger without any player's credential.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outsider {
    /// Only for the reader of the scenario.
    #[serde(default)]
    pub name: String,
    /// What it sends.
    pub behaviour: Intrusion,
    /// Packets a second, for each of the run's sessions. At 10 it is a tenth of their traffic.
    #[serde(default = "one")]
    pub packets_per_s_per_n: Span<0, 10_000>,
    /// When. By default, throughout.
    #[serde(default)]
    pub window_s: Windows,
}

/// What a stranger sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Intrusion {
    /// Random bytes of any length.
    Garbage,
    /// Players' captured packets, replayed or altered, from other addresses.
    Impersonate,
    /// Logins that never answer the challenge.
    HalfOpenJoins,
}

/// Something that happens to some of the players.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// Only for the reader of the scenario.
    #[serde(default, alias = "id")]
    pub name: String,
    /// When. Each player draws its own time.
    pub at_s: Span,
    /// To whom. By default, to every population.
    pub population: Option<String>,
    /// To how many of them.
    #[serde(default = "one")]
    pub fraction: Share,
    /// What.
    pub action: EventAction,
    /// How many commands each player is sent, as fast as they are confirmed.
    #[serde(default = "once")]
    pub count: u32,
    /// How long a `client_outage` lasts.
    #[serde(default = "one")]
    pub for_s: Span,
    /// The time over which the action is spread.
    #[serde(default)]
    pub within_s: Span,
}

/// What an [`Event`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventAction {
    /// The player's link drops everything, both ways.
    ClientOutage,
    /// The player drops its connection and logs in again.
    Reconnect,
    /// The studio's backend sends the game's sample command, such as a teleport.
    Command,
}

fn once() -> u32 {
    1
}

fn one<const MAX: i64>() -> Span<0, MAX> {
    Span::exactly(1.0)
}

impl Population {
    /// Whether it is promised timely answers.
    pub fn is_honest(&self) -> bool {
        self.honest && self.behaviour.is_none()
    }
}

impl Default for Population {
    fn default() -> Self {
        Population {
            name: "players".into(),
            share: 1.0,
            network: super::CLEAN.into(),
            send_hz: None,
            send_phase: SendPhase::Random,
            frame_hz: None,
            clock_error_ppm: Span::default(),
            movement: Movement::Active,
            silent_windows_s: Windows::default(),
            change_source_port_every_s: None,
            ids: Ids::Random64Bit,
            id_start: None,
            id_stride: 1_024,
            id_clusters: 8,
            id_cluster_size_zipf: 1.0,
            owner_count: 1,
            join_s: Span::between(0.0, 1.0),
            leave_s: None,
            rejoin_s: None,
            stay_s: None,
            stay_until_joined: false,
            leave_silently_share: Span::default(),
            replacement_is_returning_share: Span::default(),
            reconnect_every_s: None,
            forget_everything_at_s: Moments::default(),
            rejoin_after_s: None,
            honest: true,
            behaviour: None,
            bug: Bug::Panic,
            hold_s: Span::exactly(1.0),
            every_s: Span::between(3.0, 5.0),
            bad_input_share: Span::exactly(0.2),
            rollback_s: Span::exactly(1.0),
            act_at_s: Moments::default(),
        }
    }
}
