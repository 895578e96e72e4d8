# `new-servers-vouch-for-old-store`

Mended. Servers that joined while facts were in doubt outvoted the absent witnesses. An old store was then believed, and a confirmed change was lost with no report.

A tester, a model, found it with real processes. It is a gap in the fix of [`empty-disk-vouches-for-facts`](empty-disk-vouches-for-facts.md).

## How it showed

Two servers of three confirmed that a door was shut, and were killed. The store came back as an older copy, and the third rightly gave 503. Once two new servers had started, all gave the door as open, in 2 runs of 2.

## Cause

`get_informed` (server/src/facts/seen.rs) judges by today's members. Among five, two witnesses would not suffice, though among three they had. And a server's first process counted as one that remembers.

## Fix

A new server counts as absent until it has been informed, as one with an empty disk does. So each that makes the quorum larger also adds to those who could have met it.

## Elsewhere

By reading, to retire a witness gives up what it knew, as the guide says.

## Tests

`a_new_server_does_not_vouch_for_an_old_store` fails without the fix. With it, the tester's script got 503 from every server.

## Cost

A new cluster has facts only once all of its members have answered, or one of them was informed before the others registered.
