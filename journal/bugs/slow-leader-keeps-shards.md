# `slow-leader-keeps-shards`

Open. A server whose messages to the others take 2 s keeps its shards, and its players pause.

A tester, a model, found it with real processes. It takes one fault: what one server sends to its peers is delayed ever longer, up to 2 s, as by a queue that fills.

## How it shows

The server is `ejected`, yet can still lead shards 17 s later. Up to 26 of 120 players paused, for up to 7.8 s.

Runs that showed it: 4 of 4; control 0 of 2. With 24 shards in place of 64: 4 of 6, with pauses of up to 15 s. A recorded run had it too. A sudden delay was harmless there: it is taken for a death.

## The promise

T3, B6, O23.

## Cause

Late echoes keep coming, so no follower takes over. The handover must cross the slow link: `Reconfiguration::offer` waits for `is_caught_up` and gives up after `OFFER_FOR` (1 s),
and `Candidate::advance` may pull from the slow leader with `PULL_PATIENCE` (600 ms). Which of these costs most was not traced. This is from reading.

## Elsewhere

Every other cause of stepping aside, and a drain.

## Proposed cure

Followers could treat a leader as lost if it is `ejected` and its round trip nears a second. That is not built.
[One ranking](../decisions/one-ranking.md), and the mend of `far-follower-never-joins`, did not help: the server still kept 9 shards, and 17 players paused. A test with one shard on a simulated clock did not show the bug.

## Test

[Its script](../../testing/reproductions/links/slow-leader-keeps-shards.py) is expected to fail. It shows only in some runs.
