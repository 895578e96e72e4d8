# `replayed-answer`: a stranger keeps a login out by replaying an answer to it

Mended. Someone who had seen one Redirect or refusal could keep that login waiting for as long as it replayed it.

## How it showed

In the node's test cluster, a login that heard the same answer every 10 ms was still out after 6 s. The answer was a refusal, or a Redirect to servers that were gone.

## Cause

The client heeded every answer to its attempt. Each refusal began the wait anew. Each Redirect turned it back to the dead leader, and one of an earlier cluster [brought that cluster's route back](../decisions/carrying.md#the-attack-on-those-mends).

## Fix

An answer echoes when its Join left. A Redirect, a Challenge or a refusal now counts only if that is later than for the last of its type.

## Tests

The node's `old_answers::a_replayed_answer_keeps_no_login_out` failed before.

## Cost

An answer that is overtaken by one of its type is ignored. So is the second if two Joins left in one millisecond, and the login then waits for its next try.
The echo has 16 bits, so a recorded answer can count once more in each 65 s.

## The attack

In the node's test cluster, all of a login's answers were replayed in every pass, in the name of each server and of a stranger, with up to three servers out of reach. The login took 1.1 s at most.

A copy that comes first counts in place of the answer, with whatever source it claims. That cost 1.5 s at most, but for one case: 4.4 s, if the copies named a leader that was out of reach. `SECURITY.md` lists outrunning a login as not defended.
Notices with a route [could be replayed in the same way](no-replica-in-reach.md#the-attack), which is mended.
