# A stale clock, and guessed commands

A real run and several seeds of the simulator reported broken promises. One report was the server's fault, and the rest were the checker's.

## S7: a follower that stalled made credit

**The problem.** A real run of 12,000 sessions collapsed under overload, and made over 1,100 moves of 256 shards. Three sessions
played 20 to 25 ms more than S7 allows. The promise has 100 ms of slack over what the server grants, so some shard's clock
had gained more than 120 ms.

**Wrong guesses.** We suspected that each handover rounds the clock up, or that a follower's backlog counts a clock entry twice. Neither happens:
every rounding is downwards, and a follower starts its estimate afresh at each epoch.

**The cause.** A follower estimates its leader's clock from the logged readings, and keeps the one that seems least delayed. That is safe only
if a reading is dated after it has arrived. But the worker read its clock once, at the start of a pass, and then received several batches.
If the thread lost its core in between, a reading seemed to have arrived before it was taken. The follower kept the worst such error,
granted it on taking over, and passed it on to its own followers. So handovers did add up. A leader that stalled likewise applied
its cap on banked credit by a stale clock.

The simulator could not see this, because its passes take only what has arrived when they begin. When we made it date peers' datagrams
by the previous pass, 3 of 400 seeds broke S7, by 10 to 188 ms, against none without
(`--seeds 0..400 --story beyond --faults pause,drain,limp,crash`). The real run kept no record of its stalls, so that is the evidence:
the collapse itself was not repeated.

| Option | Verdict |
| --- | --- |
| Take a margin off the estimate at each takeover | No margin covers a stall of any length |
| Start a new leader's clock from the last logged reading | Players would lose the time of each outage, and the leader's own stall would remain |
| Read the clock after each batch is received | Chosen. It costs one reading for each batch, and the load generator already did so |

## S4, S10 and unplaced commands after a loss

A reply lists only its four newest commands. The checker places older ones by their receipts, and replays. One teleport hides another, so a replay
with a wrong command can still end at the right state. The checker then holds a wrong history, and blames the next late reply or read.

| Seed | Report | What the checker had wrong |
| --- | --- | --- |
| 1165 | S4 | It guessed that commands pending at the end of an era were applied at the next one's first step. They had been lost with the player |
| 2316, with only disasters and restores | S10 | It guessed that they kept their numbers. A restore had moved them up by one, so it applied one twice |
| 1978 | An unplaced command | Its guess at a first step did not fit |
| 26, on an earlier build | S4 | It discarded receipts that were given during a restore. The state that it blamed shows the last of those commands, as it should |
| 9894, 19045, 41718, 69083, 79733, 89431 | S1, S4, or an unplaced command | An answer was lost, and the retry got a receipt from the next era. It took that to mean that the earlier era had not applied the command |
| 25639, with `disaster,restore,needless-loss,pause,mute` | S10 | One loss dropped two commands, and a second loss found an older server's copy that had applied them. It still held them to be dropped |

**The first step of an era.** A search over subsets and orders would still find wrong ways that fit. But a read of the API lists the applied commands with
their ticks. So a reply that may hide a carried command now waits for such a read, as it would for a receipt. The list only says what to replay:
the state must still match in every byte, and a command that is applied twice is still caught.

**Receipts from a later era** no longer count as answers for an earlier one. And a command is known to be dropped only while each later era begins with the last state seen.

**What stays unknown.** If an era ends before any receipt or read has placed a command, nothing can. The checker still tries its best guess, but no longer takes the
way for history. Late states on that way count as `before_trusted_state`, and a state that no guess fits as `command_after_loss`.
Seed 41718 is of that kind, and had been reported as S1, so we replayed it by hand. With its four unlisted commands put in, the state extends the last one in every byte.

## A read that took minutes

For a read, the checker tried 2,000 places for unanswered commands. With a cheat's rival payloads, each try could spend a whole search of 50,000 steps.
All the tries of one read now share a million. A test of such a read went from 44 s to under 1 s.
