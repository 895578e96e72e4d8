# Inputs of 100 bytes could not be played over a clean link of 120 ms

Mended. A client whose inputs do not fit into one packet goes on from the last that did.

## How it showed

With the game `heavy` and no fault, 10% of the inputs were applied at 120 ms, and 4% at 200 ms. At 60 and 80 ms a failover left its victims late for good.

## Cause

A packet holds ten such inputs, and the client counted all that waited as sent. So the owner got ten in each round trip.

## Fix

`write_inputs` returns how many it packed. `Repeats` remembers that, and moves on by half a packet at a time. [The protocol](../../docs/protocol/protocol.md) tells other clients to do likewise.

## Tests

The client's `inputs_of_which_a_packet_holds_less_than_a_round_trip_are_all_applied`, at 90, 120 and 200 ms.

## Cost

Such a client sends more packets while it has a backlog. Nothing changes for one whose packets are never full.
