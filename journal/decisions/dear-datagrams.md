# Where a datagram is dear

## The questions

[On the last fleets](fleet-with-spares.md) our four flights took about 6 ms, where the floor's whole median was 4.9 with the same bytes. One machine has no tunnel, so it cannot say why.

1. How many datagrams does a server send beside the floor's, and what do they cost its machine?
2. Which period of passes, how many neighbours and which scheduling give the fewest late inputs? Two runs on one fleet differ by 8 points, so settings rotate by the second within a run.

Eight servers, each with the load that it has among 200,000, are the fewest that give a worker its six neighbours. With their generators, that takes 16 machines.
