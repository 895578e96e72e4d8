# A restore accepted a loss of facts unasked

Mended. A restore that has facts refuses while the cluster's own are in doubt, and accepts no loss.

## How it showed

A tester, a model, put a castle after a backup, and let the store lose it while the servers were stopped. `restore` exited with 0, and a merge of the later copy no longer brought the castle back.

## Cause

`restore_facts` always began by accepting the loss of facts, even where nothing was lost.

## Fix

[The restore's plan](restore-deletes-facts.md) reads the cluster's facts before the era begins, and that read gets 503 while they are in doubt. The operator merges, or gives the word with `accept-store-loss --facts --yes`.

## Test

`a_restore_gives_up_no_lost_fact`, in `games/puck/bin/tests/tools/`, on both stores.

## Cost

After `adopt-store --empty`, if no running server still has the facts, a restore needs that word first.
