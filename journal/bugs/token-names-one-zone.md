# `token-names-one-zone`

Mended. If a zone had four servers whose IDs followed each other, some tokens named only that zone. While it was away, their players could not log in.

A tester, a model, found it with real processes. It takes twelve servers that are numbered zone by zone, and the loss of one zone.

## How it shows

120 players are given tokens, which last 300 s. Servers 1 to 4 are killed, and 3 s later `surefoot status` exits with 0. The players then log in.
Those whose token names servers 1 to 4 get no answer. After 10 s their client sets `needs_token`, and the next token gets them in. The others waited 0.9 s at most.

Runs that showed it: 2 of 2, with 10 and 7 of the 120. With `--control`, where the IDs take turns among the zones, it was 0 of 1.

## The promise

"While there is room, 99% of logins get a state within 2 s" (T5), and "A zone is one failure" (Z1), which lets logins wait only for the store's failover. docs/operate/zones.md asks for no order of IDs. Only docs/operate/relays.md does, for relays.

## Cause

`some_of_each_family` (crates/server/src/http/players.rs) takes four neighbours in the order of the servers' IDs, and knows no zones. Of zones with *n* servers each, (*n* − 3) / 3*n* of tokens name only a given one: 8% with twelve servers, and 23% with thirty.

## Elsewhere

By reading, tokens that are issued after the fault have it too, for as long as the zone counts as fit. That may be for good if only the players' way to it is cut, and its workers have too few players to step aside.

## Fix

The servers are shuffled, and the zones then take turns within each family. So a token names four zones, or all. That covers the tokens of after a fault too. It costs two sorts of the servers for each token.

## Test

`every_token_names_every_zone_however_the_servers_are_numbered`, in `testing/end-to-end/server/addresses.rs`.
