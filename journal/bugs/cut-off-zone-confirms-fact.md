# `cut-off-zone-confirms-fact`

Mended. A zone that had just been cut off with the store confirmed a change of facts by itself. If the store then came back as an older copy, that change was lost, and nothing said so.

A tester, a model, found it with real processes. It takes over six servers.

## How it showed

Of nine servers in three zones, three were cut off with the store, and confirmed that a door was shut. They died, and the store was restored. The other six gave the door as open, in 2 runs of 2.

## Cause

Two rules did not meet. Any three servers sufficed as witnesses, while gossip still showed half of all as up. And a server that had run on believed a new run of the store, however many servers were down.

## Fix

One rule now serves both sides (`server/src/facts/quorum.rs`). Where there are zones, the witnesses must be in two of them, or be half of all members. A new run of the store is believed only if the servers that cannot be asked would not suffice as witnesses. So one dead zone of three still stops no door.

## Elsewhere

Without zones, any three servers can still confirm a change. But the others no longer believe a new run of the store while three are silent. To have half of all members witness each change was not built, since its cost grows with the cluster.

By reading, the two rules can miss each other if servers change their zones between the change and the store's restart.

## Tests

`one_zone_confirms_nothing_with_under_half_of_the_servers` tests the rule, and no test of ours makes the cut itself. With the fix, the tester's script got 503 for its change.

## Cost

If the store restarts while three servers are away that are not all in one zone, or in a cluster without zones, requests for facts get 503 until one is back or retired. The same used to hold only after a stop of all.
