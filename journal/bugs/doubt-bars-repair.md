# `doubt-bars-repair`

Mended. Servers that doubted an old store did not write back the confirmed changes of facts that they held. If the loss was then accepted through a server that had just started, they gave those up.

A developer, a model, found it with real processes, while tracing [`unconfirmed-change-stalls-facts`](unconfirmed-change-stalls-facts.md).

## How it showed

`door` is confirmed, and all three servers hold it. Server 1 alone holds a later, refused change, and is killed as the store goes back to before both. All then refuse facts. After `accept_loss` through server 1, no server had `door`, though two had held it throughout.

## Cause

`Keeper::synchronize` gave up at any doubt, before its repair. An accepted loss gives up all that the store lacks.

## Fix

A server in doubt repairs too, and stays in doubt. `Mirror::repairs_in_doubt` has the one exception: a repair that would take the store beyond the mirror's own position could hide a later change.
A second exception [lost confirmed changes](refusal-bars-repair.md).

## Elsewhere

The same held for the other doubt, while too many servers are away, and is mended with it.
A server that is cut off from the store when the loss is accepted still gives up what it holds. That is what the word means, and the guide now says to wait for such servers.

## Tests

`servers_in_doubt_put_back_what_they_hold_so_that_an_accepted_loss_spares_it`, in `games/puck/bin/tests/world/losses.rs`, fails without the fix.
`a_repair_in_doubt_goes_no_further_than_the_mirror_and_needs_no_witness_of_its_last_write`, in `crates/store/tests/stores/facts_given_up.rs`, has the exception.

## Cost

None on an input's path. A store that is in doubt is now written to.
