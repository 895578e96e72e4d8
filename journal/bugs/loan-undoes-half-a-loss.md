# `loan-undoes-half-a-loss`: a thawed server put half of a lost transaction back

Partly mended. A tester, a model, found it in the first version of [the renewal](merge-undoes-loss-of-facts.md). The server learnt of the acceptance from a partial loan, and so dropped nothing. It is now lent everything.

The test is `nor_does_one_that_learns_of_the_loss_by_a_loan`, in the store's `facts_given_up`.

## What is left

No run has torn the change since. But in two of four runs on crowded cores, all of it came back. The thawed server may have put it back before the acceptance was committed, which would be no loss at all. That is not traced.
[The script](../../testing/reproductions/facts/loan-undoes-half-a-loss.py) is expected to fail, in some runs.
