# A throttled server ejected itself onto throttled peers

Mended. A worker that is kept from its core in many short stops no longer says that it is calm.

## How it showed

With three servers all at 75% of their CPU, one ejected itself in 8 runs of 19. One of those paused for 2.1 s and dropped 134 inputs.

## Cause

`Controller::note_pass` counted only stops of over a tick, so peers that were throttled in shorter stops said that they were calm.

## Fix

An interval counts against calm if the worker was preempted for over a quarter of it.

## Tests

The node's `a_throttled_server_stays_while_the_others_are_throttled_too`. No server ejected itself in 11 real runs, but nor did one in four runs of the old build on that machine.

## Cost

While servers share their cores so heavily, no shard moves for balance.

## The attack

Somebody else ran 60 simulated shortages, and one real throttle of every server's CPU, in which no shard moved. A worker that is not calm gives a player whom it hears S11's longer grace, so shared cores now bring that about more often.
