# An eleventh check of the replaced tests

A reader who wrote none of them read the tests that earlier readers had changed themselves, and the mends of [two false alarms](../decisions/stricter-checker.md). Nothing was run. One was laxer in a narrow case, and has been mended.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The referee of deletions asks whether the store kept a tombstone | Yes. It called a player deleted whose deletion was never confirmed, and which the store rightly ignored | Yes, since a mend: see below |
| The search for an honest player's path has two million steps, not 50,000 | Yes. It failed a run whose state was legal | Yes. A state is still explained only by a replay, and one that is left undecided still fails the run |
| `--faults` tells `beyond` if the seed's story does not allow them | Yes. It asked for T3, or for no stall, under faults that are beyond those | Yes. Without `--faults` every seed draws what it did, and each earlier test and planted bug that names faults names its story too. By hand, add `--story within` to judge T3 in every run |
| A session that sends no input is judged from its first tick, at five phases | It was lax | Stricter, and a cheat that stays heard is judged too |
| Brittle's slow JSON runs for 15 ms, where it waited for 15 ms to pass | Yes. The meter rightly counts only the time that a thread has run, so on crowded cores that JSON was not slow | Yes. On a free core it is the same work, and no assertion changed |
| Brittle's command has a parser that can crash, and a silent exit must end in a quarantine | The second was lax | Stricter. The command has the same bytes |
| The paused servers are asked after one pass, and each request is waited for | It was lax | Stricter, with the same 30 commands and reads |
| The simulator's operator allows for a displaced heir's lease | Yes, once `accept-loss` did. Both now call one function | Yes. No check changed. Like the old one, it cannot find a fault in that function except by the fork that would follow |
| The node's test cluster keeps lost proposals | No | Yes. They land only if a test lets them |
| A second accepted loss must show nothing to a client that stayed | It was lax | Stricter |

The tests of a stray member's barrier, of acting leaders and of the players' hearing are new, and changed no other.

## The referee of deletions

In a run without an accepted loss it goes by the confirmation alone, as before. In the others, a tombstone that the store drops still counts if the deletion had been confirmed by then.
That left out a confirmation that comes after the write, as it can while the answer waits for the lease. The referee now counts that too.

Another reader checked that mend. It only adds to what counts as deleted, so it is stricter. What is still left out is a deletion that has not been confirmed when the read is answered, and whose tombstone the store did not keep: nothing is promised of that one.

A third looked for false alarms in it. One would need a kick of such a player after a loss had erased it, and then a late repeat of its creation. Seeds 910000..910300 of `beyond`, with `disaster`, `island`, `troubled-island` and `needless-loss`, accepted 1,750 losses and gave none.

## The check of the promises

Whoever made [its latest runs](../../reports/promises/03-2687332.md) also changed it, partly after runs had failed. A reader who wrote none of those changes read them, and started no cluster. Two were laxer, and are as strict as before again.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| S6 is judged only on the history that gives a state's bytes | Yes. It blamed the servers for inputs in its own wrong guesses, which no state held | Yes. Every step of the history that matches is still judged, and a state that matches none breaks S5 |
| States from a worker that a client has asked to carry are left out of O1 | Yes, for a client that asks. The protocol lets a follower send those, and they do not name the owner | Yes, for every earlier client: none of them asks, so none has a state left out. For the eight new ones, see below |
| That includes a follower which was only asked to carry a Join | Yes. It may carry the Join late, after another's Welcome | The same |
| The new clients follow the latest Redirect, and not the highest version | Probably. A new cluster's versions begin anew, and the project's own client follows a lower one too, unless it is asking to be carried | Yes. The judge is unchanged, and they must still be playing at the end |
| The earlier clients bind ports from 10,000 to 29,999 | No. It lets the new fault `cut_some` spare them | Yes. No earlier fault goes by ports. But `cut_some` never cuts off a client that cannot be carried |
| Every client skipped 12 numbers after a second's silence | No. The protocol now asks for it, but older clients do not, and only a suspended host needs it | It was not: it warns the owner, who then checks that it still leads. Now only the new clients skip |
| The backend drew whether to send `all_receipts` | No, but it never tried that flag | It was not: only half of the players were asked about in the old way. Now each is asked about in both |
| Eight more players, and seven new schedules | No | Yes. Each seed draws the same shape and schedule as before |

The exemption from O1 is wider than it need be. It lasts as long as the client, so it also covers a carrier that has since become the leader.
It was left so, since a packet does not say whether it was carried. Those states are still judged for forks and rollbacks, and O1 rests on the earlier clients, as it did.

The record of `restore-wrong` 9304 was judged again. It holds, and S6 still catches an invented input in it. The two mends have [since been run](../../reports/promises/04-022f471.md).

## Two late fixes

**The last fillers before a connection is closed.** The state is sealed when the session rests, and leaves only once the lease has been renewed since then, so a leader whose loss was accepted never sends it.
It takes its nonce as any reply does, and is the last under its key. A new era closes every connection first, so it cannot show a salvaged state. There is one for each time-out, and time-outs stop when commits do.

No test has a time-out fall within a paused leader's last lease. And such a state can leave after the welcome of the same client's next login, which the simulator's watch on nonces would take for a repeat, though the key differs.

**No last checkpoint is begun after 2 s.** The seal is always written first, and a shard without a last checkpoint is read from its log. A batch that has begun is still waited for, so a very slow disk can still make a stop exit with 1. Nothing is lost then.

## Three mends of the check

A reader who did not write `cdca7a3` read it, and ran none of its schedules. The check is as strict about the system as before.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `stop-all` thaws the servers once their SIGTERM is sent, if all are frozen | Yes. It asked stopped processes to exit | Yes. The 35 s, the exit codes and the seed's draws are the same. `stutter` freezes one at a time, so it is not cut short |
| O18 lets a row go back across the swap in `store-later` | Yes. The schedule itself puts the old copy there | Yes. Only the one pair of readings around the swap is excused, and no other schedule tells of one |
| The backend asks for outcomes for at least 15 s, and no answer breaks A9 | It was lax: no answer meant no verdict | Stricter |
| A run with an undecided session is named, and keeps its record | No | The same. It still counts as held |

Between `022f471` and `90ecb15`, no existing test lost an assertion, or changed a limit or a seed. A relay's set-up became a function, with the same values. Players got a clock that can lag, by zero in the earlier tests. The test of an accepted loss that waits has one more assertion.
