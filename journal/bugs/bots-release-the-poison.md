# `bots-release-the-poison`

Open. The lab's bots release their own quarantined player again and again, so one loop in the rules ends server after server.

A tester, a model, found it with real processes. It takes plain use of `up --bots`, which `cargo surefoot play` gives by default, and a loop in the rules.

## How it shows

One bot's next step loops. It is quarantined, and one server ends, as promised. But the bots then release it with the admin secret, and log it in again after 500 ms. It ends each heir in turn, faster than `up` restarts them. In 30 s, 15 servers ended, and all shards were stalled for half of that time. Ctrl-C then failed, with "2 servers were killed, so the world may lack its last moments", or "some players may be only on the servers' disks". The same loop in a player who is no bot ends one server. No page says that bots release anybody but a scenario's `poison` players.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"If the code loops, hangs or crashes, one server at most is lost for that player" (docs/promises.md, S12).

## Cause

`follow_quarantine` and `seek_release` (testing/load/src/player/quarantine.rs) release every quarantined player, at once and without a limit.

## Elsewhere

`load` against a studio's own cluster has the same code, so one bad state can take that cluster down. So has `trial`.

## Proposed cure

Release only a `poison` population, and once. Count any other quarantine, say so, and leave that player out.

## Test

[Its script](../../testing/reproductions/studio/bots-release-the-poison.py) is expected to fail.
