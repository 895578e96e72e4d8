# `failed-read-hangs-store`

Mended. After one failed read of its file, `surefoot store` stayed `unavailable`, and did not exit.

A tester, a model, found it with real processes. After one EIO, reads still failed 40 s later, with nothing in the log.

Redb refuses everything after an I/O error. Only a failed commit ended the process, and nobody wrote, since every login begins with a read.

Every kind of read now goes through `Server::read` (`store/src/embedded/server.rs`). It logs a failure, and then makes an empty commit, which ends the process if the file has failed.
Ending it at any error was rejected: one damaged fact would then take every player away, at each restart.

The test is `a_failed_read_ends_it`, in `crates/store/tests/stores/embedded.rs`.
