# `waiting-reads-bar-others`

Mended. While the store was away, a `/v1/read` of one online player took 9 s, because reads of offline players held the server's quotas.

A tester, a model, found it with real processes. The fix of `large-read` had brought it in.

## How it showed

The store is killed. Sixteen threads each read 4,096 offline players, and repeat after their 503. A read of one online player then took 9.0 to 9.6 s, in 2 runs of 2. It did too if the threads read one player each, and the online player had had 600 commands.

## Cause

`Bulk::ask` (crates/server/src/http/bulk.rs) held its permits through the 10 s in which it waited for the store.

## Fix

If a quota is used up, a read that has had no answer for 200 ms drops what it has read and gives its permits back. It waits with one of its missing players alone, and then begins again. After 10 s it makes a last try, for its partial answer.

A pool for short reads was rejected: enough waiting reads would fill that too, and a long read of online players would still wait.

## Elsewhere

`/v1/command-outcomes` and a stalled shard go the same way. A read still keeps its permits while a frozen leader has its requests, until that leader is replaced. So does one whose large players were found small enough to list, if the store goes away just then.

## Tests

`reads_that_wait_for_the_store_let_a_read_of_an_online_player_go_first`, in `testing/end-to-end/server/requests.rs`, and [the tester's script](../../testing/reproductions/waiting-reads-bar-others.py), which is stricter.

## Cost

While a quota is used up, a failover can make a read ask for its players twice.
