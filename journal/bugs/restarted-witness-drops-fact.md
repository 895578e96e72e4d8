# `restarted-witness-drops-fact`

Mended. If the store had gone back and then taken another change, a running server threw a confirmed change of facts away, unless its present process had been a witness. No release had this bug.

A tester, a model, found it with real processes. It was what the fix of [`gap-drops-confirmed-change`](gap-drops-confirmed-change.md) had left.

## How it showed

Of three servers, 1 and 2 confirm `door` while 3 is frozen. Server 1 restarts on its disk, and reads `door` again. It is then frozen, 2 gets an empty disk, the store comes back as an older copy, and another fact changes. At its thaw, server 1 dropped `door`, in 3 runs of 3.

## Cause

At a gap in the log, a mirror kept only what its process had helped to confirm. It took everything else for unconfirmed, with no evidence.

## Fix

The burden is turned round, in `Mirror` itself. All that a mirror has read or borrowed may have been confirmed. At such a gap it gives up only its own server's last writes, if that found no witnesses for them.

| Option | Why not |
| --- | --- |
| Begin at the position on the server's disk | A server that has only read the change would still drop it |
| Give nothing up | The cut-off writer of [`repair-makes-half-a-change`](repair-makes-half-a-change.md) would put half of its change back |

## Elsewhere

Servers after a patch or a loan, and [`merge-store`](merge-skips-confirmed-facts.md), are mended with it.
A writer was suspected of giving up a change that was confirmed when the backend repeated it through another server. [It did not](../suspects.md#refuted).

## Tests

`so_does_a_server_that_has_read_or_borrowed_it_and_cannot_know`, in `crates/store/tests/stores/facts_given_up.rs`.

## Cost

At a gap, a server that has read an unconfirmed change puts it back name by name, as [a later copy does](later-copy-makes-half-a-change.md).
