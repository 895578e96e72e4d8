# Imports and salvaged copies are replayed, not excused

A salvaged copy [no longer accounts for any false receipt](../bugs/salvaged-receipts.md). What follows is as it was written.

**The problem.** [A review](../test-reviews/third-check.md) gave a million random histories to the checker of `087c4b6` and to ours. About 530 passed ours only through two excuses for a false receipt.
After any loss, the checker allowed that an import might have put a command off by a tick. And it took a later era's word for a salvaged copy, unless it could trace that era to a state without the command.
Both passed whatever the checker could not disprove, so the more wrong a state was, the more surely it passed.

## What the checker does now

| Option | Verdict |
| --- | --- |
| Tell it only that an import was asked for | Any state, and any claim that the backup had the command, would still pass |
| Have the leader say what it salvaged | That is the word of the server under test |
| Demand a replay for every repeated receipt of an ended era | It would delete the search for dropped commands. But such receipts are common, and unheard steps that mix inputs with fillers would give false alarms. Not tried |
| **Demand a replay wherever a receipt is false of its era** | Chosen. The checker must find a history in which a right server gives that receipt |

- **An import** is told by the harness, with its state and the keys of its commands. It accounts for a tick only if every state that the era first showed follows from the imported one, by fillers and told commands.
  A receipt may move on only after the import was asked for, and a command comes with a backup only if the backup has its key.
- **A salvaged copy** must be rebuilt. From a state of the known history, sent inputs and then fillers, with the commands that the later era lists, must give that era's first state in every byte.
  The list must have the command once, and agree with the history up to there. The receipt must follow a loss that can have ended its era.
- **A read** that is asked after a receipt must not be of an earlier era, and a command must have been issued before the microsecond in which its state arrived. The comparison found both.

**A wrong guess.** We first thought that knowing of the import was enough for a receipt that moves on. The comparison showed an import that was asked for after the receipt, and one that the next read proved had not been made.

## The comparison again

We added three acts to the review's: an import that is only asked for, one that is only made, and one that is both. Half of the histories now draw only from acts that bear on receipts and eras, so the counts are not the review's.
Of a million histories, `087c4b6` objects to 400,296, and 6,185 of those pass today. We sorted them by their acts, and read the second and third kinds, and the shortest of the first.

| How many | What they are |
| --- | --- |
| 6,103 | A new era applies a command that the last one left pending. The old checker's false alarm, [but not all of them](../test-reviews/fifth-check.md) |
| 74 | An import was asked for, and then the receipt moved on by one tick. No state of the era says otherwise |
| 7 | A salvaged copy that the checker has rebuilt |
| 1 | A receipt of a new era arrives after a read of the old one, and in the microsecond in which the last read is asked |

In 2,733 more, a state stays undecided, which fails a run. Today's checker objects to everything that the one before this change did, and to 3,442 histories more.

## What is left

The first state of an era is still taken on trust, as in `087c4b6`, if no false receipt depends on it.
A right server could fail the search for a salvaged copy: if the copy mixed inputs with fillers, mixed a cheat's payloads, ended 1,000 steps from the receipt, or has forgotten keys.
That would be a false alarm, and not a missed bug. We cannot say how often it happens. In 3,000 seeds of losses, imports accounted for all 282 doubted receipts, so that search seldom runs. [One seed of 100,800](four-seeds.md#a-copy-with-a-cheats-first-payloads) has met such a false alarm.

## Seed 288560

At `d4e3587` this seed broke S7, and it was the checker's mistake. One reply covered 200 steps. A cheat had sent two payloads for tick 408, at 7.04 s and at 9.65 s. They give different states at that tick,
but the same state at the reply's, 174 steps later. The search took the later one, and concluded that the step was made after 9.65 s.

Going by the earliest payload always would have weakened S7 against just the cheats that it is for. So the checker puts each earlier payload in the place of the one that it found, and replays to the reply's tick.
It goes by the earlier time only if every byte is then the same. It does not try several such changes together. With this checker, the seed passes at `d4e3587`.
