# `large-read`

Mended. One read of thousands of players, each with thousands of commands, took over 2 GB.

## How it showed

A tester, a model, found it with real processes. A read of 4,096 players with 4,000 pending commands each took a server from 89 MB to 2,325 MB.

## Cause

Only the count was bounded. Every player and the whole JSON were held at once, by any number of requests.

## Fix

`server/src/http/bulk.rs` first asks for all on condition that they list at most 512 commands. It reads the others 256 at a time, and sends an answer of over 8 MiB while it makes it. Questions about commands go the same way.
A server has 32,768 players in bulk reads at most, and four reads with large ones. Another waits for 10 s, and then gets 503.

Reading everybody in small pieces was rejected, since it would make every ordinary read take many round trips.

## Tests

`a_read_of_many_large_players_takes_less_memory_than_its_answer_has_bytes`, in `testing/end-to-end/server/requests.rs`.

## Cost

In a request for over 256, a large player who is offline is read from the store twice. If one fails once 8 MiB have been sent, the connection breaks, with no status to say why.
