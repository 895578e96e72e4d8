# `shortage-opens-walls`: in a shortage of CPU, honest players walk through guards

Open, and partly mended. A tester, a model, found it on the real programs of `ee824dc8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** one ordinary fault: a mild shortage of CPU, well within T6's 75%. The view server is well, on a core of its own.
- **Promise:** C1, which holds "under any fault" but the listed ones. docs/build/contact.md: "One who stands still goes on blocking", and only "after 1.5 s without view servers" does a player meet nobody.
- **Runs:** with steps that need about all of the servers' core, 11 to 28 of 28 honest players walked through standing guards within 20 s, in 5 of 5 runs. The control (half the cost) had none, in 2 of 2. With a core for each server and 150 players, 12 of 12 passed, while no pause was over 1.6 s and there was no filler. Deep overloads, which slow time at once, did not show it in three spells.
- **Cause:** offers need a read of the shard within 250 ms, and nothing renews the last one when they stop.
  1. `crates/server/src/http/feed.rs:30` (`PATIENCE`) and `view_feed.rs:206` leave a shard out of the frame if its read is not saved in 250 ms. The frame does not say that the shard is led and in play.
  2. `crates/cli/src/view/feed.rs:300` then forgets that this server has the shard, so no offer is sent for it (line 264). After 2 s its guards vanish too (`crates/view/src/world.rs:15`), for the players of every server.
  3. Those that do come are often refused as `stale`, since a backlog moves a player over 50 ticks between two reads (`crates/view/src/offers/intake.rs:95`). Of 22,400 offers that were due, 3,700 were taken and 1,183 were stale.
  4. `crates/node/src/serve/input/player.rs:82` takes a second without offers for "no view server", though frames are being asked for all the while.
- **Elsewhere:** the same shard is missing from views (N2), `/v1/near` and rewinds. By reading, a shortage of network, or followers 250 ms away, does the same. Riders lose their mounts.
- **Cure to try:** renew for as long as the worker is being fed (`env.view_servers`, as `fence_in` does), and not by `offered_at`. Let a late read go out in a later round, and not be dropped. Have a frame list the shards that are led, read or not, and keep such a shard's bodies.

## What was tried

The owner now [renews a player's last offer](stall-opens-walls.md) for as long as view servers ask it for frames. In two runs after that, 2 and 11 of 28 passed.
A view server still forgets a shard that has not been read for 2 s, and makes offers without its bodies.

To keep such a shard's players for as long as it is led would also keep one who has been kicked or has hidden meanwhile. So a late read must go out in a later round, which has not been built.

## Test

[Its script](../../testing/reproductions/shortage-opens-walls.py), which is expected to fail.
