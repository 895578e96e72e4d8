# Servers stayed on a deposed PostgreSQL, and served its old facts

Mended. A session ends as soon as its client knows of another primary.

## How it showed

A tester, a model, paused the primary's patroni. A standby was promoted, while the old PostgreSQL ran on and could commit nothing.
Twenty seconds after a confirmed change of a fact, two servers of five still answered with the old value, and their players stepped by it.

## Cause

A deposed primary answers every read, and a connection was given up only when a call failed.

## Fix

`crates/store/src/postgres/succession.rs` holds what a client knows, and `Hosts::connect` ties each session's life to that. The lanes, the facts' port and the commands all connect there, so none has a rule of its own. A client learns in two ways:

- It keeps a session to each host but the primary, and asks its role four times a second. If one is a primary that commits, it compares them all, and ends its sessions if another wins. This needs neither etcd nor a write.
- A server tells it each run that the coordinator lists. That ends the sessions of the runs before, also on a server that cannot reach the new primary. No change is confirmed on a run until it is listed.

A new session to a run that the cluster has left must first commit something. A deposed primary cannot, since its synchronous standbys are gone. So it is never listed again, and never called `behind`. A database to which an operator has gone back can.

## Designs that lost

- **The latest timeline wins.** That was the first fix, and a tester broke it within minutes. A machine that had been given up booted as a primary with a later timeline, and took every server off the sound one, though it could commit nothing. So did a spare standby that was promoted. A primary that commits now outranks any that does not, and the timeline counts last.
- **The timeline in each listed run.** It changes a format, and helps nobody until some server has found the new primary, which an idle cluster never does.
- **Refusing an earlier timeline.** A restored dump rightly has one. It is taken once every other host has answered or timed out.
- **Waiting for every host at each connection.** A dead machine would add a second to each of the connections that follow a failover. Only a client that knows no primary yet, or finds an earlier one, waits.

## What is left

With `store.allow_unsafe_commits`, a deposed primary may still commit, and a server that reaches only that one takes it for the store.

## Tests

`crates/store/tests/stores/failovers.rs`.

## Cost

Each server holds one connection to each standby. If a host is silent, a server's start and each command wait `connect_timeout` once, which is a second.
