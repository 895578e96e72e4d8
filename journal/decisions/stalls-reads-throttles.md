# Loud stalls, judged reads and throttles

## A stall is loud

After `kill -9` of every server, all shards stalled, yet `/readyz` gave 200, `status` exited with 0, and no log said a word.
Only the metric, its alert and the dashboard showed it, and none of them named the remedy.

Readiness was the one hard choice, because every server sees the same stall.

| Option | Why not, or why |
| --- | --- |
| Fail `/readyz` everywhere, and leave it at that | One stalled shard of 256 would empty the API's Service, so that nobody could get a token, and would block a rollout |
| Fail it only on servers that hold a stalled shard | In a small cluster that is all of them |
| Fail `/readyz`, and let a caller pass `exclude=shards`, as Kubernetes' own `/readyz` does | Chosen. A monitor that asks plainly learns of the stall; pods and load balancers ask about the server alone |

The headless Service now lists unready servers too, since a server that is alone is never ready. The log waits for three checks, a second apart,
because a cluster that is starting looks stalled until its servers have heard from each other.

## The checker and the API's reads

`Checker::read_back` existed, and nothing but its own tests called it. The lab read players back only by logging in, and the simulator compared
reads only with each other. The method also forgot a read at once, so a state that only the API had shown could be rolled back unnoticed.

A read beyond the newest reply cannot simply become the checker's newest state: it has no marks, so the place of a filler or a command would be a guess.
It is replayed at once if that is possible, and kept. Later reads are held against it, and when the replies pass its tick it is compared with the
exact history. A read that could not be replayed at first is counted as undecided until then.

We guessed that honest players had no undecided states. Once that failed a run, 6 simulator seeds of 400 failed; each had a state
that the history did not hold. The simulator now keeps whole histories. A late state from before the first one of a new era has a reason of its own,
and does not fail a run: the steps that led to it are exactly what the operator gave up.

Then 2 seeds of 2,000 failed: a read came after a player's last reply, and showed a command whose answer had been lost. No reply would ever bring its mark.
So the checker now tries such commands before each step of a read.

## Offline players

They are imported, as in a restore. Writing vault files directly would be quicker, but would tie the lab to the disk format; a command for each player
takes one request each. A player's state follows from its ID, so the lab remembers only who logged in.

With 2,000,000 on six servers, in a development build on 32 cores with a load average over 100, the import took 3 minutes and the read-back under 2.
The lab's memory peaked at 137 MB. Every player was read back after a kill, but 61 shards of 192 were still unprotected 10 s after it. This was one run.

## Throttles

| Resource | Chosen | Not chosen |
| --- | --- | --- |
| Network | A detour through one `ifb` device and token bucket for each server, on the trial's loopback | A namespace for each server needs root. One `htb` on loopback puts every packet of the trial behind one lock |
| CPU | A token bucket on the process's CPU clock, enforced by signals each millisecond | A control group needs root, differs between versions 1 and 2, and outlives a lab that is killed |

Need is measured by the counter that then enforces the limit, because at a share of 98% a different way of counting headers would decide the run.
T1 is judged on only the 2 s after the time to recover, so that later play cannot hide a slow recovery.

The collapse shows at once. With 1,000 bundled sessions on that busy machine, `throttle-out-75` paused players for 13.6 s, dropped 663,059 inputs,
logged players out 338 times and failed shards over 1,038 times, with no server dead. `throttle-in-kill` paused for 15.2 s. Each is one run, and none broke safety.
