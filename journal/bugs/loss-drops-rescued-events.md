# `loss-drops-rescued-events`: an accepted loss discards the events that were carried into a cluster

Open. No fix has been tried. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Kind:** lost events, and a regression. The gap has `follows_loss` and `dropped: 0`, so W2b is kept to the letter.
- **Promise:** W2j, and `save-disks`' "The new cluster will give your backend N unread events".
- **It takes:** `save-disks`, a start, a crash of all servers before the backend has read (step 6), and `accept-loss`. Every disk is kept, and has the events.
- **Runs:** 0 events came in 4 of 4, on both stores. The control passes. **`04a29ea8` gives all (520 of 520, one run).**
- **Cause:** `take_kept_events` (`carried_events.rs`) now moves the events into the shard at once, and deletes the store's row. `note_salvage` (`crates/node/src/serve/serving.rs:109`) then acknowledges the whole queue at an accepted loss, since its events "may never have been saved". That doubt does not apply to carried ones. `has_carried` stays true, so the coordinator's counts are not reported either.
- **Elsewhere (by reading):** a backup's events that `restore` has carried in go the same way.
- **Cure to try:** at a salvage, keep the leading events whose tick is of an era before the carried one. At least count what is discarded as `dropped`.

# Finds of the tester `load`, at `171cc0d4`

Run the scripts from testing/reproductions, or with that folder in PYTHONPATH.

Carried events are at the front of the queue, and the log can drop only from there. So the cure needs a new kind of entry.

## Test

[Its script](../../testing/reproductions/rescues/loss-drops-rescued-events.py), which is expected to fail.
