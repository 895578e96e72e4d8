# `expired-token-not-carried`

Mended. A player with an expired token who was cut off from its replicas paused for about 2.5 s, or for the whole cut if its game could get no token.

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3. Players at a round trip of 100 ms lost their three replicas, and still reached a fourth server. With valid tokens they paused for 1.1 to 1.2 s, and with expired ones for 2.3 to 2.7 s, against T3.

## Cause

A client finds a carrier by repeating its connection's own Join. The leader refused that for its token's date, though it would replace nothing.

## Fix

The leader lets an expired token on if the Join has the live connection's attempt, and names its Welcome, whose stamp is secret. Such a Join can only be welcomed again: if the connection has ended meanwhile, it is refused.
A client also goes on with that search while a new login waits for a token, until the connection is reset or has timed out.

## Elsewhere

A token whose secret has been retired cannot be opened, so its player needs a new one, as before. Expired tokens still have a rate limit of their own, since only the leader can tell such a Join from any other.

## Tests

`a_player_whose_token_has_expired_is_carried_by_a_server_without_its_shard`, in the node's `other_ways`. `an_expired_token_brings_no_connection_back_once_that_has_closed` guards the fix.

## Cost

None.
