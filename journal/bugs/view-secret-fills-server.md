# The view secret could fill a server's memory

Mended. A server feeds 512 view servers at most.

## How it showed

6,000 requests with that secret, each naming another view server, took a server from 21 MB to between 905 and 1,640 MB.

## Cause

Any number of names was taken, and each one's frame lists all the others.

## Fix

`ViewServers::note_request` refuses a new name while 512 are live. Those that keep asking keep their places.

## Tests

`only_so_many_view_servers_are_fed_and_those_that_are_keep_their_places`.

## Cost

A cluster cannot have more than 512 view servers.

## What is left

Whoever has the secret can take the free places, and so tiles. View servers are [trusted](../../SECURITY.md#who-is-trusted) not to.
