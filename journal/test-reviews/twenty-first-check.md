# A twenty-first check of the replaced tests

A reader who wrote none of them read these changes. None has loosened a limit. Two had left something uncovered, and those are marked.

| Change | Is it as strict as before? |
| --- | --- |
| The node's test of [`paused-client`](../bugs/paused-client.md) has lost `steps <= 2` (`a70de97`) | Yes, with the three tests that replace it. It wrote an accepted loss by hand, so it could not see a refusal, and was wrong for this fix. What it showed still happens after a false word, and it still holds that to 2 s |
| A killed leader no longer needs no word, but a restarted one (`86bc742`) | The old test was wrong, since a firewall can refuse connections. **But none then showed that a killed leader is refused.** The new one does now, before the restart |
| The refusal for a moved leader is matched in two parts (`eaa9f39`) | Yes. The absent follower is rightly named too, in either order. Only this refusal says "may be paused" |
| The lab and the check of the promises give `--absent-are-not-paused` (`a70de97`) | Yes. The word is true there, and with it the command does what it did. The refusal for an absent majority is not lifted |
| The node's test cluster and the simulator record last writes when asked (`934834c`) | They must, as a server does. **But the coordinator then noticed an old store in the replicas' place:** with their own memory of a write taken out, all 71 tests of stores, restores and losses passed. `unrecorded::the_replicas_alone_notice_the_loss_of_a_write_that_was_never_recorded` now fails on that |
| The test of [`only-visit`](../bugs/only-visit.md) is ordinary, and a harder one is expected to fail (`49c21b1`) | Yes. It moved unchanged. The new one asserts that the player who stayed is told, before it fails for its own reason |
| The planted bug `credit-reset-by-a-failover` follows the new entry (`3fb6335`) | Yes, by a reading. It adds the same credit. It also drops the list of skipped parts, which only old disks fill |

## The promises

`docs/concepts/promises.md`, `SECURITY.md` and what the guides say of `accept-loss` were compared with their last published text, and that with `9de5545`. Three lines had come to promise less, and are restored:

- A client that takes no part in carrying is helped when most of a worker's players are cut off.
- A client that was paused with its leader is told of the loss.
- A shard's last write is recorded at an orderly stop.

`accept-loss` refuses in more cases, but with the flag that it names it does all that it did. `SECURITY.md` now says that the inputs of a packet which only probes have overtaken are stepped. That changes how replays are stopped, and not that they are.
