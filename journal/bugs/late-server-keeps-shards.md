# `late-server-keeps-shards`: a slow server in a full fleet cannot be drained

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** hang of an operator's command.
- **It takes:** one slow machine in a nearly full fleet, which says `lacks_room`. The operator then drains or stops it.
- **Promise:** `docs/operate/restarting.md`: a drain moves all of a server's shards.
- **What happened:** `surefoot drain` failed with "no other server is taking its shards", and the server went on leading them. With `ACTION=stop`, SIGTERM handed nothing over for 20 s, and players then paused for 1 s.
  It showed in 7 runs of 14, and in 3 of 4 with the script as it now is. In the others the limit fell to 0 or ended, and the shards then moved after up to 3 s.
- **Control:** the same load with no slow server. The drain succeeded.
- **Cause:** `node/src/placement/balance.rs:155`. A worker that is over a limit above 0 picks only calm takers with room, whatever its condition is.
  `node/src/replica/reconfiguration.rs:304` then calls the offer an ejection, which a full taker declines (`node/src/replica/follower.rs:273`).
- **Elsewhere:** by reading, the same holds such a worker's shards when it is `losing_packets`, `cut_off_from_players`, `cut_off_from_store`, `slow_disk` or `other_rules`. `node/src/replica/leader.rs:108` has the same order. A full disk did move them, in the one run.
- **Cure to try:** in those three places, go by the limit only while the condition is `fit` or `ejected`.

## Test

[Its script](../../testing/reproductions/limits/late-server-keeps-shards.py), which is expected to fail.
