# `kick-held-in-transit`

Open. If a balancer or the network holds a kick back until its repeat has been answered, it kicks a player who has come back.

A reader, a model, pointed it out. It takes a request that is held up for seconds before any server has it.

## How it shows

It is what [`late-kick`](late-kick.md) leaves. The player logs in with a token from after the answer, and is kicked again.

## The promise

"Every request is safe to repeat", and a token "that is issued after the answer is good" (docs/api.md).

## Cause

A kick has no key, so a server cannot tell a late copy from a new kick.

## Proposed cure

Take a key from the backend, as a deletion does. The script must then send it with both copies.

## Test

[Its script](../../testing/reproductions/store/kick-held-in-transit.py) is expected to fail.
