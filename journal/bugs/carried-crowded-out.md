# `carried-crowded-out`

Mended. Commands that were sent again after a loss could crowd out one that was pending at a new era, which was then called `lost` although it was applied.

## How it showed

A command was pending at a new era, was applied, and its key left the recent ones. A restore then undid 4,096 later commands of that player, and all were sent again.

## Cause

Both kinds shared `CommandLog::carried` and its bound of 4,096. The guide said so, but that of `9de5545` gave the whole bound to the first kind.

## Fix

Each kind has a list and a bound of its own: `carried`, `resent`, and `salvaged` for those that were [applied just before a loss](deposed-receipt.md).

A full list used to give a false answer too, and now gives `unknown`. If `carried` or `salvaged` lets a key go, the log notes the era (`overflowed`), and calls no command of that era or an earlier one `lost` that may be among the [nameless](latest-receipt.md).
If it lets go of a receipt whose place another command may have taken, it notes that era as `disputed`, and calls no command of it `applied` by its place alone.

## Tests

`commands_that_are_sent_again_do_not_crowd_out_one_that_was_pending_at_a_new_era`, in `crates/node/tests/behaviour/restores.rs`, and the model's `no_answer_is_false_once_the_lists_of_keys_are_full`.

We also ran the model with bounds of 6 and of 20 in place of 4,096, for 24,000 orders each. That found several kinds of false answer in our first version, each after a list had overflowed, and none in the last.

## Cost

The largest possible row is larger, by two lists of 4,096 keys with their receipts. An ordinary one grows by six bytes.

## The attack

A second reader ran the model with 2 listed keys, 2 fingerprints and bounds of 6 and 12, for several hundred thousand orders of 80 acts. Four gave `applied` for a command that was not in the state, and one gave `lost` for one that was. They had four causes, which are mended.

- **A restore took a command of unknown fate off the backup's `lost`,** and left it in `carried`, where it counted as applied. It now leaves those lists too. This needed no full list, since [two old histories](two-old-histories.md) also put a fate in doubt.
- **A full `resent` let a command's first receipt go, and did not mark its era as `disputed`.** Once an operator had dropped that command, it passed for the one in its first place.
- **A restore did the same,** for a command that the backup listed as lost and that was waiting again behind a full `carried`.
- **A restore went by the one receipt that it keeps of an era,** though in a disputed era the command may have been sent again, to a nameless place. Its fate is now unknown.

The last four tests in `crates/node/src/commands/tests.rs` show them with the true bounds, and fail without the fixes.

## What is left

The model needed up to 400,000 orders to show one of those, so rarer faults may remain where lists have overflowed. The last fix leaves out histories without a lineage, where it made an ordinary repeated import change its answer.

Once a list has overflowed, a repeated import can list other commands as lost than the first did: it takes up the backup's keys again, which the first had let go. In 69 such cases it never changed the pending commands. Half of the orders above went on from the repeat, and it made no answer false.
