# `loan-undoes-half-a-loss`: a thawed server put half of a lost transaction back

Mended. A tester, a model, found it in the first version of [the renewal](merge-undoes-loss-of-facts.md). The server learnt of the acceptance from a partial loan, and so dropped nothing. It is now lent everything.

The test is `nor_does_one_that_learns_of_the_loss_by_a_loan`, in the store's `facts_given_up`.

## When the whole change comes back

On crowded cores, the tester's script found all of the change back in two runs of four. It thawed the server one second after it had asked for the acceptance, whether or not that had been made.

We thawed it after 0, 50 and 300 ms instead, and looked whether the other facts had been renewed. In eight runs, the change came back twice, and neither time had anything been renewed. In the other six all was renewed, and the change stayed away.
So the server had repaired the store first, and there was no loss left to accept. A confirmed change that survives is the right outcome.

[The script](../../testing/reproductions/loan-undoes-half-a-loss.py) now thaws the server when the acceptance has been answered, as the renewal begins. It must pass.
