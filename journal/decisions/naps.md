# How long a loop naps

A worker napped for 500 µs after each pass, and a bundle left once a millisecond, however idle the core was. Those waits were most of the typical input.
Now each loop passes as often as its idle time pays for: see `crates/net/src/pacer.rs`.
