# `kill-without-victims`: a test of the lab failed by chance on a busy machine

Mended. It was a fault of the lab's aim and of its suite, and cost no player anything.

## How it showed

`a_server_comes_back_with_a_damaged_disk` and its siblings failed in about one full run of eight, though the trial kept its promises. Their second kill must hit somebody, and hit nobody.

## Cause

The target `peer:ID` went by who had shared shards at the earlier fault. Beside the suite's other clusters, that server was sometimes starved, and had stepped aside since.

## Fix

Among the servers that shared any shard, one with players comes first. The tests' scenarios and assertions are as they were.

That was not enough. In the next full run, `a_rolling_restart_of_every_server_drops_no_input` stopped a server that had no players, and it has no choice of target. The suite's other clusters took 73% of the cores, and a fifth of the inputs left the generator late.
So the suite now runs one cluster for every four cores, and not for every two, and takes about twice as long.

## Test

The lab's `a_kill_of_a_peer_passes_over_one_that_has_no_players_any_more` starves the closest peer first. It failed without the fix. No test shows the starving, which comes by chance.

## A second reading

Another reader found the harness wrong, and no fault of the system behind the failure. Balance remembers lost time for 30 s, and sheds populated shards first, so a server that was starved can stay empty. That is inferred, since the run's log has no loads.
No limit, schedule, workload, seed or assertion has changed. With less contention the pauses are easier to keep within their limits, but starving on purpose is still tested. Load from outside can still cause the failure.
