# A deposed leader's command made a lost one look applied

Mended. A salvaged player's last commands are kept by key, so their places vouch for no other command.

## How it showed

It was found by reading, and then reproduced in memory. A leader applies a command that no follower hears of, and dies. Its successor confirms another command with the same number, at that tick or an earlier one.
All later replicas are lost, and the loss is accepted with the first leader's disk. The second command is rightly `lost`, until the player forgets the first one's key. From then on it was `applied`.

## Cause

A forgotten command is recognised by its place: before the era's last forgotten receipt. That assumes one history in each era. A salvaged replica's uncommitted end is a second one.

## Fix

A leader that leaves an era which it has not served logs `Change::Salvaged` for each player in memory who has had commands. Those of the player's last ten seconds of play become carried, and never raise the era's last forgotten receipt.
Rows that are rescued from a dead cluster's disks get the same treatment.

## Tests

In `crates/node/tests/behaviour/restores.rs`, `a_lost_command_stays_lost_though_a_deposed_leader_gave_its_place_to_another`. The model in `crates/node/src/commands/model.rs` draws such salvages too.

## Cost

About 45 bytes in a player's row for each such command, for good. A player keeps 4,096 of them, in [a list of their own](carried-crowded-out.md).
