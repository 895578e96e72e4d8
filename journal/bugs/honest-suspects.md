# `honest-suspects`

Open. After their packets were lost for 6 s, honest players are in `/v1/suspects`.

A tester, a model, found it with real processes. It takes one ordinary fault, on the player's link.

## How it shows

Ten players run the project's client, and make inputs only when it says that they are due. What they send is lost for 10 s, while they still receive. Afterwards `/v1/suspects` lists all ten, with over 20 strikes each. An outage of 6 s is enough. A studio that acts on that list would ban honest players.

Runs that showed it: 3 of 3, and 0 of 3 with an outage of 2 s.

## The promise

A15: "Suspects are the online players who have sent what no honest client does" (`docs/api.md`). A strike is "an authentic packet that an honest client would not have sent" (`docs/glossary.md`).

## Cause

The owner's states of fillers keep arriving until it closes the session. So the client's own timeout of 5 s only begins then, and it predicts 235 ticks beyond the last state. Its next login gets 15 ticks of credit. The client sends its whole backlog, and `handle_inputs` in `crates/node/src/serve/inputs.rs` gives a strike for each packet that is over `SUSPICIOUS_LEAD` ahead. The protocol itself says to carry on from an earlier connection's state.

## Elsewhere

In random runs, three players were also listed after other outages, one of them after a plain sleep of 11 s. Each had a lasting cut to some servers, and the cores were short.

## Proposed cure

Give no strike for a lead until the client's first inputs of that connection have been stepped, or count only a lead that grows. A client that keeps running fast must still be listed, so the strike cannot simply go.

## Test

[Its script](../../testing/reproductions/clients/honest-suspects.py) is expected to fail.
