# `accept-loss` said that offline players lose nothing

Mended. The preview and the guides say that a player who has not yet been written to the store can lose as much as one who is online.

## How it showed

Forty players left while the store was away. Three servers of six then lost their disks. The preview said that offline players are in the store and lose nothing, and six of the 40 were gone.

## Cause

The command printed that sentence always. A player who leaves stays on its shard's replicas until the store confirms its row.

## Fix

Those players had every copy on the lost disks, so nothing can bring them back; what was wrong was the answer on which the operator decided. The preview now names them, with commands and deletions that were not yet written,
and the backend is told to repeat its recent deletions and kicks. It cannot count them, since only the lost replicas knew.

We went through the other messages, exit codes and alerts that call something safe, and mended these:

| Where | Said | Now |
| --- | --- | --- |
| The advice and the runbook for a store that is away | Nothing is lost | Players who leave are only on their replicas |
| `status` | So many players wait to be saved | Shards that are not served may hold more |
| `status`, without etcd | Play goes on | Only while most servers are up |
| `accept-loss`, with shards unserved but none stalled | Exit code 0 | 1 |
| `up` | The world is saved, even after its servers were killed | It fails if two were, or if one left players behind |
| The dashboard and the alert, for `moving` | Changing leader | Not served |

[A stop](saved-log.md), [a drain](drain-last-copy.md) and [`protected`](false-protected.md) have their own pages.

## Tests

`accepting_a_loss_does_not_vouch_for_players_whom_the_store_lacks` and `the_status_fails_while_shards_stay_unserved`. The other rows of the table have no test.

## Cost

None.

## The attack

Somebody else read the preview after the loss of both replicas of every shard. It vouched for nobody, and the command exited with 1.
