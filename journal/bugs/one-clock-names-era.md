# `one-clock-names-era`: with one server down, one wrong clock named a restore's era

Mended. A tester, a model, found it with real processes.

## How it showed

One server of three was down, and another was 20 years ahead. A restore through the third put every shard into the era 2²⁹.

## Cause

An operator's word asked the servers for their clocks, and gave a tie to the later date.

## Fix

Every word takes its era from [the agreed date](../decisions/agreed-date.md), and gets 503 while there is none. The separate median and its route are gone.

## Test

`two_clocks_that_disagree_name_no_era_of_their_own`, which failed first.
