# One way into a shard, and one way out

A leader checks an operation's conditions when it acts, in one function, and only `Busy` leaves without a commit and the lease.

## The problem

An operation ran from four places: its arrival, the answer to a read, the answer to a write, and a path for players whom the game could not spawn. Each had its own part of the checks. Testers found a bug in every gap: [a closed shard confirmed commands](../bugs/confirmed-after-last-count.md), [a read ran `spawn`](../bugs/read-runs-spawn.md), [a kick barred nothing](../bugs/kick-of-unspawned.md), and [a deposed leader answered](../bugs/deposed-has-no-events.md).

## The options

One more check in the answer to a read would have mended the first bug, and left the race between a stopping server's count and its workers. It would have mended none of the others.

A new player could have entered memory as a tombstone, and have been spawned there. But a player whom the game refuses must not enter at all, so `spawn` would have run twice for each.

## The design

- `resume::run` is the only way to a player. It refuses while the shard is stalled or closed.
- A player with no row is a tombstone. `deletion::enter_afresh` spawns it, once, for a login or a new command.
- `Serving::say_busy` is the only failure that goes at once. An empty page of events needs the lease, but no entry. Refusals that depend on no player, such as `Full` and `Expired`, still go at once.
- In a server, `Hub::ask` gives a `Result` for each request, so that a caller cannot overlook a failure.

No ordinary input passes through any of this.
