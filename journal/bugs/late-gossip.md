# `late-gossip`: old dates of its peers put a server's world time back

Mended. The simulator found it, and a tester, a model, showed it with real processes.

## How it showed

In `puck-lab sim --seeds 9503069`, a state's time was 59 ticks behind the sending of its input. With real processes, three servers froze, and the first to wake stalled twice more. Its `/v1/time` fell by 3 s.

## Cause

Gossip was dated by when it was read. A worker compared no clocks for 1.5 s after a freeze, but short stalls kept old gossip alive for longer than that.

## Fix

Gossip carries no dates. A clock [votes](../decisions/agreed-date.md) only in the answer to a question, whose round trip bounds its age.

## Tests

`late_answers_do_not_put_the_date_back` and `a_tie_changes_nothing_and_a_majority_does`. They replace `one_peers_late_gossip_does_not_put_an_agreed_world_time_back`, which was expected to fail, and the second has its case.
