# A thirty-fourth check of the replaced tests

A reader, a model that wrote none of it, read the checks that were loosened from `f130a716` to `9f52cbd2`, as they are at `c2fbc6ac`. It also read four changes that had no second reader. It built and ran nothing.
A verdict marked † rests on the earlier reviews, and not on today's code.

## Checks that can still hide a bug

| Check | What passes | The smallest change that makes it strict |
| --- | --- | --- |
| W1 while no server has the facts | `judgeKnowledge` skips all of `judgeValue`, so **a value that nobody put passes.** The excuse also lasts until 1 s after the cluster has settled, however early the facts were back | Call `judgeValue` there too, with no change due. End the excuse once the servers have facts |
| T3 takes a cut off the pause of clients that are never carried | `owedSince` does not ask which server was cut. **A pause at a healthy leader is excused too.** `unreachable` covers only the cut server's stepping aside | Name the server in the fault. Excuse a pause only if the state before it or after it is that server's |
| The witness's C1 takes any earlier mark | A command that is called salvaged, though a loss undid its mark and it is never applied again. The run need have no salvage | Demand that the mark is in the history that the new era continues |
| The door trial finds a live server first | That change is stricter. But nothing counts the doors, so a stall still drops the last ones. The wait for a whole frame has no deadline of its own | Demand the planned number of doors, and the frame before the next door is due |
| `lingering` allows exit 4 behind a cut | A false 4 with any other cause, as long as the cut server leads some shard. If no status can be read, `leaders()` names every server. Two such exits in `stop-all` are still untraced | Demand that the cut server leads each shard that was given up. Do not fall back on all servers |
| `attrition` needs one good look in 400 ms | Shards that go on flapping, with pauses of under 2 s | Bound the changes of leader from 5 s after each loss |
| The simulator's operator says `accept-loss` after a restore to before a patch | A loss in a shard that could have resumed. Every replica of every shard is marked as put back | Mark only the shards whose replicas in the copy were not settled by the patch |
| The simulator's judge takes updates and fillers from the leaders | An unseen step that forgets a fact, or learns a true one, at the wrong place. The check of the promises judges only the states that it sees | Hold each told update against the fact's region and that step's position |
| The checker takes any surroundings in a salvaged era's first state | A salvage that corrupts the time or the facts. The check of the promises would see that, but only in its own game and faults | Demand that each fact there was put, and that the time is lawful |
| An heir may step 6,000 inputs in a pass | Late replies to its own players, since a pass costs no time in this test. Only the lab holds T4, and `three-heirs` already misses it | Charge each step some time, and bound the replies to one of the heir's own players |
| The lab reads back 32,768 sessions at once | No loss. But a collapse when all of a large world log in at once passes, and `launch` offers only 10,000 a second | Add one unpaced run, which must recover and lose nobody |
| A fleet's PostgreSQL has machines of its own | A ramp of logins that stalls etcd and so the store. That happened once, with other settings of patroni, and is not traced | Repeat that ramp with shared machines and the shipped settings |
| `patch-full-*` are bundled, on twice the workers | A patch that is too slow, or refuses returning players, only with direct packets | Add a direct trial with as many players as fit |
| `world+commands` gives a server up after 1 s | A default `AdminClient` that waits 15 s at a silent server. The door trial and the lab's courier shorten that time too | Keep one trial on the default, and bound its longest batch |
| The simulated backend deletes nobody whose creation is unanswered † | A deleted player whom a late creation brings back. The check of the promises leaves that race out too | Allow the deletion, and accept either order, but no mix of the two |

## Checks that are strict again

| Check | Why |
| --- | --- |
| A server that was turned out comes back only if all others are overloaded | `it_comes_back_as_soon_as_another_is_full…` now demands it when one is full |
| A server in doubt is assumed to drop proposals | The simulator still assumes it. But `a_restored_etcd_grants_nothing_until_an_operator_has_begun_an_era` proposes in doubt on a real etcd, and demands that nothing lands |

## Checks that hide no bug

| Check | Why |
| --- | --- |
| `drain` gives `resume` after a wipe just after etcd's restart | L3 needs that word, which must succeed and excuses no loss. `etcd` with an even seed demands recovery without one |
| `etcd` allows `no_coordinator`, and other schedules get `resume` or a second word | The doubt is allowed only while a member is missing. No word excuses a loss, and a single crash gets none |
| `moves_nobody` allows a pause of 300 ms | That is the guide's bound. It demands no correction, and no pause for a fact that is put 500 ms after the fault |
| A player's time may lead by 220 ms | That is the guide's bound, with no slack. `time-ahead` forges 240 ms |
| A backup is dated by its start | It may have taken a state then. Only its order against a deletion changes |
| A view from an unseen era is taken, and more clients may be told of a loss † | The replay must pass through that view's position. Such a client must have lost a state |
| The lab's T5 counts no refusal in the read-back | Each session must still be read. Refusals in play count, and `returning_players_use_the_reserve_and_no_more` bounds them |
| Trials of zones demand 80% of `--capacity` † | They offer more than fits, and fail if nobody is refused |
| The checker excuses a client that saw only tick 0 | Only if another client of that player was told of that very loss |
| The checker judges no rewind inside covered updates or after a new era † | W3 of the check of the promises judges both |
| The simulator's operator spares an old coordinator and a zone's last server, forgets destroyed writes, and allows one more era † | No real command does the first, and the second is beyond Z1. The loss of the writes is accepted and told. The era needs an operator's word |
| Short nonces are watched for each worker † | Two leaders with one key and epoch would first collide in a long header, which is watched across workers |
| A restarted server need only say that it has facts while the store is away | In `world-without-store`, every server loses its disk, and the facts that players then know are judged |

## Changes that had no second reader

| Change | Verdict |
| --- | --- |
| `SECURITY.md`, from `9f52cbd2` to `f9632a29`: recorded logins and the store's port | Stronger. Recorded requests share a limit, a connection ends with its secret, and crowding takes hundreds of addresses |
| The same: a wildcard socket's source | Stronger, since it now takes someone who sees the packets and outruns them. The advice to bind one address is gone |
| `testing/promises/README.md` | As strict. The limits that need `--strict` are new, and the old ones still hold without it |
| `check.py` | Stricter, by two sets of schedules and four forgeries. A forgery's errors are now shown, and its verdict is read as before |
| `cluster.py` | Stricter. A server that has served may no longer end with an error. That goes by the words ` serving id=` in its log, and would lapse in silence if they changed. Without libfaketime, a schedule of clocks counts as not run |
| `07afc449` lengthens `lingering-figure` by the recorder's hiccups | As strict. The judge is unchanged. The forged list is 3 s old by the judge's own measure, against a limit of 2.5 s |
| `an_empty_variable_or_flag_overrides_nothing` has `node.saved` and `world` for `zone` | As strict. It still demands three refusals. `a_server_with_an_empty_zone_starts_and_keeps_that_of_its_file` covers the zone, by variable and by flag |
| `316037ac`: the test at 95% loss must now pass | Stricter |
| `316037ac`: the expected failure of `slow-lossy-leader-stays` also tries 35 and 45% | **Laxer.** Any of 72 runs satisfies it, so nothing guards the 24 at 25%, which now pass. Make those a test that must pass |

## Afterwards

W1 now judges each value while no server has the facts, though its excuse lasts as long as before. T3 excuses only a pause at the server that was cut. `lingering` no longer falls back on all servers.
The other gaps remain.
