# `wide-servers`

Mended. A server without the coordinator could not learn of the restart of a peer that had over 37 to 85 workers.

## How it showed

A model found it by reading. It was not run with real processes.

## Cause

Such a server [asks a peer for the member's record](blind-follower.md), which had every worker's addresses and went in one datagram. With 255 workers and both families of IP it took 11 kB.

## Fix

Each worker of a server takes the ports after the last one's, so the record has them as one run (`node/src/link/member_record.rs`). It is now under 128 bytes for any number of workers, beside the zone's name.

## Elsewhere

Gossip, requests for reports, carried packets and states are each cut to the link's datagrams already. The other messages have a small, fixed size.

## Test

`the_record_of_the_widest_server_fits_the_smallest_datagram`.

## Cost

None.
