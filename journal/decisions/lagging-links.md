# A link that lags is judged at its sound end

## The problem

A peer counted as alive for as long as any echo came, however late. That keeps a shortage from turning into failovers. But one server's slow or disordered link then left it to that server to give its shards away, across that same link.
See `slow-leader-keeps-shards` and `reordering-leader-stays-fit`.

## The design

A link *lags* if every round trip has taken over 600 ms for 200 ms, or if a third of its datagrams come too late to be put in order. That counts only at a worker with a *prompt* link to another failure domain: under 200 ms, with little jitter. So trouble that all share moves nothing.

| Who | Does what about a peer that lags |
| --- | --- |
| A calm follower | Takes its leader for lost. The usual pre-vote needs the other follower to agree, so one bad link deposes nobody |
| A leader | Backs off from it, and replaces it at once if no other voter is left |
| A candidate | Does not seed it |
| The peer itself | Steps aside as `ejected`, if it has no prompt link and two servers tell it that it lags |

Safety does not depend on any of this: the takeover is the ordinary one.

## Results

Four servers, 24 shards and 60 players, on a simulated clock. The delay of what one server sends grows by 0.6 s a second. Each figure is the worst pause of any player, in three runs where there is jitter. "After" is from the followers' part alone.

| Delay | Before | After |
| --- | --- | --- |
| 400 ms | 0.2 s | 0.2 s |
| 2 s | 7.3 s | 0.2 s |
| 6 s | 6.4 s | 0.2 s |
| 150 ± 75 ms | 1.6 s | 0.7 s |
| 500 ± 400 ms | 5.6 s | 0.8 s |
| 1.5 ± 0.75 s | 19 s | 1.1 s |

## Options

| Option | Why not |
| --- | --- |
| Only the peers act, and the server stays `fit` | Built first. With 40 ± 40 ms its idle links soon looked sound, so it was given shards and lost them again: 23 moves in 20 s, against 7 with a probation |
| Followers take over once gossip says `ejected` | Gossip crosses the same link. Not built |
| Take the link for cut, as one that loses nine datagrams in ten | A third server that lags is still a better follower than none. Not built |
| Go by the delay beyond the path's least | After 15 s that is taken for a longer path, and the server would get shards again. Not built |
| Wait longer for gaps to fill | A busy link sends more in 150 ms than its sequence of one byte can order. Not built |

## What is left

A link that is just under 600 ms and also loses datagrams does not lag: see [`slow-lossy-leader-stays`](../bugs/slow-lossy-leader-stays.md).

If every link is that slow or disordered, nothing can move, and players pause: for 2.3 s at 700 ms each way, and for 10 s and more at 150 ± 75 ms. That is no single fault.
