# `job-thread-ends-all`

Open. A crash on a thread that the game started ends one heir after another, and nobody is quarantined.

A tester, a model, found it with real processes. It takes one player's input, in a game whose step hands work to another thread.

## How it shows

The step starts a thread and waits for it. On one input, that thread aborts. The client repeats its input to each heir, as any client does. **Three of four servers die, and none of the 20 other players moves.** Nobody is reported or quarantined, so the player can do it again after their restart. No disk is sealed either. With seven servers, six died in each of three runs. In one of those, three shards were still stalled after the restart.

Runs that showed it: 3 of 3. With the same crash on the step's own thread, 0 of 3.

## The promise

S12: "If the code loops, hangs or crashes, one server at most is lost for that player." `docs/engines.md`: "A crash or an endless loop in `step` ends one server, and quarantines that player." Callbacks must be pure, but neither that page nor `surefoot.h` forbids threads.

## Cause

`hold` (`net/src/sys/watched.rs`) finds its flag in a thread-local, which only the worker has. On any other thread, `on_signal` lets the signal end the process.

## Elsewhere

`on_exit` is alike, and so are the view server and the translator, which use the same `Watched`. A pool of jobs, as physics libraries have, would do the same.

## Proposed cure

Hold a crashing thread that the server did not start. The worker that waits for it is then blamed as for a hang. Forbidding threads would only weaken S12.

## Test

[Its script](../../testing/reproductions/disks/job-thread-ends-all.py) is expected to fail.
