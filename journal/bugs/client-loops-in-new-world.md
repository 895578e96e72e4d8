# `client-loops-in-new-world`

Mended. In a new, empty cluster at the same addresses, a client searches until its player has reached its old tick.

A tester, a model, found it with real processes. It takes an operator's act, a new and empty cluster with the same addresses and secrets. `surefoot up --fresh` makes one, and so does a wipe of a test world.

## How it showed

Eight players, direct and relayed, are at tick 2,600. The new cluster lets them in, and its API calls them online. Each client stays `Searching`, reports no loss and no refusal, and logs in again every few seconds. Newcomers play at once.

The wait ends only when fillers have brought the new player up to the old tick. After 11 s of play that took about 11 s, in one run, and the clients then reported a loss. So a player with an hour's play should wait an hour, and one whose ticks are of a later era, as after a stop of everything, for ever.

Runs that showed it: 3 of 3, and 0 of 3 when the same cluster is started again.

## The promise

After a silence the client "logs in again" by itself (`docs/protocol/protocol.md`), and a login gets a state within 2 s (T5) or an explicit refusal (T5). No page says that a client must be made anew for a new cluster. `docs/protocol/protocol.md` even has a rule for a login that outlasts its cluster.

## Cause, as the code was

`Client::handle_reply` in `crates/client/src/client/replies.rs` drops every state below its confirmed tick as "old or replayed". It does so under a new connection's key too, where no replay is possible. Every new cluster begins in era 0, and the Welcome in `crates/wire/src/join.rs` names no cluster or lineage.

## Fix

A connection's first state cannot be a replay. If its tick is below the confirmed one, the client reports `ProgressLost`, drops its prediction, and starts again from that state. It is the one case in which the predicted tick falls.

We did not put the lineage into the Welcome, which would change the client protocol. If the new player has begun on another device, the old client is [told that it was replaced](wiped-world-adopted.md). Clients of `9f52cbd2` still search.

## Test and cost

`a_client_reports_its_loss_and_plays_on_in_a_new_empty_cluster`, in `crates/client/tests/playing.rs`. The client makes one more comparison for each state.

## The fuzzer, and the promises

The client's fuzzer asserted that no tick ever falls, which has been untrue since this fix, at `5205a21d` too. It first reached the case much later. A new cluster has new players, so no rule can keep their ticks above the old ones, and a client that ended there would break every game that plays on after `up --fresh`.

So the fuzzer allows one fall for each connection key, before any state is confirmed under that key, and only if the game is told the very tick that it had. It takes the key from the client's uplink, and no longer trusts the event `Joined`.
The promises page has its old words again, which speak of one cluster. The protocol and `Client::predicted` describe this case, as they did.
