# `empty-zone-passes`

Open. An empty `SUREFOOT__ZONE` overrides the file's zone. Shards are `protected`, and stall at a zone's loss.

A tester, a model, found it with real processes. It takes `SUREFOOT__ZONE=`, as a template with an unset value leaves it.

## How it shows

The empty variable silently overrode the right zones in six servers' files. All shards were `protected`, and one zone's death stalled 8 or 9 of 60.

Runs that showed it: 3 of 3. Control 0 of 2.

## The promise

- With servers, etcd and the store in three zones, a fault that is confined to one (dead, cut off, deaf, mute, lossy or flapping) loses nothing, needs no operator, and keeps T3 at any admitted load (docs/promises.md, Z1)
- With three zones `protected` means that the shard would survive any zone's loss (docs/zones.md)
- Flags override the environment and that the file, an unknown key is an error anywhere, and files may be UTF-16 or have Windows line ends (docs/configuration.md)

`--zone ""` is refused for just this danger.

## Cause

`zone_name` (server/src/cli/mod.rs) guards only the flag.

## Elsewhere

Each seen once with `stage`: `SUREFOOT__DATA=` makes the working directory the data directory. `SUREFOOT__ZONE=1` and `--set data=2027` are refused as numbers. A value of the form `"/x/e\u{301}"`, which is what `{data:?}` makes of a path with a combining mark, becomes a relative path with the quotes in it.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/upgrades/empty-zone-passes.py) is expected to fail.
