# `one-player-ejects-servers`: one player within its allowance had three servers of four ejected

Mended. Time in which a worker ran is no stall, and a burst of its own work is not held against its machine.

A tester, a model, found it with real processes. One player had a step of 30 ms twice a second. Its server was ejected within 2 s, and so was each next one that got its shard. That breaks S12.

## Cause

Any gap of over 15 ms between passes counted as a stall, even one that was spent on a player's step. The same gap also showed as a queue, as a late link and as a late path to each relay.

## Fix

`node/src/worker/blame.rs` now has the one rule: a machine is blamed only for lateness that would not follow its shards.

- A stall is the part of a gap in which the thread did not run.
- Over 10 ms of work with no break, and no stop to explain it, is a burst. For 500 ms afterwards, load counts only on a worker that is 85% busy. Relays do not time the queries that waited for it.
- If it was a single pass, links and relays do not count meanwhile. The worker gossips that, and its peers do not judge their links by it. Otherwise two players on two servers of three could have the third ejected.

| Not chosen | Why |
| --- | --- |
| Subtract the time of the game's metered calls | Calls are timed only for a second after a long one, so a step every 1.1 s escapes. Cheap steps that are saved up are never timed |
| Mend only the stall | The queue alone halves the worker's players, again and again |
| Excuse links and paths after any burst (tried) | A link that has held packets up brings a burst too. The simulator then kept players on a jittery server, and a noisy fleet had a storm of moves |
| Remember which shard came with the lateness | That is one more state that a cheat can steer |

## Tests

`a_costly_step_is_not_the_machines_fault_and_a_stop_as_long_is` and `costly_steps_on_all_of_its_peers_are_not_the_fault_of_a_workers_link`.

The tester's script was right on four cores of its own. Beside two more clusters on those cores nobody was ejected, but workers were limited three times and five shards moved.
Probably the step then lost its core for over a tick, which makes all of its lateness the machine's. That was not traced.

## Cost

A hypervisor's pause that is charged to the running thread looks like a burst. Such a machine shows only by the pauses that meet its worker asleep, or once it is 85% busy.
A player with steps of over 10 ms hides a bad link or path of its server while it goes on. A step that sleeps still counts as a stall.
