# `first-priority-comes-late`: a view server's first priority is noticed late

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. **It takes** plain use: a crowd, and a view server's thread that has not yet met a priority.
- **Promise:** N2, and the limit in `docs/build/views.md`: "about 10,000 a second" are asked.
- **What happened:** among 900, a new member of the party came into view up to 1.6 s late, in 2 of 2 runs. That is 640 a second, which would make 31 s among 20,000, and not 2 s.
- **Control:** a near player is in the party already. Each came within 0.11 s.
- **Cause:** `SWEPT_IN_CASE`, at `crates/view/src/choice.rs:176`. `has_met_priority` is each thread's own, and is lost at each restart. The sweep also counts choices, so a client with few views is slower still.
- **Cure to try:** ask the game whether it has priorities. Rules in C show that by their table.

## Test

[Its script](../../testing/reproductions/views/first-priority-comes-late.py), which is expected to fail.
