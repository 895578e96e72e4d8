# `fact-without-witnesses`: a change was confirmed that no other disk had noted

Mended. A tester, a model, cut one server of three off with the store, and in a second form filled every disk. A change got 200 all the same, and when the store then went back, nobody noticed.

## The cause

The round that asked the witnesses discarded every result, and a witness answered even if its write had failed.

## The fix

`server/src/facts/witnesses.rs` counts a server only if it holds the change, and its disk has the position. It asks each server that is up in turn, until it has three, so one broken disk stops no door.

| Servers | Witnesses that suffice, if no third can be had | Servers that must be up |
| --- | --- | --- |
| 2 or 3 | 2 | 2 |
| 4 or more | 3 | 3, and half of all |

A cluster of three must ride out one crash, and then has no third disk. Those witnesses meet every set of servers which may believe a new run of the store. Servers that have run on believe one although a zone is dead, and so a small part that is cut off with the store must not confirm. Otherwise the answer is 503 after 4 s, and the change may still take effect.

A witness reads the change from the store, and borrows it if the store is late. Sending it a loan each time was not built, since making one scans every fact.

## Cost

A change waits for its witnesses' read of the store, beside their disks. On a shared machine, the median of 300 changes in turn was 3.5, 3.9 and 3.0 ms before, in a release build, and 34.7, 4.8 and 4.3 ms after, in a dev build.
In five more runs of each, both builds swung between about 3 and 35 ms within a run. So the cost is probably about 1 ms, and is not well measured.

No change is confirmed while over half of the servers are down and not retired, even after `accept_loss`. An acceptance with no edits needs no witness, since its loss only brings the doubt back. The first version asked for them all the same, and a second tester, a model, got 503 for an acceptance that had taken effect (`acceptance-needs-witnesses`).

## Tests

`witnesses` in Puck's `world`, and the unit test beside the rule.
