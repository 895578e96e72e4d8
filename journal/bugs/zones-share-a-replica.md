# `zones-share-a-replica`: with three followers and five zones, two replicas share a zone

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise of the manual. Nothing is lost by it.
- **It takes:** plain use, with three followers and five equal zones.
- **Promise:** `docs/operate/zones.md`: "With four zones or more, each replica has a zone of its own."
- **What happened:** with five zones of two servers, about a fifth of the shards kept two replicas in one zone, and nothing moved. It showed in 6 runs of 7, and in all 4 of the script as it is now. The control, with four zones, was right.
- **Cause, by reading:** `quotas` (`crates/node/src/placement/copyset.rs:284`) reckons with two followers in other zones, whatever the setting. With three, five equal zones are at their quotas already. A quota outranks `replicas_in_its_zone`.
- **Elsewhere:** the same page says that with three zones a shard has a follower in each of the other two, so that "the loss of a follower's zone stops no reply". With zones of 4, 4 and 1 servers, 66 of the 114 shards that the large zones led had two followers in one other zone.
- **Cure to try:** reckon the quota by the setting. Say in the manual that unequal zones differ.

## Test

[Its script](../../testing/reproductions/status/zones-share-a-replica.py), which is expected to fail.
