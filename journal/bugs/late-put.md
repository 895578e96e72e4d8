# `late-put`

Mended. A change of facts that had got 503 could land after a later one, and undo it.

A reader, a model, suspected it. No tester has shown it with real processes.

## Cause

A change that loses a race is passed to one server, the writer. If that did not answer in 2 s, the backend got 503. But the network or a frozen writer could still have the change, and nothing limited its life.

## Fix

The change now expires 1.7 s after it was passed on, by the servers' agreed date, and its sender gives no 503 sooner than 2 s. The writer looks at the date just before each commit. If it stalls after that, the commit fails once any later change has been made, since it names the log's head.

## Elsewhere

A change that waits in its own server's queue is dropped with its request, and the same condition covers its commit.
A request that the backend itself gives up could still arrive late, until [each needed a deadline](given-up-put-lands-late.md).

## Tests

`a_change_that_reaches_the_writer_after_its_refusal_is_not_made`, in `games/puck/bin/tests/world/refusals.rs`.

## Cost

If the writer dies with a change in hand, its 503 comes after 2 s, and not at once.
