# `reused-address`: a new server with an old one's ID and address vouched that the old one had stopped

Mended. A start counts as a move unless the kernel proves that the ID's last process has ended.

## How it showed

Two servers of three fall silent, and one of their IDs starts on a new machine, at its old address. `accept-loss --yes` succeeded.
Had the two only been cut off, they would have renewed each other's [leases](../decisions/lease.md), and confirmed a second history. That part follows from the lease's rule, and was not run.

## Cause

[`reused-id`](reused-id.md) told a new machine from a restart by its address alone.

## Fix

A registration names what its process holds, and no other can hold while it runs: its first port for peers in its network namespace, and the lock on its first worker's directory. Both names include the ID of the kernel's boot.
If the last registration shares one of them, that process has ended. Otherwise the ID has moved, with all that follows from that in `reused-id`.

The first idea was to ask whether the `data` directory is the ID's own. But a copy of the disk would pass that, and a disk that is emptied in place would fail it, although its server has surely ended.

## Tests

In `testing/end-to-end/server/successors.rs`, `a_new_machine_at_the_old_address_does_not_vouch_that_the_old_server_has_stopped` and `a_new_machine_with_a_copy_of_the_old_disk_does_not_vouch_either`.
The first was expected to fail. It started its "new machine" under the old one's kernel and on its ports, which proves that the old server has ended. It now gives it another boot's ID, with the same assertions.

## Cost

A reboot looks like a start on a copy of the machine, so it counts as a move: two more writes to the coordinator, and `accept-loss` needs `--absent-are-stopped` after most servers have lost power.
Even one planned reboot counts, for each shard until its leader next changes. So of five servers, two that are absent can then need the flag.
So does the first start after an older build, and every start where `/proc` does not give the boot's ID. `member/ID` has the new field `holds`.

A snapshot of a running machine's memory keeps the boot's ID. [The guide](../../docs/internals/going-back.md#a-machine-is-suspended-or-paused) forbids resuming one, since it repeats nonces too.

## The attack

Another reader ran real servers, and found no way to make a new machine vouch. The first case is refused, with an empty disk and with a copy.
The lock is on the directory itself, and a namespace lasts as long as its process, so neither inode can be used again while the old process runs. That was read, and no container was run.

**The way out misled.** After all three machines had rebooted, the refusal named all three and said to stop them, as did the runbook. But `accept-loss` needs two servers up.
Both now say that only the earlier processes are meant, and the tests above assert that. With the flag the shards resumed, though the command was killed and repeated. A second crash, with no reboot, needed no flag.
A crash of `9de5545` that was followed by the upgrade needed it too.

**The cost was understated.** One server of five was stopped in good order and rebooted. Ten seconds later two others were killed, and `accept-loss --yes` refused. After a restart without a reboot it went ahead.
A server could record its orderly end in the coordinator, which would spare planned reboots. That is not built.
