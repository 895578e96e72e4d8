# Generators that catch up, and cost less

**The problem.** On [the last fleets](fleet-with-spares.md), one thread's 3,300 players twice had almost no input applied, for 10 and 43 s. Generators also took more CPU than the servers.

**The collapse is reproduced and mended. The aim of half the CPU is not met:** a rehearsal takes off 15% on the fleet's kind of processor.

## The collapse

We stopped a trial's generator for 1.5 s with SIGSTOP. At about 70% load, it then had nearly no input applied for five seconds more. The servers and the client library did as they should.

After half a second, fillers come. Each lean player then becomes a real one, and hears of fillers every few ticks. In the profile, 53% of the time was the game's step.

1. A filler costs the client and the checker about five steps together, where a lean player's input costs one.
2. A client that has made inputs rolls all of them back for each such state. So twice the lateness made four times the work. That was 55% of all steps, even after the first two changes below.
3. A player's seventh waiting reply was read at once. So the thread spent its time on receiving, and its turns came later still.
4. Every player got an equal share of too little. Each round took longer than the grace, all its inputs were too late, and nobody got the eight ordinary replies that make a player lean again.

One game's client does not feel any of this, so we left the library alone.

| Change | What it does |
| --- | --- |
| Piles | An overdue player's datagrams wait for its turn, however many they are, with their times of arrival |
| Stragglers | A player whose turn is 450 ms late waits for the others. One rejoins in each advance in which they are under 30 ms late, and one every 100 ms regardless |
| Skimming | A filler's state that a later one has replaced goes to the checker and the meter, and not to the client |

No input is excused, and every state is checked. But a generator that is behind now counts one correction where it counted several.

These are the inputs dropped after that stop, by one thread with `--bundled --lean 0.9`, on four busy cores of a Xeon that it shared with three servers. The stop itself costs 1.5 s of inputs.

| | Players | Dropped, millions | Corrections |
| --- | --- | --- | --- |
| `c917e6fb` | 4,000 | 2.29 | 48,243 |
| Piles, and four stragglers in each advance | 4,000 | 1.06 | 21,613 |
| `c917e6fb`, twice | 4,400 | 2.39, 2.79 | 84,962, 50,222 |
| All three (`9ac90fd7`), in turn with those | 4,400 | 1.28, 1.32 | 4,429, 4,431 |

With all three, half of the players were back 1 to 2 s after the stop, against 4 to 5 s. The last were no sooner: both builds dropped some inputs for 5 to 7 s. We did not try a thread that has only part of a core for a while.

`testing/load/tests/play/catching_up.rs` has the same stop on a made-up clock, with 200 players at 80% load. A step takes one unit of time and a datagram two, as in the profile. Without the changes, 96% of inputs or more are dropped until the run ends, 11 s later. With them, none is after 3.5 s.

**That test was harsher at first, and the mend does not pass it.** Only steps took time, as in a game with dear steps, at 70% load.

| Only steps take time | Players | Result |
| --- | --- | --- |
| No change | 100 | Nearly all dropped for 26 s, and then it recovered by itself, as on the fleet |
| Four stragglers in each advance, unless 256 others were due | 300 | No recovery in 9 s. A count of turns says nothing of their cost |
| One at a time, by the others' lateness | 100 | It relapsed, and had not recovered after 40 s |
| That, with skimming | 100 | It relapsed too. One straggler takes 150 ms of so small a generator, so three that log in again together make stragglers of all |
| The same | 600 | A steady recovery, with 7% still dropped after 25 s |

So a game with dear steps recovers slowly. The checker steps two or three times for each filler, and could step once.

## The cost

The profile is flat. On a Xeon, the game has 26% and the scripts 8%. A steady player's reply has 10%, its input 7% and the fetching ahead 6%. No line has over 1.1%.

**A rehearsal.** A bot's inputs depend only on its states, so a new player's whole script can be written before the run. Each 64 steps are used only if the player's state equals the one that they begin from, in every byte.
That moves work out of the timed play, and does not remove it. A step takes about 45 bytes, by the sizes of its parts. A filler or a command ends a player's rehearsal, so size a fleet to survive without it.

These are the generator's nanoseconds for an input during play, with logins and the read-back. Old and new ran in turn on an idle machine of AMD's family 25, with the crowd of `scenarios/fleet-destroy.toml` for 14 s and no fault:
`--sessions 13200 --servers 8 --generators 4 --bundled --bundle-bytes 16000 --bundle-wait-us 1000 --set gather_us=1000 --lean 0.9 --admit everyone`.

| | Three runs | Inputs sent over 2 ms late, % |
| --- | --- | --- |
| `c917e6fb` | 1,572, 1,572, 1,726 | 0, 0, 0.02 |
| `9ac90fd7` | 1,572, 1,632, 1,685 | 0.02, 0.01, 0.01 |
| With `--rehearse` | 1,273, 1,368, 1,336 | 0.13, 0, 0.02 |
| That, built for `x86-64-v3` | 1,352, 1,455, 1,341 | 0, 0.01, 0 |

On the busy Xeon, one pair of profiles had 29% fewer samples with a rehearsal. In the tests, rehearsed players send the same datagrams as real ones, and find the same planted wrong steps.

**The waits did not fall.** With a period of 1 ms, their medians were 0.49, 0.26 and 0.24 ms before and after. Only a shorter period, and so more datagrams, would take much off.
So that quicker passes make no more datagrams, a bundled thread's period is now at least half its round trip, up to 1 ms. While behind, it flushes once a millisecond, where it did every 0.4 ms. Neither was timed.

**Not built.** Opening compact replies four at a time could save about 3%, and nothing on family 25, which has no AVX-512. Players could share scripts, but a server that mixed two of them up would then go unseen. The relayed path is as it was.

## The period of 2 s

We found none in the generators' code. Each player books its counts in the first tick of each second, and the relay sweeps once a second. The lab asks for traces every 730 ms, and for the status every 250 ms.
