# `release-steps-differ`: Rust 1.95 drops a subtraction from a step, in release builds only

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. It is the known bug of the compiler, met by an ordinary step. What is new is that two sentences of the manual about it are false.
- **It takes** plain use. A shot begins with `if ... && take_round(state)`, where that function is:

  ```rust
  let has_one = state.rounds != 0;
  state.rounds -= u32::from(has_one);
  has_one
  ```
- **The promise:** "That profile steps to the same bytes as a release build" (`docs/start/install.md:34`, and the template's manifest). The known issue's remedy is "run the lab on its release build".
- **What happened:** a player with three rounds fired 3 shots in the profile `quick`. In a release build it fired 12, and still had three rounds. That was 2 runs of 2. The control, with an `if`, fired 3 in both.
  The script builds only the rules. The tester also ran the whole programs, once each:

  | Run | Result |
  | --- | --- |
  | The release server, with the page or the release client | No correction. The page's saved state keeps three rounds after 4 s of fire |
  | The release lab: `trial kill.toml`, and `determinism` | **Both pass.** The lab has the same wrong code as the server |
  | The server of `play`, with its own page | The page is admitted, and corrected at each of three shots. `play` builds the wasm for release |
  | The release server, with the client of `play` | It is admitted, and corrected 12 times |
  | The rules' fingerprint | The same in both builds, since its run does not reach the rule |
  | `cargo test` | The test against wasm fails, and says to look for `cos`, `powf`, a NaN or a `usize`. It can fail only if its play reaches the rule |
- **The cause:** Rust 1.95.0, with the template's release profile (`sdk/cli/template/manifest.toml`). The profile `quick` is incremental, which turns the faulty pass off. A new game has no `rust-toolchain.toml`, so it uses whatever Rust the studio has.
- **Elsewhere:** `state.is_grounded = on_ground.into(); on_ground` and `state.jumps += pressed as u32; pressed` are also compiled wrongly. All six functions of that shape with `==` or `!=` were. One with `>` was not.
  `cargo surefoot release`, `build_wasm` and a library for C or Unity all use the release profile.
- **The cure to try:** a mended Rust, as the least version of the crates. Until then, put `incremental = true` in the template's `[profile.release]`: with `-O -C incremental` the small cases were right.
  Give the true remedy in the known issue: compare the hash that `determinism` prints in the two builds. It differed here. `cargo surefoot release` could do that.

## The fix

Every crate has `rust-version = "1.101.0"`, so Cargo refuses to build a game with an older compiler. A new game also gets that toolchain.
We did not turn the faulty pass off, since a `RUSTFLAGS` would turn it on again.

## Test

`cargo xtask test` makes a game from the template, and gives its step this pattern (`sdk/tests/fuel.patch`). Its test build and its release build must give the right result, and its wasm the same bytes as each.

## Cost

A studio needs Rust 1.101.
