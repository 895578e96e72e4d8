# A copy over a lossy link took over 10 s

Mended. A receiver keeps what arrives beyond a gap, and losses alone no longer slow a calm worker's stream to a crawl.

## How it showed

In the simulator, a salvaged shard stayed unserved for over 10 s, on links with 10% loss, 20 ms of jitter and small datagrams. Real servers with 10% loss and 800 players were protected again in 1 s.

The log was as slow as a snapshot. At `94a5198`, `sim --story beyond --store rollbacks --offline-players 100` failed two seeds, each with such links. We logged each follower's progress, and it was 15 to 30 KB a second.

## Cause

Each gap threw away all that was in flight behind it, and cut the window to a quarter, down to one datagram. At one loss in ten, a round trip then carried two or three.

## Fix

`Reassembly` keeps the bytes beyond a gap, of the log and of a snapshot, so the ack leaps over them once the gap is filled. Nothing counts as held until it joins the log, so no rule of replication has changed.
That alone gave 7 to 20 s for half a megabyte, because the window still shrank. So while a worker has no standing queue, a loss leaves a window of `LOSSY_LINK_BYTES_PER_S` for one round trip. Such a copy now takes about 4.5 s.
In a shortage, and on a round trip of under 2 ms, the window still falls to one datagram.

The larger window showed a second fault. Going back to a gap looked like having nothing in flight, which counts as progress. So a follower that complained of the same gap for ever was never stuck, and [small datagrams](large-packets.md) were not tried.
`Progress` now remembers how far it had sent.

## Tests

`a_shard_of_half_a_megabyte_is_copied_over_a_lossy_link_within_ten_seconds`, in `crates/node/tests/behaviour/copies.rs`, with eight seeds. Those found [another bug](late-replies-move-shards.md). Three tests of large datagrams fail without the second mend.

## Cost

Each stream that a worker receives may hold up to 512 KiB beyond a gap. On a long lossy link, more bytes are sent twice.

## The attack

Somebody else looked for a way in which stale bytes could join a log or a snapshot, and found none. The pieces of a log belong to one receiver, which has one incarnation of one source in one epoch, and that source only appends.
A promise or a probe ends the receiver, and a finished snapshot empties it. The pieces of a snapshot go with its ID. 3,400 seeds in which [followers are skipped](slowing-down-adds-bytes.md) all the time, and so get snapshot after snapshot, broke nothing.
