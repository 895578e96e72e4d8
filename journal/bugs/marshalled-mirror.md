# `marshalled-mirror`

Mended. In C#, a struct with a marshalled array sent wrong inputs, or crashed the client.

A tester, a model, found it with real processes. It takes a newcomer's slip in C#.

## How it showed

Puck has `[i16; 2]` in its input and `[i32; 2]` in its state. The usual mirror of a C array is `[MarshalAs(UnmanagedType.ByValArray, SizeConst = 2)]`. On Mono, the client takes such a struct. In the input, the array's reference is sent in place of its numbers: the puck moved, but no shot arrived. In the state, `Predicted` writes 204 bytes over a managed struct of 16, and the program ends with SIGSEGV.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"Mirror your state and your input as structs" and "A failed call throws a `SurefootException`" (docs/build/unity-and-bevy.md). The type's comment asks for "a sequential struct of numbers", and says "A wrong size throws".

## Cause

`Client` (sdk/unity/Runtime/Client.cs) checks `Marshal.SizeOf`, the marshalled size, but passes the pinned managed bytes. Mono pins any array.

## Fix

The client copies both structs with `Marshal.StructureToPtr` and `PtrToStructure`, so the bytes are those whose size it checks.

## Elsewhere

A `bool` or a `char` is marshalled in the same way.

## Tests

`PlayWithMarshalledArrays`, in `sdk/tests/csharp/Play.cs`.

## Cost

A small allocation for each frame, and for each read of a state.
