# The node's structure, and our names

## The problem

A review of `087c4b6` found that seven of the node's modules formed one cycle, about 5,700 of its 7,400 lines. `Context` had 22 public
fields and held the admission, balance and follower policies. `Serving` had 59 methods in eight files, and mixed answering players
with replication. `Shard` was follower, candidate and leader at once. Several queries changed state, and nothing was asserted.
The limits on the length of a file had been met by spreading `impl` blocks, so the files were small and the types were not.

## What was chosen

[ARCHITECTURE.md](../../ARCHITECTURE.md#inside-the-node) has the layers. The choices that were not obvious:

- **Serving is modules of functions over one borrowed `Serving`.** A type for each concern would have held the same nine borrows each.
  Functions make the helpers private, and make a file's imports say what it depends on, which is what the test reads.
- **Serving sees one `CommitPoint`** and nothing else of replication.
- **Placement returns moves** and a new copyset, and the worker applies them. Picking a follower in a takeover still counts it at
  once, because the next pick in the same pass must see it.
- **A promise read from the disk is as old as the process's clock,** as it always was. The old `Time(0)` hid that, and it is now written down.
- **`node.saved` keeps its name,** because it defines the promises' word. So do the lab's `--seats`, `heir:ID` and `same_owner`.
- The health rules were only moved out of the cycle, and keep their words.

## How we know that nothing changed

The simulator hashes every datagram and its time. The sum of those hashes over seeds 0 to 999 is `9eec5269ea11c34f` before and after, and
every total is the same (`surefoot-lab sim --seeds 0..1000`).

The first attempt differed, though it read as equivalent and every seed passed. `Time(0)` had looked like "never", but half of the simulator's
clocks start at zero, and there it also meant "when the clock started". The fingerprints matched once four of its uses were given back their
exact meaning: a timer that fires at zero, a link's first heartbeat, a link that was never watched, and a promise read from the disk.
We guessed the heartbeat first, and that alone was not it.

## The old words

The other pages of this journal, and the reports, keep the words and paths of their day.

| Then | Now |
| --- | --- |
| a shard's owner; claimant; crew; heir | leader; candidate; replica set; preferred successor |
| copy; roster; unstepped inputs, settle | replica; session table; deferred inputs, apply them |
| saved (in the node's code) | durable on one replica; committed on two |
| word; greet, stand; canvass, agree | message; log probe and its reply; pre-vote and its grant |
| evidence; testimony | fence reply; recovery quorum |
| stream; intake; common | progress; log receiver; low-water mark |
| resign, release; offer | may drop replica, drop replica; transfer leadership |
| wishes; circle; shun | target placement; copyset; back off |
| held; stirred; doubt | pending replies; dirty set; path validation |
| reception; ration; rebuff | handshake gate; rate limiter; stateless reject |
| door; bearings; station; ticket | endpoint; cluster info; relay I/O; connection ID |
| vault; park | cold store; evict |
| seat | session limit; a leader's local session; a gateway's connection slot; the load generator's virtual user |
| errand | pending operation; forwarded request; admin call |
| dice; weather; agenda; doctor; nap; foresee | RNG; link profile; event queue or timetable; mutation; sleep; prefetch |

For operators: `node.seats_per_worker` is `node.max_sessions_per_worker`. The metrics `seats` and `owned_shards` are `session_limit` and
`led_shards`. The causes `not_owner`, `unsaved` and `rebuffed` are `not_leader`, `uncommitted` and `login_rejected`. In the status, a shard
has a `leader` and a load has a `session_limit`. A worker's `vault.redb` is `cold_store.redb`.
