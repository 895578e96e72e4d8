# `moves-called-failovers`: an ejection is listed and logged as a failover

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

On a fleet with one kill, the servers logged "a server's shards are failing over" 488 times.
It also failed a test of the dashboard once, with a pause of 13 ms. The file's first test had had a server ejected, and its last killed that server and read the old row.

## The fix

The list guessed from the old leader's condition 1.3 s after the move, and took any but `fit` and `draining` for a failure. Only the heir knows the cause.
It now gossips whom it has lost in the last five seconds (`Load::lost_leaders`), and the list goes by that. So it agrees with `surefoot_failovers_total`, and has the leaders that were back within a second too.

The cause could have stood in the placement, which needs no waiting. That would change what etcd stores, and the pause has to come by gossip anyway.

## Test

`a_leader_that_is_unfit_and_hands_over_is_not_called_lost` and `an_heir_tells_for_how_long_its_players_had_no_leader`, in the node's tests.

## Cost

One byte in a worker's report, and up to ten after a failover. The filter has a bit for each ID modulo 64. So in a larger fleet, a handover is listed too if the same heir has just lost a leader with the same bit. A failover whose heir dies before its next gossip is not listed.
