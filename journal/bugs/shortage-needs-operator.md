# `shortage-needs-operator`: one crash in a deep shortage of network stalls shards until an operator speaks

Mended. etcd ran throughout, but no server would vouch for it afterwards.

A tester, a model, found it with real processes.

## How it showed

Four servers had 8% of the network that they needed for 20 s, and one crashed. 40 s later, 11 to 19 of 24 shards were still stalled. Nothing was lost. It is a race.

## Cause

A new connection to etcd waits 500 ms for an older one, and TCP's backoff on a full link is longer. So every server counted a break, and closed the older connections. With a crashed member, the roll call cannot settle.

## Fix

The break still counts, but the older connections are kept and probed for as long as they are open. If one answers, the server writes a random number through the new connection, and reads it through the old. That shows that both reach one etcd, which has never stopped. A server that was sure when it used the old one is then sure again, and vouches for the others.

An answer alone would not do. The old etcd may only have been cut off, and replaced by a copy with the same ID. That case has no test.

We did not just wait longer before counting a break. A machine that has vanished closes no connection, so a real restore would then be noticed only after that wait.

## Tests

`a_connection_that_answers_long_after_a_break_vouches_although_a_server_has_crashed`, in `crates/coordinator/tests/kv/vouching.rs`. It holds the connections up in a proxy, through two breaks, so it is no race.

## Cost

One more key, `barrier/older`. Recovery waits for TCP's next retransmission on any one connection. If every connection of every server has been closed, nothing tells the cut from a restore, and a crash meanwhile still needs an operator.
