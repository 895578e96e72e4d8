# `link-limit-stays`: a link's limit stays for as long as one server is not calm

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** hang. Players are never admitted, though there is room.
- **It takes:** two queues of 0.6 s while players join, and one server of three that shares its core. That server is fit and on time.
- **Promise:** T5, and T8's last sentence. `docs/internals/overload.md` says that logins open again within 13 s.
- **What happened:** 40 s after the links were whole, servers that were 12 to 16% busy admitted 19 players each. Only 155 to 273 of 450 players got in. That was so in 3 runs of 3.
  In three earlier runs with other neighbours, it lasted to the end once. Twice it ended after 24 and 35 s, when the shared server was given an `on_time_limit`, and so no longer counted.
- **Control:** no neighbour. The limit was gone after about 8 s, and everybody got in.
- **Cause:** `node/src/health/link_limit.rs:152`. The limit is forgotten only while over two thirds of the other workers are calm (`node/src/gossip/view.rs:323`).
  Among three or four servers, one is enough to prevent that. And a worker is not calm for reasons that have nothing to do with the network: a shared core, being 85% busy, or being late.
- **Elsewhere:** on shared cores no worker is calm, so a fleet of any size would keep such a limit. Balance goes on giving shards to the worker whose limit is stuck.
- **Cure to try:** ask only that no other worker slows its sessions down for the network. Also forget a limit once the worker has carried clearly more than it on a clear link.

## Test

[Its script](../../testing/reproductions/limits/link-limit-stays.py), which is expected to fail.
