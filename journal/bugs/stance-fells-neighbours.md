# `stance-fells-neighbours`: one player's body ends a server for each of its neighbours

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** crash, and a broken promise. **It takes** plain use of a game whose step crashes or loops on some body.
- **Promise:** S12. One player costs one player, and one server at most is lost for that player.
- **What happened:** one player took a stance on which `step_among` crashes, and walked past six others. Six servers ended, and all six were quarantined. It was never blamed, and played on. That was 3 of 3 runs.
  With `--crowd` it stands among 24. Servers then ended 24 times, all four at once, and all 24 were quarantined. Five more such runs, with crashes, loops, sleeps and `abort`, ended servers 16 to 27 times.
  Players a kilometre away paused for up to 8.4 s. No shard needed an operator. The scripts' clients are built without the crash.
- **Control:** the stance crashes the player's own step. One server ends, and only that player is quarantined.
- **Cause:** `crates/node/src/replica/local/stepper.rs:104` and `:126`. The guard blames the session that steps, but the step now reads other players' bytes. The incident names no body, so nothing finds the culprit.
- **Elsewhere:** panics, and the cause `slow`, by the same path. Releasing a victim beside the culprit should end another server.
- **Cure to try:** put the bodies of the step's two offers into the crash report. Try the step on a copy without each body, as the view servers' watchdog does for `may_see`. Quarantine or bar the body that is at fault.
  Until that is known, have every server drop offers that hold any of those bodies.

## Test

[Its script](../../testing/reproductions/contact/stance-fells-neighbours.py), which is expected to fail.
