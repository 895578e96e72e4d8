# `drain` succeeded on a stalled shard's only copy

Mended. `drain` exits with 0 only if its server leads and follows nothing, and every shard is served.

## How it showed

Two servers were down, and a third had the only copy of a stalled shard. Its drain exited with 0, and said that stopping it leaves fewer copies. A script that then replaced the machine would have lost that shard's players.

## Cause

The command gave up after 5 s without progress, and called that success if the server led nothing.

## Fix

It fails while any shard is not served, even one whose replica set does not name this server: `accept-loss` takes the best copy on any server, and that may be a spare one here.
It also fails if the server is still a follower. That is so when it is a shard's only one, and stopping it then stops play.

## Tests

`a_drain_does_not_succeed_while_its_server_has_the_last_copy_of_a_shard` and `two_servers_are_not_called_protected_and_neither_can_be_drained`.

## Cost

In a cluster of two servers, and during a stall of any shard, no drain succeeds. SIGTERM works as before.

## The attack

Somebody else tried to break this with real processes, and could not. A second drain of a drained server succeeded. One of an unknown or a stopped server failed, and so did one of a drained server once the others had crashed.
