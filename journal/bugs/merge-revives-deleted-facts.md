# `merge-revives-deleted-facts`: a merge of the later copy left a deleted fact in place

Mended. A tester, a model, found it in a cluster that had run `restore` both before and after the old copy was made. A bridge that had been deleted two hours earlier was served again.

## The cause

Each restore recorded an accepted loss, and the later record replaced the earlier. The merge missed the store's own record in the other copy, and took that copy for one that had been given up. So it ignored that copy's purged deletions.

## The fix

A server that doubts nothing records no loss. After a true one, [a renewal](merge-undoes-loss-of-facts.md) lets the ordinary rule decide. For the records of earlier builds, the merge asks which copy's is the later, and no longer whether they are the same.

## Test

`a_merge_of_a_later_copy_keeps_its_purged_deletions_although_both_have_accepted_losses`, in the store's `facts_given_up`.
