# `command-waits-out-faults`: a command is refused for over 2 s when faults follow one another

Open. Nothing is lost: the backend is told `busy`, and its repeat goes through. It showed in one of the fresh seeds of the last check.

## How it shows

`surefoot-lab sim --seeds 70006065` breaks S11 with "a command was kept out for 2.279s". The command is for an offline player.

| At | What happens |
| --- | --- |
| 3.85 s | The player store is back from a restart. The judge counts from here |
| 4.25 s | The last worker uses it again, once the coordinator has noted the restart |
| 4.33 s | A zone is cut off, with the player's leader in it. Its shards have new leaders 0.25 s later |
| 4.50 s | The backend repeats the command at the old leader, which holds it until the cut ends at 5.78 s |
| 6.13 s | The next try is refused after 0.33 s |

## Cause

No single wait is over the limit, and the judge adds them up. The longest is at a leader that knew at 4.93 s that it was cut off, and still did not refuse what it held. The simulated backend waits for any time, and tries no other server.
The last refusal is probably one of the 3% of requests that this seed's store loses. That is not traced.

[An earlier seed](../decisions/four-replicas.md#the-simulator) kept a command out for 2,045 ms, and may be the same.

A leader that is cut off could refuse its waiting requests at once. That has not been tried.

## Test

`a_leader_that_is_cut_off_does_not_hold_a_command_for_long`, among the node's known issues, is expected to fail. It shows the longest wait. The seed above shows the bug at `04a29ea8`, and a change of timing has since dealt it anew.
