# Finding a step's events when it may reset the state

## The problem

Events are a count and a ring within the state, and the game's own code writes them. A respawn zeroes both. If it then emits what the last respawn did, the field is unchanged, and so is it after a step that emits nothing.
So no function of the two states can find the events. [`respawn-loses-events`](../bugs/respawn-loses-events.md) showed that.

## The options

Only the last two were built.

| Option | Why not |
| --- | --- |
| Refuse rules that reset the field | A respawn is ordinary, and no sample of steps is sure to meet one |
| The leader clears or marks the field once it has the events | Existing clients and every replay would compute another state, so each event would cost a correction |
| The leader marks the field for the step, and unmarks it afterwards | Rules may read the count, or copy the field to a checkpoint. The mark would then get into the saved state, which no heir could replay |
| `Events::emit` tells the engine | Rules in C have no such function, and a step that tries a move on a copy would emit falsely |
| Repeat the step on a copy whose count is 0 | Rules that greet a player whose count is 0 would look like a reset at every step |
| Repeat it only if zeros or a checkpoint lie within `N` events of the count | It misses a respawn that emits more than `N`, and it would make a server's capacity depend on its players' ages |
| Repeat each call with a higher count, and confirm a checkpoint by raising its count | A tester, a model, broke it twice. Rules in C that asserted their count, or indexed by a field that looked like a checkpoint, crashed every server (`trial-state-ends-servers`). Rules that respawn at a certain count gave 477 events for 9 (`trial-invents-events`) |
| **Repeat each call on a copy whose last event is erased** | It doubles the time in the game's code, and must know a checkpoint by its looks |

The real step never sees anything but the real state. Rules in Rust have no method that reads an old event, so to them the copy is the same state. Rules in C that read their ring could tell.

## What it cannot see

- Events that a call emits before its own reset. That is how a step takes a trial back, so the guide says to emit afterwards. The very first such event is missing too, which a developer notices at once.
- [Whether a reset went to zeros or to a checkpoint](../bugs/checkpoint-hides-events.md), if both would give the same field.
- A checkpoint that keeps the count without the ring. It is taken for a reset to zeros, so old events come again, under a new tick.
