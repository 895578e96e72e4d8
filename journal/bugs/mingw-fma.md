# `mingw-fma`

Mended. Rules in C that were built with MinGW, into a library without Surefoot's, got other results from `fma` than on Linux.

## How it showed

It is what [`mul-add-differs-on-windows`](mul-add-differs-on-windows.md) left. Under Wine, two of six random cases differed in their last bit. Such a game's Windows clients would be refused or corrected.
The new test showed that a call of `sqrt` differs too, wherever the compiler does not put an instruction in its place.

## Cause

MinGW's `fma`, `fmaf` and `sqrt` round more than once. Surefoot's own replaced the first two, and only in a program or library that links Surefoot.

## Fix

All rules in C include `surefoot.h`, which now defines the three symbols for MinGW on x86-64 (`sdk/c/src/mingw.h`). So they serve the whole program or library, a physics library in it too.
Each is in a section of which the linker keeps one copy. Those of `surefoot-game` are now in such sections too, or they would clash. Weak symbols were tried first, and the linker took MinGW's all the same.

## Tests

`cargo xtask test-sdk` runs `sdk/tests/math.c`, which does not include the header, on Linux and under Wine. It compares a million results of each of 14 functions, with ties, subnormal numbers and overflows.
Without the header, those three differ. It replaces the test of one case, which gives the right result now. By hand, clang with lld gave Linux's results too, with a file in C++ among the others.

## Cost

If GCC compiles every file that includes the header with `-flto`, a program that calls one of the three no longer links, and the linker reports a multiple definition. One such file with `-fno-lto` mends that.
A DLL that exports everything now exports the three too. They do not set `errno`. A DLL in which no file includes the header is not reached, and [the guide](../../docs/build/floats.md) says so.

## The attack

The header was compiled by MinGW's GCC 12 as C and as C++, with 38 sets of flags, and with `<math.h>` or `<cmath>` before and after it.
**It no longer compiled** with `-Werror` and `-Wfloat-equal` or `-Wdeclaration-after-statement`, nor with `-mgeneral-regs-only`. The definitions now count as a system header's, and a file that may not use SSE2 leaves them to another. `cargo xtask test-sdk` tries those three.

Programs of two files in C and one in C++ gave Linux's results from `-O0` to `-O3`, and with `-static`, `--gc-sections`, `-masm=intel` and `-mcmodel=large`. With `-flto` for every file they did not link, as the cost above says.
