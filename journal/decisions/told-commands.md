# A checker that is told, and does not guess

**The problem.** A reply lists only its four newest commands, and a read listed none. So the checker placed the others by their receipts, and after an accepted loss by guessing.
Each false alarm had been cured with an excuse. Six forged records then passed that the checker of `087c4b6` had caught, among them a state a kilometre off.
They are now the first tests in `testing/check/tests/promises/leniency.rs`.

## Who tells

| Option | Verdict |
| --- | --- |
| Every command in the marks | 4,096 can wait for one step, and a datagram has room for four. Holding commands back would break S11 |
| A line in the server's log | `load` cannot see the logs of a cluster on other machines |
| Receipts | An import moves and renumbers them, and a command that a new era finds pending gets none |
| The list of applied commands that a read gives | Chosen for the lab. A state whose marks may be incomplete waits, and the crowd reads that player |
| The same list, left in the worker's outbox with each committed reply | Chosen for the simulator, where a loss often comes before any read could. A real server does not turn it on |

The cost is that a real run fails, as `commands_untold`, if an era ends between a burst of commands and the read. That is a state which nobody has checked, so we let it fail, for cheats too.

## What is verified

Marks and lists are accounts of all the commands in some steps. Accounts must agree where they overlap, and their numbers must have no gap. Each command must have been issued
before its state arrived, and may show once in an era. Each receipt must be in the account of its tick. The replay must then give every byte.
A command whose whole effect a later one overwrites, before any state is seen, cannot be verified by anyone outside the server.

A receipt can be false of its era for two honest reasons. Neither is taken on the strength of a loss alone. Both have [since been made stricter](told-imports.md).

- **A salvaged copy** ended the era in a way that was never committed, and its successor repeats that copy's receipt. A loss must lie between the command and the receipt, a later era
  must list that very receipt, and that era must not have begun with a state which the checker had seen without the command, or which a few inputs and fillers lead to from one.
- **An import** puts an era's first step off by a tick. The player's first reply must show that tick, and the command must then be at the next one, or come with the backup.

A command that a new era dropped stays known as dropped through a second loss, if the next era begins with any state that was seen, or that the sent inputs lead to.

## States before an era's first

The first state of an era must be taken on trust. A reply that it had overtaken, or an earlier read, used to be excused as `before_trusted_state`. When we made that excuse fail a run,
2 of 2,000 seeds failed, and 32 of 3,000 with only losses and restores. But no client can send an input before its first state, so fillers and told commands must lead from the earlier state to the
later. The checker now replays that, and no reason for an unchecked honest state is excused. What remains on trust is the earliest state of each era, and the reads of an era in which no reply ever arrives.

**A wrong guess.** We first treated every state that the checker had jumped to in this way, also one after a cheat's rival payloads had been too many to try. Inputs do lie before such a state, so a late reply gave a false S6.

## Digests for slowed sessions

Replies that told only the steps since the last reply made both checkers search for a base that nobody had seen. A digest has one size too, and needs no base: the checker replays the inputs and compares.
With 7,000 bundled sessions on four servers, sharing eight cores with their generators, the worst pause was 537 ms with 75% of the outgoing bandwidth and 218 ms with 75% of the incoming.
No input was dropped. Each is one run. 15% and 10% of the replies were digests, which the report now says as `digest_share`.

## The lab's own replay

The lab took an honest client's equal prediction for the replay. A client that clears the jump button in `push_input` predicts and sends the same wrong input, so it passed. The lab now steps every state itself.
`--replay predicted` is for generators that have no time for that, and the report says so.

## Planted bugs

`cargo xtask planted-bugs` took any failure for a catch. A patch now names its promise, and the seed must pass without the bug. That showed one patch to be another bug than it claimed:
`retried-command-applied-again` mangled the key, which is S6. Three things make the task quick: an incremental build without link-time optimisation, a seed to start from, and options that make a rare bug common.
`one-disk-is-proof` broke S1 in none of 4,000 ordinary seeds, and does in 3 of 600 with its options.
