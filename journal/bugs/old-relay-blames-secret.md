# `old-relay-blames-secret`: nothing says that a relay needs an upgrade

Mended. Nobody could play through a relay of `5205a21d`, which said to check its secret. The manual said that relays need nothing.

A tester, a model, found it with real processes. It showed in 3 runs of 3.

## Cause

The bundles' labels had changed, and a bundle has no version. Servers only counted `malformed`.

## Fix

A worker that cannot read the query in an authentic bundle logs the relay's address, once a minute, and says to upgrade it. The manual and the changelog have that step.

## Tests

`a_relay_of_5205a21d_is_named_in_the_log`, in `sdk/host/tests/tally/upgrades.rs`.

## Cost

None. The old relay's own words cannot be changed.
