# `large-change-starves`

Mended. While small changes of facts flowed through one server, a large change through another lost race after race, and got 503.

A tester, a model, found it with real processes. It takes plain use, and no fault.

## How it showed

One backend changed a fact 50 times a second, and another put 4,096 facts a request through a different server. Nine of twelve of those got 503, and a door that waited behind them took 1.34 s.

## Cause

Only the loser of a race for the log's head passes its change to the writer. A small change always beats a draft that takes tens of milliseconds, so it never went there. The writer won only in a gap between two of them.

## Fix

A server that has been losing for 50 ms, and cannot pass its changes on, asks its peers for a turn (`server/src/facts/turns.rs`). They hold their own changes back until it is done, or for a second at most. Of two who ask, the lower ID goes first. The store still decides every race.

To send each stream of changes to the writer was not built, since all would then stop with it. Nor was it to check only the new records against a draft, since facts that are near each other share slots.

## Elsewhere

A restore's facts take a turn in the same way. By reading, a renewal and a repair need none, since every server that knows of one does it before any change.

## Tests

`a_large_change_is_made_while_small_ones_flow_through_another_server` gets 503 if no turn is asked for. With the fix, the tester's script had no 503. Its slowest large change took 0.31 s, and its slowest door 0.05 s.

## Cost

Two requests to each peer for each turn. A server that dies during its turn delays the others' changes by up to a second.
