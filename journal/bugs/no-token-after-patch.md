# `no-token-after-patch`

Mended. A request for a token just after `patch` had returned could get 503, "no server is fit".

## How it showed

`disks_are_saved_to_a_store_from_before_the_last_patch` failed once, with the tests crowded onto six cores. The servers had led their shards for a few milliseconds.

## Cause

By reading: tokens go by a status that is kept for 100 ms, and nobody is fit in a server's first moments. A token also drew one worker of each server, and left the server out if that one was unfit.

## Fix

A status in which nobody is fit is not kept, and the draw is among a server's fit workers.

## Tests

Only the tests that ask for a token right after a patch, which show it by chance.

## Cost

While a server sees nobody fit, each such request asks its first worker for a status.
