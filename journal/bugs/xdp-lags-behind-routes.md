# `xdp-lags-behind-routes`: AF_XDP follows a new router late on a machine with many routes

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Hang. One ordinary fault:** a router's failover, on a machine with many routes.

- **Promise.** `docs/operate/xdp.md`: replies follow "routes and neighbours... as they change". T3.
- **Seen.** With 200,000 routes, all players stood for 57 s or more, while the kernel knew the new router and the relay was ready. 3 of 3. With 20,000, 3.5 s. With none, 0.3 s in 2 of 2. With sockets and 200,000, 0.3 s. A full table has about a million.
- **Cause.** Every change waits for a whole survey, and each survey is followed by a rest of fifty times its CPU time (`net/src/xdp/watch.rs:72`).
- **Elsewhere.** The check of the carrier is in the same survey, though the manual says four times a second. So is the check of stale gateways.
- **Cure.** Keep gateways, and not their cards' addresses, in the ranges. Follow neighbours and links at once. While routes have changed and the survey is owed, send through the kernel.

## Test

[Its script](../../testing/reproductions/paths/xdp-lags-behind-routes.py), which is expected to fail.
