# `odd-leader`

Mended. A build with slightly other rules was let in, and its states were shown and stored.

## How it showed

One server of four ran a build of Rover that pays a coin in a strip of 20 cm. It stayed `fit`, clients got over a hundred illegal states, and the store kept them. When it crashed, its players were quarantined.

## Cause

The fingerprint of the rules is a sample, and no sample finds every difference. Nobody checks a leader's own steps.

## Fix

A *build* is named by a hash of the running program and of the game's library, if it loads one (`crates/server/src/build.rs`). The coordinator keeps the cluster's first build, and each that was admitted since. Any other exits before it opens its disk or registers. `admit_build` admits one by the name that `surefoot build` prints, so a setting that is left in place admits nothing later. `up` admits its own, since all of its servers are one program.

Checking every step on a follower would need no word from the operator, but it would double the game's cost, and a reply would have to wait for it.

## Tests

`another_build_is_refused_until_it_is_admitted_and_then_stays_admitted`, with real processes and a build whose fingerprint is Skyreach's. The two reproductions with Rover now end with the odd server refused.

## Cost

Every upgrade needs one more setting, even if only the engine has changed. A server reads its own program once at its start. The coordinator has new keys, `build/NAME`.

## What is left

An operator who admits a build with other rules still gets its states, and the guide says so. The system's own libraries are not hashed, which is one more reason to keep to [portable floating point](../../docs/build/floats.md).

## The attack

The library's file was hashed only after the world was built and the coordinator had answered. A server that had loaded other rules was let in, if the right file had been put back meanwhile.
**That is mended:** the hash is the first thing that a server takes, milliseconds after the library is loaded. The test is `a_server_is_judged_by_the_library_that_it_loaded_though_the_file_is_replaced_since`, in `sdk/host/tests/rover.rs`.

By reading, a library with a bare name is loaded and hashed from the same place, and the image runs the program itself, so no right build is refused there. A new coordinator knows no builds, so after the loss of etcd the first to start is trusted.
