# `joined-ca-drops-second`

Mended. If two certificates were joined with no newline between them, the second authority was ignored in silence.

A tester, a model, found it with real processes. It took `cat old.crt new.crt`, where the first lacked its last newline.

The parser took the joined line for an END line. `read_pem` (`service/src/tls.rs`), which reads every PEM file, now splits it.

The test is `authorities_that_are_joined_with_no_newline_all_count`, in `crates/service/tests/tls.rs`.
