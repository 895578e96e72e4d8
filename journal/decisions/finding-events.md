# Finding a step's events when it may reset the state

## The problem

Events are a count and a ring within the state, and the game's own code writes them. A respawn zeroes both. If it then emits what the last respawn did, the field is unchanged, and so is it after a step that emits nothing.
So no function of the two states can find the events. [`respawn-loses-events`](../bugs/respawn-loses-events.md) showed that.

## The options

The last two were built first. [Announcing](#announcing-events) has since taken over, and [the guessing is gone](#no-more-guessing).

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

## Announcing events

Those three are losses and wrong answers, so we went back to the fourth option. Both objections to it had answers.

- **A move that is tried on a copy** is known by its address. An emit on a copy counts only if the final field has it, at its count and with its bytes. If that could also be the player's old event, as when `spawn` emits and its result is thrown away, the call is repeated as above. Nothing else is repeated.
- **Rules in C** export a variable, which a server fills with a function. A new field in the table of rules was rejected: it raises the ABI's version, so every client would have to be rebuilt, though only servers listen.

"Emit, then put the state back" and "emit, then respawn" are the same writes if the count was 0. One of them had to give way. The guide had always said that an emitted event is delivered, and never that one can be taken back.

## Marks that rules can bear

Three marks in turn crashed sound rules in C: a higher count, an erased event, and an event that was off by one. We looked for a design with no trial at all.

There is none that keeps a respawn's events. Take rules whose respawn emits what the last one did, and others that do the same to the rest of the state and leave the field alone. They are one function on every state that either can reach. So an engine must show them another state, or treat them alike.

| Option | Why not |
| --- | --- |
| No trial, and a gap wherever a reset is possible | That is every step of a player with 1 to `N` events, so sound rules would always have gaps |
| No trial, and a gap if the state looks reset | The ordinary respawn loses its events again, and a sound one gets a false gap |
| The trial in a process of its own | A round trip over a socket took 14 µs on one core, 29 µs beside a busy loop, and 80 µs between cores, in one run each. That is many times what an input costs |
| Catch the trial's crash, and go on | A server with confirmed data would run on after foreign code had used a wild pointer |
| Watch the writes, by page protection | Other fields share the page, so each step would fault. And `*state = copy` writes the field without resetting it |
| **Mark with real events only, and change no event until the rules have reset** | Some respawns are missed until then. They are a gap if they zero most of the state |

The mark for rules that have not reset is a copy of one of their events in the last slot, while the count has yet to reach that. A respawn by `memset` or by assignment wipes it. Rules in Rust cannot read their ring, so any mark will do.

## Rehearsing marks

The fourth mark crashed sound rules too (`spare-slot-ends-server`). No mark suits all rules, so each server now asks the rules that it has.

| Option | Why not |
| --- | --- |
| A trial only after a call that looks like a respawn | It misses resets of the field alone, and still crashes at a halt |
| Rehearse in the fingerprint's run | Clients make that run too, and cannot survive a crash. A server's thread would be held with any lock that the game had taken |
| Learn before play whether the rules ever reset | No sample is sure to meet a respawn, and a wrong "never" loses events in silence |
| Only restart without trials after a crash | Each server would restart once after every start |
| **Rehearse in a forked child, and restart without that mark if that was not enough** | A few forks at each start |

A crash in the rehearsal is sure evidence, and its absence is not. So the two marks that find events are used unless they have crashed. The one that only rules out a gap is used only if it has passed at a halt.
If the run meets no event, the mark is a made-up one. Rules that crash only because of that value lose a trial which they could have borne.

## No more guessing

All of the above still [lost 24 events of 60](../bugs/unannounced-events.md), with no fault. So rules that do not announce are now refused. The marks, their rehearsal in a forked child, and the restart without a mark went with the guessing.

| Option | Why not |
| --- | --- |
| Warn, and go on guessing | The default would still lose confirmed events |
| Refuse only if the variable is not exported | Rules that declare it and never call it would pass. So the fingerprint's run listens too |
| Refuse in clients too | Only servers listen, and every client would have to be rebuilt |

One case is still in doubt after announcing. A respawn is built on a copy, emits there what the player's field already holds, and is then either assigned or thrown away. The two end with the same field.

| For rules in C | Why not |
| --- | --- |
| Keep the trial for this case | It needs the rehearsal, the forks and the restarts, since such rules can read their ring |
| Count the event | Rules that only compute a spawn would have one invented at every step |
| **Count it if the call's own emits show that the count fell, and otherwise report a gap** | Such a respawn costs a gap, where a trial used to find it. Emitting after the assignment avoids that |

Rules in Rust keep the trial, in 15 lines. They cannot read their ring, so to them it is the same state, and the answer is exact.
