# Renewed certificates were never read

Mended.

## How it showed

Once the old certificates had expired, `status` could not connect. After a restart of etcd the servers could not reconnect, so a crash had no failover. The log had only the first error, which did not mention a certificate.

## Cause

TLS files were read once, and a failure was logged only if the last try had succeeded.

## Fix

[TLS settings follow their files](../decisions/hosts.md), and each new reason is logged.

## Tests

`a_renewed_certificate_and_authority_need_no_restart`, `a_renewal_is_taken_once_it_is_whole`, the gateway's `a_renewed_certificate_is_shown_within_seconds`, and the coordinator's `renewed_certificates_are_read_at_the_next_dial`.
