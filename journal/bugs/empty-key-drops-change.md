# `empty-key-drops-change`: with an empty key, a change of facts gets 200 and is not made

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

A door was put as 1, 2 and 1, each with an empty `Idempotency-Key`. All got 200, and it stayed at 2.

## Cause

The routes of facts took an empty key for a key.

## Fix

Every route reads the header through `keys::given`, which refuses an empty one with 400.

## Tests

`an_empty_key_is_refused`.

## Cost

None.
