# `relay-secret-ejects`: a relay with no player had two servers of four ejected

Mended. A worker believes a relay only for the share of its players that this relay carries.

A tester, a model, found it with real processes. Whoever had the relay secret sent ten queries a second that told of a million late packets, and direct players were moved.

## Cause

The worker added up whatever a query said.

## Fix

When a report comes, the worker looks at about 512 of its sessions, and finds which share of them play through that relay (`believe`, in `node/src/worker/blame.rs`). A count of each relay's packets would have cost every input some instructions.

## Test

`a_relay_is_believed_only_for_players_that_it_carries_and_a_copy_of_its_word_not_at_all`.

## Cost

Nothing for an input. A relay that does carry over 0.5% of a worker's players can still have it ejected, as it could by really delaying them. No worker can tell that from a bad path.
