# What the checker took on trust

| Gap | Now |
| --- | --- |
| One accepted loss excused any number of new eras | Each new era of a player needs a loss of its own: `a_second_new_era_after_only_one_loss` |
| A loss of any shard excused a new era in every shard | The simulator holds each player's era against its shard's at every inspection, and fails a server that proposes an era. The lab does not |
| A relay that froze for 3 s delivered replies older than the history, which failed the run as `TooOld` | The history is pinned when a reply comes from a new address, as it is for a new owner: `a_relay_that_froze_is_still_judged_long_afterwards`. That trial now passes, with every state judged |

No assertion was taken away, and 7,500 seeds passed with these.

## What is still taken on trust

A cheat that sends rival payloads can make more paths than the search's budget. Such a state is counted as undecided, which fails a run only for an honest player, and the checker goes on from it.

## Two false alarms

Both came from 30,000 seeds at `cffada4`.

- **Seed 628557** left two honest states undecided, as seed 1932800513 had at `9de5545`. A read after an outage counted 150 fillers, which lay somewhere among 414 ticks. The search found them after 325,000 steps, and had 50,000. For an honest player it now has two million.
- **Seed 616457** said that a deleted player had come back. A deposed leader had logged the deletion, and had never committed or confirmed it. Its replica was salvaged, and the tombstone was written, but the store kept the later leader's row, as it should.
  The referee took the write for the tombstone's arrival. It now does so only if the store kept it, or if the deletion was confirmed.

## 100,000 seeds at `f8c4ff7`

Of `sim --seeds 700000..800000`, two failed. Neither lost or forked a state.

- **Seed 739942** tripped the watch on nonces. A closed connection's last state, which [waits for the lease](../bugs/suspended-together.md), left after the welcome of the next. Its key was the old one, so no nonce was repeated. A login now cancels it: `no_state_of_an_old_connection_follows_a_welcome`.
  A second reader tried 352 returns after 4.9 to 6.2 s of silence, by the same client or a new one, with quick and slow renewals of the lease. None broke a promise, or waited over 0.34 s.
- **Seed 771996** says that a command was kept out for 3.2 s, against S11. The simulator's backend has no time-out, and spent all but 0.1 s of that waiting for a frozen server. Its next try met one refusal. The referee counts that wait against the cluster, and is not mended.

All 42 planted bugs were caught during this work, one of them only after 5,000 seeds.

## A second sweep

Of `sim --seeds 900000..1000000` at `678e047`, one failed. In seed 961009, which has two restores and a disaster, the checker could not replay three states, and called them too old.

The fault was the checker's. They were reads, asked for at 0.9 s and answered at 2.4 s, after a restore had begun a new era. Each was three steps *beyond* the last state that its client had seen of the old era,
and the checker could replay an ended era only up to there. It now goes on from that state, with the inputs that were sent and the commands that the read lists, and a state that does not follow breaks S1.
The test is `a_read_that_arrives_after_its_era_has_ended_must_extend_that_era`.
