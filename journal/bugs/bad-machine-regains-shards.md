# `bad-machine-regains-shards`: a bad machine gets more than its share back at once

Open. No fix has been tried. A tester, a model, saw it on a fleet with 200,000 players, at `04a29ea8`. It breaks T7.

## How it showed

One server was emptied in the run's first 7 s. At 128 s it was given about 10,000 players within seconds, which is over its share. It was 40% late for the 16 s that remained, and still led 6,000 at the end.
In another run, two servers were 4 to 6% late, and ended with over 9,000 each.

## The likely cause

Only load shows a bad tunnel, so an empty worker seems well. `has_shed` ends 120 s after the last step down, whatever the worker has led since (`node/src/health/on_time_limit.rs`). It then counts as spare, and is filled at once.

## Test

`among_noisy_machines_one_that_was_emptied_gets_players_only_in_steps_however_long_it_waits`, in that file. It shows the likely cause, and not the fleet's run.
