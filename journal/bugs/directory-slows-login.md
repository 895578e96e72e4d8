# `directory-slows-login`

Mended. In a large cluster, a player who came back from a gap of over a second, and could then reach only the servers of its token, waited for 4 s with 30 servers.

A tester, a model, found it with real processes, in 3 runs of 3. It was a regression, from the mend of [`unnamed-server`](unnamed-server.md). It takes a phone that leaves its Wi-Fi for a network with only IPv6.

## Cause

A login tried the directory's servers, all of the old family, in one lap with the token's, each for 120 to 180 ms. If the network returned just after the token's turns, the rest of the lap had to pass first.

## Fix

The connection's and the token's endpoints have the lap to themselves, as at `9f52cbd2`. While no answer comes, one of the directory's servers is asked beside each try, and joins the lap if it answers.
To give the directory every second try would have doubled the time of both searches.

## Elsewhere

A fresh token's endpoints no longer wait behind an old directory's either.

## Tests

In the node's `other_ways`, `a_long_directory_does_not_hold_up_a_login_that_its_token_would_serve` failed before. `a_login_finds_a_server_that_only_the_directory_names` guards the fix.

## Cost

A client that logs in again and gets no answer sends twice as many Joins, if the cluster has servers that its token does not name.
