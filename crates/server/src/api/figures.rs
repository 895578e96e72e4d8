//! The figures that the studio's own servers stream into views.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use surefoot_game::{Appearance, WorldTime};
use utoipa::ToSchema;

use super::decimal;

/// All of one source's figures, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FiguresRequest {
    /// Any name, of up to 128 bytes. This list replaces the earlier ones of that name.
    pub source: String,
    /// The moment of these positions, as Unix time in ticks of 10 ms. It must be within a second of the
    /// cluster's. The list ends 2 s after it.
    #[schema(value_type = u64)]
    pub world_time: WorldTime,
    /// Up to 4,096. A figure that is left out is gone.
    pub figures: Vec<Figure>,
}

/// An NPC, or anything else that the studio moves and players see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Figure {
    /// Tells it from the other figures, of all sources. A player may have the same number.
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub id: u64,
    /// Where it is, with `y` up.
    pub position_mm: [i64; 3],
    /// The 8 bytes that clients are shown besides, as 16 hexadecimal digits. They are zeros by default.
    #[serde(default, serialize_with = "hex::serialize", deserialize_with = "appearance")]
    #[schema(value_type = String)]
    pub appearance: Appearance,
    /// 64 bits for the game's `may_see_figure`, such as an instance. No client is sent them. 0 by default.
    #[serde(default, with = "decimal")]
    #[schema(value_type = String)]
    pub visibility: u64,
}

fn appearance<'a, D: Deserializer<'a>>(from: D) -> Result<Appearance, D::Error> {
    hex::deserialize(from).map_err(|_| D::Error::custom("expected 16 hexadecimal digits"))
}
