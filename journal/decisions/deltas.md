# Deltas without old states

**The problem.** A reply must be about 60 bytes, not 1,200, and must work when earlier replies were
lost. The usual answer is a delta against a state that the client has confirmed. Both sides then
keep a history: 12 KB a session for a 100 ms round trip, which is our whole budget for three copies.

**Chosen.** A delta holds the *new values* of the bytes that *may* have changed. Such a delta is
right for any state from its base on. So the client keeps one state, and the server keeps no old
state at all, only a bit per byte. It keeps two such masks, and drops the older when the client has
confirmed past it: 320 bytes a session, whatever the round trip. On a quick link a delta covers
exactly one tick; on a slow one, at most two round trips.

The masks are written in three levels (64-byte blocks, 8-byte groups, bytes), so a state that keeps
its busy fields together pays little for them.

**Considered, and not built.**

| Option | Why not |
| --- | --- |
| XOR against a confirmed state | Needs the history on both sides |
| An age for each byte | 1,200 more bytes to read and write for every input |
| Send only a hash, and let the client compute the state | Smallest of all, but the reply would no longer be the state, and a client that had drifted could not recover from it |

The measured comparison with whole states is in [trade-offs.md](trade-offs.md).
