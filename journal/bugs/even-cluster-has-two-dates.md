# `even-cluster-has-two-dates`

Mended. With an even number of servers, one freeze can leave a server's date apart from the others' for good, by the gap between the two middle clocks. That can be up to a second. `/v1/time` then depends on who is asked, and a later token can be refused as superseded.

A tester, a model, found it by reading, and showed it with real processes and libfaketime.

## How it shows

Of four servers, two have clocks that are 0.8 s fast. All agree on the earlier date. Server 1 is frozen for 3 s. When the cluster has been well for 15 s, its date is 0.8 s behind that of the other three. A player logs in with a token from one of those, and then again with a later one from server 1, which is refused as superseded.

Runs that showed it: 3 of 3, and 0 of 2 with `--control`, which has the same clocks and no freeze.

## The promise

"Tokens, kicks, eras, facts and the world's time go by one date. It is the median of the servers' clocks, once most are within a second of it" (docs/internals/going-back.md; W1, W1e). Only a player's *older* tokens are refused (docs/reference/api.md; A5).

## Cause

`WallClock::vote` (crates/node/src/wall_clock.rs) takes any date between the two middle votes for a median, and a firm worker clamps its *own* last date to that range. While server 1 is away the others have three votes, and move to the later middle clock. Afterwards both dates lie in the range, so each side keeps its own. Nothing compares a firm date with the peers' while votes are carried.

## Elsewhere

By reading, a cut does the same, and so does an odd cluster with one server down. Each worker votes by itself, so two workers of a server can differ too.
[`restart-skips-the-slew`](restart-skips-the-slew.md) is a second way to two dates. By reading, a change of facts that is passed on allows for only 300 ms between two dates, so [`late-put`](late-put.md) can return.
Also by reading, the late server's players trail the others' world time by the gap, and those who move to it lead by as much. A command that got 410 for its `expires` can be taken after such a move.

## Fix

Each worker clamps the latest date that it or a peer has. A peer's counts as later only by what the round trip cannot explain, so rounding moves nothing.

## Tests

`four_servers_have_one_date_after_a_cut_though_two_clocks_are_a_little_fast`, among the node's, failed first. `no_date_creeps_up_between_two_middle_clocks` guards against a ratchet, and passed before too.

## Cost

None. Dates still differ until the returning server's next answers, for up to 0.7 s.
