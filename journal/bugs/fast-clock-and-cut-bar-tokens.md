# `fast-clock-and-cut-bar-tokens`: one fast clock and one cut link stop tokens and kicks

Open. No fix has been tried. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Hang, new with the round of clocks. Two mild faults:** one server's wall clock is over 1 s ahead, and one link is cut.
- **Promise.** An outvoted clock does no harm (going-back.md). The decision's cost is only "a server that most others cannot hear".
- **Runs.** Three servers, 1's clock 5 s ahead, 2 and 3 cut. Both sound servers give 503 for tokens and `/v1/time` ("too few servers agree on the date", although they have one). Kicks and deletions of their players get 503 through any server, while commands work. It lasts as long as the cut: 3 of 3, both stores. With 1 and 3 cut, server 1 does so. Cut alone, or `04a29ea8`: all succeed.
- **Cause.** `confirmed_at` (`node/src/time/wall_clock.rs:228`): a peer whose wall clock is ahead bears nothing out, even if its firm date agrees. The fallback `polled_at` needs every server that gossip calls up, and the cut one is up by hearsay.
- **Elsewhere.** By reading: with etcd away too, all commands. An operator's word.
- **Cure to try.** Count the vote as complete once a quorum has answered since, and the rest have had their time.

## Test

[Its script](../../testing/reproductions/requests/fast-clock-and-cut-bar-tokens.py), which is expected to fail.
