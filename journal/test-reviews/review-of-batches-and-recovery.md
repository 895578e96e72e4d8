# A review of batches, takeovers, formats and the recovery page

Somebody who wrote none of it read the changes from `6870e8e3` to `5435ce99` for losses and wrong answers. Only the first finding was tried on running workers. All the rest is by reading.

## Found

**A step's footprint was taken before the state learned of the world.** `Stepper::step` asked for `Game::footprint`, and only then did `Briefing::give` write the time and the facts.
A game may let its footprint depend on those, and `assert_deterministic` has no objection. The step that learns a fact then writes outside the blocks that the engine compares.
Commands never had this trouble, because a step with one takes the whole state. No game in the repository has both surroundings and a footprint, and the C ABI has no footprint.

The test, `a_fact_may_widen_the_footprint_of_the_step_that_learns_it`, has a byte that counts the steps in which a fact is known. Its leader is killed 12.5 s after the fact has come.

| The footprint has that byte | The checker | After the kill |
| --- | --- | --- |
| always | finds nothing | both players play on |
| only while a fact is known | finds S5 broken from the step that learned it | four replays miss their digests, and both players are quarantined |

The harm lasts, since the leader's digest is only ever updated, while followers compute theirs anew from each logged state. The cure is to add the footprint of the briefed state.

**Puck's saved worlds no longer open.** Its state gained two fields, but it is still version 1, and has no `migrate`. So an old world is refused, and nothing is lost. A studio's copy of the template is not affected.

## Suspected, and sound

| Question | Why not |
| --- | --- |
| Can a reply leave unencrypted? | Every way out of the open buffer (`send`, `pop`, `end_pass`) encrypts first. Lanes that are left from an earlier batch are computed, but never stored |
| Before its commit, or to another player? | A span grows only while nobody else has pushed, and waits for its last packet's offset. Buffers' numbers never repeat, so a forgotten span would panic, and not send another's packets |
| Can a span be forgotten? | Every leader that is awake calls `release` in every pass, and one with pending replies is not dormant |
| Under a used nonce? | Key and nonce are copied as the reply is written, and `replied_tick` still decides which may be short |
| Can an opened copy stand for another packet? | Its place follows the count of packets handled, and its body is given only for the key and nonce of that turn |
| Can a packet stall a shard that was judged once for its run? | It looked so at first, since `is_stalled` reads the log's end. But a commit that is not advancing is short of that already |
| Can a seal or an ack miss `unshared` log? | `end_pass` shares it before the loop sends anything, and a batch, a checkpoint and `forget` each share it first |
| Can a log pass a checkpoint? | A checkpoint drops the shard's earlier pieces, and the sort is stable |
| Do batched tallies cut a check? | Vacant slots and the count of digests are checked for each batch. Only the limit of 32,768 steps lags, by 512 and one batch, for which 16 bits have room |
| Can a paced heir lead with steps unmade? | A candidate still replays with a share of 1 before it proposes |
| Has [`heir-undoes-era`](../bugs/heir-undoes-era.md) a sibling? | Only `propose_claim` and `in_new_era` make a claim, and the second keeps the claimant. Every other write of a placement starts from one that the coordinator gave |
| Does leading at once, unnamed, skip an era? | An heir is a process of the old replica set, so it begins none. It does not act on an operator's word |
| Does the carrier's window let a replay do anything? | A number is carried once, and only from the session's last two addresses. A new window awaits 31 packets that may have gone straight, but the leader has a window of its own |
| Do old disks and stores open? | The log has two new kinds of entry, and a snapshot a new format only once it has had events. A batch is packed into the same bytes. Both stores create the facts' tables themselves |
| Do old programs work? | Rules of ABI 2 and 3 are read up to their own ends. The packets of protocol 6 are unchanged. A C client that compares versions, as it is told to, must be compiled again, and the changelog says so |

No sample of `6870e8e3`'s data is among the tests. Not read: `crates/net`, placement, admission, the client's steady path, and the routes for facts and events.

## The recovery page

[Recovery](../../docs/recover/recovery.md) was compared with the five pages that it replaced, and with the commands.

| It said | In truth |
| --- | --- |
| If `save-disks` calls the database old, merge the later copy | By then the store is adopted, and `merge-store` refuses. One must restore that copy and begin again |
| Without `--yes` no command changes anything | `save-disks` has no such flag |
| `resume` if no disk was put back | Nor etcd, for which it vouches. That sentence had been dropped |
| After `adopt-store` on an old dump, the shards go on by themselves | They do, with a loss, which it did not mention |
| After dropping the facts' tables, put the facts again | That gets 503 until their loss is accepted |
| A server that finds a later leader in the store refuses to start | It only does not vouch |

Also put back: the new prefix when patroni needs an etcd first, where and with which build `adopt-store` may be used, a restored etcd as a cause of `foreign`, and four reasons.
