# `absence-opens-logins`: admission closes early, and opens when a server is away

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. Logins are refused for as long as the run lasts, with room left.
- **It takes:** plain use of `node.saved = "disk"`, in a cluster that must keep over half of its cores for a failure. Here the servers have 4, 1, 1 and 1 workers. A crash only shows that there was room.
- **Promise:** T5. `docs/internals/overload.md` says that while a server is away, "the rest admit as many as the whole cluster did". Admission aims at 90% of capacity.
- **What happened:** seven workers closed at 1,300 to 2,400 of 20,000 players, and were about 35% busy. When the large server crashed, the three workers that were left admitted 6,300 to 8,300, in 4 runs of 4.
  They were 60 to 80% busy, and mostly over 90% on time. Once the server was back, the cluster kept all those players 99% on time. In one run the large server then crashed again, and nobody paused for over 572 ms.
  With `saved = "memory"` the same cluster closed at 7,261, and the crash added 16%.
  With three followers on four servers, and other work on the cores, a crash added 65 and 98%. On quiet cores it added 6%.
  With the default settings, a crash or a rolling restart added 3 to 48%.
- **Control:** no crash. The cluster had only 2,100 and 2,600 players after 31 s, in 2 runs. So the control passes, but its logins are refused just as needlessly.
- **Cause:** by reading. A worker with few players takes the fixed cost of its passes, and of its syncs, for the cost of its sessions. It learns better only from a calm second at half its size, at a growth of under a fifth a second (`node/src/health/usage.rs:92` and `109`), which a launch never gives.
  It may use `0.9 * left` of its core, here 39% (`node/src/health/admission.rs:145`). The fixed cost is nearly that, so the limit settles where it stands. An absence multiplies the limit (`admission.rs:161`), and the estimate then improves with every player.
- **Elsewhere:** any cluster with a large reserve: three followers on four or five servers, uneven zones, or zones with one server much larger. The known refusals of a fast ramp end at a later try, but these do not.
- **Cure to try:** count the passes' own time apart, which the worker already measures, and do not infer it from two sizes. Or let a closed worker that is under half busy try a few more players, and keep the gain if its busy time hardly grows.

## Test

[Its script](../../testing/reproductions/limits/absence-opens-logins.py), which is expected to fail.
