# `crash-in-a-shortage`: a crash while the network is short pauses players for over 2 s

Open. It costs service and unconfirmed inputs. No run had a wrong state, and play was on time again 3 s after the shortage.

## How it showed

Five real servers had 300 players of the game `heavy`, and could receive 75% of what they needed. After 6 s one was killed, which left the others about 60%.
In two runs players paused for up to 4.4 and 12.1 s, and 38,286 and 90,693 inputs were dropped. The shards were protected again only when the shortage ended.

Skyreach, whose inputs are small, paused for under 1 s in 24 seeds of the simulator's `--story shortage --short-crash`.

## Cause

[Slowing down saves little](slowing-down-adds-bytes.md) if inputs are large. With one follower skipped, an input still takes about 63% of its usual bytes, so not all of them can be applied.
Nothing sheds the rest evenly. A leader whose log waits takes no inputs, its clients send them again, and some starve for seconds.

## Attempt

A leader whose commits are late sends its skipped follower a snapshot at once, and skips nobody while it replaces a follower. Both add bytes when there are fewest to spare.
So while the fleet was not calm, commits that still moved counted as on time, and followers were skipped during repairs too. Two runs paused for 3.6 and 6.1 s. That mends nothing, and was undone.

A fix probably needs clients that give up some of their inputs when they are told to, which is a change of the client protocol.

[A budget of bytes for each link](../decisions/link-budget.md) did not help either.

[Priority for the log](../decisions/log-priority.md) has helped little. Of the simulator's first 96 seeds, 11 pause for over 2 s, and the longest for 6.4 s. Just before, 6 of 40 did. To give up a session's backlog once it has run out of grace gained nothing.

## Test

`a_crash_while_the_network_is_short_pauses_nobody_for_long`, in `games/heavy/bin/tests/known_issues.rs`, is expected to fail. It uses the simulator with policers, where one seed in nine shows it. With queues, one of 60 did.

With [the hush](../decisions/hush.md), 4 of the first 96 seeds pause for over 2 s, and the longest for 2.25 s.
