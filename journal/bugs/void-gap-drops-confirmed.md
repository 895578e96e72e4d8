# `void-gap-drops-confirmed`

Mended. A witness threw a confirmed change of facts away, if the store had gone back and then restarted once more. No release had this bug.

A tester, a model, found it with real processes. It came with the fix of [`later-copy-makes-half-a-change`](later-copy-makes-half-a-change.md).

## How it showed

Of three servers, 1 and 2 confirm a fact. Server 1 is frozen, 2 gets an empty disk, and the store goes back. It then restarts again, and another fact changes. At its thaw, server 1 dropped the first fact, which it had put back before that fix.

## Cause

A gap is void if enough servers that have run on know of no change in it. Any server that had begun before the store's present run counted, so the second restart made server 2 count.

## Fix

A server counts only if its process was informed in the run of the log's last change (`rules_out_a_change`, in crates/server/src/facts/seen.rs). It has then read all that was confirmed in that run before it began, and remembers what it has witnessed since.

## Elsewhere

By reading, the count goes by today's members. So a gap can still be void wrongly if the store goes back, and witnesses are retired before any other server has read their change.

## Tests

`a_server_that_began_after_the_log_ended_rules_out_nothing_however_often_the_store_restarts`, in that file, and [the tester's script](../../testing/reproductions/record/void-gap-drops-confirmed.py).

## Cost

No gap is void after 16 restarts of the store with no change of facts, or in a log that `9f52cbd2` wrote last.
