# `stored-fences-misread`: the offers on the disks of `04a29ea8` are misread

Mended. A fence's distances had become varints, and logs and snapshots hold offers in the form of the wire.

A model found it by reading, while it listed what an upgrade changes. It was not shown on real processes. A patch drops all offers first, so it takes a game with contact, and disks that were left in another way.

## Fix

The new form has a flag of its own, and the old one is still read. Clients of `04a29ea8` now refuse such an offer, where they misread it.

## Tests

`an_offer_with_a_fence_is_read_as_it_was_stored`, in `crates/wire/tests/vectors.rs`.

## Cost

One bit of the client protocol has moved.
