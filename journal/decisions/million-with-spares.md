# The million, with servers to spare

## The questions

Since [the last fleet](fleet-with-spares.md), generators are cheaper and no longer collapse, admission and placement have new rules, and [less grows with the fleet](dear-datagrams.md#what-grows-with-the-fleet). Each was shown on one machine, which has no bad hosts.

1. With 26 servers, how far are 200,000 players from the floor now? Does moving players gain anything? That takes 64 machines.
2. Do 100 servers, etcd and PostgreSQL admit a million and keep them on time through a machine's loss? Has the floor the period of 2 s too? That takes 228.
3. Do 200,000 stay on time through real relays? Does a million on twenty servers degrade without collapse? Each takes 140 of the same machines.

All are in `plans/million.toml`.

Before the large fleet, 25 machines try a fifth of each of the last two, to size the generators and to find what breaks: five servers with 38,500 relayed players, and four with 200,000.

## The period of 2 s is not ours

In both runs of 200,000, inputs took 0.3 to 0.6 ms longer for a fifth of every other second, at every server at once. Only the stages that cross the network grew.
The two runs began at different phases, yet the bump came 1.3 and 1.4 s into an even second of the wall clock. Then all our programs were stopped, and pairs of machines pinged each other. Their round trips had a bump at 1.4 to 1.6 s too, of 0.15 to 0.2 ms, both idle and beside the probe's traffic.
So something in the hosts or their tunnels runs by the wall clock. We had suspected the store's check and etcd's discovery, which count from a server's start.

Then a last question: do placement's final rules keep their gain for 200,000 on another fleet, and what do three followers cost there? That takes 66 machines, since each run destroys one.
