# `null-array-repeats-input`

Mended. In C# on Mono, an input whose marshalled array was null was played with the last frame's array. So a button that was let go stayed pressed, and those steps were saved.

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3, while attacking the fix for [`marshalled-mirror`](marshalled-mirror.md). A client held a button, and then passed `new Input()` to `Frame`.

## Cause

`Client.Frame` marshals each input into the same buffer, and Mono leaves the bytes of a null array as they were.

## Fix

The buffer is cleared first, so a null array is one of zeros.

## Elsewhere

Mono also reads `SizeConst` elements from a shorter array. `Frame` now throws for an array of another length, in a nested struct too. Unity's own runtimes were not tried.

## Tests

`PlayWithMarshalledArrays`, in `sdk/tests/csharp/Play.cs`.

## Cost

An input that has arrays is read by reflection once in each frame.
