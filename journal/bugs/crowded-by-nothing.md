# `crowded-by-nothing`: racing puts got 409 for an empty place

Mended. A tester, a model, found it with three backends that raced through three servers. Of 1,800 puts, 232 were refused for a place in which there had never been a fact.

## The cause

A server judges all the changes that wait on one sketch, and commits them together. It sent each refusal at once. If the commit then lost its race, or the store was away, the change that had filled the place might never be made.

## The fix

`Holding::draft` only returns its verdicts. `Keeper::try_changes` sends them all once the commit has won, and otherwise every change is judged again. That covers the limits of a million facts and of 512 in a cell too. Nothing else was tried.

A refusal now waits for the commit of the changes that it was judged with.

## Test

`no_change_is_refused_for_the_sake_of_one_that_was_never_made`, in Puck's `world`.
