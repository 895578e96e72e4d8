# `sealed-best-copy-deleted`

Mended. After a mistaken `resume`, a server that had stopped in good order overwrote the best copy.

## How it showed

A tester, a model, found it. Two servers came back on old disks, and were resumed without the third. That one then set nothing aside, although it did if it had been killed.

## Cause

A `resume` is no loss, so nothing recorded it. A server allowed for one only if its own disk was unsealed.

## Fix

A placement records `resumed_in`, the last era that began on an operator's word. Any replica from before it is set aside before it is replaced or dropped. So is one that is replaced from an era which the server's map lacks. In a placement of an earlier build, the present era counts as such a one.

## Elsewhere

The test also covers a server that was paused, and one that restarted twice.

## Tests

`the_best_copy_is_set_aside_after_a_mistaken_resume_whatever_kept_its_server_away`, in `crates/node/tests/behaviour/eras.rs`.

## Cost

After a right `resume`, an absent server may keep a copy that is of no use, and raise the warning for it. It keeps none if the leader's log still continues its own.
