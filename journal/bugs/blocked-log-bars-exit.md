# `blocked-log-bars-exit`

Mended. A server whose log's reader had stalled could not exit with an error.

A tester, a model, found it with real processes. A server whose ID had been taken still ran 40 s later. If the reader had gone, it aborted, and so lost its exit code.

`main` printed the last error with `eprintln!`, which blocks on a full pipe and panics on a closed one.

Servers, relays, view servers and the store now write that line from another thread, and wait 1.2 s at most (`write_last_words`, in `server/src/serve/process.rs`). So does the last flush of the log. A panic aborts after as long, whether or not its report got out.

The test is `a_server_ends_although_nobody_reads_its_log`, in `testing/end-to-end/server/mistakes.rs`. The path of a panic has none.
