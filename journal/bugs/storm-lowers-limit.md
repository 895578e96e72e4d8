# `storm-lowers-limit`

Open. For some seconds after a storm of logins, a worker's limit is up to a tenth too low. So a storm that nearly fills a cluster has some logins refused, which get in at their next try.

A developer, a model, found it in the `throttle-*` scenarios, whose load is at admission's limit. It also accounts for some refusals in [`world+plate`](rival-refuses-logins.md#worldplate).

## The promise

T5: "While there is room, 99% of logins get a state within 2 s" (docs/concepts/promises.md).

## Cause

`Admission::measure` (node/src/health/admission.rs) takes all of a worker's time for the lasting cost of its sessions, and so their logins' too. The average forgets that in about ten seconds, and a login waits for 1.2.

## Tried

An interval counted less, the more players had arrived in it. That let in up to 102% of capacity, and was [taken back](../decisions/the-reserve.md#why-the-count-varies).

## Test

`the_work_of_logins_does_not_lower_the_limit_of_those_who_wait_behind_them`, in `admission.rs`, is expected to fail.
