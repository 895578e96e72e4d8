# `latest-receipt`

Open. A backend that keeps only a command's latest receipt can be told `lost` of a command that is applied.

## How it showed

A command was applied and its key forgotten, and a backup was taken. An older backup was restored, and the command was sent again. Then the newer backup was restored.
Asked with the first receipt, the answer is `applied`. With the second alone it is `lost`, and sending it again would apply it twice. The guide of `9de5545` said to keep only that one.

## Cause

The newer backup has forgotten the key, and the history in between never knew the first receipt. [Only the backend has both](bug-twice-after-restore.md).

## Fix

None. A true answer needs every key to be kept for ever. A fourth answer, `unknown`, would at least not be false, and has not been tried. A backend that keeps every receipt, as the guide now says, is safe.

## Tests

`the_latest_receipt_of_a_command_that_was_sent_again_tells_its_fate_after_a_second_restore`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.

## Cost

None yet.
