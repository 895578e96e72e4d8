# `loss-undoes-release`: a released player is in quarantine again

Open. If a player who crashed a server is released while etcd is away, an accepted loss can put it back in quarantine. Its state is kept.

A model found it by reading. Another showed it on real workers in memory, with a model of the coordinator, and not with real processes.

## Cause

A crash report stays in the coordinator for good. Two things keep a leader from acting on it again: the shard's log, and a note of the release beside the report. A release is confirmed without that note, which only the asked server's memory goes on trying to write (`recording_release`, in `crates/server/src/http/quarantine.rs`).
So it takes that server's end before etcd is back, and the loss of the log. The player's row does not tell of the release. No mend has been tried.

## Test

`a_loss_undoes_no_release_that_was_made_while_the_coordinator_was_away`, in `crates/node/tests/behaviour/quarantine.rs`, is expected to fail. The player has played since its release, and is in the store. With the coordinator's note, it stays free.
