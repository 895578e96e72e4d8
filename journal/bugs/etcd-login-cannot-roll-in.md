# `etcd-login-cannot-roll-in`

Open. A running cluster's etcd cannot be given a password without a break.

A tester, a model, found it with real processes. It takes an operator who gives a running cluster's etcd a password.

## How it shows

A server with `coordinator.user` does not start while etcd's authentication is still off. The other order (`--etcd-first`) takes etcd from every running server. In one such run, players paused for 4 s or more at three of the four restarts, and two servers exited with 4. So neither order works without a break.

Runs that showed it: 3 of 3, and 0 of 1 with authentication on from the start.

## The promise

"Such a rolling restart can change any setting but `cluster.*` and `tls`" (`docs/restarting.md`).

## Cause

`Dialer::connect` in `coordinator/src/etcd/connection.rs` fails if etcd answers the login by saying that authentication is not enabled.

## Elsewhere

By reading, `etcdctl auth disable` shuts every server out at its next login.

## Proposed cure

Go on without a token at that answer, and let `needs_login` also take etcd's refusal of a request with no user.

## Test

[Its script](../../testing/reproductions/outside/etcd-login-cannot-roll-in.py) is expected to fail.
