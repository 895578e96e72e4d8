# `two-stores-old-facts`: a server on another copy of the store gives old facts

Open. While two copies of the store take writes, a read at a server on the wrong one can lack a change that was confirmed before it. That lasts until the server next hears from shard 0, which it asks once a second.

A model knew of it when it [designed the head](../decisions/facts-head.md), and the story `facts` judges no list in such a round. Another showed it in the simulator, and not with real processes.

## Cause

A read shows that the server's own copy can commit, and that its last change was confirmed. It does not ask shard 0 whether another copy has had a later one. No mend has been tried.

## Test

`a_server_on_another_copy_of_the_store_gives_no_old_facts`, in `testing/sim/tests/facts.rs`, is expected to fail. It reads just after the change, with no link cut. 64 of 100 seeds gave the old value, and in 18 others the change was not confirmed.
