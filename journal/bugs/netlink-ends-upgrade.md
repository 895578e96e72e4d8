# `netlink-ends-upgrade`: a patch passes its checks, and then ends every server

Mended. With AF_XDP under a unit that forbade `AF_NETLINK`, the upgrade closed the world, and all servers exited.

A tester, a model, found it with real processes. It showed in 3 runs of 3.

## Cause

The rehearsal returned before the ports and disks were opened, since the running server has those.

## Fix

`server/src/start/rehearsal.rs` now tries all of that which takes no port and no lock:

- For AF_XDP, it opens netlink and a socket, looks the interface up, and has the kernel load the program.
- It checks [memif's settings](memif-secret-ends-patch.md).
- It binds each address, and each port that the running server has not registered.
- It reads each disk's identity, and refuses a lower `workers` or another `data`.
- It refuses a store that is another cluster's, or whose commits are unsafe.

The new build runs the rehearsal, so this protects the upgrade to it too. The way back to an earlier release is now rehearsed as well.

No rehearsal can try whether the driver takes the program, or whether the frames' memory can be locked, while the running server has the card. Those can newly fail only if the settings or the card have changed since it started.

## Tests

`a_patch_is_refused_if_a_server_could_not_open_its_devices`, in `sdk/host/tests/tally/patches.rs`. With the tester's filter of families, the patch is refused and the world stays open.

## Cost

A rehearsal asks the store one question. If a port that is mapped to another number gets a new `advertise`, the patch is refused until that server has restarted.
