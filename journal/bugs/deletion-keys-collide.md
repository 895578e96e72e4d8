# `deletion-keys-collide`

Open. Two deletions whose keys are not UTF-8 can count as one. The second gets 204, and deletes nothing.

A tester, a model, found it with real processes. It takes plain use, with keys that are not UTF-8.

## How it shows

After the key `%FF`, a deletion with `%FE` got 204 and deleted nothing.

Runs that showed it: 3 of 3, and 0 of 2.

## The promise

A deletion with a new key deletes a player who has started anew (`docs/api.md`).

## Cause

`delete` (`server/src/http/players.rs`) is given both as U+FFFD.

## Elsewhere

Every string in a query.

## Proposed cure

Refuse such a query with 400.

## Test

[Its script](../../testing/reproductions/leads/deletion-keys-collide.py) is expected to fail.
