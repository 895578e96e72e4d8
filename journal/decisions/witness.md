# A second checker

**The problem.** The lab and the simulator share one checker and one crowd. A misreading of a promise in either would pass everywhere.
So the promises were checked again from the documents, without reading the server or that checker.

**What to record.** The lab's `--record` takes about 3 KB an input, which rules it out near capacity.

| Option | |
| --- | --- |
| Judge a lab record | Kept, as `check DIR`, for small runs. But the lab has already undone the deltas, and chose what to write. |
| Judge every session as it plays | That is the lab again, and leaves nothing to look at after a failure. |
| A few hundred clients of its own, beside the lab's load | Chosen. A reply is kept as it came, delta and all: a 19 s run of 220 sessions made a file of 138 MB. |

It is a sample, but the servers cannot tell its sessions from the rest, and 220 random IDs land in about three quarters of 160 shards.

**Rival inputs.** A reply does not say which of two payloads was applied. The judge follows every history that the sent inputs allow, and prunes at each state.
A crashed client and its successor can disagree on 200 ticks, which would be 2^200 histories; but a login ends the one before, so a history may pass to a later client and never
back. Past 4,096 histories a state is counted as undecided. Most runs have none; the crashes of everything had up to 8.

**Two false alarms, both the witness's own.** Each was traced in the kept record before the witness was changed.

1. After an accepted loss, three sessions "did not follow". Two commands had waited out the stall and both went in before one step. I had assumed one command a tick, which no
   document says. The judge now replays the list, and requires every reply to give the same list.
2. A command was "applied again" 12 s later. The backend had drawn the same teleport twice, under two keys: there are only a million, and that run drew 30 for each of 20 players.
   It now sends no player two alike.

**What it found.** No wrong state. T1 was missed twice with saved meaning disk, and on starved cores logins were refused, so that some sessions were not read back.
At first the record kept no refusals, and that looked like a lost session; now it does. The figures are in [the promises](../../reports/witness.md). Reading the history of the tests afterwards found three things:

- A worker with fewer than five players never learns that they cannot reach it. The simulator had been changed to wait for five; with 12 sessions on four servers the lab shows
  a pause of 8.2 s, the whole cut. It is now listed as not promised.
- The lab waived T3 and T4 for a crash if another came up to 10 s *later*. Now only if it comes within 3 s.
- T5 took off the wait after any lost packet, even while the cluster was ignoring those that got through. Now only while it owes no answer.

**Wrong guess.** I expected schedules that strike in the middle of a takeover to find something. On one machine a takeover lasts only tens of milliseconds after the 250 ms of suspicion,
so their moments are drawn from the seed, and each run tries only one. The simulator is the better tool for that; the witness shows that the real processes agree with it.

## A review of changes to the tests

Someone who wrote neither the system nor these changes read them at `0eb512f`, and asked of each whether it is as strict as the promise demands. Nothing was run for this.

| Change | As strict? | Why |
| --- | --- | --- |
| `1ce5c4c`, the crowd's verdicts | Yes, and stricter than before | Both halves only take excuses away. A crash is now judged unless another comes within 10 s before it or 3 s after. A lost request excuses a login only while no earlier one awaits an answer. |
| `8cde52b`, the base of a late delta | Yes | The protocol lets a delta be laid on any state in its range, and a client can hold only one that it saw. If the delta's own base was seen, nothing changes. |
| `6b8dadb`, a cheat's commands | For honest clients. **Not for cheats** | While one of a cheat's commands is in doubt, "it never showed" is waived for *all* of them, even those whose tick is known. One that is never answered and never shows keeps the doubt for good. A command that shows twice, or that nobody sent, is still caught. The witness does not fill the gap: it commands only honest players. Waiving only the command in doubt would be enough. |
| `bcd8ca3`, which mends that | Nearly | Read later. A command that was answered before its tick showed must show again, whatever else is in doubt. A cheat's command whose answer comes after that state is still excused, whether or not another could hide it. |
| `fce6a05`, one disk in memory | Yes | Each op means what it did. A loss of power still keeps none, some or all of the unsynced ops, in order, and reads still see unsynced writes. |
| *Within* waits for a graceful stop | Yes | The wait is 2 s at most, and 300 ms more, where the promise allows 10 s between faults. Pauses during the stop are still judged. *Beyond* does not wait, so a crash in a stop is still judged for safety. |
| `0fc6948`, players cut off | Yes, and stricter than before | The system was mended, and the seeds went from six players on one shard to one to six on up to four. They still have only steady players, who get 1.2 s to join, and cut all of them off at once. The rest is listed as not promised. |
| `fc2f4b5` and `d24912d`, no seats | Yes, together | The first waived every timing, the 2 s included. The second took that back, and the trial fails in the open. |
| `fc2f4b5`, `kill-relay` with 4 relays | **The same limits, but a lighter trial** | A surviving relay carries 1,000 players, where it had 3,000. The reason is sound: under half were on time before the kill, and T1 is not promised beyond capacity. But it does not turn the two failures into a pass, and at that commit it had not been run. |
| The witness: several commands at one tick | Yes | The old rule was promised nowhere. Each command must still have been sent, show once, and at the tick that the backend was told. Replies must also agree on the list. |
| The witness: no two commands alike | Yes, for C1 | Repeats under one key are still sent. It now never tries equal bytes under two keys, so it would miss a server that took those for a repeat. |

The waiver for a cheat's commands has since been narrowed to the command in doubt.

The last two, and the wait for a stop, were made before their code was first committed, so they were read as they stand and not as differences.

## A review of the work on speed

Someone who wrote none of it read every change to code from `0eb512f` to `24fa756`, and also the AF_XDP path, the gateway and the HTTP routes that need no token.

| Found | Shown by | Now |
| --- | --- | --- |
| **Shedding starved a player whose address had changed.** A path proof is sent once, straight after the even Input that earned the challenge, so it was odd every time. | A scripted client at 100, 33 or 17 frames a second got no state in the 3.5 s that it was watched. | A proof or a goodbye takes an even number, and [the protocol](../../docs/protocol/protocol.md#inputs) says so. The worst wait over 14 frame rates and 12 delays is 0.83 s. |
| **The last fit server could find nobody to take its players.** Earlier exiles sat still for as long as it waited for them, or counted on its sibling worker. | `sim --story within --faults cut-from-players --seconds 16 --servers 3`, and 4: each sweep stopped at 20 failures of T3, with pauses up to 4.1 s. | Of seeds 0..1500, none fails with four servers, and one with three (below). |
| **A stranger could keep a worker from its players** with `/metrics` or `/healthz`: a pass answered every request that had queued. | 1,000 askers queued 2,000 questions in 53 ms. | Askers share an answer, and a worker is asked each question once in 10 ms at most. |
| The checker excused any command of a cheat's that was answered late. | A doctored session passed. | It is excused only at ticks where a replay with it gives the same state. Seeds 0..5000 are clean. |

**Mended afterwards.** In that sweep, seed 748 with three servers paused a player for 2.6 s. Its owner was cut off 1.1 s after another's exile, when the player's complaints had hardly
stopped, and took them all for trouble at the player's end. A lull of 250 ms now ends such trouble, where it took 600. Players who want to turn servers out could always wait out either.
Seeds 0..6000 pass with three servers and with four.
With five servers, seed 589 cannot read its only player back: a worker with no players is cut off for good, which is not promised.

Nothing was found in the follower's backlog, the footprint, the client's digests or the skipping of idle shards. The simulator never sheds; made to shed always, it broke no safety
promise in seeds 0..8000, and its one late seed led to the second row. The gateway and AF_XDP were only read. They parse soundly; what they do not defend is now in [SECURITY.md](../../SECURITY.md#not-defended).

| Change to the generator | As strict? | Why |
| --- | --- | --- |
| Replies wait for their player's turn | Yes | Each keeps its time of arrival, and is judged before anything else happens to its player. With the waiting switched off, seeds 0..1000 print the same totals. |
| Frames over 30 ms late leave in one packet | **The same verdicts, but a lighter load while the generator is that late** | No input is skipped, and each is timed from when it was due, so every healthy one that shares a packet is already late. A run that keeps T1 has under 1% of those, so capacity cannot be flattered by more. But a run that judges only safety and the 2 s, on starved cores, now sends fewer packets than before: it is not evidence of one datagram per input. |

## Two reviews of the work on slow servers

Two more readers, who wrote none of it, read every change to code from `ddcb924` to `a5471da`. Neither found a way to lose data or give a wrong state. [Their eight findings](limping.md#what-a-review-found)
about time and logins were mended in `eece68c` and `a68d523`; the last of those commits was checked by the second reader's tests, and by the witness, but not read again.

| Change to a test | As strict? | Why |
| --- | --- | --- |
| A lasting crowding refuses a login: now only if every server is crowded | Yes | The timings are the same. The old test demanded a refusal while the fleet had room, against T5. Two tests now pin both sides. |
| The lab tells the generators of a relay's kill before the process has ended | Yes | The signal still comes first. The same players are excused for the same 3 s, which now end about 0.1 s sooner. |
