# A thirteenth check of the replaced tests

A reader who wrote none of them read and ran the tests that `31c6382` changed. One was laxer, and has been mended.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| [`reused-address`](../bugs/reused-address.md): the new machine has another boot's ID | Yes. It took the old server's ports under the same kernel, so that one had surely ended | Yes. The refusal is asserted as before, and with a copied disk too |
| [`adopt-cut-off`](../bugs/adopt-cut-off.md): the command must refuse, where the cluster had to stop | Yes. To the servers it was an outage of the store, through which play is promised to go on | For the command without the flag, yes. It asks nothing of a store that is taken on a false word, and no test could |
| [`unseen-restore`](../bugs/unseen-restore.md): a stall passes, and the store is up while the followers take over | Yes, in both. It could pass only if a server ended or found the lost command, and it required the very takeover that is unsafe | On the read, yes. The old course was run too, and confirmed nothing. But shards that always stalled would pass, so `after_an_orderly_stop_every_shard_resumes_without_one_server` is new |
| `--absent-are-stopped` in `going_back.rs`, `stopping.rs`, `store.rs` and two schedules of the promises | No: the command changed | Yes. Where a refusal is expected, the flag is needed so that it is the refusal that was meant. One test now also gives the flag without `--yes` |
| The helper `outcome` in `restores.rs` asked by `answer`, with nothing vouched | No | **No.** For lineage 0 that turns every `applied` by place into `unknown`. So `a_command_whose_place_is_among_the_nameless_of_another_old_history_is_not_called_applied` would pass without the mark that it tests. The helper is as it was again, and only the third cluster's test asks by `answer` |
| Questions have `one_history: false`, and the twins register with nothing held | No: the types changed | Yes. No assertion changed |

## Are they mended?

- **`reused-address`:** yes, by a proof, at the cost that a reboot needs the flag.
- **`two-old-histories`:** yes. No answer is false unless the backend's word is.
- **`unseen-restore`:** partly, as its page says. The test that is left fails for its own reason.
- **`adopt-cut-off`:** only as far as a word can mend it. The command detects nothing new, and every adoption needs the flag, so a script that always gives it is where it was before. The page's argument that no proof keeps the other promises holds.

## The attempt at `paused-client`

[It](../bugs/paused-client.md#the-attempt) aimed at the cause, made the test pass, and was undone for breaking T1 by a wide margin. The argument that no cheaper question will do holds.
But its code and its two runs were not kept, so the figure could not be checked. The other way, a refusal until the operator vouches, was not built.
