# An expired token of etcd's held a failover up for 3 s

Mended. A server logs in again as soon as etcd refuses its token, in a write or in a probe.

## How it showed

A JSON web token expires however often it is used. A crash just after that paused players for 2.9 and 3.2 s, against 0.3 s otherwise.

## Cause

`keep_probing` waited 3 s after every kind of error before it gave a connection up.

## Fix

`needs_login` picks out that error. A write that meets it ends the connection at once, since the next probe may be a second away.

## Tests

`the_expiry_of_a_json_web_token_leaves_time_for_a_failover`, with a real etcd.

## Cost

At each expiry the server is without etcd for 200 ms and one login. The error is known by its text.
