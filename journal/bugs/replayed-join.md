# `replayed-join`: a stranger keeps a login waiting by replaying its first Join

Mended. It took someone who sees the Join, and whose replays reach the leader before the client has a cookie from it. Other logins and players were not touched.

## How it showed

In the node's test cluster, a login that had been redirected was still out after 6 s of replays.

## Cause

A worker answered one attempt once in 10 ms, from wherever it came. The replays took every turn, and the answers went to the stranger.

## Fix

A worker remembers for 4 to 8 s which requests it has answered, in a Bloom filter. A session's turns, one in 2 ms, are kept for the others, and a client never sends one request twice.
Repeats get a turn only when the session has had no answer for 10 ms, so the limits in `SECURITY.md` are as they were.
A turn for each address would have let one recorded request use up the worker's limit. A turn for each request would have helped only until the stranger had five.

Each recorded request can still take one turn of 2 ms whenever it has been forgotten, so 250 of one session take an eighth of them at most.

## Tests

The node's `old_answers::replays_of_its_first_join_keep_no_login_out` and `replays_of_many_of_its_joins_keep_no_login_out` failed before.
`logins::two_accounts_cannot_shut_the_endpoint_by_taking_turns` sent the same two requests in every pass, and counted on the replay of one to keep the other out. It now sends new ones, with the same assertion.

## Cost

512 KB for each worker that has logins. While all its rate limits are used up, up to a tenth of new requests pass for repeats, and may wait for the client's next try.

## The attack

In the node's test cluster, each Join was copied to all five servers, 10 or 30 ms late, from the stranger's address or the player's, and with up to three servers out of reach. The login took 1.1 s at most,
unless it could reach no replica and the stranger [handed its own answers back](outrun-behind-a-cut.md#a-player-who-can-reach-no-replica).

A copy that comes first still takes the turn, and the original is then the repeat. So someone who outruns every Join keeps that login out, as before the fix. `SECURITY.md` lists outrunning a login as not defended.
