# `hang-counted-late`: the lab held a looping server's last moments against T1

Mended. It was a fault of the lab's judgement.

## How it showed

`poison-loop` with 3,700 sessions missed T1 at the server that the loop ended, with 98.88% on time. Every other server had at least 99.76%.

## Cause

The lab dated the fault from the end of the process. The server had hung for 78 ms by then, and its players' inputs of that time counted as late with no fault. T1 does not speak of an owner that has failed, and T3 does.

## Fix

The fault counts from when the scenario sets it off, or from 0.2 s before the end if that is later. [Another reader](../test-reviews/twentieth-check.md) found that as strict.

## Test

Only that scenario shows it, since the lab's own tests do not judge T1.
