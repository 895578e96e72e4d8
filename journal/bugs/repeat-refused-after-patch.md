# `repeat-refused-after-patch`

Mended. The repeat of a confirmed command got a final 400, if a patch had changed the size of commands.

## How it showed

A tester, a model, found it. A backend repeated a command in `hex` across such a patch, while the command was pending in its migrated form.

## Cause

A server looked for the key of JSON that the game refused, but not for that of bytes of the wrong size.

## Fix

It now asks the leader for the receipt in both cases, and gives 400 only if the key is unknown. Text that is not hex, and a request with no command, were never valid, so those still fail at once.

## Tests

`a_repeat_gets_its_receipt_although_its_bytes_no_longer_fit`, in `testing/end-to-end/server/commands.rs`.

## Cost

Bytes of the wrong size get 503, and not 400, while their shard is away.
