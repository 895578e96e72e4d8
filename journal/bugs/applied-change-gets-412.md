# `applied-change-gets-412`: a conditional change was made, and its caller got 412

Mended. A tester, a model, killed the server of eight backends, each the only writer of its own fact. For three to eight of them, a call returned 412, and the fact had that very call's value.

## The cause

The server died between the commit and its answer. `AdminClient` repeated the request at the next server, which held `if_revision` against the first try's own effect.

## The fix

A change of facts may have an `Idempotency-Key`. Its transaction then begins with a receipt, which is a deletion named by a hash of the key and the request. So no format changes.
A server that finds the receipt answers with the first revisions, which follow the receipt's. It still makes a commit and finds witnesses, since the first try may have had neither.

`AdminClient` gives each conditional change a random key. A backend with its own client must send one: without it, no server can tell a repeat from a rival.

Taking an equal value for a repeat was not built. Two backends that each add one to a count would both be told that they had.

## Cost

Every server and the store keep one more record for each change with a key, for an hour.

## Test

`a_conditional_change_whose_answer_is_lost_is_confirmed_by_the_next_server_and_made_once`, in Puck's `world`.
