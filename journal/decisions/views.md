# Views

**The problem.** A client saw only itself. The demo got its neighbours from the admin's JSON feed, through a proxy that no studio could ship.
Players are sharded by ID, so every server has players everywhere, and no server knows who is near whom.

The options below were weighed by reasoning, and only the chosen ones were built. [The report](../../reports/views.md) has the runs.

## Who divides the world

| Option | Verdict |
| --- | --- |
| Owners send views | Every owner would need every position, and a crowd would slow movement |
| View servers hold leases on tiles in the coordinator | A second kind of placement, and etcd's credentials on machines that face players |
| A fixed list in every configuration | Adding one means restarting the rest |
| **Each server deals tiles, by rendezvous hashing, among those who asked it lately** | Nothing to configure or agree on. Servers can disagree, which loses neighbours and never shows a wrong one |

A view server asks for one frame at a time, and does not subscribe to a stream. A frozen reader of a stream looks alive until the socket's buffer fills, which can take many
seconds. A request is a heartbeat, and flow control too. Each server reads its workers once for all who ask, on a multiple of 50 ms of its wall clock, so that one snapshot holds one moment.

A tile is two ranges wide, so a player is copied to four view servers at most. Smaller tiles would split a crowd better, but at half a range a player goes to as many as 25.

## What a client shows

The plan was for a view server to open the connect token. That fails in three ways. The token secret also makes tokens, so a view server could play as anyone. A token expires
after five minutes, while a player changes view servers for hours. And a kicked player's token still opens.

So the owner derives a key from the player's connection, and puts it in the feed, only for the view server that has the player's tile. The right to watch then begins and ends with the
connection, with no rule of its own. The price is that any other view server cannot authenticate the client, so its referral is not sealed. It echoes the request's tag, and is shorter than the request.

## No flicker, and still the nearest

The usual cure is to favour those already shown. That leaves out some of the true nearest. We send the nearest 32 always, and keep a player for as long as it is among the nearest 40.
It costs up to a quarter more bytes, and misses nobody.

Each view is complete. Coding it against an acknowledged one would save most of its bytes, since IDs and appearances are over half of them, but needs acknowledgements and a history for each
client. That is the first thing to do if bandwidth matters, and at a million players it will.

## Checking every position

A view may show a tick that no reply carried, because one reply can confirm several. So the lab notes each predicted state as well, and takes it for saved when a later state turns out equal to the
prediction in every byte. Around a correction that fails, and those positions are counted as `unchecked`, not as right.

The check shows that a position is the one that was saved. It cannot show that it was saved *before* it was sent, since a client would send the same inputs again after a failover.
That rests on the view feed being an ordinary request to a leader, which is answered only after a commit. The simulator does not run views.

## Mistakes

- `/v1/near` sent its caller to the right view server with a 307 that had no `Location`. The layer that turns failures into JSON took the redirect for one. A test with two view servers found it.
- The first default port was the player store's.

## Left for later

A world clock, and with it moving platforms. Views in the C ABI. Several threads for one tile. Rewinding: a snapshot never changes and is shared by pointer, so a ring of the last few is all the history that it needs.
