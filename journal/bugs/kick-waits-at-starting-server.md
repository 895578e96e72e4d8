# `kick-waits-at-starting-server`

Mended. A kick that had waited at a starting server was carried out seconds late, and turned out a player who had come back.

A tester, a model, found it with real processes. The server took 5 s to read its facts, and the backend had repeated the kick elsewhere.

A server listens from its very start, so that a wrong address shows at once. If that was over a second before it serves, it now closes the connections that have waited (`Listener::serve`). A kick's [key](kick-held-in-transit.md) covers this too.

The test is `a_request_that_has_waited_through_a_slow_start_is_dropped`, in `crates/http`.
