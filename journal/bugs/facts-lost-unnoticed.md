# `facts-lost-unnoticed`: an old store could take confirmed facts back in silence

Mended. All four ways were found by reading, and none in a run.

| If | Then | Now |
| --- | --- | --- |
| Every server crashed within 200 ms of a change, and the store went back | No disk had noted it yet | The change is confirmed once its server and two peers have noted it, or have not answered for 300 ms |
| A server that knew nothing started first, and took a change | That took the store beyond every note, and ended the others' doubt | A server takes no request for facts until it has heard most members and all but two, or one that has. Servers that ask also tell, and a running one doubts too |
| The store went back by over an hour while servers ran | They had purged the deletions since, and took the deleted facts for news | A mirror remembers how far deletions were purged. An older fact that it lacks is deleted again |
| Two copies of the store were merged | `merge-store` took no facts | It takes the later revision of each, unless a loss was accepted since |

## Where the note could have gone

| Place | Why not |
| --- | --- |
| The coordinator | The simplest proof, but no door could be confirmed while etcd is away, and it would get 100 writes a second |
| Only the disk of the server that confirms | One lost disk would hide the loss |
| Every server that is up (built first) | At 100 changes a second, the API and the notes took 9% of the servers' CPU, and [three trials of three failed](../../reports/world.md). Pacing each server's rounds gained nothing, since the changes came through all eight |
| Nowhere: doubt after every crash of everything | The operator could not know whether anything was lost |

Players are told of a change before the disks are, so the wait delays only the backend's answer. Changes that wait together share one round.

A merge gives its records the positions just below the other copy's head, and not today's date. Otherwise the merge of a middling copy would end the servers' doubt.

## Tests

In Puck's `world`: `three_disks_know_of_a_change_of_facts_by_the_time_that_it_is_confirmed`, `a_merge_brings_facts_back_and_ends_the_doubt_only_once_all_are_there`, `no_merge_undoes_an_accepted_loss_of_facts`
and `a_server_that_starts_alone_changes_no_fact`. In the store's: `a_store_that_went_back_by_hours_brings_no_deleted_fact_back`.
