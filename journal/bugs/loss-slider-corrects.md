# Heavy loss on a short link cost inputs

Mended. A client on a link that loses bursts goes on sending at its full rate through a short silence.

## How it showed

With 50% loss and no lag, Skyreach's page had 15 corrections in 30 s. With 200 ms of lag as well, it had none.

## Cause

`RoundTrip::gap` took a short link's losses for an overloaded owner, and spaced packets up to 100 ms apart. A few more losses then outlasted the grace.

## Fix

Once its owner has told it of a burst, a client does not back off for silence, until its oldest input has waited for 0.6 s. [The longer grace](fillers-before-half-a-second.md) helps too.

## Tests

The node's `a_short_link_that_loses_half_of_its_packets_costs_no_input`.

## Cost

In the first 0.6 s of a failover, such a client sends up to 100 packets a second, where it sent 10 to 15.

## The attack

Somebody else read the change. A client sends no more than it does on a clean link, and for 0.6 s at most. In the simulator, 600 seeds of lossy links, freezes and crashes, and 60 shortages, broke nothing. The page itself was not tried again.
