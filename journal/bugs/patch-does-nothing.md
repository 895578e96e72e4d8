# `patch-does-nothing`

Mended. After a rolling restart with `admit_build`, the earlier build's `patch` succeeded and changed nothing.

A tester, a model, found it with real processes. It takes plain use.

## How it showed

Build B replaces A on every server by `admit_build`, as docs/operate/operations.md describes. To go back, the operator runs A's `patch`. It prints "The cluster runs this build already", and exits with 0. Every server goes on running B.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

A patch moves the cluster to the build that it is run from, and to go back, "If you did not raise `VERSION`, the old build will do as it is" (docs/operate/patching.md).

## Cause

`stages::run` (crates/server/src/cli/patch/stages.rs) takes `has_admitted` for "is running", and earlier builds stay admitted. By reading, the same keeps B's `patch` from finishing a rolling restart, or from ending A's admission.

## Fix

`patch` has nothing to do only if the cluster's record names its build, and no member has registered with another that is admitted. Otherwise it switches, which ends every other admission.

## Tests

`a_patch_replaces_a_build_that_was_only_admitted`, in `sdk/host/tests/tally/patches.rs`.

## Cost

None.
