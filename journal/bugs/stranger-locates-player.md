# A stranger learnt roughly where a hidden player was

Mended. A Watch that does not open gets the same answer whether or not its player is there.

## How it showed

A Watch of random bytes drew a Referral from every view server but the one with that player's tile. The hash from tiles to servers is public.

## Cause

`Watchers::handle_watch` referred a Watch for an unknown session, and was silent if one for a known session failed to open.

## Fix

It refers both.

## Tests

`a_stranger_cannot_tell_which_view_server_has_a_player`.

## Cost

None.

## What is left

The view server that has the player tries one decryption before it answers. We have not tried to measure that from outside.
