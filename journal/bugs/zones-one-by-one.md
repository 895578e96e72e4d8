# `zones-one-by-one`

Mended. While zones were added by a rolling restart, most logins could be refused.

A tester, a model, found it with real processes. It takes an operator's documented act.

## How it showed

Six servers had 900 players. Once two had been restarted with the zones `a` and `b`, each limit fell from about 400 to 110 to 160. Of 600 newcomers, 428 and 599 were refused, while no worker was over 34% busy. That was 2 runs of 2. The same restarts without zones refused nobody, in 2 of 2.

## The promise

"You can add zones to a running cluster by a rolling restart" (docs/operate/zones.md). "While there is room, 99% of logins get a state within 2 s" (T5).

## Cause

Servers without a zone count as one more, so the cluster had three as soon as two servers named theirs. Admission then kept room for the loss of all N − 2 others, and filled cores to 80% × 2/N.

## Fix

While the workers without a zone outnumber the largest named zone by more than half, admission keeps room for the crash of a server (`health/reserve.rs`). If they are fewer, they are a zone like any other, as the guide says.

The other cure was to count the cluster as zoned only once all or most members name a zone. That was not built. It changes what *saved* means, so a few servers without a zone, or old members that nobody has retired, would silently end Z1.

So the servers that have a zone still vote for all that have none, and admission keeps their room for that: with K of N named, it fills cores to no more than 4 × (K − 1)/N of the usual 90%.
That is above the final limit from the second restart on with six servers, and from the fourth on with twenty. By the tester's figures, two servers that followed twenty would be full at 24%, so that lack of room is real. The guide says so.

## Elsewhere

One misspelt zone beside two others makes three real zones, of which the lone one must follow everything after a loss. That reserve is right, and `status` shows the zones.

## Tests

`a_cluster_that_is_given_zones_one_server_at_a_time_admits_no_fewer_than_it_will_with_them`, in `crates/node/tests/behaviour/reserve.rs`. Before the fix its limit went 321, 114, 171, 228.

The tester's script was right in three runs of four. In the other, the host took 11% of the cores, and 27 logins were refused. Its load is close to what the finished zones would admit.

## Cost

A cluster that leaves much its largest zone unnamed for good keeps no room for that zone's loss.
