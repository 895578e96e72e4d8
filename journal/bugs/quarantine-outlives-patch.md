# `quarantine-outlives-patch`

Open. Players stay quarantined for a `patch --quarantine` that was taken back.

A tester, a model, found it with real processes. It takes an operator's documented acts.

## How it shows

`patch --quarantine --keep-closed` to a smaller level was taken back. All five players stayed quarantined as "outside the level", in a level that holds them. The patch back did not mention them.

Runs that showed it: 3 of 3, and 0 of 2.

## The promise

Going back before the new build has been open "loses nothing" (`docs/patching.md`).

## Cause

`Run::quarantine_ahead` (`server/src/cli/patch/stages.rs`) writes lasting crash reports during the check.

## Elsewhere

A patch that gives up or is cut short.

## Proposed cure

Let such a report name its release, and count only once that has opened.

## Test

[Its script](../../testing/reproductions/leads/quarantine-outlives-patch.py) is expected to fail.
