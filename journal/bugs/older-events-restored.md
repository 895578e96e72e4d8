# `older-events-restored`: another cluster's backup gave an event after later ones

Mended. It broke W2's order, and lost nothing.

## How it showed

1. A backup holds unread events.
2. The cluster ends, and a new one adopts its store without the disks. The backend is told of the gap.
3. The players play, and the backend reads their new events.
4. The backup is restored. Its events now came for the first time.

It was found while [`dropped-events-revived`](dropped-events-revived.md) was mended. A shard took all of another cluster's events, whatever it had given itself.

## The mend

This first rule lost too many events: see [`second-backup-loses-events`](second-backup-loses-events.md) for the present one.

A leader now judges the backup's events in the step that logs them, so no read can come in between. No entry or snapshot has a new field.

| The shard | Takes |
| --- | --- |
| Has had no event, as in a new cluster | All |
| Has every event that it has had, still unread | All but those of which it holds a later one of the same player. Those count as `dropped` |
| Has had one acknowledged or dropped, or was salvaged | None, since that one may have been any player's. The restore's `follows_loss` is the gap |

`restore` says how many were left out. The file still holds them, and a `PUT` without `cursor` gives them whatever their order.

| Option | Why not |
| --- | --- |
| A shard that has had any event refuses all | One early login would cost a shard all the backup's events, though no backend had read anything |
| Leave out only the players who have played in this cluster | The restore replaces their rows, so its repeat could no longer tell |
| `restore` takes the backend's last cursor of the old cluster | It is the only cure for the case below, but it is an option, and not safe by default |

The first version went by the count of acknowledged events, which starts again whenever a shard takes a batch. Seed 16 of the story `beyond` took one batch without a check, and then gave the next out of order. The new count now begins one higher if any event had been acknowledged.

## What it costs, and what is left

A player who has played in the new cluster loses its earlier events in the backup, as a gap. So restore before anybody plays.

By the code, the order still breaks if the **old** cluster dropped the events after the backup, and then gave later ones. The new cluster knows nothing of that, and only the backend does. That has not been run.

## Tests

`a_restore_revives_no_event_that_an_adoption_has_dropped`, in `games/puck/bin/tests/world/unread_events.rs`, was expected to fail until now.
Half of the simulator's backups now have an old event of every real player. Without the mend, 3 of 60 seeds of Puck's story `beyond` break W2.
