# An eighteenth check of the replaced tests

A reader who wrote none of them read these changes. None has loosened a limit. One left less covered than it might, and is marked.

| Change | Is it as strict as before? |
| --- | --- |
| The test of [`uncarried-minority`](../bugs/uncarried-minority.md) moved to `older_clients`, and its players follow their routes | Yes. The old one dropped every Input to a follower, but a client built from `9de5545` sends to its route's first endpoint, whichever that is. Counts, cut and limit are the same, it also asserts which cut moves the shard, and it fails without the fix. **Its players are today's client behind a filter,** so they keep a cookie for each endpoint, and try a follower that has answered first. They also repeated their connection's Join, which no older client does. The filter now drops those |
| Three tests in `strangers` lose the repeated Joins | Yes. Those Joins would find a carrier before the login that each test is about. Only they are lost, and the assertions are the same |
| The simulator's cut from two servers lasts under `--then-crash` | Stricter. T3 is now judged with that cut still there |
| The node's layers have one more | Yes. No import that was barred is allowed |
| Four tests that were expected to fail are ordinary | Yes. Only the bugs' names have left their messages |

`a_client_that_knows_of_carriers_goes_back_from_one_that_it_has_not_asked_for` ran for ever without the fix. It now fails after 2 s.

## The promises

One line of [the promises](../../docs/concepts/promises.md#not-promised) had widened an exception from clients of your own to all that take no part in carrying. That is undone, and what it covered is [an open bug](../bugs/older-client-waits.md).
The mends weaken no other line there, or in `SECURITY.md`.

## Still to be read

This reader replaced `an_older_client_whose_leader_is_only_slow_to_welcome_it_is_not_carried`. It played a slow leader by losing the Joins that went straight there, which is a cut, and so demanded that a client behind a cut be kept out for 2 s.
The store now holds its answers for those 2 s. The test also asserts that a Join was carried meanwhile, and that there is one login.
