# Timing the players fairly

The promises say that emulated path delay is subtracted and that the harness decides who is healthy. Done loosely, either one can make
any server pass. Done too strictly, a run fails for what its own emulated network did. [Scenarios](../../docs/test/verdicts.md) has the rules; this is why.

**What to subtract.** Taking off the link's nominal round trip leaves jitter and loss in, so a 5% loss would fail T1 by itself. Taking off a
generous bound hides a slow server. So each input gets its own figure. Its clock starts when the first datagram that holds it comes out of the
link, plus however late the generator was, and stops when a state that settles it reaches the real socket, even if the link then loses that state.
That costs a second decryption, on emulated links only. With real workers in memory, p99 is 2.0 ms on a clean link, and 2.5 ms at 100 ms with
jitter and 5% loss. Add 11 ms each way behind the link's back, and under 1% are on time. A redirect still costs its round trip: while shards were evening out,
the worst input at 100 ms took 106 ms. We left that in, since the cluster caused it.

**Logins were judged without that at first, which was wrong.** `lossy` failed T5: one of 60 logins took over 2 s. A burst is counted in packets,
and a login sends one about every 150 ms, so a burst that costs play 140 ms costs a login 2 s, whatever the server does. T5 now takes off the wait to
resend what the link lost, as T1 does. `join_ms` takes nothing off. For 1,000 logins at 100 ms and 5% loss it is p99 1.5 s, worst 4.4 s, with bursts of 4 on average,
and 2.1 s and 7.2 s with bursts of 8. A client that retried sooner would shorten these, and make storms heavier.

**A late generator makes the same inputs.** The client gives up on time that it has missed, as a game should, and so a stalled generator would have
offered less load and looked better. Each frame therefore tells the client the time at which it was due. A frame in which the client can take no input,
with its buffer full or after fillers have passed it, counts as an input that is infinitely late.

**The read-back is a login**, not a request to the admin API. It is the path that a returning player takes, it proves that the state can be
played on and not only read, and it needs nothing more from the lab or the simulator.

**Each verdict has a test that spoils just its own thing** (`testing/load/tests/play/judging.rs`): one slow server under a good average, one session of
200 silent for 260 ms, every thirteenth reply lost, one login ignored. A review of the rules showed that sessions which never came back after an *orderly* stop of
every server would have passed as "stalled". They now count as lost.

## What a player costs the generator

The time inside `advance` and `handle_datagram`, for each input, with no sockets: the rig of the tests with a stopwatch added, a release build, one core.
The machine was busy with other work (load average about 70 on 32 cores), and the four servers ran on the same thread and shared its cache, so these are upper figures.

| Players | Send + receive, µs, three runs | With the states' cache lines read ahead, two runs |
| --- | --- | --- |
| 3,000 | 2.3, 2.6, 3.9 | 2.5, 5.5 |
| 10,000 | 4.0, 4.2, 4.8 | 4.1, 5.2 |

We had hoped for 10,000 players a thread, which allows 1 µs. It is not near: the prediction and the checker each step the game (0.19 µs a step when
timed alone), and each player keeps three states of 1,200 bytes, so the cost grows with the crowd. We guessed that misses on those states came one at a time,
but reading them ahead gained nothing, and it was taken out. A bundled trial with 3,000 players a thread fell behind and did not recover, since a late
client's packets and replays grow with its backlog. Plan on 2,000 a thread at most, and watch `generator_late_share`.
