# `suspects-after-a-fault`

Open. After servers have frozen, honest players are in `/v1/suspects`.

A tester, a model, found it with real processes. It takes two servers of three frozen for 4 s, in the script. On short cores, recorded runs showed it after one fault too. It is another way to `honest-suspects`, with nothing wrong on the player's link.

## How it shows

After an outage of the cluster's own, `/v1/suspects` lists players who run the project's client as the guide says, with up to 15 strikes. A studio that acts on the list would ban them. Honest players, of either client, were listed in 27 of 53 recorded runs. In `mix-freezes` 510107 the project's client was, with cores to spare. The project's judge never asks for suspects.

Runs that showed it: 2 of 3, and 0 of 3 without the freezes. Only one player in sixty was listed each time, so timing matters, and the cores were short.

## The promise

A15: "Suspects are the online players who have sent what no honest client does" (`docs/api.md`).

## Cause

`handle_inputs` in `crates/node/src/serve/inputs.rs` gives a strike for every single packet whose newest input is over `SUSPICIOUS_LEAD` beyond the credit, although the constant's comment says only that an honest client is never so far ahead "for long". Why just those clients were so far ahead was not traced. An outage of over 2.5 s costs credit.

## Proposed cure

Count only a lead that lasts after the client has been told its credit, and none soon after an outage, a takeover or a login. A client that keeps running fast must still be listed.

## Test

[Its script](../../testing/reproductions/record/suspects-after-a-fault.py) is expected to fail. It shows only in some runs.
