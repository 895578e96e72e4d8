# A server beside a deposed PostgreSQL chose it again and again

Mended, with [`facts-from-deposed-primary`](facts-from-deposed-primary.md), which has the design.

## How it showed

A tester, a model, paused the primary's patroni, with 8 ms of round trip between zones. The servers listed the old run and the new one in turn, over 20 times.
Logins waited for over 3 s, and the store was at times called `behind`, although nothing was lost.

## Cause

The other hosts had 30 ms to answer after the first one that called itself the primary. A connection takes about seven round trips. No timeline was remembered between connections.

## Fix

A client remembers the primary that it chose. It waits for every host before it takes another, unless that one has a later timeline and commits.

## Test

`a_deposed_primary_that_answers_first_is_not_chosen`, in `crates/store/tests/stores/failovers.rs`.
