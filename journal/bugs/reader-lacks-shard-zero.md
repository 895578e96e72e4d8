# `reader-lacks-shard-zero`: a server that is cut off from shard 0 refuses reads of confirmed facts

Mended. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Broken promise, new with the fix of `read-shows-unconfirmed-fact`. One cut link,** as in `writer-lacks-shard-zero`.
- **Promise.** "Any server takes any request". The fix's page: reads get 503 "while the last change cannot be confirmed". Here every change was confirmed.
- **Runs.** Five servers, and the reader's cut from shard 0's leader. With about five changes a second elsewhere, 36%, 39% and (PostgreSQL) 7% of its reads got 503 after 4 s: 3 of 3. No cut: 0 of 291. `04a29ea8` with the cut: 0 of 354.
- **Cause.** `Service::read` (`facts/src/service.rs:211`) looks at the gate once, and then calls `confirm`. That loop (`facts/src/head.rs:136`) ends only by `self.head()`, which only this server's own offer to shard 0 moves. The gate learns of the confirmation within milliseconds, from the marker and from the holders' answers, and is not asked again.
- **Elsewhere.** A change through that server gets 503 although others have adopted and confirmed it (old). By reading, so does a read that races a change just before shard 0 stalls. A backup reads in the same way.
- **Cure to try.** End `confirm` as soon as `gate.is_confirmed(tip)`, also while the offer waits.

## The fix

A read also ends as soon as the gate knows that its tip is confirmed.

## Test

None. The tester's script judges by time, so it is not in CI. In one run each, 111 of 341 reads failed before, and none of 354 after.

## Cost

None.
