# `restless-carriers`: a server that nobody can reach keeps its shards

Mended. It broke T3 for clients that cannot be carried. Nothing was lost.

## How it showed

`cargo xtask promises --schedule unreachable --seed 30213`, and seeds 30301 and 30306, failed four times of four. Each has `node.replies = "whole"`, and a state of about 1 KB.
Most of the server's players were carried, but it never stepped aside, so the others paused for the whole cut of 7 s. With deltas it stepped aside in 0.9 s.

## Cause

A player counts against its leader once it has been carried for 600 ms. That time began again at each change of carrier.
A carried share spaces such replies about 200 ms apart, so we take it that those clients kept looking for a better carrier.

## The cure

The length of a detour now runs across changes of carrier. Our first try used the one clock for that, and so lifted the limit on how often a carrier may change. `hopping_between_two_followers_does_not_flood_the_log` caught it.

## Test

`a_leader_that_nobody_can_reach_steps_aside_though_its_players_keep_changing_carriers` failed first.
