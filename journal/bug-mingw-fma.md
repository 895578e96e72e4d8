# `mingw-fma`

Open. Rules in C that are built with MinGW, into a library without Surefoot's, get other results from `fma` than on Linux.

## How it showed

It is what [`mul-add-differs-on-windows`](bug-mul-add-differs-on-windows.md) left. Under Wine, two of six random cases differed in their last bit. Such a game's Windows clients would be refused or corrected.

## Cause

MinGW's `fma` rounds more than once. Surefoot's own replaces it only in a program or library that links Surefoot.

## Tests

`cargo xtask test-sdk` runs `sdk/tests/fma.c` on Linux and under Wine, and expects the second to be wrong.

## What is left

The mistake is MinGW's, and nothing was built. A definition in `surefoot.h` would reach only the files that include it, and not a physics library, say. [The guide](../docs/floats.md) says not to call it.
