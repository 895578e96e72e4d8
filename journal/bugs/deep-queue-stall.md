# `deep-queue-stall`: play stops for a second or two before time is slowed

Open. It costs service, and no run had a wrong state. It is beyond T6, which ends at 75% of what the servers need.

## How it shows

Of 20 fresh seeds of `--story overload`, three broke T8, each in its own way. Eight seeds of each of those cases then gave this, at `4770cb15`:

| Options | Seeds that failed | How |
| --- | --- | --- |
| `--short-of queue-out --onset cut --times 4` | 4 of 8 | One second had 0.08 to 0.78 of capacity, where 0.8 is asked |
| `--short-of policer-in --onset cut --times 3` | 4 of 8 | 240 to 393 steps were fillers, where 100 are allowed |
| `--short-of queue --onset crowd --times 3` | 1 of 8 | Under 99% were on time 5 s after the end |

The tests had only cuts to a fifth or less, and crowds of six times, which pass. We had taken the deepest shortage for the hardest.

## Cause

Only the first row is traced, in seed 2. Fewer and larger packets bring the need to just above what the link carries, so every input is applied while the queue grows: from 240 ms to its limit of 600 ms, in four seconds.
Shedding waits until the mean player is 0.7 s behind, and nobody falls behind until the queue overflows. Then the log is dropped with the rest, and nothing is saved for 1.5 s while the queue drains.

The other two rows are probably the same middle ground, in which slowing down is nearly enough.

## A cure to try

A queue that still grows at the top level shows that slowing down is not enough, whatever is served. A path that has merely grown longer does not go on growing. So shedding could begin on that growth.
It must not slow time in the shortages that T6 covers, where a queue also grows for a moment. This has not been built.

## Tests

`a_queue_that_fills_slowly_does_not_stop_play` and `a_policer_at_a_third_of_the_need_brings_no_fillers`, in `testing/sim/tests/overload.rs`, are expected to fail. The third row is too rare for a cheap test.
