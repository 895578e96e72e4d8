# `reads-pulse`: a read costs a datagram to half of the servers

Open. Each read through the API has its owner ask half of the servers for a lease. Among 100 servers, 300 reads at one moment made everybody's inputs late.

A model found it [on a fleet](../decisions/million-with-spares.md#a-pulse-of-our-own). Only the lab was changed, to spread its reads.

## Cause

A hypervisor's pause can stop a leader's clock, so an answer waits for a lease that was renewed after it was asked for (`ask_if_awaited`, in `crates/node/src/lease/mod.rs`). That takes a majority of the members. Reads share a round only if they are at the same worker. No mend has been tried.

## Test

`a_read_costs_little_more_in_a_larger_fleet`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail. For 100 reads, a leader sent 400 more datagrams among 6 servers, and 2,622 among 30. It does not show the late inputs.
