# `slow-upload`: an import that needed over 10 s to reach its leader failed

Mended. A request is given the time that its bytes take at 1 Mbit/s, on top of its 10 s.

## How it showed

It is what [`long-read`](long-read.md#the-attack) left. An import of 3.2 MB, which a server had to pass on over a link of 2 Mbit/s, got a 503.

## Cause

Only answers counted as progress, and none can come before the whole request has arrived.

## Fix

The server and `AdminClient::import` both add that time. Counting the bytes that a socket takes would not do: it takes megabytes at once, and again at each repeat.

## Tests

`an_import_that_takes_over_ten_seconds_to_reach_its_leader_is_saved`, in `testing/end-to-end/server/routing.rs`.

## Cost

The largest import takes about 75 s to fail if its shard has no leader, and `restore` waits over two minutes for a frozen server before it tries the next.

## The attack

For a second reader, this bug's test failed four times of four. The import arrived, and its 44 large players were all handled in one pass, at several milliseconds each.
The leader was silent for so long that its shards failed over, which began the upload again, until the time was up. Any import of such players could cause a failover, whatever the link.

That is mended: requests, and the store's answers, may each take 10 ms of a pass, and the rest follow in the next without a sleep. The test then passed three times of three, side by side as before.
It shows this fault only where those players take long enough, so a much faster machine may pass without the mend. The cost is one reading of the clock for each request or answer.

Another reader found no fault in that mend, by a reading alone. Each queue yields at least one item a pass, what is left stays queued, and such a pass does not count as a backlog of players, so nobody is slowed down for it.

With real processes, 300 such players were then imported into three shards, five requests at a time, and no shard moved in three runs. A new era just afterwards did move one, which is [`large-snapshot`](large-snapshot.md).

The rest held, by a reading. Only a caller with the admin token gets the longer time, and the limit on a body bounds it. An early answer from one server does not shorten it for another.
An import that lands late is judged when it lands, so it changes no player who has logged in since or has been restored already. `AdminClient` waits longer than the server, since its JSON is the larger form.
A bulk of commands or reads gets the time for its bytes too, which is under 2 s. If a shard changes hands during the upload, all of it is sent again within the same time, so near 1 Mbit/s that request gets a 503 and must be repeated.
