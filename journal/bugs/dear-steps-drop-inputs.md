# `dear-steps-drop-inputs`: with dear steps, fillers take inputs before time slows

Open. No fix has been tried. A tester, a model, found it on the real programs of `ee824dc8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. **It takes** a game whose steps take about 1 ms, and a mild shortage of CPU. It needs three free cores, and shows only in some runs.
- **Promise:** T6, "no input is dropped" with 75% of the CPU.
- **Runs:** fillers took 14 to 307 ticks of 24 honest players on clean links before time was slowed, in 5 of 6 runs. The control dropped none in 2 of 2. An earlier control with dearer steps was itself 99% busy, and dropped 20.
  In another trial, one worker with 8 players stayed at level 0 and 99% busy for 16 s, and dropped about 12% of their inputs all that time. The cores were noisy, so the share of CPU is not exact.
- **Cause, by reading:** steps of over 250 us take turns (`crates/node/src/game/guard/meter.rs:13`, `serve/input/player.rs:51`). The inputs that wait are no queue to the controller (`health/controller.rs:123`), so the level stays 0, and the grace stays half a second (`serve/input/fillers.rs`, `grace`).
- **Cure to try:** count a pass that leaves costly players' packets waiting as backlogged, if those are most of the worker's players.

## Test

[Its script](../../testing/reproductions/dear-steps-drop-inputs.py), which is expected to fail.
