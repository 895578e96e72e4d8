# `repair-hides-a-loss`: a deleted fact was listed

Mended.

## How it showed

In `store-flips --world`, seed 29208, server 1 confirmed a deletion, and within 2 ms the store was swapped for an earlier copy. Its witnesses, 2 and 3, knew the position, and rightly refused that store.
Servers 4 and 5 knew nothing of the deletion. One of them put 18 earlier changes back, at positions of that day's date. That took the store beyond the witnesses' position, and server 3 listed the deleted fact before server 1 had put the deletion back.

## Fix

- A server asked its peers how far the log had got only when it started. Now it does so in every run of the store that is new to it. It needs a majority, and either all but two or all that are up, so a dead zone stops no door.
- A repair takes the store only as far as the repairing server had got, as a merge already did.
- A change is confirmed only if the store is still in the same run after the witnesses have noted it. That read used to come before the notes.

## Cost

If the store restarts while half of the servers are dead and not retired, requests for facts get 503.

A server that was starting had [a hole of its own](starter-takes-a-stale-word.md).

## Tests

Puck's `a_server_that_lacks_the_last_change_does_not_hide_its_loss_by_putting_earlier_ones_back`, and the store's `a_repair_hides_no_later_change_and_a_loan_brings_that`.
