# `stolen-time-bars-return`

Mended. On a host that stole CPU, workers that ran for a third of their time refused players who had left seconds before.

## How it showed

The trial `players_who_come_back_after_two_kills_lose_no_input` dropped up to 99,016 inputs while the host stole up to 62% of the cores. `9f52cbd2` failed there too.
It shows at will if every process is stopped at random for a third of the time.

## Cause

The stops pass for a queue, so the worker slows its sessions and counts itself wholly busy. An overloaded worker took players back only up to its earlier limit, which after two kills was below its part of those who had been playing.

## Fix

While the fleet has fewer sessions than at its recent peak, a worker takes returning players up to its shards' part of that peak, with 15% for uneven shards. Had they stayed, it would have inherited them unasked.
They must also fit into the time in which it has a core.

## Tries that failed

| Try | Outcome |
| --- | --- |
| Running the trial alone | It failed as before |
| `--admit everyone` in the trial | Nothing was dropped, but a second reader, a model, rejected it as laxer |
| Only the bound by the worker's own time | Four workers on one core each took the others' share for fixed. In [the storm of four crowds](../decisions/storms.md), they let in 1,801 where they had let in 1,306, and the slowest reply rose from 0.4 s to 2.1 s |
| The 15% for the whole fleet | Each peak brought a higher one: 1,101 sessions became 1,749 in 11 s |

With stops for 35% of the time and 1,200 players on three cores, three runs dropped 2,712, 292 and 16 inputs before, and 3, 0 and 0 with the last of those tries. Nobody was refused in the run with 3.

## Tests

`a_worker_that_is_often_stopped_takes_back_those_whose_room_nobody_has_taken`, in `crates/node/tests/behaviour/admission.rs`, and that trial.

## Cost

None on an input's path.
