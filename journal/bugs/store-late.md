# `store-late`: seals are believed against a store that was away at the start

Mended.

## How it showed

[An attack with real processes](../../reports/attack-on-the-rule.md) found three faults with one cause, each in two runs of two.

- Sealed disks and etcd were put back, and PostgreSQL was not. It came up 6 s after the servers. 40 and 39 of 40 players went back, nobody was told, and `status` exited with 0.
- A cold backup was started on other machines, and reached the live store only after its start. Without any operator's word, it superseded every shard of the original. Stopping the clone did not help, nor did any of the three words, and after a restart no server of the original would start.
- The guide's second way back from a restored etcd was to restart the servers that are left and run `accept-loss`. If the store was up, they refused to start.

## Cause

A server compared the store's last writes with the map once, as it started. If the store was away, it never did. If the store knew better, it ended, and so could not take an operator's word.

We had counted on `Superseded` to catch the rest. But a start that no process survived begins an era by the calendar, and that outranks every write of the lost history.

## Fix

| Option | Verdict |
| --- | --- |
| Refuse to start without the store | A rolling restart, or a crashed server's return, must work while the store is away |
| Count a server that started without the store as one that has crashed | An orderly start in which the database comes last would need an operator |
| Have an era's first write name the last term that the log knows | It changes both stores, and the shard has already moved by then |
| **Put the comparison in the server's question** | Chosen |

Until it is first sure, a server asks the store four times a second, and its question in [the roll call](../decisions/vouching.md) says what it found. It vouches only while the store agrees.
The refusal at the start is gone. A server that is sure still answers a newcomer at once, with or without the store.

If the store knows better, the servers run and stall, `resume` refuses, and `accept-loss` begins an era above the store's. That is also the way out for a cluster that a clone has superseded.

A second attack found that this way out was closed if the store had restarted since etcd's copy. Its marks are then unlisted, as a clone's are. `accept-loss` said that every shard was served again, and none was, in three runs of three.
Both words now refuse a `foreign` store and name `adopt-store`, which ends that stall and keeps every row. `a_store_that_has_restarted_since_the_coordinators_copy_is_adopted_with_its_rows` tests it.

A review found that servers forgot what the store had said once it went away, and then took a `resume` that they had just refused. What the store has said now stands.

## Tests

In `eras::cold_start`: `a_store_that_is_away_at_the_start_is_still_heard_before_seals_are_believed`, `servers_start_although_the_store_knows_better_so_that_the_loss_can_be_accepted` and `an_orderly_start_needs_nobody_though_the_store_comes_last`. All failed first.
The simulator and the model check do not make the comparison: there the store always agrees, which is the harder case for the rest of the roll call.

## Cost

After a stop of all servers, no shard has a leader until the store answers. Nobody could log in before that anyway.

## What is left

A clone of a cluster that is stopped, on that cluster's store, is in every byte that cluster starting again. The original then finds that the store knows better.
