# `ids-taken-for-others`

Mended. The status took shards or servers whose IDs differ by 64 for one another, and so called sound shards `moving` or `unprotected`.

A reader, a model, found it in the code. It takes over 64 shards and one that is unserved, or such server IDs and one bad link.

## How it showed

On a simulated clock, servers 0, 1, 64 and 65 had 24 shards. With one link cut, shards whose followers heard each other well were `followers_apart` too.

## Cause

A worker gossiped its unserved shards and its unheard servers as 64 bits each, one for each remainder. A leader's choice of followers went by the same bits.

## Fix

Both sets are now exact (`node/src/gossip/trouble.rs`). IDs under 63 are bits as before, and the others are listed. The sets have left `Load`, which is copied often, for the rumour itself.

To name up to four IDs exactly was built first (`f6872534`), and left out, since it mended only a part.

## What is left

A report must fit a datagram, so each list has 128 bytes. That is at least 60 IDs, and 125 if they are close together. A worker with more trouble than that reports it for every later ID too, which hides none.

## Tests

`protection::a_server_is_not_blamed_for_the_bad_link_of_one_whose_id_differs_by_64`, which fails if IDs are taken modulo 64, and the two in `trouble.rs`.

## Cost

None while all is well. A report with such trouble is at least 10 bytes longer.
