# `deaf-zone-bars-facts`: with one zone deaf, a restart of the store stopped all facts

Mended. A tester, a model, dropped all packets to three servers of nine, and restarted the store. Logins went on, but the six others answered 503 for facts. With the zone cut off both ways, all was well.

## The cause

Before it believes a new run of the store, a server must hear every peer that is up. A deaf server's gossip still arrives, so it counted as up, and could never answer.

## The fix

A server that says that it is cut off from its peers counts as down: for that question, and as a witness or a lender. Nothing else was tried, and it has no cost.

## Test

`nobody_waits_for_the_word_of_a_deaf_server`, beside that rule. No test of ours makes the cut itself.
