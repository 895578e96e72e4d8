# `bots-release-the-poison`

Mended. The lab's bots released their own quarantined player again and again, so one loop in the rules ended server after server.

A tester, a model, found it with real processes. It takes plain use of `up --bots`, which `cargo surefoot play` gives by default, and a loop in the rules.

## How it showed

One bot's next step loops. It is quarantined, and one server ends, as promised. But the bots then release it with the admin secret, and log it in again after 500 ms. It ends each heir in turn, faster than `up` restarts them. In 30 s, 15 servers ended, and all shards were stalled for half of that time. Ctrl-C then failed, with "2 servers were killed, so the world may lack its last moments", or "some players may be only on the servers' disks". The same loop in a player who is no bot ends one server. No page says that bots release anybody but a scenario's `poison` players.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"If the code loops, hangs or crashes, one server at most is lost for that player" (docs/concepts/promises.md, S12).

## Cause

`follow_quarantine` and `seek_release` (testing/load/src/player/quarantine.rs) release every quarantined player, at once and without a limit.

## Fix

Only a `poison` population has itself released. Any other quarantined bot is counted under S12, and stays out. The simulator alone still releases everybody, to check their states.

## Elsewhere

`load`, `trial`, `capacity` and `fleet` share that code.

## Tests

`a_bot_that_is_no_poisoner_is_left_in_quarantine_and_fails_the_trial`, in `testing/end-to-end/lab/poison.rs`.

## Cost

Such a bot cannot be read back by a login, and counts as unanswered too.
