# `one-fact-blanks-all`

Mended. After one request had crashed `migrate_fact`, each server that restarted made its players forget every fact from before the patch.

## How it showed

A tester, a model, put an earlier version's bytes on which the migration crashed. The server came back, and its 8 players of 32 lost a sound fact. The release that its log asked for changed nothing.

## Cause

One report barred the migration of every fact. A fact that could not be migrated counted as deleted, and was never tried again.

## Fix

A failure on a stored fact is reported under a hash of its version and bytes, and bars only those. Such a fact is `unreadable`: players who know it keep it, and it is tried again after each release.

A failure on a request's fact still has one ID for all, and bars that call for every request until the release. Otherwise a backend could end one server after another, with different bytes. It bars no stored fact.

## Tests

In `sdk/host/tests/fragile_patches.rs`: `a_request_that_crashes_the_migration_takes_no_stored_fact_from_players` and `a_stored_fact_that_fails_is_kept_by_those_who_know_it_and_given_to_others_after_the_release`.

## Cost

A player keeps an unreadable fact even far from its region, until another needs the slot. Each stored fact that crashes a server does so once, though the dry run leaves only those whose failure depends on more than their bytes.
