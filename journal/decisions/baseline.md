# The baseline

The baseline is commit `6e8d0f4`: the first for which the main job held at full size, through a
crash, with each coordinator. All later gains are measured against it. Skyreach's rules were frozen
before it, by a hash in their tests.

One run of each, on an otherwise idle 32-core AMD EPYC VM, direct over loopback sockets. The trials are
`surefoot-lab trial SCENARIO --sessions 4000 --servers 4 --workers 2`.

| Scenario | Violations | On time | p99 / p99.9 / max, ms | Worst pause | Disturbed of victims | Dropped | Corrections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady`, 60 s | 0 | 99.995% | 4.7 / 5.6 / 46 | | | 0 | 0 |
| `kill`, lengthened to 60 s | 0 | 99.991% | 6.4 / 10.0 / 34 | 329 ms | 1,021 of 1,021 | 0 | 0 |
| the same, `--coordinator etcd` | 0 | 99.999% | 6.9 / 9.0 / 21 | 328 ms | 1,016 of 1,016 | 0 | 0 |
| `forget-at-kill` | 0 | 100.000% | 7.0 / 9.1 / 17 | 294 ms | 407 of 620 | 437, all of silent clients | only theirs |
| `teleport`, with a kill | 0 | 99.988% | 6.1 / 12.4 / 45 | 321 ms | 1,026 of 1,026 | 0 | 3,978, one a command |

`surefoot-lab capacity --servers 8 --workers 1 --floor`, in one run on that machine:

| | Sessions a core |
| --- | --- |
| `capacity` | **750** |
| `floor`, the bare echo | **1,437** |

## What went wrong on the way

The commit before, `9b55c38`, was tried on a Xeon VM that was also compiling.

- `forget-at-kill` dropped 309 inputs, and that was a real bug. A client that rejoined a session which
  was being filled raced the next sweep of fillers, and lost about one time in ten. The owner now spends
  the overdue credit at the login.
- `steady` failed twice and `kill` once, at 92%, 93% and 21% on time, with 4% to 60% of the inputs
  leaving the generator late. We first put that down to the busy machine alone. It was the trigger, but
  the trouble then fed itself: a client that is behind replayed all its inputs at every reply, and sent
  all of them in every packet. [speed.md](speed.md) has the cure.
