# Patroni promoted neither of two synchronous standbys

Mended. Our settings for patroni lift `maximum_lag_on_failover`.

## How it showed

A tester, a model, cut the primary off from its standbys for 3 s during a vacuum, and then killed it. Both standbys had every confirmed commit. After a minute neither was promoted, so nobody could log in or be saved.

## Cause

Patroni's default limit of 1 MiB holds for synchronous standbys too. It measures from the primary's last position, which includes WAL that nobody was promised.

## Fix

`synchronous_mode` already decides who may be promoted, so the limit is as high as it can be, in `deploy/postgres/patroni.yml` and in the lab. A database that exists needs `patronictl edit-config`, as the changelog says.

## Test

`testing/reproductions/sync-standby-not-promoted.py` runs patroni with the shipped file. It needs network namespaces, so it stays a script.
