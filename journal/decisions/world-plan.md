# A plan for rewind and figures

Both have been built since. [Rewind](rewind.md) and [figures](figures.md) say where they left this plan.

[World time, facts](surroundings.md) and [events](events.md) are built. Two features of a living world are not: judging a shot by what the shooter saw, and showing NPCs. This says how they fit the formats as they are.

## Rewind needs no change of any format

- A view's ticks are world times already, so a client knows the moment at which it drew its target. The game puts how far back that was in its input, and the step emits it in an event. The event's own world time bounds the claim.
- The view feed's frames carry the full world time, in `Presence::tick`.
- A view server would keep each player's last second of presences, and answer `GET /v1/near?at_mm=..&radius_mm=..&world_time=..`, with a batch form.

Players in one frame differ by up to 650 ms in world time, so the k-d tree of one frame does not answer the question. Index the segment between each two presences of a player by slices of world time, and then by cell.
Give both saved ends of the segment with the point between them: only the ends can be held against a replay. Answer 503 for a time that the server lacks, and name the other view server for a point outside its tiles.

## Figures need only additions that old clients ignore

A client drops, in silence, whatever it cannot parse, and a Watch ends in 15 bytes of zeros.

| Where | Addition |
| --- | --- |
| A Watch's first spare byte | Flags. Bit 0 asks for figures |
| Its second | How many views to skip after each one. Zero is today's rate |
| A ViewAnswer | Type 3, laid out as a view, with figures in the place of players. It is a datagram of its own, so figures never hide a player. It needs a sequence of its own in the client, or the two would overtake each other |
| The view feed | A frame's format 3, with parts that are named by source and not by shard. Frames are never stored |
| `Presence` | No new field, since games build it in their tests. Tell a figure by a second method beside `may_see` |
| C | New functions for figures and for the rate. `appearance`, `visibility` and `may_see` go at the end of the table of rules, which is read by its version |

`SurefootView` and `SurefootNeighbour` must never grow, because the library fills the caller's copy and is not told its size. An assertion in `sdk/c/src/types.rs` now stops such a build.

Nothing of either feature is logged or stored.
