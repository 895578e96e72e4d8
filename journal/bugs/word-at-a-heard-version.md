# `word-at-a-heard-version`: an heir overwrites an operator's era

Mended. It broke S1.

## How it showed

Seed 12083138, on `ae9fd898`: a server's write took away the era that an operator had begun.

## Cause and cure

An heir had heard of its claim from a peer, and so held a version that the restored coordinator lacked. The operator's word got that same version, and the heir ignored it.
The word is now written twice. [The sweep's page](../decisions/sweep-after-the-rule.md#the-fourth-sweep) has the cures that failed.

## Test

`an_heir_that_heard_of_its_claim_from_a_peer_keeps_an_operators_era_after_a_restore`.
