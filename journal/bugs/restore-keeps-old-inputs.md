# `restore-keeps-old-inputs`: the quarantine's list had inputs that did not follow a restored state

Mended. A tester, a model, saw it once with real processes.

The list gives the inputs that lead from a player's saved state to its failure. After a restore it still gave them, numbered from the new era's first tick, though the state was now the backup's.

An import that changes the state now takes them out of the list, as a later row after a loss already did (`alter`, in crates/node/src/serve/admin.rs). The player stays in quarantine. A deletion ends the quarantine, and so drops them too.

`a_restore_takes_from_the_list_the_inputs_that_followed_the_state_it_replaces` fails without the fix.
