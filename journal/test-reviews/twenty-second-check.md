# A twenty-second check of the replaced tests

A reader who wrote none of them read these changes. None has loosened a limit. One no longer tested its rule, and hid a new bug.

| Change | Is it as strict as before? |
| --- | --- |
| Three tests that were expected to fail moved to `lossy_links` (`e4c4c14`) | Yes. Only the marks and the bugs' names have gone. **That of [`all-links-cut`](../bugs/all-links-cut.md#heavier-loss) has two players,** and a new one with 250 is expected to fail |
| The unit tests of `repetition` and `controller` pass new types (`e4c4c14`) | Yes. `Room::Unknown` and `Room::None` mean what `true` and `false` did, and the default `Shortage` is none |
| The policer of packets also runs at 30% (`8702d75`) | Stricter |
| `neighbours_longest_wait` leaves out 0.5 s in place of 1.5 s (`810eaeb`) | Stricter, with the same players, costs and 20 ms. The crash test keeps its warm-up |
| `Player::is_uncarried` also drops repeated Joins (`d195216`) | Stricter. No older client sends them, and they could only help it to a carrier |
| `a_client_that_knows_of_carriers_goes_back_from_one_that_it_has_not_asked_for` bounds its loop | Stricter |
| `an_older_client_whose_leader_is_only_slow_to_welcome_it_is_not_carried` holds the store's answers (`d195216`) | **No.** See below |

## The slow leader

The old test was wrong. It lost the direct Joins, which is a cut, and so demanded that a client behind a cut be kept out.

But the new one passes even if no carried Join ever gets a Redirect, since the direct Join waits for the store too, and is first in line. Where the store fails and does not merely wait, that Join is dropped, and the narrowed rule [let a carried one win](../bugs/uncarried-minority.md#the-attack).
That is mended. `an_older_client_that_logs_in_while_the_store_fails_is_not_carried` failed before, and does without the rule. **No test covers the rule for a stalled leader.** The new test has had no second reader.
