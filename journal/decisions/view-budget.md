# A view as a budget of bytes

**The problem.** [Views](views.md) were complete lists: 40 neighbours at most, 28 bytes each, ten times a second, drawn 220 ms behind their latest sighting, from one thread.
A model playing a studio found its party's member invisible at 30 m among 100 bots, and a crowd's views dearer than all of movement.

Unless it says otherwise, a figure here is from `crates/view/examples/crowd_cost.rs`: Skyreach's bots, a round trip of 100 ms, 1% loss. Bytes are counts. Times are from a shared machine, one run each, with the versions run side by side.
[Performance](../../docs/reference/performance.md#views) has the figures of real processes.

## What a sighting is coded against

| Option | Verdict |
| --- | --- |
| Quake III's: keep every view in flight, and code against the newest that was acknowledged | Not built. With priorities, each neighbour was last sent in another view, so the history is searched for each. It grows with the round trip, and a client that never acknowledges needs a rule of its own |
| A shared ring of snapshots, with a client holding only indexes | Not built. Every sighting would be a miss in one of twenty snapshots of 2 MB |
| Coarser positions for far players | Not built. A sighting would no longer be a saved state, which is what the checker, rewinds and contact rest on |
| **Two baselines for each handle.** One is known to be at the client, and the other is on its way | Constant memory, and an ack costs nothing until the handle is next sent. With an ack every 200 ms, 95% of baselines were 200 or 300 ms old, which a full history would hardly better |

A view says something of every handle, in one bit if nothing has changed. So who is in view needs no reliable messages, but for one rule: a handle is not used again until the client has taken a view in which it was gone.

Each stream has a random name. Without it, a client that went from one view server to another and back would be sent differences from baselines that the second had overwritten.

## The bytes

The aim was a third of the old bytes for the same views, which leaves 8.4 bytes a sighting.

| Step | Bytes a sighting, header included | Share of whole views |
| --- | --- | --- |
| Whole views | 29.5 | 100% |
| Handles, a straight line from the baseline, and a mask of changed bytes, with fixed codes (35 in view) | 11.9 | 40% |
| Codes fitted to the last view's errors, and the view's own numbers as its nonce (40 in view) | 9.9 | 33.7% |
| The same on real processes, where IDs are random and so take 8 bytes (44 in view) | 10.3 | 35% |

The wrong guess was that positions would be the cost. In the second row they took 33.6 bits, and the appearance 38.4: Skyreach's has a heading of 16 bits and a pitch that its bots draw at random.
Those eight bytes had an entropy of 26.8 bits, and the errors of positions 29.9. The engine cannot know which byte is noise, so each view now begins with a code for each, and takes about 29 and 32.
Of the gain in the third row, the shorter header is 0.3 bytes. What is left is about four bits above those entropies, so the last two points need a better guess of movement, or fewer newcomers: 6% of sightings are whole.
An ack for every view would save less than its own bytes.

## Spending the budget

Fiedler's accumulator adds each object's priority every frame, and sends the highest. A plain one was not built: a weight steep enough to keep the nearest in every view would leave the furthest waiting for seconds.
So there are three classes: the first 16, those who have waited 0.4 s, and the rest by their wait over the square of their place.
The count to send comes from the mean size of a sighting, and a token bucket takes up the error. So a view needs one partial sort, and no sighting is coded twice.

The independent check found views that fell to 12 of 32 figures while those kept teleporting: every spare handle was waiting for an ack. A stream that runs out of handles now starts again.

A client that never acknowledges is charged like any other, and gets fewer sightings for its bytes.

## Priorities

| Option | Verdict |
| --- | --- |
| Ask about every pair in range | 400 million calls a round among 20,000 |
| The game names a party's key, which is indexed | Exact and cheap, but a target, a flag's carrier and a mount would each need another method |
| **One function of two presences, asked of the nearest, of those who had a priority, and of the next stretch of everybody else** | General. A new favourite far away is found within a lap |

A Rust trait cannot say whether a method has its default. So a thread sweeps 64 players a choice until it has once met a priority, and 1,024 after that.

A test found that a party vanished for a moment when its view server changed: the new one's first lap took longer than a client waits. A stream now says that it is partial until that lap has ended.

## The delay

A round of views begins when a snapshot is published, and the feed waits for every server's frame. On a timer of its own, a view would be 25 ms older on average.

| Delay, besides the usual wait and twice the jitter | The nearest 16 behind, p50 and p99, on real processes | Frames in which one halts |
| --- | --- | --- |
| A whole view more, so that no single loss shows | 137 and 178 ms | 0.02% |
| **10 ms more, and a whole view only below 14 views a second or above 5% loss** | 90 and 108 ms | 0.11% |

Each row is one run of 150 players, and the first had the busier machine. A neighbour's pace is its ticks over the last second, so one in slowed time no longer runs and stops.

## The time

One thread, with 2,500 of 20,000 players as its clients, and without the kernel:

| Change | µs a view |
| --- | --- |
| As first written | 24.6 |
| Asking for all of a view's baselines and presences before coding any | 15.1 |
| Also serving clients in the order of a Z curve | 14.3. Left out: a client that changes places in the order gets a view early or late |

Two thirds of the coder's time had been one load. About 45% of what is left is choosing who is in view, so a thread whose rounds take over 30 ms chooses five times a second and not ten.

Twice, 20,000 players were offered to real processes on 32 cores, three runs each time. Neither shows the aim.

| Servers and generators | Logins refused | Views a second | Inputs on time | A view, with the feed and the kernel |
| --- | --- | --- | --- | --- |
| 5 and 7 | 4,100 to 5,100 | 17.4 to 18.4 | 86 to 95% | 23 to 25 µs |
| 4 and 9, and a late round no longer makes the next miss its snapshot | 8,900 to 9,800 | 20.0 | 99.86 to 100% | 23 to 24 µs |

The second has fewer players, so it does not show what that mend gains. In the first, the lab's generators and judges were full. Its judge takes longer over a view than the view server does.
A wrong reading at first took the refused players to have got in later. The counts of views say that they did not, or mostly not.
At 23 µs, 20,000 need nine cores. The next steps are a baseline without its outfit, packed keys for the choice's sorts, and a cheaper judge, so that six servers fit on the machine.

Threads divide the clients by ID, and send by one socket. With `SO_REUSEPORT`, a client with several ports would have had a budget at each.

## Grants

A grant in the token's claims would have had to pass through the log, snapshots and the feed. It is instead signed with the `views` secret, and shown by the client in each watch. No server keeps anything.
The price is that it ends by its date, and not with its connection.

## What rewinds lose

The first 16 get every read, so their lines are the rewind's own: 4 cm from the true path at p99, where ten views a second gave 12. The furthest get one read in eight, and were 55 to 70 cm from it at p99.
Both ends of each such line are reads that the history has. So if a neighbour named them, and an input carried them, two rewinds would give the drawn point exactly. That is not built.

The shorter delay also broke a shot in Puck's test. A player's time can be ahead of the read that shows it, so a moment that was drawn could be later than every read, and got 503 even with `partial`.
The old 220 ms had hidden that. Such a question is now answered.

## How contact will sit on this

This was the plan. [Offers](offers.md) and [riding](riding.md) say what was built. An offer goes from a view server to a player's owner, and not to its client, so it shares the feed and the search, and not the stream.

- **Choosing bodies.** `Snapshot::search` takes any rule and any count, on any thread. An offer is one more search for each player, of 32 within 12 m, with `may_touch` as its rule. It must run for players who do not watch, so it belongs beside `Watchers` in each thread, divided by the same hash.
- **Timing.** Threads wake at each snapshot. Offers must go before that round's views, since 40 ms of delay tripled pass-throughs in the model of contact.
- **A body** needs a velocity and six bytes for the game. They belong in `Presence`, as the outfit does: the feed spends one byte on a game that has none.
- **Coding offers.** `Baseline` and `Codes` know nothing of views. The owner can code an offer against the last that the client has named, and the log against the last entry.
- **Drawing.** Bodies that touch are among the first 16, which are in every view. `Neighbours` keeps each one's sightings, so it can blend from them to the step's guess.
- **Riding.** A mount must be in view whenever its rider is. `priority` cannot say that of a third player, so the chooser will have to add it. The outfit suits the mount's ID and the seat, which seldom change.

## Fuzzing

The target `views` has a new move, which hands any bits at all to a roster. libFuzzer ran 155,000 scripts in ten minutes, with overflow checks, and found nothing. That is a short run.
