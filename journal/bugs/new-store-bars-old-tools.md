# `new-store-bars-old-tools`: after an upgrade was taken back, no patch could open the world

Mended. A tester, a model, found it with real processes.

## How it showed

`surefoot store` was restarted with the new build, as the upgrade asks, and the upgrade was taken back. The next `patch`, built on `9f52cbd2`, closed the world and could not open it. That release's `adopt-store` failed too, and so by reading did its `accept-store-loss`. The store logged nothing.

## Cause

`Assignment` has gained `patches` at its end, where an old store overlooks it. The new store could not decode an old `Assign`, which is a byte short, and dropped the connection.

## Fix

The store reads an `Assign` that ends there (crates/store/src/embedded/channel.rs). It always holds, as it did before, and keeps the record's stamp, so that a late word of the new release is still refused. A call that cannot be decoded is logged.

This is code for an old program, which the promise of a way back needs. A message that is cut short by the connection's end is now refused by its length, so that it cannot pass for the old form.

## Elsewhere

The other calls and their replies have only gained variants. With PostgreSQL, each command writes the record itself.

## Tests

`the_previous_releases_commands_can_still_name_a_game` sends the old bytes. The tester's script, which needs the old programs, is right in both of its forms.

The fix and its test were deleted after `5205a21d`, with all else that only talked to the programs of `9f52cbd2`.
