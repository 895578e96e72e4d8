# `verdict-told-once`

Mended. A server with other rules led on if one datagram from its follower was lost.

## How it showed

A successor could not replay a player's steps, and asked its follower. The first answer was dropped. The second brought the state, but the successor stayed `fit`, and made steps by its own rules.

## Cause

The follower said that it had [replayed the steps itself](../decisions/checked-replays.md) in a message of its own, and only in the answer for which it made the replay.

## Fix

A replica remembers its last replay of each session. Every part of a state says how many steps its sender replayed, so the state cannot arrive without that.

## Tests

`a_successor_is_outvoted_though_its_followers_first_answers_are_lost`, in `crates/node/tests/behaviour/other_rules.rs`.

## Cost

32 bytes for each session of a replica that has replayed any. The protocol between servers has one message less.

## The attack

A second reader read the change for a verdict that is stale, or that counts other steps than those which failed, and found none. Nothing was run but the node's tests.

## What is left

In a planned move the old leader answers too. If its state arrives and the follower's is lost, the successor asks no more, and has no verdict until its next failed replay.
