# `neighbours-memory-ends-server`

Mended. A sound step that took 32 MiB was blamed for what the server's other threads took meanwhile. If every worker built a table at once, every server ended. No release had this bug.

A tester, a model, found it with real processes, in 2 runs of 2. It came with the fix of [`hoarding-step-names-nobody`](hoarding-step-names-nobody.md).

## Cause

A call answered for the process's growth, up to a huge page for each of its own faults. That is the most that it can have taken, and 512 times too much with small pages.

## Fix

It answers for the least that it can have taken: a small page for each of its own faults, or the growth less a huge page for each fault of another thread.

To share the growth out by faults was rejected, since threads may get pages of different sizes.

## Tests

`a_call_answers_for_none_of_what_other_threads_may_have_taken`, in `crates/server/src/lookout.rs`.

## Cost

A step that hoards huge pages is found late, or only by its time, while other threads have many page faults.
