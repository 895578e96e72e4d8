# A check of replaced fault tests, and of the jump out of a call

Someone who had written none of these changes compared each replaced test with the one before it.

## The overload controller

| Change | Verdict |
| --- | --- |
| Three tests of logins under pressure became two | Stricter: more cases, and 2 s for an answer in place of 20 s |
| Returning from a rest, flapping, backing off, and fillers behind an endless queue | As strict or stricter |
| A slow leader stays if the others are 92% busy, where it was 90% | **Weaker, and still so.** At 90% the test fails: the leader hands over. The likely cause is that the others' average stays just under the 90% that ends calm, and that with no sessions they claim their initial capacity. The cure belongs in ejection, not in the test |
| A slow network grows to 400 ms, where it was a step of 100 ms | Stricter on failovers, but it no longer tried a small delay. Both are now tested |
| Fillers resume within 130 passes of a queue's end, where it was 6 | Looser by design, which now holds fillers for 1 s. We took the rest for slack, and 106 failed: the controller remembers the delay for up to two intervals more |
| Every input is applied within a tick while shedding | Still so for a worker that is a tick behind. Under a standing queue it is four ticks: a looser limit, which is the new design, and within T6 |
| A crowded leader's newcomer is in by 0.5 s, and the endless hold on fillers presses all servers | As strict |
| The simulator's `limp` and `rush` | They had also made a worker 90% busy, and had lost that. It is back while the backlog lasts. Lateness is now measured, where it was declared |
| The suites' `--seats` are a sixth of capacity, where they were a fifth | The same room in all, since a worker no longer keeps back a sixth of its seats |
| T5 went by the limits that servers report | **Weaker.** Those had been settings, and had become the servers' own estimates, so a server could excuse any refusal. The harness now goes by `--seats`. Without them, a refusal counts only in a scenario that offers twice its sessions |

## Clocks

The four tests are stricter about tokens of a wrong date, but had dropped two demands. A token from a right clock must work while the leader's clock is
wrong, and a follower whose clock is behind must pass a login on. Both are tested again.

## Restores

| Change | Verdict |
| --- | --- |
| The simulator's restores accept no loss | Right, since the product's do not. But they had been its way to accept a loss for live leaders, which can still happen when a shard recovers at that moment. The fault `needless-loss` does so again |
| The checker tries receipts from the time of a restore | As strict. Such receipts were thrown away before. A hint must be a command that was issued, and the state must still replay exactly |
| An imported offline player is at the era's second tick | As strict: still one exact tick, and the one that S4 needs |

## The jump out of a call

`crates/net/src/sys/watched.rs` is not sound by Rust's rules, and cannot be made so: it drops frames without their destructors. We read it for what can go wrong in practice.
The jump point is never stale, a call's number is never used again, and the signal mask is restored. One race is narrowed: an interrupt that was already on its way could take
a held thread out of `exit`. Four hazards remain, and the file now lists them. The worst is a game that allocates in a server with another allocator than the system's, so the `Game` trait warns of it.
