# `etcd-login-cannot-roll-in`

Mended. A running cluster's etcd could not be given a password without a break.

## How it showed

A tester, a model, found it with real processes. It takes an operator who gives a running cluster's etcd a password.

A server with `coordinator.user` does not start while etcd's authentication is still off. The other order (`--etcd-first`) takes etcd from every running server. In one such run, players paused for 4 s or more at three of the four restarts, and two servers exited with 4. So neither order works without a break.

Runs that showed it: 3 of 3, and 0 of 1 with authentication on from the start.

## Cause

`Dialer::connect` failed if etcd answered the login by saying that authentication was not enabled.

## Fix

A server goes on without a token at that answer, and logs in once etcd refuses a request for having no user.

## Elsewhere

The same answer follows `etcdctl auth disable`.

## Tests

`a_password_may_be_given_before_etcd_asks_for_it`, in `crates/coordinator/tests/kv/etcd.rs`.

## Cost

None.
