# `online-count-omits-unsaved`

Open. `/v1/online` is 0 while players whom only the API has changed are not in the store.

A tester, a model, found it with real processes. It takes players whom only the API has changed, and whom the store lacks.

## How it shows

Reads showed 20 players as `online`, and `/v1/online` was 0. The status rightly had 20 `unsaved`.

Runs that showed it: 3 of 3, and 0 of 2 in the control.

## The promise

The guides admit this, but the count and a read should agree on who is online.

## Cause

`Request::Online` (`node/src/serve/admin.rs`) counts only visitors.

## Proposed cure

Count as a read does.

## Test

[Its script](../../testing/reproductions/leads/online-count-omits-unsaved.py) is expected to fail.
