# `reused-id`

Mended. `accept-loss` took a new server under an old ID for proof that the old one had stopped.

## How it showed

Two servers of three fall silent, and an operator starts one of their IDs on another machine. Only one server is then absent, so `accept-loss --yes` went ahead with no flag.
Had the two only been cut off, they would have renewed each other's [leases](../decisions/lease.md), and confirmed a second history. We reproduced the acceptance with real processes. The second history follows from the lease's rule, and was not run.

## Cause

The takeover counts the IDs that are unaware of the new era. But a leader that is cut off counts the processes that it knows, and one ID then stands on both sides.

## Fix

A server that registers at another address than its ID last had notes each shard's latest epoch, under `moved/ID` in the coordinator. A leader of a later epoch has read the registration.
For any other leader, `accept-loss` counts that ID as absent in its refusal. `--absent-are-stopped` vouches for those too.

The takeover's wait is kept by the moved server itself. While such a leader's loss waits, it gossips that it knows of no era, and so counts as unaware.
It has read its own note before its workers start, so the order of the move and the acceptance does not matter.

A restart at the same address needs nothing, if the kernel shows that the old process has ended.

## Tests

`an_id_that_is_started_at_another_address_does_not_vouch_that_its_old_server_has_stopped`, with real processes, and the test after it.
In the node's `lasting_faults`, `an_id_that_moves_while_an_accepted_loss_waits_does_not_end_the_wait` and the test after it.

## Cost

Two more writes to the coordinator when a server starts at a new address. Where addresses change at each restart, `accept-loss` needs the flag more often.

## The attack

A second reader went through a second move, a restart after a move, a crash between the two notes and a claim between them, and found nothing beyond what is left. That was by reading alone.

At first, `accept-loss` took the moved servers off the number that the takeover waits for. That missed an ID which moved afterwards, and one which had moved but was down just then.
The command also did nothing for a loss that was already waiting, since such a shard is not listed as stalled. With `--yes --absent-are-stopped` it now ends that wait.

A third reader made a loss wait on five real servers with etcd, by cutting links. An absent ID then started elsewhere, restarted in place, and moved again. The wait held each time, and the cut-off side confirmed nothing.
The flag ended it, though the command was killed and repeated. But neither the command nor the runbook named that way out: both sent the operator to a status that said only `moving`. Both now name it.

A fourth reader tried it on a cluster that lacked a founder, where no loss waited. It asked for the flags that it had just been given. It now says that none waits: `accept_loss_does_not_ask_for_the_flags_that_it_was_given`.
A fifth killed the command with both flags while it waited, and ran it twice more. The shards resumed, and it said that none was stalled.

## What is left

Giving a new machine the address of one that still runs counted as a restart in place. That is mended as [`reused-address`](reused-address.md).
