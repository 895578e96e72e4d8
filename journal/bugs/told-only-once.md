# `told-only-once`: a second client crosses a loss untold

Mended. It broke S1's promise that each affected client is told. The player had been told, by its other client.

## How it showed

Seeds 14025036 and 14039352, on `3ce2013d`: "the client crossed a loss without telling its game".

1. A client is cut off, and its shard accepts a loss.
2. Another client of that player logs in, is told, and confirms a state. That clears the Welcome's flag.
3. The shard begins an era without a loss. *Continues from* is now a tick of the era that the loss began.
4. The first client comes back. It has no flag, and its confirmed tick is below *continues from*, so it is told nothing.

In both seeds that client was a cheat's, which hid that it had been replaced. An honest one is dismissed, unless the loss has also erased the record of its replacement, and both clients resume.

## Cause

The ticks from which a state goes on are a range, and the Welcome gave only its upper end.

## The cure

| Option | |
| --- | --- |
| Excuse a replaced client in the judge | The honest case stays |
| The first login after a loss dismisses all earlier ones | A client whose Welcome was lost would dismiss itself |
| Send *continues from* only to the client of the last login | That client would be told of a loss that never was |
| **The Welcome gives the lower end too: the era of the shard's last loss** | Chosen. It takes four bytes, and nothing more is stored |

## Test

`a_client_that_was_away_for_two_eras_is_told_of_a_loss_that_another_client_has_heard_of` plays both seeds.
