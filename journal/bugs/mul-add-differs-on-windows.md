# `mul-add-differs-on-windows`

Mended. `mul_add`, which the guide allows, gave other bytes in a Windows build.

## How it showed

For `x86_64-pc-windows-gnu`, 657 of 2,000 results differed from Linux's. A game that used it would have its Windows clients refused or corrected.

## Cause

Without the FMA instruction, Rust calls `fma` and `fmaf`. MinGW's round more than once.

## Fix

For that target, `surefoot-game` defines both symbols itself, by the crate `libm` (`crates/game/src/mingw.rs`). Every client links that crate, and the linker takes its symbols before MinGW's.

## Tests

`mul_add_rounds_once` in `games/skyreach/tests/determinism.rs` compares with integer arithmetic. `cargo xtask test-sdk` runs it under Wine and QEMU. Under Wine it fails without the fix.

## Cost

One more dependency, and one more file that may use `unsafe`, both for that target alone.

## What is left

Rules in C that are built with MinGW into a library of their own, without Surefoot's, still got MinGW's `fma`. That has been mended since: [`mingw-fma`](mingw-fma.md).

## The attack

The change was only read, and nothing was found. No Windows build was run for this.
