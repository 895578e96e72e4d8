# `unseen-restore`: a restored coordinator is believed while all that knew better is absent

Mended, by [vouching](../decisions/vouching.md): the coordinator counts as away until a server that stayed connected, every member, or an operator has vouched for it.
The test that was expected to fail is now `going_back::a_restored_coordinator_shows_no_old_state_after_a_sole_follower_took_over_without_the_store`.

The rest of this page is about the first fix, which is gone. Its last section was wrong: it took "the same bytes as after a single crash" for granted, but in a single crash the survivors keep their connections to etcd.

## How it showed

With the store away, three servers stopped in good order and the coordinator was copied. A shard's followers started, took it over, confirmed a command, and lost their disks.
The copy was put back. The old leader started on its sealed disk, and answered a read without that command.

## Cause

A seal proves what a replica set committed. It was also taken for proof that this set is the last, which only the coordinator said: see [`old-etcd`](old-etcd.md#what-is-left).
And the store knew of a later leader only if that had happened to save a player.

## Fix

**Servers or the store must vouch for the map** (`RecoveryQuorum::vouches_for_map`). A member of the set that has never stopped can, and so can the leader and a follower that are both back with their disks.
A takeover needs the leader or all the followers, so one of those two took part in any that the coordinator has forgotten, and refuses to start on it. Otherwise the disks must reach [the floor](two-old-disks.md), as unsealed ones must.
The store stands in only where one crash could have taken the other side, so a sealed leader with two followers waits for one of them.
This only adds conditions to the recovery quorum.

**Each successor writes to the store at once,** even if it has no player to save. Every server that reaches the store then refuses a coordinator that lacks its epoch.

At first we had only that wait of a sealed leader. The test still failed: servers that stop together often leave a shard with one follower. To wait for that one would stall the shard for good after a single crash.

## Tests

In `testing/end-to-end/server/going_back.rs`, `a_restored_coordinator_shows_no_old_state_while_all_that_knew_better_is_absent` was expected to fail. Its assertion is the same, but it now lets the shard stall,
and has the store up while the followers take over, since they no longer do without it. `the_store_shows_a_coordinator_to_be_old_though_no_player_was_ever_written` covers the write, `…_after_two_followers_took_over_without_the_store` the leader's wait, and the quorum's `the_disks_of_one_side_do_not_vouch_that_the_map_is_the_latest` the rule.

## Cost

One write to the store for each takeover. If all of a shard's servers have stopped, and its leader or all its followers do not return, it resumes 0.4 s later, and not while the store is away.
If a restarted leader's two followers are both gone, the shard stalls, where it used to resume. Accepting that loss loses nothing.

## What is left

Each case that is left looks, in every byte that the servers can read, like one in which a promise makes them go on. So no fix can keep those promises.

A leader with one follower stops while the store is away, and the coordinator is copied. The follower takes over, as it must although the store is away. It confirms with a third server, and both are lost before the store is back.
The copy is restored, and the leader starts. It finds what it would if the follower had crashed at the copy, and a single crash must need no operator. The same holds for followers whose leader went on without them.
Where the third server's absence would give it away, let that be one which joined after the copy.

Nor can clients stand in, as they do for [old disks](two-old-disks.md). One that knows better probes the later replica set, all of which is absent, so no takeover hears it. And a command's player may have no client at all.

Nor can a server that was only frozen or cut off, and saw nothing, refuse: its shard [must resume by itself](../../docs/recover/recovery.md#a-shard-is-stalled).

`a_restored_coordinator_shows_no_old_state_after_a_sole_follower_took_over_without_the_store`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail.

## The attack

Another reader ran real servers, and found no loss beyond those above.

- **The first case, with the store away throughout.** The followers confirmed nothing until it was back. On the restored copy, both servers ended once they reached it.
- **Ten orderly stops** of two to five servers: at once and in turn, with either `node.saved`, with the store away at the stop or at the start, and with one server absent or wiped. Nothing was lost, and nobody needed an operator.
  With both the store and one of three servers away, 13 of 32 shards stalled until the store was back. That is the cost above. The runbook named the store only after a crash, and now does here too.
- **Seven upgrades from `9de5545`,** after stops and crashes, with a server or the store absent. They went the same way.
- **Successors with no players, while the store was away,** kept their shards and exited with 0.

**The rule only makes the quorum stricter.** It was `covers && (certain || clears)`, and is `covers && !awaits_follower && (certain && vouches || clears)`, which implies that. The choice of the best log is the same, and so is a salvage.
So each takeover is one that the model check allows, and a wait is a delay that it already tries. It says nothing of whether the waits end: `after_an_orderly_stop_every_shard_resumes_without_one_server` now does.

The README said that only failovers of which the store never heard can be undone. So can others, while the store is away and a server that saw nothing has kept running, as the guide says. The README now agrees.

The simulator still catches the three bugs that are planted in the quorum, two of them at new seeds. `one-disk-is-proof` escaped 3,000 seeds from its old one, with the new conditions and without.
That hunt met a seed which fails with no bug planted: 5773, with `--story beyond --faults crash,isolate,bounce --servers 3`, says that a command "was falsely promised for tick 187".
The accepted loss there resumed from steps that no client was shown, as a deposed leader's would be, and the new era lists the command at that tick. It was no false alarm: see [`salvaged-receipts`](salvaged-receipts.md).

## Is a fix left?

No. In [each case that is left](#what-is-left), the servers read the same bytes as after a single crash or a pause, from which they are promised to resume without an operator. To refuse the one would stall the other.
