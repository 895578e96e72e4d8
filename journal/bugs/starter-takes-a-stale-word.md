# `starter-takes-a-stale-word`: a server that started listed a deleted fact

Mended. It was found by reading, and then reproduced.

## Cause

A server that started believed the store as soon as one peer said that it was informed. That peer may have been informed only about an earlier run of the store.
If the store had gone back since, and the servers that knew of its last change were silent, the new server listed what the old store had.

## Fix

A peer says in which run of the store it was informed, and its word counts only for that run. So it now serves running servers too, and one `accept_loss` frees them all.

## Test

Puck's `a_server_that_starts_does_not_believe_an_old_store_on_the_word_of_one_that_doubts_it_too`, which failed before.
