# `thawed-zone-gives-old-facts`: a woken server gives old facts

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

A host with one server and PostgreSQL's primary was suspended, and woke after the failover. It gave a value that had been replaced 3 s before, and 412 to the right `if_revision`.

## Cause

The keeper proved its primary by a commit only if the coordinator was known to be out of reach. After a freeze, that is not known yet.

## Fix

Every batch of reads, and of refusals that write nothing, makes that commit. The keeper's own wake-ups are no longer reads, and make none.

## Tests

The story `facts` ends some runs with this fault (`testing/sim/src/keepers/trials.rs`, `thaw_with_deposed_primary`).

## Cost

One commit in PostgreSQL for each batch of reads. Facts cannot be read while PostgreSQL cannot commit safely.
