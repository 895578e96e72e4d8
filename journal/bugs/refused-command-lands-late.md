# `refused-command-lands-late`

Mended. A command with `expires` that got 410 could still be applied, by a late copy with the same key. A backend that had refunded it had then done both.

A tester, a model, found it with real processes. It takes one server that is frozen for 3 s, and a player who logs in meanwhile, as all do at a new era. It settles "A late copy of a command that got 410" in [the suspects](../suspects.md).

## How it shows

A command expires in 5 s. Its first copy waits at a frozen server, on a connection that the backend has left open. After 2 s the backend repeats it elsewhere, and gets 410, since the player is offline. The player logs in, the server thaws, and the command is applied.

Runs that showed it: 2 of 2, and 0 of 1 with `--control`, which sends no first copy.

## The promise

"Every request is safe to repeat" and "A 4xx will fail again" (docs/reference/api.md; A1a, A3). Only "after a 503, a time-out or a lost connection" may a request have taken effect or not, and the repeat is what settles that.

## Cause

`judge_expiry` (crates/node/src/serve/admin.rs) turns the command into a question for its receipt, which leaves no record of the refusal. A 410 for the date is final, but one for an offline player is not. `check_remembered` (crates/server/src/http/keys.rs) turns waiting commands away only after a freeze of over 5 s.

## Elsewhere

By reading, the 409 of a full queue is no more final, but the guide says so. [`refused-change-made-by-repeat`](refused-change-made-by-repeat.md) was the same mistake for facts. A plain repeat after the login is taken too.

## Fix

The leader logs a hash of the player, the key and `expires` before it refuses for an offline player, and refuses whatever has that hash. With another `expires` the key can be used again.

The shard keeps 1,024 of them, apart from its kicks and releases. One date for each player was weighed instead: a single far date would then refuse all its shots until then.

At first a restore made the shard forget them, with its kicks. Another tester showed that, and they now stay. A loss of the shard's replicas takes them along.

It costs one entry of the log for each such refusal, and nothing for an input.

## Test

`a_command_that_was_refused_for_an_offline_player_is_not_taken_after_its_login_at_any_leader`.
