# Checking takeover in every order

The simulator samples runs of the real code. A mistake in the *rules* may need twenty steps in one
order, and sampling can miss it. So `testing/model` states the rules for one shard again, and
stateright visits every state within small bounds: false suspicions, late and lost messages, late
compare-and-sets, changes of followers, and restarts with a kept, empty or old disk.

It asks that every later claimant's log holds every saved entry, and that no offset has two saved
entries. It also demands runs with takeovers, changes and proofs by disk, so it cannot pass by idling.

Since [an unsealed disk is never proof](one-rule.md), the model also has seals and an operator's `resume`, and any number of old disks is safe. The counts below are from before that.

## The hole

The first wording let a restarted server testify if its disk "vouches for all it ever confirmed" and
its copy is of the active epoch. Read as "it was syncing, or it stopped cleanly", that loses data:

1. An owner and its one follower save an entry in epoch 1.
2. The follower restarts empty. A late snapshot from epoch 0 arrives, then the first piece of
   epoch 1's log. Its copy is now of the active epoch, all on disk, and short of the entry.
3. The owner restarts with an old disk, which is the one lie that the proof is meant to survive.
4. Both testify, and the shard goes on without the entry. It should have stalled.

We suspected this while writing the model, and the search confirmed it with a run of 18 steps. The
rule now is that a disk counts only if it is unbroken since the incarnation that the record names:
`unbroken_since` in `crates/node`.

## Each rule is needed

| Without it | Steps to a lost entry |
| --- | --- |
| A pull must reach the position that was answered | 4 |
| Every follower is fenced, not one | 6 |
| One disk never stands alone | 7 |
| A restarted server is not the one that the record names | 7 |
| A pending change needs an ack from both sets | 9 |
| A proposal waits until its set holds all that is saved | 9 |
| A candidate that is not named yet saves only what the old leader holds | not counted |
| Only a follower serves before it is named | not counted |
| At most one server has an old disk (an assumption, not a rule) | 9 |
| A refilled disk does not vouch for its predecessor | 18 |

## What was covered

No promise broke. The counts are from before a candidate could [serve without being named](../bugs/handover-in-outage.md), and only the rows of the tests have been run since. `cargo test -p surefoot-model -- --nocapture` took 38 s on two cores. The other rows
are from `cargo run --release -p surefoot-model --example explore`, with a flag for each column.

| Servers | Claims | Appends | Changes | Restarts | States | Where |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 1 | 1 | 1 | 406,921 | tests, no shortcuts |
| 3 | 2 | 1 | 0 | 0 | 301,802 | tests, no shortcuts |
| 4 | 1 | 1 | 2 | 1 | 755,256 | tests |
| 3 | 1 | 1 | 2 | 2 | 778,467 | tests |
| 3 | 3 | 1 | 1 | 0 | 1,368,739 | tests |
| 3 | 2 | 1 | 1 | 1 | 1,906,351 | tests |
| 3 | 2 | 1 | 0 | 2 | 9,548,932 | tests |
| 3 | 2 | 2 | 1 | 1 | 8,656,775 | 21 s on 9 cores |
| 3 | 2 | 1 | 1 | 2 | 29,014,645 | 78 s on 9 cores |
| 3 | 3 | 1 | 0 | 1 | 31,079,308 | 76 s on 9 cores |
| 4 | 2 | 1 | 1 | 1 | 73,621,781 | earlier model, 75 s on 12 cores |
| 3 | 2 | 1 | 0 | 3 | 74,947,285 | earlier model, 100 s on 12 cores |
| 3 | 1 | 3 | 2 | 3 | 213,517,691 | earlier model, 170 s on 12 cores |

The earlier model let a restarted server begin with its copy's epoch as its promise. The code begins
with none, so the model now does too, which added up to 4% more states. Of those three rows we tried
only the first again, and stopped it unfinished after 150 s on 9 busy cores.

## Keeping it small

There are no message queues. Anything that a leader could ever have sent may arrive at any later step,
even after the leader's death, except that a snapshot cannot be older than what that link has already
carried. An owner fixes and sends a proposal in one step, since waiting in between only holds it back.

That was not enough: two claims, a change and a restart did not finish in 25 s on 12 cores. With
`shortcuts.rs`, which gives the reason for each cut, they took 1.4 s. Most of all, a claimant is judged
as soon as it has its log, so the last one need not go on. Hence, with shortcuts, N claims means N proofs
and N − 1 new owners. The cuts are argued, not proved, so the tests also run small bounds without them.

## The lease

`testing/model/src/lease.rs` is a second model, of an accepted loss among up to six servers that start and [are retired](../bugs/retired-members.md). News of each may reach the old leader late or never, and news of the leader may be old.
It asks that once the takeover has begun its wait, no round of questions can renew the old leader's lease. That holds whatever quorum the leader picks. It breaks if that may fall, and without either rule for retirements. It has no clock, so it says nothing of the wait's length.

## What it does not say

- Nothing on liveness or time, the first owner of a shard, what an accepted loss keeps, or offline players.
- A kept disk has all that its server held. The code makes that so by acking after the sync, or by
  vouching only after an orderly stop. A disk that does not vouch is modelled only as empty or refilled.
- The code can drop a copy when its owner releases it. The model has no such step.
- States are compared by 64-bit fingerprints, so a collision could hide one: about one chance in a
  thousand for the largest run.
- The model is tied to the code only by reading. We compared it with `shard/proof.rs`, `takeover.rs`,
  `intake.rs`, `stream.rs` and `owner/crew.rs`, and found no other difference that bears on safety.
