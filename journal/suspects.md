# Suspected losses and wrong answers

Each of these came from a tester or a reader, all of them models. "By reading" means that nothing was run.

## Reproduced and mended

| Suspicion | Page |
| --- | --- |
| An operator's word takes a silent store for no objection | [`silent-store-vouches`](bugs/silent-store-vouches.md) |
| A loan publishes half of a batch | [`facts-read-for-ever`](bugs/facts-read-for-ever.md), [`loan-undoes-half-a-loss`](bugs/loan-undoes-half-a-loss.md) |
| A late copy of a forwarded request acts again | [`late-copies`](bugs/late-copies.md). A backend's own kick [needs a key](bugs/kick-held-in-transit.md) |
| A change of facts lands after its refusal | [`refused-change-made-by-repeat`](bugs/refused-change-made-by-repeat.md). One that got 503 on its way to the writer is [`late-put`](bugs/late-put.md). One that its backend gave up may still land, unless it has `if_revision` |
| A later copy of the store brings part of an unconfirmed change | [`later-copy-makes-half-a-change`](bugs/later-copy-makes-half-a-change.md) |
| A stop, a backup or an adoption gives up unread events in silence | [`events-left-in-silence`](bugs/events-left-in-silence.md). They are now [carried over](decisions/carrying-events.md) |
| A late copy of a command that got 410 is applied | [`refused-command-lands-late`](bugs/refused-command-lands-late.md) |
| The dry run leaves out the pending commands of online and deleted players | [`closed-patch-skips-online`](bugs/closed-patch-skips-online.md) |
| One player or shard fails a whole list | [`one-fails-the-list`](bugs/one-fails-the-list.md) |
| A rewind with a radius near the whole range misses a player | [`rewind-misses-arrival`](bugs/rewind-misses-arrival.md), which names one remainder |
| `/v1/near` omits a silent shard | [`near-says-nobody`](bugs/near-says-nobody.md) |
| A moving shard is in no local feed | [`local-feed-loses-shard`](bugs/local-feed-loses-shard.md) |
| Rules in C take commands of the wrong size | [`c-commands-have-16-bytes`](bugs/c-commands-have-16-bytes.md) |
| An empty `--cluster` names a host | [`blank-address-names-a-host`](bugs/blank-address-names-a-host.md) |
| In a new world, a player past its old tick is adopted with no loss | [`wiped-world-adopted`](bugs/wiped-world-adopted.md) |
| A deletion's pending commands count as applied | [`deletion-calls-pending-applied`](bugs/deletion-calls-pending-applied.md) |
| A kick lowers an earlier bar after most clocks have fallen | [`kick-frees-tokens`](bugs/kick-frees-tokens.md) |
| A client is told that it has replaced itself | [`client-replaces-itself`](bugs/client-replaces-itself.md) |
| A backup is overwritten in place during its restore | [`backup-overwritten-in-restore`](bugs/backup-overwritten-in-restore.md) |
| The quarantine's list has a restored player's old inputs | [`restore-keeps-old-inputs`](bugs/restore-keeps-old-inputs.md) |
| A row gets ten minutes old across a failover in a backlog | [`backlog-forgotten-at-failover`](bugs/backlog-forgotten-at-failover.md) |
| Views lack neighbours in a partial partition | [`view-server-cut-from-one`](bugs/view-server-cut-from-one.md) |
| A source of figures keeps to a server that is cut off | [`source-stays-cut-off`](bugs/source-stays-cut-off.md) |
| A page that was kicked keeps its gateways' slots | [`ended-page-keeps-slots`](bugs/ended-page-keeps-slots.md) |
| A restore drops the pending commands of a player whom `validate` has refused | [`restore-drops-held-commands`](bugs/restore-drops-held-commands.md) |
| A PostgreSQL in LATIN1 refuses some facts' names | [`latin1-refuses-names`](bugs/latin1-refuses-names.md) |
| A server that is cut off from etcd confirms a fact by the old quorum while the cluster grows | [`growth-outruns-witnesses`](bugs/growth-outruns-witnesses.md) |
| A server of `9f52cbd2` that is cut off just before the upgrade's switch stores a fact | [`old-server-misses-closing`](bugs/old-server-misses-closing.md) |
| The lab leaves a population out | [`population-never-joins`](bugs/population-never-joins.md) |
| The status takes IDs that differ by 64 for one another | [`ids-taken-for-others`](bugs/ids-taken-for-others.md) |
| The checker cannot replay one state of Puck's seed 61011150 | [`updates-in-an-unseen-era`](bugs/updates-in-an-unseen-era.md). The state was legal |

## Reproduced, and open

| Suspicion | State |
| --- | --- |
| Outcomes are unknown after a list of 4,096 commands has overflowed | [Mended for restarts](bugs/unknown-after-restarts.md). The rest is [`unknown-after-a-loss`](bugs/unknown-after-a-loss.md) |
| `adopt-store`'s clock and the store's are both wrong | [`adopted-ahead`](bugs/adopted-ahead.md). Clocks that are behind reuse no tick |
| `protected` follows a fault by 1.5 s | `surefoot status` now looks for dead servers first. Plain `/v1/status`, and cuts, still lag |

## Mended by reading

| Suspicion | Change |
| --- | --- |
| `patch` mixes in the settings of a `.surefoot` directory | [`patch-mixes-settings`](bugs/patch-mixes-settings.md) |
| A server that starts without the store misses a patch that etcd has forgotten | It checks once the store answers. The test is in `testing/end-to-end/server/patched_stores.rs` |
| Patches are counted anew after an adoption, so a way back frees a player whom `save-disks` has kept in quarantine | A planned report names its cluster too. No test |
| `save-disks` hangs on rules that loop | It has a watchdog, and a test in `sdk/host/tests/tally/failures.rs` |
| After a crash of the game without etcd, a disk is sealed only after 10 s | It is sealed after 100 ms. No test |
| `resume` says "nothing was done" after it has moved shards | It refuses only before that. No test |
| systemd hides exit code 4 by a restart | The unit has `RestartPreventExitStatus=4`. No test |

## Refuted

| Suspicion | How |
| --- | --- |
| A whole change of facts comes back after its loss was accepted | In eight runs, it came back [only if nothing had been accepted](bugs/loan-undoes-half-a-loss.md#when-the-whole-change-comes-back) |
| An overflowed list of commands gives false outcomes after a restore | The model of commands, with lists of 24, gave none in 10,000 seeds. With more kinds of act it found [`moved-receipt-called-lost`](bugs/moved-receipt-called-lost.md), which needs no overflow |
| A client sleeps through its quarantine and release | It plays on from its saved state, as `a_client_that_slept_through_its_quarantine_and_release_plays_on_from_its_saved_state` shows. By reading, it sends its unconfirmed inputs again, and if the game still fails on one, it is quarantined anew and told |
| A rescue just after a patch gives another state than the last, in 3 of 32 runs of its test | The test read its leaver too early: at tick 21, and not at 137 to 141. It went by `ClusterStatus::sessions`, an estimate that rounds down while a shard moves. Now that it waits for `online` to be false, 80 runs of 80 passed on crowded cores, and four of those would have failed |
| An event whose step has zeroed the surroundings gets the time 0 | No step may change them. `stage` refused such rules in the one run. Rules that do it too rarely for that check would give the time 0, by reading |
| The simulator's `deposed-survivor` seed 124 gave a command a false tick | A cheat had two payloads at seven ticks, and the checker tried only six. With a wider search it replays the salvaged copy exactly |
| A writer drops a change of facts that got 503 from it, though a repeat through another server was confirmed | In one run, both witnesses lost their disks, and the store went back and restarted again. They refused facts until the writer returned, and it put the change back. By reading, no gap is written until a witness or every member has answered |
| A frozen server makes a change of facts that its backend has given up, after a later one | None of ten landed, when the backend had closed its connection. A request that the network holds cannot be told from a new one, so [the guide](../docs/build/world.md#facts) asks for `if_revision` |
| `admitted/open` is never cleared | By reading, it only bars the way back to a release that cannot read what this one has saved, and that stays so. A later change of format will need a key of its own |
| One damaged record fails every read of facts | By reading it does, with an error, and no wrong fact is given |
| A login does not check expiry again after a wait for the store | By reading: the token was good when its Join came |
| A login's cookie of 48 bits can be guessed | By a second reading: a guess needs the token's key, at 500 a second |
| A view server drops bars at its limit | By reading: `may_see` is then asked again, so nobody hidden is shown |
| `AdminClient::feed` takes an error for the end | By reading: a feed has no normal end, and a cut frame is never given |

## Not settled

One trial of a zone's loss failed, and its output was not kept. Twelve repeats lost nothing. The eight that shared their cores all failed to spread the shards within 25 s, which is the likely cause.
Balance moves nothing to a worker that is not calm, since T6 forbids moves while all are short. That would also explain a growth on full cores that never evened out. The uneven shards that were seen after a patch, and in a deaf zone, are not traced.

The long pauses of such runs came from the load generator. With everything on four cores beside a sweep, players paused for up to 32 s, and for 6 s before any fault. The generator then checked 0.5 million states.
With a core for the generator, and the rest on three, it checked 3.4 million, and the longest pause was 0.97 s. That is one run of each.

Two servers once exited with 4 when six were stopped while etcd was frozen. A repeat of that run, `stop-all` 31232, held every promise, and it is not traced.

## Not reached

- The 731 unanswered sessions of [the overloaded million](../reports/million.md), the 406 of [the next](decisions/million-with-spares.md#a-million-on-twenty), and the 78 of [the last](decisions/million-with-spares.md#twenty-servers).
- Corrections [among 100,000 facts](../reports/world.md), and a fact that was [once known 0.45 s after its deletion](../reports/promises/12-21b2c66a.md), in another run with few facts. The second was before [facts were redesigned](decisions/facts-head.md), with a compiler on the same cores.
  We suspected that the thread which reads facts runs at a niceness of 10. Beside a compiler on four cores, a stand-in with 2 ms of work in each poll was up to 48 ms late at that niceness, and 11 ms at 0. That is too little to explain it, so nothing was changed.
- Shards of [players with thousands of commands](bugs/large-snapshot.md#what-is-left): late replies at each checkpoint with `saved = "disk"`, and a slow repair on a busy worker. Their import made passes of up to 58 ms.
- More evidence for `word-at-a-heard-version`, `twin-starts`, `told-only-once` and `spared-shard`.
- A player's time after most clocks were ahead.
- The liveness probe of Kubernetes during a slow patch.
