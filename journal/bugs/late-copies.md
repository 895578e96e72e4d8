# `late-copies`

Mended. A late copy of a release could drop later commands, and that of a command or a deletion could outlast its key.

## How it showed

A reader, a model, found these beside [`kick-held-in-transit`](kick-held-in-transit.md), and the tests below showed them.

## Causes and fixes

| A copy that | Did | Now |
| --- | --- | --- |
| is of a release | free a player who was in quarantine again, and with `drop_commands` lose its later commands | A release has a key, as a kick does. A server draws one if the backend gives none |
| lay in the network between two servers | arrive at any time, even after its sender had answered | It has a date, 4 s ahead and more for its size, after which it is refused. That covers commands, deletions, kicks, releases, a restore's bars and the giving up of steps |
| lay in the socket of a frozen server | go on when that woke, however much later | Commands and deletions get 503 for a second after a freeze of over 5 s, and releases after one of over 1 s |
| a server was about to repeat as it froze | go out after its deadline | It is not sent |

Imports are [safe already](late-import.md). While either server has no agreed date, the second check is left out, so that commands need no clock.

## Tests

`a_late_copy_of_a_release_drops_no_later_command_even_at_a_follower_that_came_since`, in the node's `late_acts.rs`. `a_forwarded_command_that_was_held_up_is_not_taken` and `what_has_waited_for_long_at_a_frozen_server_is_not_taken`, in `testing/end-to-end/server/requests.rs`. The last row has none.

## What is left

The project's own client is in [`client-repeat-undoes-fact`](client-repeat-undoes-fact.md) and [`release-sends-no-key`](release-sends-no-key.md).

A backend's own command that a balancer held back until its key was forgotten was applied again, until [each needed a deadline](given-up-put-lands-late.md). A release with `accept_loss` gives steps up before its key is looked at, if their replay has ended a server.
