# `set-back-clocks-empty-rewinds`: after clocks go back, rewinds are empty and say that they are whole

Open. No fix has been tried. A tester, a model, found it on the real programs of `ee824dc8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** one fault: most servers' clocks are set back by 3 to 10 s while players are online. It lasts until each has been offline.
- **Promise:** W3, a rewind "lists everybody whom the lines between the view feed's reads place there, or says what it lacks". docs/internals/facts.md: such a player's time stays ahead, "and rewinds find it only at that time".
- **Runs:** 10 s after a step of 5 s, rewinds to a standing player were 200 with no player, `trailing: 0` and no missing shard. That was so at the cluster's time **and at the player's own**, where the answer is first 503 for 5 s. So every shot at anybody who was online is judged a miss. 24 of 24 rewinds, in 3 of 3 runs. The control found 16 of 16.
- **Cause:** `crates/view/src/history.rs:127` (`missing`) judges by the times of the reads, and assumes `MOST_LEAD` (line 33). Line 100 forgets by arrival. So the lines of a player who is 5 s ahead are gone 2 s before the moment may be asked for.
- **Elsewhere:** by reading, a step of under 3 s shortens the history by that much with no 410, and after one of over 10 s every shot at such a player gets 400. The advice to kick those players has moved from the world's page to the internals, and nothing tells the operator who they are.
- **Cure to try:** a read has its players' times (`read.times`). Count a shard as known only from the latest of them in its oldest kept read, or count those players in the answer. Answer a moment that some player has reached, whatever the cluster's time.

## Test

[Its script](../../testing/reproductions/set-back-clocks-empty-rewinds.py), which is expected to fail.
