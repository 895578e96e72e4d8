# A twelfth check of the replaced tests

## Logins and carrying

A reader who wrote none of them read the tests that `3a443c9`, `304c045`, `3cf73a3` and `2cbb02a` changed or moved. One was laxer in a narrow case, and has been mended.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `logins::two_accounts_cannot_shut_the_endpoint_by_taking_turns` sends new requests in each pass | Yes. It needed a replay to keep a new request out, which is [the bug](../bugs/replayed-join.md) | Yes. It has the same accounts and the same assertion, and fails if the gate keeps sessions in 1,024 shared places |
| The two tests of relays, and those of `no-replica-in-reach` and `outrun-behind-a-cut`, have moved. Five are no longer expected to fail | No | Yes. Only the messages changed |
| `outrunning` counts logins from the start of the attack, and not from the cluster's | No | Now it is. A login during a player's moves before the attack had gone unnoticed |
| The tests of the wire have the new fields | No | Yes |

The node's `longest_pause` can take a state that only tells of fillers for play. With only the way up cut from every replica, it measured 0.5 s, and real processes 1.6 s.
That is no laxer than before. `strangers::play` counts only states that answer a packet, and that case now has a test with it too.
