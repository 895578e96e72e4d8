# `blind-pair`: with one follower, a crash beside a server without etcd stopped a shard for good

Mended. With `node.followers = 1`, a shard needed both of its replicas to have the coordinator, or it did not survive the crash of the other.

## How it showed

The simulator's new `--then-crash` lets one fault last, and crashes another server 10 s later. In 7 seeds of 600, the lasting fault was a lost or lagging coordinator, and a shard stopped for as long as that lasted.

## Cause

- **The leader lacks the coordinator.** It could not have a new follower named, and offered the shard only to named ones. Its only one was dead. With two followers, it kept offering to the first, even if that one was unfit and declined.
- **The follower's watch lags.** It claimed, and never heard that its claim was granted. Only the old leader or a second follower could have helped.

## Fix

A leader whose change does not land offers the shard to any fit follower that has caught up, named or not, and after 0.6 s if no named one is left. The successor fences it as in any handover.
The worker that [stands in](followers-cut-then-crash.md) for a replica set tells a sole follower of its claim, as a living leader would.

The deposed leader then kept sending its players to itself, by its old map, for up to 4 s. A worker that follows a leader whom its map lacks now names that leader in its route.

## Tests

The node's `lasting_faults::a_leader_without_the_coordinator_outlives_its_only_follower` and `an_only_follower_without_the_coordinator_outlives_its_leader`, and the simulator's `a_crash_ten_seconds_after_any_lasting_fault_is_a_single_crash`.

## Cost

If a shard's last follower dies while the coordinator is slow, the shard may also change leaders.

## The attack

A reader who wrote none of it read the fix, and found nothing. The route that a follower makes up has no version that a later leader's could have, and its answers to strangers keep their old limit. No new case was run.
