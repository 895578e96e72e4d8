# `torn-facts-stop-world`: on half replaced facts nobody plays, and no command ends that

Mended. A tester, a model, found it on real servers. It came from the mend of [`steps-before-first-facts`](steps-before-first-facts.md).

## How it showed

`merge-store` was interrupted among the facts, and the servers were started. Nobody could play, and `accept-store-loss --facts --yes` got 503.

## Cause

A torn log was an error, and no doubt. So neither the end of the wait for the first facts nor an accepted loss was ever reached.

## Fix

A log that has stayed torn for 2 s, with its head still, is doubted like one that has lost changes. Players go on with what they know, unless a member holds facts that it can put back.

An accepted loss takes that log as it is. The mark of the tear goes in the same transaction: a torn log may have the later copy's tip, and would otherwise be believed.

To drop every fact would leave no half of a change, but would also open every door until the backend had put them all again.

## Tests

The trial `start_on_a_torn_store`, in the simulator's story `facts`.

## Cost

After such an acceptance, the facts are a mix of two copies until the backend puts them again. The manual says so.
