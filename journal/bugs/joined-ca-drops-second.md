# `joined-ca-drops-second`

Open. If two certificates are joined with no newline between them, the second authority is ignored in silence.

A tester, a model, found it with real processes. It takes `cat old.crt new.crt`, where the first lacks its last newline.

## How it shows

`--ca` takes the file without its second authority, and says nothing until a certificate is refused. Servers read `tls.ca`, `store.ca` and `coordinator.ca` with the same code.

Runs that showed it: 3 of 3. Control 0 of 3.

## The promise

- Certificates are reread every second, and an unusable pair leaves the last good one in force (docs/operations.md)

## Cause

`read_pem` (service/src/tls.rs) lets the parser take `-----END CERTIFICATE----------BEGIN CERTIFICATE-----` for an END line.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/upgrades/joined-ca-drops-second.py) is expected to fail.
