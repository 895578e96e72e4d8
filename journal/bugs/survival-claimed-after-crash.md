# `survival-claimed-after-crash`: just after a crash, `status` says that another would be survived

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer of `status`, for about a second.
- **It takes:** one ordinary fault, with the default settings.
- **Promise:** `docs/operate/zones.md`: `status` always says how many servers could crash at once. `docs/operate/operations.md`: "`status` first calls every server".
- **What happened:** one server of three was killed. Half a second later, `status` said "The cluster would survive the crash of any one server", with two servers left. It showed 8 times of 8, in two runs. The control, which waits 3 s, was right.
- **Cause:** a fresh status calls the servers only while some shard is `protected` (`crates/server/src/http/cluster.rs:101`). After the failover none is. `spare_servers` then counts the dead server until gossip gives it up.
- **Elsewhere:** any cluster with no `protected` shard gets no fresh look. That includes one with a zone away, and one with three followers and three servers up, where it showed 3 times of 3.
- **Cure to try:** call the servers whenever any shard has `crashes_survived` above 0.

## Test

[Its script](../../testing/reproductions/status/survival-claimed-after-crash.py), which is expected to fail.
