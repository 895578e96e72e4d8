# `costly-step`

Mended. The costlier a step is, the more often states are logged, so a takeover repeats about 2 ms of steps for each player.

## How it showed

A game with a step of 30 µs had 330 players on three servers, each about half busy. After one was killed, play paused for 3.8 to 8 s, and the survivors stayed 99% busy.

## Cause

A pass made up to 12,000 deferred steps, whatever they cost. So long a pass looked like a quiet leader to the peers, which then began to replay too, and each kept the other at it.

## Fix

A worker makes fewer deferred steps in a pass after they have made one long. That was enough for 30 µs, but not for 300 µs: up to 500 steps a player are 2.5 s of the dead server's work on average, whatever one costs.

So the leader now measures its steps, with the meter of [`slow-step`](slow-step.md), and logs a state after about 2 ms of them. That changes nothing for steps under 4 µs.
The same meter shares a pass among players who catch up, so a survivor is not taken for dead.

Admission also took 200 players a worker on trust, which is twenty cores' work at 1 ms a step. It now trusts only as many as step in 2 ms. Until players have been timed, it goes by the fingerprint's run.

## Tests

`no_pass_is_long_while_a_costly_game_is_taken_over_and_its_players_catch_up` in the node's tests, with 30 µs, 300 µs and 1 ms, and
`a_crash_pauses_a_game_with_a_costly_step_no_longer_than_any_other` with real servers. `a_worker_takes_on_trust_only_as_many_players_as_it_can_step` is for admission.

## Cost

A costly game sends its followers more bytes for each input. It has as many fewer inputs: a worker logs at most about 1,000 more states a second.

## The attack

A second reader sent storms of logins to three servers, with busy loops on all their cores.

| Step | Loops on each core | Logins | Refused |
| --- | --- | --- | --- |
| Skyreach's | 2 and 5 | 200 and 300 | 0 |
| The heavy game's | 3 | 150 | 0 |
| 300 µs | 0 | 30 | 0 |
| 1 ms | 0 | 9 | 0 |
| 1 ms | 1 and 2 | 9 | 1 |

The lab counts those last refusals as made despite room, but there was none. Three such players take 60% of half a core, and admission keeps a third back for a crash. With two loops, hardly an input was on time.
