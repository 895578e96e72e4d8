# Contact between players

**The problem.** Players passed through each other. Sessions are sharded by ID, so two who touch are usually on different servers, and no input may wait for another shard.
Models that played a studio named this twice as a reason to walk away.

This page is about the engine: the game's interface, the log, the wire, the client and the checker. [Offers](offers.md) has the view server's side, and [riding](riding.md) has mounts.

## The design

A model of discs on a plane compared four designs before any was built. The triples are round trips of 20, 100 and 250 ms.

| | One server | A: the owner's newest bodies | B: the client names them | C: a referee's impulses | **D: both A and B** |
| --- | --- | --- | --- | --- | --- |
| A crowd's corrections a second | 3.4, 3.6, 8.9 | 2.5, 5.7, 5.6 | 0 | 4.1, 13, 13 | 0.1, 0.6, 1.7 |
| Its overlap at p99, cm | 4 | 22, 22, 21 | 26, 45, 71 | 15, 17, 15 | 23, 26, 36 |
| A bystander's corrections | 0, 11, 920 | 5, 120, 819 | 0 | 0 | 0 |
| Cheats through a wall, of 300 | 0 | 0 | 278 | 300 | 0 |

D was built. The bodies that the client has seen block at full width, and the owner's newest block at a core.

## Where each part lives

The model kept the name of an offer, what a player had seen, and the marks in the protocol. That would have touched three forms of Input, the log's batches, the followers' backlog and the replies' marks, all on the path of every input.

| Part | Options | Chosen |
| --- | --- | --- |
| The name | A byte in each form of Input and in the log's batch; a log entry whenever it changes; a field of the game's input | **A field of the input.** Packets, batches, deferred steps and the checker's payloads carry it with no change. The price is a byte that the game must declare |
| What was seen | In the session, with an entry for each change; a field of the state | **A field of the state,** like the surroundings. It never falls, across a takeover too, with no code for that |
| The mark | A third kind of `Mark`; a count in the state | **A count in the state.** A `Mark` needs long headers and a logged confirmation, and a crowd would have had them most of the time. A replay also reproduces the count |
| The offers | In the state; in the log | **In the log.** In the state, each would have logged a whole state, and eight bodies would have taken a third of the largest one |
| The way to the client | In replies; in a Notice of their own | **A Notice.** No form of State changes, and a reply need not wait for an offer or grow by one. It costs 20 datagrams a second beside 100 |

So a step is one pure function of the state, the input and the list of offers: `Offers::step`. The leader, a replay, the client and the checker all call it. For a game without contact it is `Game::step`, by a branch that the compiler removes.

An offer's identity is its date, so nothing counts offers across a takeover. The date is the player's next step, plus its credit beyond the head start. It needs no wall clock, and a cheat who holds inputs back gains no older bodies.

**Forcing.** The model restarted the 400 ms at a takeover, which a replay would have had to know. Each offer instead names the one that it forces, and a gap between two offers counts as 100 ms at most. A failover then forces little, and no replay needs to know of it.

**Dropping.** A first plan let each replica drop expired offers by itself. A follower with deferred steps and a leader whose time was put back could then have held different lists. Now offers change only by entries, and a drop follows a logged state.
The leader logs the state once 16 offers are spent, so a replica holds about a second of them.

**Not built: coding an offer against the last.** Each body is coded against the player's own, which takes about 22 bytes with random IDs. By that count a full offer at 20 Hz is about 4.3 kB/s to each follower. The model's coding against the last offer took 3.9.

## The slide

It is in integers. Two things let a player through a body, and a test has both:

- Rounding a projection to the nearest millimetre lets a player creep in by half a millimetre a step. It is rounded outwards.
- If a game clips a move to its walls after the slide, a doorpost steers the player into the guard beside it. So the walls are an argument of the slide, which shortens whatever move they leave.

The game never reads the owner's newer offer. Only the slide does, so the slide knows whether that changed the move, and a mark needs no second step.

## The client after a mark

If the client always predicted by the named offer, one unseen body would correct it at every state for a round trip. The model replayed whenever an offer came, which can correct a client for a step that the owner never marks.
The client therefore goes by its newest offer only for the steps that were unconfirmed when a state showed a mark. Those steps may be corrected again, and C1 says so.

## What the simulator found

`sim --contact` plays a small game in every story. Its first runs found two faults in the engine and several in the new checker.

- **A correction with no mark.** A leader drops a resting player's offers. A client that outlived a restart still held one that was valid, and named it. The step now marks a name whose offer the owner lacks.
- **A login opened a wall.** This was seen while mending the first. A player who rests beside a guard has no valid offer at its next login, and its head start is 15 ticks. At 5 mm a tick squared, that and the wait for an offer carry it past the guard's centre.
  A player who left in company now gets an offer with a shut fence. New players and loners get none. An honest player on a short link who moves at once may be corrected by a few centimetres.

## What the checker can know

A step that is not marked depends only on the named offer, which the client has. So the checker first replays by that. Once the next offer shows which was the latest, it makes the step again with all that the owner knew. That second look is what finds a leader which leaves bodies out.

A marked step needs the owner's latest offer, which may be lost. The owner sends that one twice, and the checker tries again as late offers come. Leaders in the simulator also tell it.

The wrong guess was that this would be enough on real processes. With the leaders' help switched off, 22 of 31 runs at the wall failed as undecided. Nearly all were read-backs: after a goodbye, a second of fillers goes by offers that no client is sent.
No record can have those, short of an API that lists old offers. They were excused as `offers_unsent`, until [servers wrote them down](marked-steps.md).

## Figures

These are from the simulator's own game, with 1% loss. [Offers](offers.md) has the figures of real processes.

| What | Result | How |
| --- | --- | --- |
| Honest players through three guards | 0 in 3,027 charges, half of the runs with kills | `sim --contact wall --seeds 0..200`, at round trips of 20, 100 and 250 ms. A charge is counted for each 2 s that a charger plays |
| Cheats through them | 3 in 1,015 with no fault, and 11 more in runs with one | The same runs. They name no offer, an old one or a random one, and hold back inputs or run fast. The three had [just spawned](../bugs/first-steps-unfenced.md). The eleven were not traced |
| A crowd of 200 through a door of 2.4 m | An overlap of 309 mm at p99, and 0.18 corrections a second | `sim --contact gate --seeds 0..4`, at 100 ms. The aim was 300 mm, for a door of 3 m. The corrections are over all 31 s, and not only the time in the crush |
| A game without contact | 5,624 instructions an input at the servers before, and 5,632 after | The bench of `cargo xtask cost`, at `3ded79c1` and its parent. Counts of one build differ by up to 1% |

Seven planted bugs, named `contact-*`, each break their promise within the first five seeds. Without the fence at a login, a cheat passed the guards in the fifth.

The fuzz target `bodies` reads any bytes as offers, steps among them, and requires that an unmarked step is the predicted one. It has had only the random inputs of its test, and no run of libFuzzer.
