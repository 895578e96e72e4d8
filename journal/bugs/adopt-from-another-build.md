# `adopt-from-another-build`: `adopt-store` succeeded from a build with other rules

Mended.

## How it showed

A studio changed its rules, and ran `adopt-store` from the new build to keep its players. That reported success. The new servers were then refused, since the store keeps its game's identity, and the old cluster was shut out.

## Fix

The command loads its own game, as `save-disks` does, and changes nothing unless that is the store's.

## Test

The end-to-end `store_runs::a_build_of_other_rules_adopts_nothing`.
