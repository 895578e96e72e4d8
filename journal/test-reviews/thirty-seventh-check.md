# A thirty-seventh check of the replaced tests

A second reader, a model that wrote none of it, read every change of an existing test, judge, scenario, script and planted bug from `5205a21d` to `0e35bb2f`, the new judges, and what the documents newly promise.
It compared the names of all tests on both sides, so that no deletion went unseen. It only read, but for two scripts that it ran against `5205a21d`, where both still show their bugs. The gate on instructions is unchanged.

## What was laxer

| Change | Now |
| --- | --- |
| S11's judge believed any rate that an owner named, so a server could excuse any lag with no shortage | The simulator now fails a run in which time was slowed and no fault took a resource away. A planted bug does just that |
| It held a session to half of that rate, so 99% allowed half speed | While prompt answers name one rate, the session is held to all of it |
| W1's judge allows a second more in slowed time, and no test showed that it still bit | A test does. The documents now list the broken promise, and no longer say that a slowed player gets no filler |
| The story `overload` counted inputs as servers stepped them, before any commit | It counts those that players saw saved |
| `a_restore_whose_facts_could_not_be_confirmed_changes_nothing` was refused before it reached the facts | It spoils three disks again. That had hidden a bug: a restore began its era although too few disks could note a change |
| `any_server_finishes_a_renewal_that_was_cut_short` was deleted, and no simulated renewal has a second page | It is back |
| `new-zone-outruns-witnesses.py` passed on any refusal, and ended there | It asks for 200 or 503, and always goes on to the old store |
| The lab's tests of bad machines no longer checked for dropped inputs or corrections | They do again. A slow server may lose only the inputs of the time that it slowed |
| A run whose bad machines left no second to judge passed T1 at the worst server | It fails |
| The test of layers passed over every name that it did not know | It passes over only those of other crates |
| The documents left out misses of T4, events that rules in C can still lose, and old lists of facts while two stores take writes. They also promised service beyond any number of crashes with three followers | All are stated, and that promise is bounded |

## Still laxer

- **W1 does not hold in slowed time.** A player's world time can trail by 3.4 s, where 2.4 s is promised, and the checker allows that.
- **On real servers, the lab's S11 does not ask whether time was slowed with cause.** Only T1 and T2 notice, and the lab's tests waive those. The judges of `testing/promises` are unchanged, and excuse no slowed time.
- **The story `overload` is laxer than its aims.** Its capacity is what could be served on time, and it asks 95% of admission. It was eased twice after failures, as [its journal entry](../decisions/pressure.md#the-judge-is-laxer-than-t8) says.
- **`new-zone-outruns-witnesses.py` accepts a 503,** where it needed a confirmed fact. Such a run does not test the loss of one.
- **The story `facts` judges no list against its answers in a round with two live stores,** until that round ends.
- **Merging two copies in which an earlier build confirmed facts** has no test, and keeps only one copy's changes. `merge-store` says so.
- **The simulated operator takes a follower with no replica at all for a straggler,** by that server's own word. With three followers, a restart that forgot a replica could pass as a loss.
- **The upgrade of running servers from `5205a21d`** was [tried by a script](../decisions/three-more-crates.md#the-upgrade-from-5205a21d-on-real-processes), and has no test.

## Changed after a failure, and accepted

| Change | Why it is as strict |
| --- | --- |
| With three followers, the simulator cuts a link for ever only among five servers or more | Four servers with a cut link cannot hold four replicas, as three cannot hold three, which the old rule left out already. Nothing changes for one or two followers |
| The simulated operator accepts a loss where a follower ended before it had the set's epoch | The real `resume` refuses that disk. It concerns only three followers, beyond what is promised |
| The `pair-*` scenarios offer twice `--sessions`, with joins over 12 s | That is the shape of `zone-*`, and `--sessions` must still fit. Their suite has not run at full size since |
| The lab's tests of bad machines begin their faults at 2 s, admit everyone, and give one server the jitter | They test the trace, and their thresholds stand. Default admission had refused logins in five of nine crowded runs, for a cause that was not isolated |
| The judge of time at a handover leaves out runs that end in a crash | It is for runs with no fault, and that crash was not among the plan's faults. The judge is new |
| The client's stand-in for a server tells the time | The assertions are the same |

## Other changes that were accepted

| Change | Verdict |
| --- | --- |
| A change of facts is noted on two disks and logged by shard 0, where it was noted on three | Fewer copies, by design. W1 promises one crash, and shard 0 shows a loss. The test now checks every change, and not only the prompt ones |
| The tests of the quorum of witnesses, and of joining two copies of facts by name | Deleted with their code. `facts_copies.rs`, `facts_head.rs` and the story `facts` take their place |
| `reader-makes-half-a-change.py` cuts off the servers that have no replica of shard 0 | As strict: it still shows its bug on `5205a21d` |
| The tests of guessing events, and the halves of others whose rules announced nothing | Deleted with their code, since such rules are refused. Tally's tests now demand exact lists. A respawn on a copy that a trial used to find is now a gap, which W2 allows |
| Six tests of the programs of `9f52cbd2` | Deleted with their code. The store's contract still tests a late assignment, and `a_drain_outlasts_a_patch` a drain |
| Tests and scripts send `Surefoot-Not-After` | As strict. It is at least a minute ahead, so their late copies still reach the guards under test |
| The scripts that showed `given-up-put-lands-late` and `unannounced-events` expect a refusal | As strict. The first still fails on `5205a21d`, by its author's run, and the second now allows no gap |
| Backups of `5205a21d` are compared without the kicked player | As strict: that player must be absent or barred |
| T1 at the worst server leaves out 10 s after `stalls`, `slow` or `jitter` begins | Only with those faults, which are new. T1 overall still counts those seconds |
| Players whose shard loses two followers at once are victims | Only in a `kill` with `with`, which is new. T4 speaks of one follower |
| Behind a data plane, the lab's kill freezes and filters the server | The same silence for its peers and players |
| The search for a rare seed of `shortage` tries 64 at a time | It tries at least the same seeds |
| Three planted bugs have new lines, and the rest new paths | The same bugs. The reader did not check that their seeds still catch them |
