# `moved-receipt-called-lost`: an applied command was called lost after a restart

Mended. A model found it, by running the model of commands with very short lists. It was shown on the log alone, and not with real processes.

## How it showed

A command was applied just before an accepted loss, undone by an import in that loss's era, and sent again. Another was applied after it, and within ten seconds of play the cluster was restarted. Some 600 commands later, the second was `lost`. A backend would have sent it again, and had it applied twice.

## Cause

`move_salvaged` moves the receipts of a salvaged player's last commands to the new era, and knows them by the list `salvaged`. That still had the first command, from the earlier loss. It moved every receipt from that one on, though the others' keys were in no list. So their places were not noted among the forgotten.

## Fix

It moves only the last run of commands that are all in doubt, and so kept by key. After a real salvage, that is all the recent ones.

## Test

`a_salvaged_command_that_was_sent_again_takes_no_other_receipt_into_the_next_era` failed first.
