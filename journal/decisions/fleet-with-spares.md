# 200,000 players, with servers to spare

## The questions

[The last fleet](where-the-time-goes.md) was 95.2% on time, with a median of 8.5 ms. Since then workers wake for their peers, packets are smaller, and a late machine loses its players. Each was measured on one machine, which has no tunnel and no bad hosts.

1. Where a datagram is dear, does waking more often gain time or lose it? Does placement settle, on machines that are really bad? Seven servers at the full run's load for each can answer that.
2. With 26 servers, PostgreSQL and a machine destroyed, how far are 200,000 players from the floor, and which causes are left? That takes 53 machines.

Both runs are in `plans/fifth.toml`.
