# `joiners-doubt-facts`: servers that join during an upgrade count as having lost their disks

Mended. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Kind:** a hang that needs `accept_loss`. It is caused by the mend of `way-back-loses-shard`.
- **Promise:** the changelog's upgrade from 0.7 "loses nothing", and facts wait only for servers that are absent or have lost a disk.
- **It takes:** an upgrade from `5205a21d` of a game that has a fact, and two new servers that join while the world is closed (`--keep-closed`). No fault.
- **Shows:** after the opening, with every server up, facts give 503 ("too many servers ... have lost their disks"), and `backup` fails.
- **Runs:** 3 of 3, on both stores. The control (they join just before) passes. From `04a29ea8` it passes, since the facts have a term already.
- **Cause:** `crates/server/src/facts/note.rs:54` begins a first incarnation's note only if new formats are allowed at that moment, and nothing makes up for it at the opening. `crates/facts/src/head.rs` (`recall`) then counts both as emptied disks, and `unknown < HOLDERS` fails.
- **Elsewhere:** one joiner and one server that is down do it too (1 of 1, and its control passes). By reading, `start/devices.rs:66-73` also withholds the flag from an empty disk in any ordinary patch, so such a server has no note either.
- **Cure to try:** begin the note when `NewFormats` is allowed; or write it at once in the old form (`0`), which also covers a restart before the opening.

## The fix

A server that first starts while the world is closed writes its note at once, in the form that 0.7 can read.

## Test

None. The tester's script needs the programs of `5205a21d`. It was right in one run with the fix.

## Cost

None.
