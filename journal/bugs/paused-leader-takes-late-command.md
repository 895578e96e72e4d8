# `paused-leader-takes-late-command`: a paused leader that nobody could depose takes an expired command

Open. No fix has been tried. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Wrong answer. Two faults:** one of three servers is down, and a hypervisor pauses another. etcd is well.
- **Promise.** "No server takes the request after that time".
- **Runs.** The command got 200 and was taken 6 s after its deadline: 3 of 3, both stores. With clocks that run on: 503. With the third server up, or etcd away or not vouched for: 503.
- **Cause.** `takes_in_time` (`server/src/hub/route.rs:208`) assumes that a paused leader is deposed whenever the coordinator is reachable. A lone follower claims nothing, so the shard is stalled and keeps its leader.
- **Elsewhere.** By reading: a release; a command's `expires`; any cluster of two servers, with the pause alone; followers that are cut from etcd.
- **Cure to try.** Confirm also while any shard that is asked lacks a full set of followers, or the cluster has under three servers up. Or have the lease's round, which the answer awaits anyway, come first.

## Test

[Its script](../../testing/reproductions/requests/paused-leader-takes-late-command.py), which is expected to fail.
