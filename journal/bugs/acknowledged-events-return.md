# `acknowledged-events-return`: rescued events come again at a later adoption

Open. No fix has been tried. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Kind:** a wrong answer. A backend that keeps keys for a day would pay twice.
- **Promise:** W2a: each player's events come in order, and until acknowledged. It is the class of `dropped-events-revived`, and not `old-disks-events-come-late`: the first cluster's disks are given only once.
- **It takes:** `save-disks`; the new cluster gives the events and the backend acknowledges them; the store goes back to a copy from between `save-disks` and the start, and is repaired by `merge-store` or `accept-store-loss`; and, any time later, another `adopt-store`.
- **Shows:** all of the first cluster's 220 to 257 events come again, each after later ones of its player. The last `save-disks` had no unread event.
- **Runs:** 3 of 3 (merge on both stores, and `--accept`). The control passes.
- **Cause:** `crates/server/src/http/carried_events.rs`: only `take_from_store` calls `forget_events`, and `whole_page` calls that only while `!has_carried`. So a row that comes back is never deleted. `crates/cli/src/command/adopt.rs:167` (`note_kept_events`) then hands every row of the store to the next adoption, and `keep_events` joins them in.
- **Elsewhere (by reading):** the store need not go back. If `forget_events` fails once, or the server dies between `carry` and it, the row stays too, since the retry finds `has_carried`. `merge.rs:195` also copies such rows into the other store. The manual knows only the case of a dump from *before* `save-disks`.
- **Cure to try:** have `take_kept_events` call `forget_events` for every shard that `has_carried`, until it succeeds, and again for each new run of the store. A store that is adopted before that needs more: `save-disks` could drop the earlier adoptions' rows of a shard whose best replica `has_carried` their era.

## Test

[Its script](../../testing/reproductions/rescues/acknowledged-events-return.py), which is expected to fail.
