# Giving back what the budget took

**The problem.** [A view as a budget](view-budget.md) weakened four things that whole views had.
Far neighbours were drawn 55 to 90 cm from a rewind at p99. A hidden player stayed named for up to 0.2 s. Where all kept teleporting, a view named 22 to 56 of 100. And the lab's `nearest_share` no longer asked that anybody was sent.

Bytes and times are from `crates/view/examples/crowd_cost.rs`, unless it says otherwise. Its players now have random IDs, as real ones do.

## Rewinds

A program that was written for whole views sends a point and the neighbour's `tick`, often rounded, and its backend rewinds to that. It names no shooter. So it stays right only if what is drawn is close to the rewind's own line.

| Option | Verdict |
| --- | --- |
| The input names both ends of the drawn line, and two rewinds give the point | Exact, but every game's input, event and backend must change. A liar could also pick any chord of the path |
| The view server remembers what it sent to whom, and a rewind names the shooter | The same change for backends, and three seconds of memory for each client |
| Far players are sent on a shared grid of reads, and the low bits of `tick` say which grid | Games round `tick`. Two ticks are 50 cm in Puck |
| A rewind tries every line that any client could have drawn | No change for games, but every target grows, and a miss becomes a hit |
| Send a far neighbour early whenever its line would stray | A whole sighting for each turn, at a time that the budget cannot plan |
| **With each sighting, send the reads in between at which the neighbour turned** | Chosen. Nothing changes in any game, or in the rewind, so a liar can do just what it could before |

Only the last was built. A *bend* is an exact saved position. Rounding it to 8 cm would save about half of its bits, but would use up most of the tolerance, and N1 could no longer judge it like a sighting.

Both lines have their corners at reads, so the worst error is at a read, and a test of the reads alone bounds it. The bound is 10 cm at any acceleration. Whole views had 10 cm at 80 m/s², and more at a bounce.

Each snapshot has the last 16 steps of every player, in 128 bytes. A path for each pair of players would have doubled a client's memory.

- **A bend must not uncover a hidden player.** So only the reads at which this client had a view can be bends, and each view asks the game about everybody whom it names.
- **A teleport is a flag.** The client waits at the first point after it, and names that point's tick, which is exact. Without the flag, the game of the promises' check, which teleports at every step, would have had every read sent.
- **One who comes back into view is a cut.** The client may still be drawing it from a moment ago, and nobody has asked whether it was hidden meanwhile. That is a small jump at the edge of a crowd, in games with a world time only.
- **After a loss,** the path goes back to the acknowledged baseline, by way of the lost sighting. So it is right whether or not that was truly lost.

A game without a world time has no rewinds, and gets no paths. Given them, Skyreach's bots in a crowd of 20,000 would take 12.2 bytes a sighting for 10.8, and 15% more time.

### Bodies that are drawn ahead

With contact, a near player is drawn where the step guesses it to be. The guess depends on the offer, on where the viewer stands, and on easing, so no rewind could repeat it from a few numbers.
A parameter for the lead was considered, and would have been wrong whenever a body stops at the player. So the shot goes the other way: the client reports each neighbour's `guessed_mm`, and a shot takes that from its point.
The browser's recipe for platforms already did the same. The price is that a backend tests its line of sight to the rewound place, and not to the drawn one.

## The hidden

Every view now asks the game about each of its neighbours. To save a hash for each, a snapshot says where each player of the last one has gone.
A client still goes on drawing the last view server's neighbours while a new stream is partial. Nothing of that comes from a server.

## The nearest 32

Whole views named them in any datagram that arrived. So does a stream now: one of the first 32 is sent whole until the client has acknowledged it, on credit if need be.
With all of them new, that is 13,600 bytes a second for figures, at twenty views. So a stream in debt leaves out every other turn, which is the old rate, and fits the default budget.
A larger default was the other option, and would have cost every calm crowd a third more time.

The check of the promises now judges figures' ranks at the default budget, under 2 to 25% loss, and so does the simulator. N2 for all 100 of a teleporting crowd cannot fit 9,000 bytes: naming them five times a second takes 13,500.

## A view server that is cut off

It went on sending frozen views for 2 s, also to a client that had been replaced (V3). That kept its clients from looking for another, too. It now falls silent when its newest frame is 0.85 s old.

## The last two points of the bytes

The errors of 12,000 updates were coded offline in other ways. Each figure is bits an update, of 66.

| Idea | Gain |
| --- | --- |
| An order for each axis | None in Skyreach. Built all the same: a game on a plane pays one bit for its height, and not nine |
| The order follows the baseline's age | 0.1 |
| The order of `z` follows the error of `x` | 0.3 |
| Damping the velocity | A loss of 1.4 |
| A flag for zero in a byte of the appearance | 0.7, in one byte |
| Ideal codes for the positions' lengths | 0.8 |

So the codes were not the place. Two other things were:

- A newcomer was sent whole in each view until its ack, two or three times. Beyond the first 32, it now gets a *follow-up* against the first, which a client that lost that one passes over.
- On real processes, the ack's timer ran in frames of 16.7 ms and drifted against the views, so it often just missed the view that had the next baselines. It now goes as a view comes. The example never showed that, since its clock has no frames.

## The time

One thread, 2,500 of 20,000 players, run beside the old build on a busy machine: 16.5 µs a view, from 19.3, although each view now asks about all 103.
Most passes over the handles lost their branches, the search measures a leaf at a time, the choice sorts packed keys, and clients drift into the order of a Z curve by at most 64 places a round. They were not timed one by one.

The wrong guess was that branches were most of it. The profile is flat, and neither `x86-64-v3` (16.4 and 17.7 µs against 17.1 and 17.6) nor huge pages (16.1 and 17.2 against 17.2 and 17.5) gained enough to be kept.

The lab's client now fetches only the baselines that a view names, and its judge fetches all of a view's pages at once. For `nearest_share` it ranks as many views as it first did, in bursts that share one look at everybody.

## The first run of `trials crowd`

One run each, on 32 cores of an AMD EPYC. [Performance](../../docs/reference/performance.md#views) has the small trials. The ack's timing took `crowd-40` from 34.7% to 34.0%.

| Players | Servers, generators, view cores | Views a second | Inputs on time | Inputs that left late | Busy cores: views, the lab's watchers, generators, workers |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 6, 8, 8 | 16.1 | 67% | 79% | |
| 20,000, all admitted | 5, 9, 8, with a profile | 15.8 | 73% | 68% | 7.6, 9.4, 8.6, 3.0 |
| 20,000, all admitted | 7, 9, 7 | 11.5 | 84% | 76% | 6.6, 7.9, 8.7, 3.7 |
| 16,000 | 6, 8, 8 | 19.3 | 94.5% | 69% | 7.3, 8.2, 7.6, 2.9 |

Admission is no longer what stops it: all 20,000 got in. Three other things do.

- **A view takes 24 µs, and must take 19.** The example's gain did not show, though this crowd is denser than the 11,000 that took 23. Of a serving thread, 42% is the passes over handles and the coder, 15% the search and the sweep, 5% calls of the game, and 4% the ranking.
- **The watchers take 27 to 30 µs a view,** still more than the server.
- **A generator carries under 2,000 players who watch,** since none of them can be lean. So T1 was not shown at any of these sizes, while workers were half idle.

Together those need about 38 cores. The next step is to put the lab's watchers on a second machine.

With 250 in view, a wave of overdue neighbours made some wait ten views. Those who have waited nine may now borrow half of the next view's bytes.
That alone left 33 waits of ten views among 200 clients of the example, and a real run on four busy cores still had 508 ms: after a loss, the lost went first and used the loan up. With those counted too, 400 clients had none. No real run has that.
A neighbour who has waited for longer than its trail of 0.8 s gets a cut, so a small budget costs a jump and not a wrong line.
Among Puck's bots, which swarm at a plate, newcomers who had waited longest went first, and the nearest 32 lost their turns to them. Newcomers now go by their places, and only a third of the budget goes to them ahead of the nearest.

## A bug of the compiler

In that run, Puck's clients misread half of their views, and were shown 49,136 wrong positions. Every test passed, and so did the same trial in a build for tests.

```rust
let is_zero = self.peek() & 1 == 0;
self.at += usize::from(is_zero);
is_zero
```

Once this is inlined into an `if`, Rust 1.95 loses the addition. Six lines show it at `-O`, and not with the MIR pass `SimplifyComparisonIntegral` turned off, nor with debug assertions or incremental builds. A nightly of 1.97 has it too.
The first guesses were all of stale baselines, and cost two builds. What pointed elsewhere was the count of views that were taken, which was half of those sent. `crowd_cost 300 20 100 20 9000 rewinds` showed it in a second.

It is Rust's issue 158206, mended in June 2026, so a later toolchain is the real cure. The pass deletes a comparison that is still used, which leaves a `bool` that is read and never set.
We built `9d40a0de` and all its libraries for release with `--emit=mir`, and searched the 279,766 bodies for such a local. The search finds the six lines' one, and found no other. It would miss a local that is also set elsewhere.
