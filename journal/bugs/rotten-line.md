# `rotten-line`: the embedded coordinator skipped a damaged line

Mended.

## How it showed

One bit flipped in the line that ended a failover. The old leader and a new server started first, and 9 to 15 of 100 players were rolled back.
With the bit in a server's registration, that server came back as the same incarnation, and its players were not served.

## Cause

`Log::replay` skips a line that fails its checksum, since a writer may have been killed in the middle of it. That was caught only if the key was written again, so never for the file's last line.

## Fix

Every line is written twice, in one call. A compare-and-set that is repeated changes nothing, and the copy stands next to the original, so every reader gets the same result from either.
If both are damaged, the coordinator has lost a write, and the servers [refuse it](old-etcd.md).

## Tests

`embedded::no_single_rotten_byte_loses_a_write`, in the coordinator, flips a bit in each byte of a log in turn.

## Cost

The log grows twice as fast, and is sealed twice as often. Older logs read as before.

## What is left

With both copies damaged, what is left of [`old-etcd`](old-etcd.md#what-is-left).

## The attack

A cluster on a directory went through 14 rounds of kills, and another started on a log of `9de5545`. Neither was refused. By reading, a torn line, a rotten seal and a rotten newline are all harmless. One bad sector can take a line with its copy, and then the servers refuse the log.
