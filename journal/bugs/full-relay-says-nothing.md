# `full-relay-says-nothing`

Open. A login through a relay at its `--max-players` gets neither a state nor a refusal.

A tester, a model, found it with real processes. It takes plain use, with a relay at its `--max-players`.

## How it shows

The only relay is full. One more player logs in, and after 15 s is still `JOINING`, with no reason. Its server has let it in, and the API calls it online. In one further run, a player who was already on the full relay changed its port, and then waited 11 s. The default limit is far beyond what a thread carries, so this needs an operator who has lowered it.

Runs that showed it: 3 of 3, and 0 of 3 with room for one more.

## The promise

T5: while there is room, logins get a state. "Beyond that they get an explicit refusal" (`docs/promises.md`).

## Cause

`ConnectionTable::redeem` in `crates/relay/src/connection_ids.rs` passes the whole handshake, and applies the limit only to States, which it drops. A player's old address keeps its place for 10 s.

## Elsewhere

By reading, a full gateway is as silent to the page: `Link` swallows its refusal.

## Proposed cure

Have a full relay answer a stranger's Join with a StatelessReject of reason 1, which needs no key. Keep a little room beyond the limit for players who have moved.

## Test

[Its script](../../testing/reproductions/clients/full-relay-says-nothing.py) is expected to fail.
