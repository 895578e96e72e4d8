//! Writes a newtype over `u64` as a decimal string, and reads it from a string or a number.

use std::fmt::Display;

use serde::de::{Deserialize, DeserializeOwned, Deserializer, Error};
use serde::ser::Serializer;
use serde_json::Value;

pub fn serialize<S: Serializer>(number: &impl Display, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(number)
}

pub fn deserialize<'a, D: Deserializer<'a>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
    parse(Value::deserialize(from)?)
}

fn parse<T: DeserializeOwned, E: Error>(value: Value) -> Result<T, E> {
    let number = value.as_u64().or_else(|| value.as_str()?.parse().ok());
    let number = number.ok_or_else(|| E::custom("expected an unsigned 64-bit integer"))?;
    serde_json::from_value(number.into()).map_err(E::custom)
}

pub mod list {
    use super::*;

    pub fn serialize<S: Serializer>(list: &[impl Display], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(list.iter().map(ToString::to_string))
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: DeserializeOwned>(
        from: D,
    ) -> Result<Vec<T>, D::Error> {
        Vec::deserialize(from)?.into_iter().map(parse).collect()
    }
}
