//! The one measure of how overloaded a worker is, and the one table from it to all that the worker
//! then does differently. Nothing outside `health` asks the controller anything.

use std::time::Duration;

use surefoot_game::TICK;
use surefoot_wire::Slot;

use crate::tuning::{
    LEVELS_PER_TICK, LONGEST_DATAGRAM_WAIT, REFUSING_LEVEL, TIMELY_LEVEL, TOP_LEVEL,
};

/// On a full link, an interval begins so many logins for each session that it serves, and so many if it
/// is congested. A login has the bytes of about 50 inputs.
const LOGINS_PER_SESSION: [f32; 2] = [1.0 / 16.0, 1.0 / 64.0];

/// How much a worker lacks of one resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Strain {
    #[default]
    None,
    /// A queue has stood for it within the last moments, so the shortage may not be over.
    Recent,
    /// The worker gets by only because it slows its sessions down, or is being held back.
    Short,
}

/// What the controller publishes at the end of each interval.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Pressure {
    /// How far the worker must cut back. It is gossiped, so that peers can react to it too.
    pub level: u8,
    /// The share of its players' time that it cannot afford even at the top level.
    pub excess: f32,
    /// Whether a queue stood in this very interval, or a policer was overrun.
    pub is_congested: bool,
    /// Whether that queue was long, or it was a policer.
    pub is_overfull: bool,
    /// How many sessions have filled its network, if more players have lately done that.
    pub link_limit: Option<u32>,
    pub cpu: Strain,
    pub network: Strain,
}

/// What a worker does about its [`Pressure`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Reactions {
    /// How many levels it is into slowing sessions down. See [`Reactions::send_every`].
    slowdown: u8,
    /// The share of its players' time that it serves. It is 1 unless slowing down is not enough.
    pub playing_share: f32,
    /// Whether it takes shards, and puts a burst of lost packets down to the player's link.
    pub is_calm: bool,
    /// Whether more bytes may make up for a loss: copies of datagrams, and a wider window for the log.
    pub may_send_more: bool,
    /// Whether lost datagrams and late commits are put down to its own full links, and not to a fault.
    pub blames_own_links: bool,
    /// Whether it keeps a follower that takes nothing in, and waits longer for a peer that is silent.
    /// Its own link is the likelier cause, and a new replica's snapshot would have to cross that too.
    pub excuses_peers: bool,
    /// Whether a shard that cannot save tells its clients to send next to nothing, so that the log gets through.
    pub hushes_clients: bool,
    /// The fewest logins that it begins in an interval, for each session, if they are limited. Each logs a whole state.
    pub logins_per_session: Option<f32>,
    /// For how long a few bytes for a peer may wait, so that they share a datagram with more.
    pub small_datagrams_wait: Duration,
    /// Whether it tells its peers that their logs are crowding its players out.
    pub warns_peers: bool,
    /// Whether a follower behind a full link may be skipped. A snapshot is larger than a slowed log.
    pub may_skip_followers: bool,
    /// Whether a policer that drops nothing is still believed in. The level is being held so that it does not.
    pub spares_policer: bool,
    /// Whether background work waits for its players' packets. In an overload it would wait for ever.
    pub awaits_spare_time: bool,
}

impl Pressure {
    /// The table.
    pub fn reactions(self) -> Reactions {
        let Pressure { level, excess, cpu, network, link_limit, is_congested, .. } = self;
        let is_link_overrun = network == Strain::Short && level == TOP_LEVEL;
        let sheds_for_network = network == Strain::Short && excess > 0.0;
        Reactions {
            slowdown: level.saturating_sub(REFUSING_LEVEL),
            playing_share: 1.0 - excess,
            is_calm: cpu == Strain::None && network == Strain::None,
            // A shortage of CPU does not count: without those bytes, a lossy link would stop its players.
            may_send_more: network == Strain::None,
            blames_own_links: network == Strain::Short,
            excuses_peers: is_link_overrun,
            hushes_clients: excess > 0.0 || is_link_overrun,
            logins_per_session: (network == Strain::Short && level > TIMELY_LEVEL)
                .then_some((1.0 - excess) * LOGINS_PER_SESSION[usize::from(is_congested)]),
            small_datagrams_wait: match sheds_for_network {
                true => TICK.mul_f32(0.4 / (1.0 - excess)).clamp(TICK, LONGEST_DATAGRAM_WAIT),
                false => Duration::ZERO,
            },
            warns_peers: sheds_for_network,
            may_skip_followers: excess == 0.0,
            spares_policer: link_limit.is_some() && level > REFUSING_LEVEL,
            awaits_spare_time: level == 0,
        }
    }
}

impl Reactions {
    #[inline]
    pub fn slows_sessions(&self) -> bool {
        self.slowdown > 0
    }

    /// In how many ticks a session's client is told to send one packet.
    #[inline]
    pub fn send_every(&self, slot: Slot) -> u8 {
        1 + (self.slowdown + slot.0 as u8 % LEVELS_PER_TICK) / LEVELS_PER_TICK
    }

    /// The least time between two replies to a session, whether or not its client obeys. Most of
    /// an input's cost is its reply. So a worker that `is_behind` answers every second input at
    /// once, which makes a few of them a tick late where the queue would make all of them later.
    #[inline(always)]
    pub fn reply_gap(&self, slot: Slot, is_behind: bool) -> Duration {
        // A client hears of a slower pace only with a reply, so one tick less is still answered.
        let skipped = (self.send_every(slot) - 1).max(2 * u8::from(is_behind));
        if skipped == 0 { Duration::ZERO } else { TICK * skipped.into() - TICK / 2 }
    }
}
