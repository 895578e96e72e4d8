# Typed input was misread, or wrongly blamed

Mended.

## How it showed

`log.filter = "warning"` or `"info "` logged nothing. A PEM file with a byte order mark was said to be unset, or blamed on a peer. A JSON body with one was refused at column 1. `bearer` in lower case was a wrong token.

## Cause

`tracing` takes any bare word for a module's name. Each reader turned bytes into text by itself.

## Fix

One function decodes settings, secrets, scenarios, plans and JSON bodies, by `encoding_rs`, and PEM files likewise. It refuses bytes that are not text: a lossy decoding could make two commands' keys equal. A bare word in a filter must be a level or plainly a module, and a filter with no level has `warn`.

## Tests

`testing/end-to-end/server/operators_files.rs`, whose tests fail with `f130a716`, and `crates/service/tests/tls.rs`.

103 variants of a configuration, secrets, a JSON body, a PEM pair and a scenario were also tried, as editors and people save them. 79 gave the clean result, and 24 were refused. None was misread.
