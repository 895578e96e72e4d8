# `emptied-cluster-goes-back`: a client's tick falls when its cluster is replaced by an empty one

Open. It is what [`client-loops-in-new-world`](client-loops-in-new-world.md) left. It breaks S3 and S9, though the game is told of the loss.

## How it shows

A cluster is erased, and a new one starts at the same addresses with the same secrets. A client that stayed open goes on from the new cluster's state, whose tick is lower than the last that it confirmed.

## The cause

After any other loss, a new era keeps ticks rising. A new cluster knows nothing of the old one's ticks.

## Test

`a_clients_tick_does_not_fall_in_a_new_empty_cluster`, in `client/tests/playing.rs`.
