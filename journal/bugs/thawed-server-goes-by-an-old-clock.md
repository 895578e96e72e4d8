# `thawed-server-goes-by-an-old-clock`: tokens were judged by an old date

Mended.

## How it showed

For about 100 ms after a freeze, a server logged that its own clock was wrong, and refused fresh tokens as issued in the future.

## Cause

A server goes by the median of all servers' dates. It dates gossip by when it reads it, and after a freeze it reads what has waited in its socket. The others then all seemed to be behind, by as long as the freeze had lasted.

## Fix

After a gap of half a second between passes, a worker compares no dates for 1.5 s, by when news has replaced that gossip. Meanwhile it goes by what it went by before.

## Tests

`time::a_server_that_thaws_does_not_go_by_the_dates_in_the_gossip_that_has_waited`, in the node.

## Cost

A wall clock that goes wrong during a freeze is outvoted up to 1.5 s later.

## The attack

A second reader read the code for repeated freezes, and for one in the middle of a pass, and found no way to admit an expired token. Nothing more was run.
By reading, the HTTP API kept the date for a second of a clock that stops in a suspension, and so could date tokens too early after one. It now uses the workers' clock. No test shows this, since none suspends a machine.
