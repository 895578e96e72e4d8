# One release ended server after server

Mended. A replay that may be fatal is tried once, at one server, and not at all if its loss is accepted.

## How it showed

A player's replay crashed the game. `release --accept-loss` ended servers 5 and 7 times in a cluster of five, and the player stayed in quarantine. A plain release was repeated in the same way.

## Cause

A release tries the replay again. The server that was asked repeated it at each new leader, and the command line at each next server. With `--accept-loss` it was sent first, only to learn whether it would be refused.

## Fix

The server now asks with a read, which replays nothing. If the player is unreplayed, the release goes to its owner once, and no answer is a 409. With `--accept-loss`, a replay that has ended a server is not tried.
The command line finds a server that answers, and then sends the release to that one alone.

## Tests

With real processes, `a_release_whose_replay_crashes_ends_one_server_and_with_a_loss_accepted_none`.

## Cost

A release costs a read and a status more. One that meets a failover fails, and the operator repeats it. Each plain release on the wrong build still ends one server: only trying tells whether the build is right.

## The attack

The test took 10 s longer in two runs of four, and **that is neither a bug nor near any limit.** While it sets up, it kills the owner, and the heir crashes on the replay. The shard may then have to wait for the heir's disk.
If the status still says `protected`, the test asks for the quarantine before it restarts the heir, and that request waits its full 10 s. In the run that we traced, the shard was served 0.4 s after the restart. The test allows 60 s, and each release took under 50 ms.
