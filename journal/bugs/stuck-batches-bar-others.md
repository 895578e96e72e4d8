# `stuck-batches-bar-others`: batches that wait for the store hold up those for online players

Open. No fix has been tried. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Kind:** hang (503, and waits of 7 to 12 s). A **regression** of `d9d1058b`: `ee824dc8` answered in 0.39 s at most.
- **Promise:** promises.md:31, "While the store is away, everyone in memory plays ... under every promise"; only a command "for anyone else waits".
- **It takes** the store away, while a backend repeats full batches for offline players on eight connections. Every batch of over 128 commands for online players at that server then waits for about 7 s, or gets 503 whole.
- **Runs:** 2 of 2 (6.8 to 11.6 s each, and one 503).
- **Cause:** `ask_in_turn` (crates/server/src/http/commands.rs:126). A full batch takes all 4,096 permits of one FIFO semaphore, and keeps them for `LONGEST_TURN` (2 s) though nothing is being answered. So each stuck connection adds up to 2 s to all others.
- **Elsewhere:** one stalled shard, or a gift that is merely paced by `MAX_RESTING_FOR_CHANGES`, keeps the turn in the same way.
- **Cure to try:** hold permits only during an attempt, and only for the requests that are still due. Give them up across the sleep before a retry.

## Test

[Its script](../../testing/reproductions/stuck-batches-bar-others.py), which is expected to fail.
