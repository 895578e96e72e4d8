# A stranger filled a relay's memory, or took all of its connections

Mended. A WebSocket holds at most 16 KiB of pongs, and one address gets a quarter of a gateway's connection slots.

## How it showed

One WebSocket with no token sent pings and read nothing. In 4 s the relay grew from 17 MB to 984 MB. One machine could also hold all 1,000 slots, or any number of idle TCP connections.

## Cause

The library queues a pong for each ping, in a buffer that has no limit by default. The gateway counted nothing by address.

## Fix

`upgrade` limits that buffer. A `Quota` counts slots of both transports by IPv4 address or /64, and another counts TCP connections from the moment that they are accepted.

## Tests

The gateway's `pongs_that_a_browser_does_not_read_do_not_pile_up`, and its two tests whose names begin with `one_address_cannot`.

## Cost

Behind a proxy all browsers have one address, so `--max-browsers-per-address` must be raised there.

## What is left

Four addresses can still take every slot, as [SECURITY.md](../../SECURITY.md#not-defended) warns.
