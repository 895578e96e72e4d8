# Five findings that a check had left open

[The check of ten cures](../test-reviews/why-the-checkers-missed-ten.md#what-is-still-not-seen) ended with failures that nobody had traced. Two were the system's fault, and the rest the checker's.

## A stalled disk kept a command out (the system)

With `node.saved = "memory"` a worker bore with a silent disk for 5 s, because no reply waits for the disk. But a login or a command for an offline player
does wait, for a read. Now the worker gives the disk up once such a read has waited for half a second behind a batch that has not synced, as it does when
replies wait. We did not shorten the 5 s for everyone, which would move players whom the stall does not hurt. Nor does a slow read count alone: a storm of
logins makes a long queue on a sound disk, and moving would pass the storm on.

## A loop in the game hung every server at its start (the system)

See [the identity](identity.md#the-identity).

## Many commands in flight (the checker)

Without the limit of four unanswered commands for a player, 41 seeds of 250 failed. All but one said that a confirmed command never showed, and we
traced one of those and the other. A reply lists only the newest four commands, so a fifth is placed by its receipt alone. When that answer had been lost, the checker
replayed without the command, and the replay fitted, because a later teleport hides an earlier one. Then the receipt came, for a tick that the checker
had already settled. In the other seed a late reply showed the hidden teleport, and was taken for a second state of its tick. The servers were right both times.

| Option | Why not, or why |
| --- | --- |
| Excuse a command wherever it would leave no trace, as was done for cheats | It tries every command at every place of every tick. That was the search that once ran for minutes. It also never verifies the receipt |
| Have the simulator tell the checker of the answers that it loses | The lab cannot, and a leader that dies after the commit gives no answer at all |
| **Let the state wait for the receipts** | Chosen. Every command is then replayed where its receipt puts it, and the search is gone |

Everything that a session's checker is told after such a state waits behind it, in order. The crowd repeats an unanswered command for up to 10 s after the
play, and a state of an honest player that still lacks a receipt, and does not replay, fails the run. If a loss is accepted meanwhile, later receipts may tell of another
history. Then, and only then, a waiting state that does not replay is excused and counted.

## Two failures after accepted losses (the checker)

Both seeds are those of `3e2eb6a`; later commits draw other runs from them.

- **Seed 1910** had receipts for ticks 71 and 72 for one command. The first came from a leader whose every copy was then lost. The operator kept the disk of the
  leader before it, which had applied the command at tick 72 and never committed that. A repeat rightly found the key in the surviving history, and
  applied nothing. The checker now allows a second receipt within an era only if a loss was accepted after the command was issued, and that era has ended.
- **Seed 591** had one state that could not be replayed, at the seventh tick after a restore, and five late replies behind it. Six commands fell in those ticks,
  so the first two had no marks, and the checker threw away receipts for the first two ticks of a restored era. [Another search](search-after-loss.md) has since mended that.
  We read this from the record, and did not replay that run with the new checker.

## The slow hover (the checker)

Each answer to a login proves that the player's time runs for one more second. The checker used to start afresh after any longer gap. Now it forgives only
the gap, and keeps what was owed before, so logins 1.8 s apart that find the same tick break S11 at the fourth. It still starts afresh for a new leader, for
a quarantine, and for a gap after which the bank of credit is nearly full, which is the sign of an outage. Half of the crowd's hoverers now log in this slowly,
and `hover-by-slow-logins` is planted.
