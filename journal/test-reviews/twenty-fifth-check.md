# A twenty-fifth check of the replaced tests

A reader who wrote none of them read six changes. The simulator's referee excused more than its reason covers, and was narrowed. Nothing else is less strict than what it replaced.

| Change | Was the old one wrong? | Is it as strict as before? |
| --- | --- | --- |
| The referee counts no move against a fault that the [damping](../decisions/flap-damping.md#the-referee) allows a cheat (`5d6d6ef`) | Yes. At `9de5545`, the guide to overload and `SECURITY.md` limit a cheat only in the long run, and a test of the node demands six quick moves with no fault | Not quite: see below |
| `sdk/tests/math.c` replaces `fma.c` (`7122e63`) | It expected the wrong result, as the test of an open bug | Stricter, with a million cases of each function. It takes Linux's results for right, where the old one had a constant, but what is promised is that both agree |
| The header's test appends `mingw.h`, and the cross builds also make `surefoot-c` (`7122e63`) | No | Yes. It still compares the whole header |
| The test of a login that tries each endpoint in turn has its body in `passes_to_log_in` (`bc14abc`) | No | Yes. Its order of endpoints, its timing and both of its limits are the same |
| `logins_that_try_endpoints_at_random_are_carried_in_time` is new (`bc14abc`) | | It allows 2 late logins of 200, which is T5's 99%, and its seeds are fixed. When it failed, the system was changed |
| The node's test store can hold fetches, and `quarantine::report` takes any cluster (`31fa960`, `0a64792`) | No | Yes. Only a new test holds them, and otherwise answers come in the same order |

## The referee

It took any complaint for a cheat's if no link to a player had been cut. So it would also have excused honest players who moved a shard again and again because of a fault among the servers.
It now excuses a move only in a run that has a dishonest player. CI's seeds still pass. That puts back part of the old rule, and loosens nothing.

Two things remain looser than the documents. The dishonest player need not be on that worker, and the play that earns a move is counted for the whole worker, not for the shard.
Each excused move still doubles the play that the next one needs, so a shard that goes on flapping is caught some moves later. The node's tests in `cheats` still hold the damping itself to its rate.

## Two later changes

Another reader, who wrote neither, compared these with `bd6ea2d`.

| Change | Is it as strict as before? |
| --- | --- |
| The referee excuses a move only in a run with a dishonest player (`77dba14`) | With honest players alone, exactly: six takeovers and 24 writes for a fault. With a dishonest one it is looser than at `bd6ea2d`, by the moves and in the two ways described above. It is nowhere looser than `5d6d6ef` |
| `a_limit_that_drops_its_excess_by_chance_pauses_nobody_for_long` is no longer expected to fail (`404afff`) | Its load, its 20 s and both bounds are the same, and it adds three seeds to the old one. Its limit is now three quarters of the busiest server's bytes in each pass, where it was of the leader's. Both were measured, and come to the same 248,294 bytes a second |

## The check of the promises

A third reader, who wrote none of them, compared these with `bd6ea2d`. The judge and the list are unchanged, and no old schedule has another limit, timing or draw.
The first two changes each narrow what a run can show, slightly and for a sound reason.

| Change | Was the old one wrong? | Is it as strict as before? |
| --- | --- | --- |
| The check's client answers the challenges of the endpoint that sent its route (`671f141`) | Yes. [The protocol](../../docs/protocol/protocol.md#by-way-of-a-follower) says so, and the client probed that endpoint only to ignore its challenge | Every limit is the same. It follows the protocol and the project's client: only after 120 ms with no answer and no change of endpoint, and only in the eight clients that take part. It also counts the sender of a login's last Redirect, which it probed already. As with any carrier, that endpoint's States are then judged for all but O1 |
| Freeing a full disk syncs its directory (`8611f15`) | Yes. A power cut could bring the junk back, so a disk that the schedule took for mended stayed full, and a server rightly exited with 1 | O9 asks the same, and the disk is as full for as long. On ext4 that sync also commits the server's own earlier changes to files' names and sizes, so a later power cut cannot show that one of those lacked a sync. That is only so for a disk that was filled; other power cuts are as before |
| `adopt_store` and `put_back_old_store` are split out, and `start_load` takes a number (`671f141`) | No | Yes. The same steps come in the same order |
| Five schedules are new (`671f141`), and `rescue-undone` ends with a merge (`e09a133`) | That one's first form swapped in a copy that lacked the new cluster's writes, and expected it to be believed | They only add. `rescue-undone` still demands `behind` within 10 s, and now `ready` too. `merged-clone` ignores the merge's exit code, and relies on the judge to see a clone's state |
