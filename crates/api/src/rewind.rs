//! Rewinds, as a view server's API shows them.

use serde::{Deserialize, Serialize};
use surefoot_game::{Appearance, Outfit, Presence, SessionId, Tick, WorldTime};
use surefoot_view::Placed;
use surefoot_wire::ShardId;
use utoipa::ToSchema;

use super::decimal;

/// Who was near a point at a moment?
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rewind {
    /// The point.
    pub at_mm: [i64; 3],
    /// The moment, which may fall between two ticks.
    pub world_time: f64,
    /// At most the game's view range.
    pub radius_mm: u64,
    /// The most players to list: 16 by default, and 1,000 at most.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    /// Answer even if some shards' players are not known, and name those in `missing_shards`.
    #[serde(default)]
    pub partial: bool,
}

/// Who was there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rewound {
    /// The nearest first. The game hides nobody.
    pub players: Vec<RewoundPlayer>,
    /// Whether `limit` has left somebody out.
    pub more: bool,
    /// How many of the view server's players, near or not, have yet to reach that moment. Each counts as
    /// standing where it was last saved.
    pub trailing: usize,
    /// The shards whose players may be absent, or stand where they were last heard of. Empty unless
    /// `partial` was given.
    #[schema(value_type = Vec<u16>)]
    pub missing_shards: Vec<ShardId>,
}

/// Where one player was.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RewoundPlayer {
    /// Who it is.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub session: SessionId,
    /// On the line from `before` to `after`, or at `after` if that was a teleport.
    pub position_mm: [i64; 3],
    /// A saved state, from that moment or before it.
    pub before: SavedPresence,
    /// A saved state, from that moment or after it. Null if the player has yet to get so far.
    pub after: Option<SavedPresence>,
    /// If it rides: the last of its mounts. `position_mm` is then its seat on that player.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "decimal::optional")]
    #[schema(value_type = Option<String>)]
    pub carrier: Option<SessionId>,
}

/// What a view server knows of one saved state.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SavedPresence {
    /// The player's.
    #[schema(value_type = u64)]
    pub world_time: WorldTime,
    /// From the game's `position`.
    pub position_mm: [i64; 3],
    /// From the game's `appearance`, in hex.
    #[serde(with = "const_hex::serde::no_prefix")]
    #[schema(value_type = String)]
    pub appearance: Appearance,
    /// From the game's `outfit`, in hex. It is left out if it is all zeros.
    #[serde(default, skip_serializing_if = "is_blank", with = "const_hex::serde::no_prefix")]
    #[schema(value_type = String)]
    pub outfit: Outfit,
    /// From the game's `visibility`.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub visibility: u64,
}

fn is_blank(outfit: &Outfit) -> bool {
    *outfit == Outfit::default()
}

/// What came of one rewind of a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RewindAnswer {
    /// What a request for this rewind alone would have had.
    pub status: u16,
    /// If that is 200.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rewound: Option<Rewound>,
    /// If it is not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

impl From<Placed> for RewoundPlayer {
    fn from(Placed { position_mm, before, after, carrier }: Placed) -> RewoundPlayer {
        let saved =
            |Presence { tick, position_mm, appearance, outfit, visibility, .. }| SavedPresence {
                world_time: WorldTime(tick.0),
                position_mm,
                appearance,
                outfit,
                visibility,
            };
        let session = before.session;
        RewoundPlayer {
            session,
            position_mm,
            before: saved(before),
            after: after.map(saved),
            carrier,
        }
    }
}

impl From<RewoundPlayer> for Placed {
    fn from(
        RewoundPlayer { session, position_mm, before, after, carrier }: RewoundPlayer,
    ) -> Placed {
        let presence =
            |SavedPresence { world_time, position_mm, appearance, outfit, visibility }| Presence {
                session,
                tick: Tick(world_time.0),
                position_mm,
                appearance,
                outfit,
                visibility,
                body: None,
            };
        Placed { position_mm, before: presence(before), after: after.map(presence), carrier }
    }
}
