# `misspelt-keys`: a misspelt key changed the answer about a command

Mended. Every request's body refuses keys that it does not know.

## How it showed

`/v1/command-outcomes` answered 200 to `allReceipts` and to `Lineage`, as if they were absent.

## Cause

`ConfirmedCommand` and `Commanded` lacked `deny_unknown_fields`. So did the bodies of `/v1/import` and `/v1/accept-loss`: an import with `Commands` would have restored a player without them.

## Tests

`a_misspelt_key_is_refused_by_name_wherever_it_is` failed first. The samples of stored data show that older backups have no key that is now refused.
