# Digests in place of states

## The question

An honest client has nearly always predicted the state that it is sent. Unreal's server only acknowledges a good move, and sends a correction otherwise. What would that save here,
and what would it cost?

## What we built

With `node.replies = "digest"`, a reply holds a 64-bit hash of the saved state. It is a sum over the state's words, so the server hashes only the words that a step changes.
The server sends a delta all the same when the client cannot know the state: after a filler, a command or a new login.

A client compares the digest with that of its prediction for the tick. If they match, it treats the reply as a whole state. If not, it sets a flag in its Inputs, and gets deltas from its last confirmed state,
which a digest has vouched for. So the server keeps tracking changes even while it sends digests, and recovery needs no whole state.

The flag stays set until a state needs no correction. Clearing it at the first state would make a client that drifts at every step, such as one built with floats,
advance only once in each round trip. `a_client_that_drifts_is_sent_states_until_it_agrees_again` has such a client.

The checker still judges every byte. A matched digest reaches it as the client's whole state. For any other, it finds the state itself, in its history or by replaying the inputs that were
sent, and compares the digests. Two things are weaker than with deltas. A cheat's digest that fits no replay is counted as undecided, because the cheat may have confirmed fillers that it never saw.
And a record holds only states, so a wrong digest is reported during the run but not by a later `check`. The witness reads no digests.

## Results

Single runs, made as in [fewer-bytes.md](fewer-bytes.md#results). No run had a violation, a correction or an undecided state.

| Round trip, loss | Down, deltas | Down, digests | Up, either | Fresh states for an input: deltas, digests |
| --- | --- | --- | --- | --- |
| 0 | 28.9 | 29.4 | 28.7 | 1.00, 1.00 |
| 12 ms | 38.8 | 29.5 | 34.6 | 1.00, 1.00 |
| 0, 2% | 28.8 | 28.9 | 28.6 | 0.96, 0.96 |
| 30 ms, 2% | 53.0 | 28.9 | 42.3 | 0.96, 0.96 |
| 100 ms, 2% | 108.5 | 28.9 | 73.9 | 0.96, 0.96 |

Coding a digest takes the server 80 ns for Skyreach, on top of the 80 for the step code that it keeps in case of drift. The client takes 300 ns, because it hashes all 1,200 bytes; it could keep the sum
up to date as the server does.

## The choice

Deltas stay the default, because a reply should carry the state. We had expected digests to halve the bytes on a clean link too, but step codes got there first: the two are equal while a reply
comes within a tick. Digests pay on long links, and for a game whose steps change much and that has no extrapolation. They do nothing for the bytes that go up, which at 100 ms are then most of the traffic.
