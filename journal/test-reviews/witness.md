# Where the witness's checks are now

`testing/witness` was a second checker, with its own clients and faults. [The check of the promises](../../testing/promises/README.md) grew to do the same job, so one had to go.
A model that had written neither the witness nor the product read every judge, client and schedule of the witness, and looked for each in `testing/promises`. It added those that are marked *new*.
Files are in `testing/promises/players`. The forgeries in the last column run in CI, in the schedule `brief`, where the witness's test had 27.

## Judges

| The witness required | Now | Forgery |
| --- | --- | --- |
| S1, S2, S5: each state follows from the one before, by inputs that were sent | `judge.go`, `extend`. It tells the three apart, which the witness could not | `rollback`, `doubled-input`, `illegal-step` |
| S1: a read or a new client finds all that had arrived before it began | `judgeFreshness`. *New:* for every state of that client, and not only its first | `stale-read`, `old-state-after-login` |
| S1: the API forgets no player | `judgeFreshness` | `lost-player` |
| S1: everybody is read back | `main.go`, `readBack` | In the recorder |
| S3: the count of fillers is right | `judgeHistory`, against the state's own count | `miscounted-fillers` |
| S3: the marks list just the fillers | *New:* `marks.go`, `judgeMarks` | `unmarked-fillers`, `false-filler-mark` |
| S3: a client adopts no lower tick | `reference.go` | In the recorder |
| S4: one state for each tick | `judgeHistory` | `fork` |
| S4: deltas and digests, read by code of its own | `payloads.go` | In the recorder |
| S4: step codes, read by code of its own | *Moved* to `crates/wire/tests/steps/by_the_page.rs`, since the check's game has no extrapolation | |
| S5: the game's limits, which do not call the step | Only in the lab and the simulator, which call the same `check_limits`. The check's game has no physics | |
| S6: each input was sent before its state arrived, and each command was sent | `extend`, `judgeCommands` | `invented-input`, `input-sent-later`, `invented-command` |
| No client's input follows a later client's | *New:* `judgeSuccession`, beside `judgeOusted` | `returning-client` |
| S7: the lead since the session's first login | `time.go`. *New:* it counted from the start of the run | `ahead-of-the-clock` |
| S7: at most 2.5 s is caught up after an input was sent, and no credit is more | *New:* `time.go` and `client.go`. It had gone only by reads, with 2.75 s | `banked-time` |
| S8: a stranger gets no state, and no more bytes than it sent | `main.go`, `stranger` | In the recorder |
| S9: the predicted tick never falls, and no correction lacks a cause | `reference.go`. *New:* by the prediction's bytes too, and not only by the library's count | In the recorder |
| Each command shows once, at its receipt's tick, and all marks agree | `judgeCommands`. *New:* no reply lists a number twice | `doubled-command`, `lost-command` |
| L1: an era continues the last unless a loss was accepted, and just then clients are told | `judge.go`, `begin`, and `eras.go` | `era-without-cause`, `era-that-loses`, `era-that-alarms` |
| T1: 99% from when each input was due, overall and at each server | *New:* `timeliness.go`. It had gone by when inputs left, and only overall | `late-replies` |
| T1 from 3 s after a fault, and T4 | *New:* the schedule `bystanders` | `late-bystander` |
| T2: no silence of 250 ms | `time.go` | |
| T2: no input is dropped, and 95% have a state of their own | *New:* `judgeAnswers` | `every-second-reply` |
| T3: no pause of 2 s | `time.go` | `long-pause` |
| T3: protected within 10 s | `recovers` in `words.py`. `attrition` and `bystanders` count from the fault, and the others from its end | In the schedule |
| T5: 99% of logins within 2 s | `time.go`. *New:* one that is never answered counts | `slow-logins` |
| No login is refused while there is room | *New:* `time.go` | `refused-with-room` |

## Clients and faults

| The witness had | Now |
| --- | --- |
| Steady, commanded, copied, forgetful, twin, fast, equivocating and relayed clients | The roles `steady`, `churning`, `twins`, `fast`, `equivocating`, `spraying` and `relayed`. Anybody is commanded and copied |
| Clients on lossy links | The schedules `*mangled` |
| A storm in a kill, and kills in turn | `storm`, `attrition` |
| Old, empty and damaged disks, short freezes, cuts of each kind, and etcd's leader with a server | `single`, `soon`, `lasting`, `mix-one-machine` |
| Deaths in a handover, and heirs that freeze | `ambush`, `mix-rebalance`, `mix-freezes` |
| Crashes and stops of everything, with bad disks | `crashes-on-disk`, `sealed`, `relic`, `crashes` |
| A server that stutters or shares its core, also in a storm or before a death | *New:* `bad-stalls`, `bad-core`, `bad-and-dead` |

## What has no successor

- `surefoot-witness record` and `check` judged a cluster on other machines, and gave a second opinion on the lab's own record. The check makes its own cluster, on one machine.
- The witness played Skyreach, with real step codes on the wire, a bundled load, and in some schedules the embedded coordinator. Only the lab now does those under faults.
- Its forgeries of S8, S9, digests and the read-back altered a record. The check judges those while it records, so no forgery shows that they can fail.
- T4 is judged in one schedule, where the witness judged it in all.
