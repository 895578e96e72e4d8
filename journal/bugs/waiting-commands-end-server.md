# `waiting-commands-end-server`

Mended. A player with many sound commands waiting ended a server at each login, and the commands could never be applied.

## How it showed

A tester, a model, sent an offline player 2,000 commands of 0.2 ms each. Its login aborted its owner, and it was quarantined for a `loop`. After a release, it ended a second server.

## Cause

All the commands and the step were one guarded call. The watchdog takes a call of 40 ms for a loop, and the meter gave them all the allowance of one step.

## Fix

Each command is a call of its own, and none counts towards the verdict `slow`. So are `migrate` and `validate`.

That alone would not do. The commands would hold the worker for 400 ms, its followers would depose it after 220 ms, and each heir would meet the same. Nor can they be spread over several steps, since their receipts name one tick.
So `node/src/command_runs.rs` applies them to a copy of the state, in turns of 5 ms, and the step waits until they are done. Nothing is logged until then, so a failover only begins the work again.

The migration of a player's commands stays one call, so the dry run refuses a build in which it takes over 40 ms. Split without turns, it passed, and then deposed leader after leader (`outcomes-stall-worker`).

## Tests

In `crates/node/tests/behaviour/slow_callbacks.rs`: `waiting_commands_are_applied_once_and_make_neither_a_long_call_nor_a_long_pass` and `a_stream_of_costly_commands_does_not_have_their_player_called_slow`.

## Cost

A player waits about twice as long as its commands take. If they need more than one turn, its first state after a login is the saved one, with the world as it left it.
Each command costs a reading of the thread's CPU clock.
