# `client-refusal-lands-late`: `AdminClient` says that a command was refused, and it is then applied

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

A balancer answered the first try with 504, and delivered it later. The second try got 409, since the player's queue was full. The call returned at once, and the first try was then applied behind the backend's next command. A batch with a 503 did the same.

## Cause

The client waited for earlier tries neither after a 4xx nor after a batch's 200. But most refusals leave no record.

## Fix

It waits unless the answer shows that the key is recorded: a success, a 409 or 412 for facts, or a 410 for a command that expires. In a batch, that must hold for every command.

## Tests

`a_refusal_that_leaves_no_record_is_returned_only_once_an_earlier_try_has_expired`.

## Cost

Such a call returns up to 15 s later, and only if one of its tries got no answer.
