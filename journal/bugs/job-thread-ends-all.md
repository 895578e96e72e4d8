# `job-thread-ends-all`

Mended. A crash on a thread that the game started ended one heir after another, and nobody was quarantined.

A tester, a model, found it with real processes. It takes one player's input, in a game whose step hands work to another thread.

## How it showed

The step starts a thread and waits for it. On one input, that thread aborts. The client repeats its input to each heir, as any client does. **Three of four servers die, and none of the 20 other players moves.** Nobody is reported or quarantined, so the player can do it again after their restart. No disk is sealed either. With seven servers, six died in each of three runs. In one of those, three shards were still stalled after the restart.

Runs that showed it: 3 of 3. With the same crash on the step's own thread, 0 of 3.

## The promise

S12: "If the code loops, hangs or crashes, one server at most is lost for that player." `docs/build/engines.md`: "A crash or an endless loop in `step` ends one server, and quarantines that player." Callbacks must be pure, but neither that page nor `surefoot.h` forbids threads.

## Cause

`hold` (`net/src/sys/watched.rs`) finds its flag in a thread-local, which only the worker has. On any other thread, `on_signal` lets the signal end the process.

## Elsewhere

`on_exit` is alike, and so are the view server and the translator, which use the same `Watched`. A pool of jobs, as physics libraries have, would do the same.

## Fix

A thread that nobody watches, and that crashes or exits, is held for as long as any guarded call that was under way has not returned. A call that waits for it is then blamed as for a hang, and the message names the crash. A crash of one of the server's own threads still ends the process, once those calls have returned.

Workers, the translator, the dry run and the view server all do that. A thread that crashes while no call waits for it belongs to no player, and ends its server.

## Tests

`a_crash_on_a_thread_of_the_games_ends_one_server_and_quarantines_its_player`, in `sdk/host/tests/tally/failures.rs`.

## Cost

None.
