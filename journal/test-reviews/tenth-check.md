# A tenth check of the replaced tests

A reader who wrote none of them read the tests that changed with [carrying](../decisions/carrying.md), [`lossy-server`](../bugs/lossy-server.md) and [`late-replies-move-shards`](../bugs/late-replies-move-shards.md). Two had become weaker, and are as strict again.

## The simulator's watch on nonces

**The old one no longer fitted.** It wanted numbers to rise as packets leave the servers, and a carried state may leave after a later one that goes straight.

**The new one was laxer.** It saw only the packets that the worker itself listed, so one that was sent by another way would have passed unseen. So did the whole pass after a worker got stuck, which switched the list off.
The list is now always on, and a run fails unless a worker's own packets to players are exactly the direct ones in its list.

## `the_last_fit_server_has_somewhere_to_send_its_players`

Its text had not changed, but its seeds drew other runs, and followers carried its players. **The old test was right, and the new one no longer tested its subject.**
With the rule that brings servers back for the last fit one taken out (`has_nowhere_to_go`), all 600 runs still passed. Older clients depend on that rule.

It now runs with `--uncarried`, under which no client is carried and the players, shards and calm are drawn as before. Its seeds and limits are the same. It passes, and without that rule it breaks T3, by pauses of up to 8 s.
The runs with carrying stay, as `players_of_every_kind_play_on_while_one_server_after_another_is_cut_from_them`.

## The `witnesses`

Runs that cut players off had only honest players who were always there, and a long calm before the first fault. That was an excuse for `minority-cut`. **Without it the simulator is stricter:**
no check changed, and such runs now also have cheats, restless players and early faults. It remains only for `--uncarried`.

## The others

| Test | Verdict |
| --- | --- |
| The four expected failures that moved to `carrying.rs`, and that of `lossy-server` | As strict: the same faults, times, seeds and limits |
| `the_players_of_two_servers_of_six_that_they_cannot_reach_play_on` | Stricter: the same rig and limit, and it must now pass every time |
| `a_shard_of_half_a_megabyte_is_copied_over_a_lossy_link_within_ten_seconds` | Stricter: its old seed and seven more, and one more assertion |
| The wire's `requests` and vectors, and the cheat that leaves after each packet | As strict. They only fill in the Join's new field, and the vectors' bytes are the same |
| The simulator's network | Stricter. A cut of all players still cuts every provider, and partial cuts are new |
