# `expired-token-not-carried`

Open. A player with an expired token who is cut off from its replicas pauses for about 2.5 s.

A tester, a model, found it with real processes. It takes one ordinary fault, a cut between a player and its shard's replicas.

## How it shows

Players at a round trip of 100 ms lose their three replicas, and still reach a fourth server that their tokens name. With tokens that are still valid they pause for 1.1 to 1.2 s. With expired ones, which is every player after five minutes, all pause for 2.3 to 2.7 s, although the game fetches a token within 300 ms. At a round trip of 20 ms, and a backend that answers at once, it is 1.7 s against 0.8 s. By reading, a game that cannot get a token waits for the whole cut.

Runs that showed it: 3 of 3, and 0 of 3 with valid tokens.

## The promise

T3 allows 2 s. "A player who reaches no replica" pauses for "under 1 s" (`docs/carrying.md`). A token "is needed only to log in, so play goes on after it expires" (`docs/api.md`).

## Cause

`Rejoin` in `crates/client/src/rejoin.rs` finds a carrier by repeating the connection's own Join. `handle_login` in `crates/node/src/serve/handshake.rs` refuses that for its token's date, though it would replace nothing. `Rejoin::handle` ignores the refusal, so the game hears of it only after a whole new login has been refused too.

## Elsewhere

A token whose secret has been retired fails in the same way.

## Proposed cure

Do not judge the date of a Join whose attempt is that of the live connection, or ask for a carrier under the connection's key.

## Test

[Its script](../../testing/reproductions/clients/expired-token-not-carried.py) is expected to fail. It shows only in some runs.
