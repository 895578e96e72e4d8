//! The figures that the studio's own servers stream into views.

use serde::{Deserialize, Serialize};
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
    #[serde(default, with = "appearance")]
    #[schema(value_type = String)]
    pub appearance: Appearance,
    /// 64 bits for the game's `may_see_figure`, such as an instance. No client is sent them. 0 by default.
    #[serde(default, with = "decimal")]
    #[schema(value_type = String)]
    pub visibility: u64,
}

/// Reads and writes the digits as one number, which is far quicker than byte by byte through a `String`.
mod appearance {
    use std::fmt;

    use serde::de::{Deserializer, Error, Visitor};
    use serde::ser::Serializer;
    use surefoot_game::Appearance;

    const EXPECTED: &str = "16 hexadecimal digits";

    struct Digits;

    pub fn serialize<S: Serializer>(bytes: &Appearance, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&format_args!("{:016x}", u64::from_be_bytes(*bytes)))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Appearance, D::Error> {
        from.deserialize_str(Digits)
    }

    impl Visitor<'_> for Digits {
        type Value = Appearance;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str(EXPECTED)
        }

        fn visit_str<E: Error>(self, text: &str) -> Result<Appearance, E> {
            match u64::from_str_radix(text, 16) {
                Ok(number) if text.len() == 16 && !text.starts_with('+') => {
                    Ok(number.to_be_bytes())
                }
                _ => Err(E::custom(format_args!("expected {EXPECTED}"))),
            }
        }
    }
}
