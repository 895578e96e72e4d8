# `false-witnesses`: two lying accounts stall a shard that recovers from its disks

Mended: since [an unsealed disk is never proof](../decisions/one-rule.md), no server asks a client how far a shard had got. The test is `disks::no_word_of_a_cheat_keeps_a_shard_from_being_resumed`.
The rest of this page describes the witnesses that are gone.

## How it showed

With `saved = "disk"`, a shard's leader and a follower crash, so the takeover rests on disks. Two accounts, which one person may hold, are most of the shard's waiting clients, and probe with a later tick than the disks have.
The shard stalls, and its log advises `accept-loss`. That loses nothing, but every player is told of a loss.

## Cause

The first fix of [`two-old-disks`](two-old-disks.md) believed most of the waiting clients, if they were at least two. Nothing proved a client's word, since it has every key that its states were sealed with.
Asking for three witnesses was tried. Two of the node's `disks` then failed, and a third account would have defeated it.

## Fix

Each state carries a proof that only servers can make: see [that page](two-old-disks.md#fix), which has the cost too. Its key comes from the `peers` secrets and the cluster's ID.

| A cheat tries | What happens |
| --- | --- |
| To name a tick without a proof | Every replica knows from the login that the connection has proofs, and ignores the tick |
| To alter a proof, or show one of another shard or cluster | The MAC fails |
| To replay a true proof, its own or another's | It is sent only once it is true, so the latest disks are never behind it |
| A proof from before an accepted loss | It is of another era, and counts for nothing |
| To log in as a client of version 4 | Its word counts only while such are most of the waiting clients, and `node.believe_older_clients` is on |

The first secret makes proofs and any checks them, so they outlast a rotation. A proof whose secret has been removed shows nothing.

## What is left

Two honest clients of version 4 before old disks send the same packets as two cheats who pose as such before the latest. So a cluster that admits version 4 must either stall for the cheats or roll the honest back.
A stall is the lesser harm, so that is the default. Only a studio knows when it has no such clients any more, and the setting is how it says so.

Each waiting client with proofs outweighs one without, and no more, since it may be a cheat who withholds its proof.

## Tests

In the node's `witnesses`: `two_cheats_cannot_stall_a_shard_whose_disks_are_the_latest`, which was expected to fail, and a test for each row above. The one for shards is in `settings.rs`.
`known_issues::two_cheats_who_pose_as_older_clients_and_are_alone_cannot_stall_a_shard` is expected to fail, and so is `cheats_who_pose_as_older_clients_stall_nothing_beside_one_client_with_proofs`.

## The attack

**The fix let one cheat have a shard rolled back.** At first, one waiting client with proofs silenced all older ones. So one account that probed without its proof had old disks believed against any number of honest clients of version 4, which had stalled them before there were proofs.
It now outweighs only one, as it did then: `one_cheat_who_withholds_its_proof_cannot_silence_the_older_clients` failed first.

That costs part of the fix. Two posers beside one honest client send what two honest older clients send beside one cheat, and a stall is the lesser harm. So posers can again stall a shard where they are the majority, unless the setting is off.

A reading found no way to get a proof before it is true, nor to stall a shard or end an era with a true one while nothing is lost. [The other page](two-old-disks.md#the-attack-on-proofs) has the runs.
