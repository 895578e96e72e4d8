//! Writes a newtype over `u64` as a decimal string, and reads it from a string or a number.

use std::fmt::{self, Display};

use serde::de::{Deserialize, DeserializeOwned, Deserializer, Error, Visitor};
use serde::ser::Serializer;

const EXPECTED: &str = "an unsigned 64-bit integer";

struct Decimal(u64);
struct EitherForm;

pub fn serialize<S: Serializer>(number: &impl Display, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(number)
}

pub fn deserialize<'a, D: Deserializer<'a>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
    Decimal::deserialize(from)?.wrap()
}

impl Decimal {
    fn wrap<T: DeserializeOwned, E: Error>(self) -> Result<T, E> {
        serde_json::from_value(self.0.into()).map_err(E::custom)
    }
}

impl<'a> Deserialize<'a> for Decimal {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Decimal, D::Error> {
        from.deserialize_any(EitherForm)
    }
}

impl Visitor<'_> for EitherForm {
    type Value = Decimal;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(EXPECTED)
    }

    fn visit_u64<E>(self, number: u64) -> Result<Decimal, E> {
        Ok(Decimal(number))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Decimal, E> {
        text.parse().map(Decimal).map_err(|_| E::custom(format_args!("expected {EXPECTED}")))
    }
}

pub mod list {
    use super::*;

    pub fn serialize<S: Serializer>(list: &[impl Display], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(list.iter().map(ToString::to_string))
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: DeserializeOwned>(
        from: D,
    ) -> Result<Vec<T>, D::Error> {
        Vec::deserialize(from)?.into_iter().map(Decimal::wrap).collect()
    }
}

pub mod optional {
    use super::*;

    pub fn serialize<S: Serializer>(it: &Option<impl Display>, to: S) -> Result<S::Ok, S::Error> {
        serde::Serialize::serialize(&it.as_ref().map(ToString::to_string), to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: DeserializeOwned>(
        from: D,
    ) -> Result<Option<T>, D::Error> {
        Option::deserialize(from)?.map(Decimal::wrap).transpose()
    }
}
