# A date that decides something is confirmed first

## The problem, and how we knew

[Deadlines](deadlines.md) went by the date of the server that held the request. That server is the very one that may have been late. A hypervisor's pause stops all of a guest's clocks, and its date then trails until the next vote, for up to 0.6 s.
A tester, a model, paused real servers in that way. They [undid confirmed facts](../bugs/paused-server-undoes-fact.md), [accepted a loss](../bugs/paused-server-accepts-loss.md), [kicked twice](../bugs/paused-server-kicks-again.md) and [missed tokens](../bugs/deletion-misses-token.md).

No machine can see its own pause. Only the answer to a question that was asked after the request came can show that there was none.

## The options

All were judged on paper, and only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| The store judges deadlines | Its clock is one machine's, and most requests never reach it |
| Facts refuse a deadline that is before the log's head | Positions are dates, so it costs nothing. But after clocks were once ahead, no change could be made |
| A round of clocks for every change | It adds a round trip to every command, which a sound leader judges again anyway |
| A deletion brings its server's date, as a kick does | That server's date can trail too, which is what the second kick was for |
| The leader raises a bar if its date jumps soon afterwards | A leader that is paused then would bar tokens from after the answer |
| **A round of clocks, wherever nobody else judges** | Chosen |

## The design

`Worker::date_confirmation` says whether a quorum has borne the date out since some moment. A peer bears it out if neither its date nor its wall clock is ahead. Otherwise the answer waits for a vote that has heard everybody. The questions are those of the lease.

| What | Is confirmed |
| --- | --- |
| A token, `/v1/time`, an operator's word, a drain, a retirement | Always |
| A kick, a deletion | At the leader, just before it is handed the request. The second kick is gone |
| A command, a release | Only while the coordinator is away, since a paused leader then keeps its shards |
| A change of facts | Only if the head that its commit names is later than its deadline, less the skew. An earlier head has no later change to undo |

## Keys that outlast their deadlines

A deadline could be an hour ahead, and a key was sure to last for 15 s of play. The plain cure is to refuse long deadlines for commands. But the manual allowed them, and nearly every script that testers had written used ten minutes. So the key is kept instead: see [`late-copy-outlives-key`](../bugs/late-copy-outlives-key.md).

## What it costs

- A token and `/v1/time` take a pass of a worker and a round trip between servers more. A server that most others cannot hear gives 503 for them.
- After a fall of the date of under five minutes, changes with short deadlines get 503 until it has caught up.

## What is left

- A change of facts may still land late, if no later one has been made.
- The later change must have been dated by a server that had not just woken too.
- A server that wakes and hears no peer for 1.2 s takes them for down, and goes by its own date for tokens and words. Facts, kicks and deletions need a witness.
- If the coordinator goes away just as a leader is paused, that leader may take a late command as it wakes.
