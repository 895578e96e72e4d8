# `facts-go-back`: an old store and old disks take facts back with no report

Open. If the store and every server's disk go back to before a change of facts, and you accept the loss of shard 0, servers give the earlier facts. Nothing says that facts were lost, and nobody is asked to accept that.

A model listed it among the limits of the promises. Another showed it in the simulator, where shard 0 is a model, and not with real processes.

## Cause

Once shard 0 is salvaged, only the notes on the servers' disks say how far the facts had got. An old note that agrees with the old store cannot be told from the latest. No mend has been tried. One would be to put the facts in doubt after every such loss, at the cost of a second word from the operator.

Lost disks do not show it: in 100 seeds of 100, the old facts were not given.

## Tests

`servers_on_old_disks_give_no_facts_of_an_old_store`, in `testing/sim/tests/facts.rs`, is expected to fail. Every seed shows it. `servers_that_have_lost_their_disks_give_no_facts_of_an_old_store` passes.
