# Prediction and reconciliation

A player must see a key take effect at once, yet only the server may say where the player is, and its word is a round trip old.
Showing that word as it arrives would drag the player back by a round trip, a hundred times a second.

## What others do

| Source | What it does | What we took |
| --- | --- | --- |
| Quake III, [`cg_predict.c`](https://github.com/id-Software/Quake-III-Arena/blob/master/code/cgame/cg_predict.c) | Each frame, starts from the newest snapshot and runs every later command through the server's own movement code. The error decays on screen, except after a teleport. It freezes when its ring of commands runs out | Nearly all of it |
| Gambetta, *Fast-Paced Multiplayer* (read in [summary](https://www.cruxible.dev/learn/sd28-server-reconciliation)) | Inputs are numbered, and each state names the last one in it | An input's number *is* its tick |
| Fiedler, *Deterministic Lockstep* (read in [summary](https://hugo3m.github.io/wiki/netcode/networked_physics/deterministic_lockstep)) | Every packet repeats all inputs that are not acknowledged | The same. A lost packet costs 10 ms, and no round trip |
| Source, `sv_maxusrcmdprocessticks` in the SDK | Bounds how many ticks of commands a client may run in a burst: 24 | Credit |
| Overwatch, Ford's GDC 2017 talk (read in [summary](https://edgegap.com/blog/game-backend-deep-dive-overwatch-2016-netcode-architecture-rollback)) | The server steps on its own clock from a buffer of inputs, and tells a starving client to run faster | The feedback, but not the buffer |
| GGRS, after GGPO: [`SyncTestSession`](https://docs.rs/ggrs/latest/ggrs/struct.SyncTestSession.html) | Rolls back every frame and compares checksums | `assert_deterministic`, for any game |

## What `crates/client` does

It keeps the confirmed state, the inputs since, and the prediction. When a newer state arrives it drops the inputs that the state
covers and replays the rest on top. So the prediction's tick never falls: a correction changes *where* the player is, never *when*.

**Exact, with no tolerance.** Quake ignores an error under a tenth of a unit. Our steps are in integers, and players do not
collide, so with no filler and no command the replay gives the same bytes. Any other correction is a bug, and the checker
treats it as one (S9).

**It replays only when it was wrong.** At first it replayed at every reply, since keeping each predicted state would take up to 200 of 1,200 bytes.
That [fed overload](speed.md#1-overload-fed-itself). Now it keeps a 64-bit digest of each, and replays only if the server's state has another.
A digest is a sum over blocks, so a step or a delta costs only the blocks that it touches. If the reply answers the newest input, the states themselves are compared,
and [nothing is hashed](generator-cost.md#the-generator-itself).
Later the digests gave way to [an exact comparison](one-step-client.md).

**Only the drawing is smoothed.** The error halves every 60 ms, and over 8 m it is a cut. Smoothing the state itself would make the next
prediction wrong. Both numbers are guesses that no player has judged.

**The server steps when an input arrives.** A buffer like Overwatch's adds its depth to every reply, and we have 20 ms in all. It is
needed when players must step together, and ours need not. Credit keeps what the buffer also gave: nobody runs fast, and
nobody hangs in the air.

**The clock is steered by spare credit.** Jitter only ever makes a client look late, so it steers by the lowest of 16 samples, and not the mean.
Within 7 ticks of the target it does nothing; beyond, it trims by 2%. A client that has fallen far behind makes the missing inputs at once:
at 2%, winning back 350 ms would take 17 s, all of it on the edge of fillers.

**It predicts for 2 s, then waits.** That is as long as a failover may take, and less than the 2.4 s that the new owner banks, so every
waiting input can still be applied.

## What the tests showed

`cargo test -p surefoot-client` plays against a model of an owner. A clock that is off by 1.5% either way plays two minutes with no filler
and no input short of credit. With one packet in five lost each way, and through 2.2 s with no owner, there is no correction. A client
that fillers have overtaken gets ahead again, at round trips of 1 to 150 ms.

Reading the client against the protocol found three faults. Tests confirmed the first two.
- A replay of the newest state passed for a sign of life, so whoever could replay one packet could keep a client from looking
  for the new owner. A state that brings no new tick now counts only if its packet number is the highest yet.
- After `leave`, the client did not say that its goodbye was due, so a loop that sleeps until the next deadline sent it up to 40 ms late.
- After an outage, every packet of inputs could be 1,472 bytes until one got through, which is too large for IPv6 or a VPN. They now stop at 1,232.
