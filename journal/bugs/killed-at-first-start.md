# `killed-at-first-start`

Mended. If it was killed during its first start, `surefoot store` never started again.

A tester, a model, found it with real processes. Every later start failed with `magic number mismatch`.

Redb sizes a new file before it writes the header. The file is now made under another name, synced, and then renamed (`store/src/embedded/file.rs`).

The test is `a_new_file_has_its_name_only_once_it_is_whole`, in `crates/store/tests/stores/embedded.rs`.
