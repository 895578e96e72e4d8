//! The kinds of value that a scenario holds. Each checks itself while it is parsed, so that a
//! bad one is reported with its line.

use std::fmt;
use std::marker::PhantomData;
use std::time::Duration;

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use surefoot_game::fixed::Rng;

/// A number, or `[low, high]` to draw from uniformly. Both ends are within `MIN..=MAX`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Span<const MIN: i64 = 0, const MAX: i64 = 10_000_000> {
    /// The least that can be drawn.
    pub low: f64,
    /// The most that can be drawn.
    pub high: f64,
}

/// A fraction or a probability.
pub type Share = Span<0, 1>;
/// Times a second.
pub type Rate = Span<1, 100_000>;

/// Stretches of time in seconds: `[from, to]`, or a list of such pairs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Windows(pub Vec<Span>);

/// When to do something, in seconds: one [`Span`], or a list of them. A list of two numbers is
/// one span.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Moments(pub Vec<Span>);

impl<const MIN: i64, const MAX: i64> Span<MIN, MAX> {
    /// Always `value`.
    pub const fn exactly(value: f64) -> Self {
        Span { low: value, high: value }
    }

    /// Anything from `low` to `high`.
    pub const fn between(low: f64, high: f64) -> Self {
        Span { low, high }
    }

    pub(crate) fn draw(self, rng: &mut Rng) -> f64 {
        self.low + (self.high - self.low) * unit(rng)
    }

    pub(crate) fn seconds(self, rng: &mut Rng) -> Duration {
        seconds(self.draw(rng))
    }

    pub(crate) fn millis(self, rng: &mut Rng) -> Duration {
        seconds(self.draw(rng) / 1e3)
    }

    fn checked<E: Error>(written: &Written) -> Result<Self, E> {
        let (low, high) = match written {
            Written::Number(value) => (*value, *value),
            Written::List(list) => match list[..] {
                [Written::Number(value)] => (value, value),
                [Written::Number(low), Written::Number(high)] => (low, high),
                _ => return Err(E::custom("expected a number or [low, high]")),
            },
        };
        if ![low, high].iter().all(|end| (MIN as f64..=MAX as f64).contains(end)) {
            return Err(E::custom(format!("must be from {MIN} to {MAX}")));
        }
        if low > high {
            return Err(E::custom("in [low, high], low must not be above high"));
        }
        Ok(Span { low, high })
    }
}

/// From 0 up to, but not including, 1.
pub(crate) fn unit(rng: &mut Rng) -> f64 {
    (rng.roll() >> 11) as f64 / (1u64 << 53) as f64
}

pub(crate) fn seconds(value: f64) -> Duration {
    Duration::from_nanos((value * 1e9).round() as u64)
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number or [low, high]")]
enum Written {
    Number(f64),
    List(Vec<Written>),
}

impl Written {
    fn spans<E: Error>(&self) -> Result<Vec<Span>, E> {
        match self {
            Written::List(list) if !matches!(list[..], [Self::Number(_), Self::Number(_)]) => {
                list.iter().map(Span::checked).collect()
            }
            one => Ok(vec![Span::checked(one)?]),
        }
    }
}

impl<'de, const MIN: i64, const MAX: i64> Deserialize<'de> for Span<MIN, MAX> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Span::checked(&Written::deserialize(from)?)
    }
}

impl<'de> Deserialize<'de> for Moments {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Written::deserialize(from)?.spans().map(Moments)
    }
}

impl<'de> Deserialize<'de> for Windows {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let windows = Written::deserialize(from)?.spans()?;
        if windows.iter().any(|window| window.low == window.high) {
            return Err(D::Error::custom("expected [from, to], or a list of such pairs"));
        }
        Ok(Windows(windows))
    }
}

/// A plain number that is not negative.
pub(super) fn amount<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
    <Span>::checked(&Written::Number(f64::deserialize(from)?)).map(|span| span.low)
}

/// Accepts `[table]` as well as `[[table]]`.
pub(super) fn tables<'de, D, T>(from: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    struct OneOrMany<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for OneOrMany<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a table, or a list of tables")
        }

        fn visit_map<A: MapAccess<'de>>(self, one: A) -> Result<Vec<T>, A::Error> {
            Ok(vec![T::deserialize(MapAccessDeserializer::new(one))?])
        }

        fn visit_seq<A: SeqAccess<'de>>(self, many: A) -> Result<Vec<T>, A::Error> {
            Vec::deserialize(SeqAccessDeserializer::new(many))
        }
    }

    from.deserialize_any(OneOrMany(PhantomData))
}
