# A sixth check of the replaced tests

A reader who wrote none of them compared three changed tests with those of `9de5545`. Each old one was wrong, or no longer reached its case. Two of the new ones had given something up, and are tightened.

## Two added servers

`two_servers_are_added_and_take_their_share`, changed in "Judge added servers by their shards, which is what an idle cluster evens out".

**The old assertion was wrong.** It allowed the busiest of five servers 18 of 60 sessions. With shards spread perfectly, a random shard key gives one server more in about 11% of runs. It did in 5 of our 41 trials.

**The new one is stricter about shards:** a new server that took nothing passed before, and cannot now. **It was laxer about sessions,** since one server could hold 58 of the 60.
The test now also allows the busiest 30. Even with shards at the limit, chance exceeds that in fewer than 1 run of 50,000.

All 41 trials met the new assertions. In 40 the busiest server ended with 20 or 21 of 96 shards. In one, on cores that a compiler and three other checks shared, balance was still at work and it had 23, which is the most that passes.

## A stop under the manifests

`the_manifests_make_a_cluster_that_prometheus_can_watch`, changed in "Let balance move shards while the manifests' test checks a stop".

**The old assertion was wrong.** It wanted no shard `moving` at the instant of a server's exit. Nothing promises that, and balance may be handing a shard between two other servers.

The new one still fails if the drain leaves a shard behind, because `status` names the last *active* leader, and the manifest gives the first pod ID 0.
**It was laxer about time:** a shard could stay unserved for 40 s. Each shard that is moving at the exit must now be served within T3's 2 s. That passed 8 runs of 8 on busy cores.

## The witness's wrong byte

The forgery "one byte is wrong", changed in "Send a digest with all step codes". **It is as strict.** Its purpose is to show that the replay catches a wrong state (S5).
Step codes now have a digest, which gives the byte away first. Without the digest the forged reply is what it was before. Two other forgeries have a state and a digest that disagree.

## Seed 5220

`sim --story within --seeds 5220` broke S11: "a command was kept out for 3.199s". **The referee was wrong, and no cure is.** We logged each request for that player, who was not in memory.

| At | What happened |
| --- | --- |
| 3.159 s | The command is refused, because the store, which loses 3% of requests in this run, has lost the read |
| 3.200 s | The backend tries again, and its request goes astray. The answer, that this is not the leader, comes at 5.945 s, as server 4 wakes from a pause |
| 3.800 to 6.069 s | The store is away. No request for this player reaches its leader |
| 6.358 s | The command is refused, because the store has lost the next read too |

The leader got two requests, and each time it asked the store at once. For a player who is not in memory, [S11 holds again 2 s after the store is back](../../docs/concepts/promises.md), which is 8.069 s.
The referee granted that only if a read of this very player had met the outage.

It now also counts from the end of the last outage when the store loses a later read of that player. The seed's trace is the same up to the old failure, and then it passes.
Nothing changes for a player who is in memory, or in a run with no outage.

**A second reader agrees, and has changed nothing.** The paragraph on the store excuses every player who is not in memory, whether or not anyone asked for it during the outage. So the old rule demanded more than S11.
The new one applies only after a leader has had to read that player, and counts from the end of an outage that is over. A refusal more than 2 s after that still fails, though the promise only begins to hold then.
A lost read with no outage before it, or a cut of one server that lasts over 2 s, earns nothing new. The seed passes.

## A new cluster on an old store

`a_new_cluster_opens_on_the_store_of_one_that_is_gone_and_shuts_that_one_out`, changed in "Refuse to adopt a store whose cluster runs, and confirm nothing once it is taken". Another reader checked this one.

**The old test was wrong.** It had `adopt-store` take the store of frozen servers that were still connected, which is the bug `adopt-live`. The new one restarts the store first, and keeps every later assertion. **It is as strict,** and also demands a refusal while the old cluster serves.
It did not ask what happens in the old test's very situation, and now demands a refusal there too. The old servers wake with new connections, but the store's contract tests that an open one is shut out as well.

It also waits for `is_repaired` where it waited for `is_protected`. Two servers are no longer called protected, and the new wait still needs every shard to be served and to have its follower.

## Steps that nobody can replay

`a_new_era_gives_up_the_steps_that_nobody_can_replay` became `giving_up_one_players_steps_in_a_new_era_keeps_those_of_another`. **The old test was wrong:** it demanded the very loss that was `release-takes-others`.
**The new one is stricter.** It keeps both old assertions, that the release succeeds and that the player plays in the new era. It adds that steps cannot be given up in their own era, and that another player's survive to the byte.

## The cheat with two clients

It now forgets its login before each packet that it hears. **It is as strict.** Otherwise an owner would dismiss the replaced client, which would stop fighting for the session.
No assertion changed, and no honest client forgets. It can still be dismissed if a Welcome is the last packet that it hears before it logs in again, which is rare, since a State follows each.

## Going back in time

**The simulator's check for false alarms is as strict.** It now leaves out the probes for a floor, whose good answer is `Behind`. Those have the epoch 0, which no leader has, so every request that it judged before is judged as before.
A floor that wrongly stalls a shard is caught as a needless stall. The simulator never draws two old disks, so only the node's tests show that a floor stalls when it should.

**The reproduction of `two-rotten-frames` is as strict.** It now damages the frame, where it would have found the copy and proved nothing. It still shows the bug on `9de5545`.

**That of `quarantined-again` is as strict.** It only admits the mended build, which would now be refused. With the record of the release hidden, it still shows the bug.

## Stops that exit with 4

Another reader checked these, and the next section's, and has changed nothing.

**`an_orderly_stop_says_whether_every_player_was_saved` was wrong.** It demanded 0 of servers that had stopped with the store dead and a player unsaved, which is the bug. **The new one is stricter:** each server's exit code must agree with its log.
Its first half still demands 0 of all. It would let one server exit with 1 beside another's 4, but the test of a lost coordinator demands exactly 4 of both its servers.

**The reproduction of `large-batch` was wrong in the same way,** since its store takes no write. It now wants exactly 4 of every server, and "stopped, with everything synced" in every log. The failed seal gave 1 and no such line, so **it is as strict.** Its checks of the restart and of every player are unchanged.

## `is_repaired` in place of `protected`

**It is as strict** in the simulator's referee, the lab, the end-to-end rig and the node's tests. `is_repaired` is the old condition: the leader and all followers are up, there is no claim, and the shard has as many followers as the fit servers allow.
It differs in going by the leader's `node.followers`, and in also needing the leader to commit. The new `protected` could not serve, since these checks time a repair, also where a lasting fault leaves two servers.
The rig still waits for `protected` unless it has just two.

So the simulator does not test that `protected` is true. Only the node's tests in `protection.rs` and the checks with real processes do.

## The check of the promises

A reader who wrote none of it compared `testing/promises` with its first version.

| Change | Was the old check wrong? | Is the new one as strict? |
| --- | --- | --- |
| A stop may exit with 4 | Yes, where the store is away or slow: 0 was false there | It was not. An absent etcd excused 4 too, though the write needs none. `stop-all` demands 0 there again |
| `adopt` uses `save-disks` | No | It was not: servers that never wrote would have passed. It demands 0 and the store alone again. `adopt-unsaved` covers the disks |
| `etcd` expects `unprotected` of two servers | Yes: they survive no crash | It was not: a shard with no follower passed. Each must now have one |
| `store-later` merges | Yes, in that no system could pass it: a write made before anybody can notice is erased with its copy | Yes. It excuses no loss, and also checks a dry run and a repeat. `store-flips` still overwrites |
| A `moving` shard earns no `accept-loss` | It no longer fits: exit code 3 has come to cover those too | Stricter, since fewer losses are excused, and the shard must still recover |
| The project's client may count a loss before it had a state | Yes: that is how a player who was away is told | Nearly. The judge asks whether the loss was real, but any count passed. It must now be one, at the first state |
| The forgeries | Yes: some changed nothing, or broke another promise | Yes. Each old one must still be caught under its own promise, and four are new |

## The simulator's imports

Its restore now sends `after`. **The old request no longer reached its case,** since without `after` every player who has been online since era 0 is refused.
**The new one is as strict.** It names the shard's era before the restore, which spares the same players as the old default did, and no referee changed.
The simulator no longer draws an import without `after`. Only the node's own tests cover that.
