# `float-fact-changes`

Mended. An `f64` in a fact could be saved with another last bit than was put.

## How it showed

A tester, a model, found it. Of 200 facts, 42 changed: -9.089281251010657 became -9.089281251010656.

## Cause

`serde_json` parses floats only approximately, unless it has the feature `float_roundtrip`.

## Fix

`surefoot-game` asks for that feature. Every program that has a game depends on that crate, so commands, views and events are read exactly too, and clients and servers agree.

## Tests

`a_float_in_a_fact_is_read_to_its_last_bit`, in `crates/game/tests/json.rs`.

## Cost

Cargo gives the feature to a game's own use of `serde_json` too. A game that reads long floats from its world's file may so get another world when it is rebuilt, which then needs a patch and new clients. None of our games does.
