# `tie-bars-restart`

Mended. After a restart of all with two clocks against two, every shard stalled until the clocks were set right.

## How it showed

A tester, a model, found it with real processes. Two clocks of four went 3 s ahead, and play went on. After an orderly restart of all, every shard was stalled, although such a restart needs no operator.
That was 2 runs of 2, and none of 2 on `9f52cbd2`.

## Cause

[The agreed date](../decisions/agreed-date.md) is unknown at a tie, unless a running process remembers one. A guess had named wrong eras.

## Fix

Each server keeps on its disk how far its clock is from a date that most members have agreed on (`server/src/serve/clock_file.rs`). If a vote gives no such date, and no peer remembers one, each clock is corrected by that error.
The corrected clocks give the date only if every member's is heard, and all are within a second. So a clock that was set while its server was stopped, or a file that is old or damaged, leaves the tie as it was.

A majority of corrected clocks was considered, and not built. With three members, a clock that was mended and another that went wrong by as much would outvote the third.

## Elsewhere

A patch stops and starts all servers too, and reads the same file. A tie that begins while all are stopped, or less than about 0.7 s before, still stalls: nothing can tell which side is right. `status` then names the cause.

## Tests

`a_restart_of_all_goes_on_at_the_right_date_if_a_tie_is_as_it_was_or_has_been_mended` and `a_tie_between_clocks_that_were_set_while_all_were_stopped_begins_no_era`, among the node's tests.
With real processes, `a_restart_of_all_needs_nobody_while_two_clocks_of_four_are_ahead`.

## Cost

Six bytes more in each answer that renews a lease, and one small file on a server whose clock is over 200 ms off.
