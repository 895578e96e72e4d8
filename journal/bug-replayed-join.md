# `replayed-join`: a stranger keeps a login waiting by replaying its first Join

Open. It takes someone who sees the Join, and whose replays reach the leader before the client has a cookie from it. Other logins and players are not touched.

## How it shows

In the node's test cluster, a login that had been redirected was still out after 6 s of replays.

## Cause

A worker answers one attempt once in 10 ms, from wherever it comes. The replays take every turn, and the answers go to the stranger.

## Attempts

None was built. A turn for each address would let one recorded request use up the worker's limit. A turn for each request would help until the stranger has five, which take all of the session's turns.
The next thing to try is to keep the session's turns for requests that the worker has not seen.

## Tests

The node's `old_answers::replays_of_its_first_join_keep_no_login_out` is expected to fail.
