# `late-copy-outlives-key`: a command with a long deadline is applied twice

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

The deadline was two minutes, and the player got two other commands a second. The repeat succeeded. The first try came after 65 s, and was applied too. A deletion's late copy erased a player who had started anew.

## Cause

A deadline may be an hour ahead, but a key lasted for a minute of play.

## Fix

If a deadline, or an `expires` that stands in for one, is over 55 s ahead, the server has the player **hold** its keys before it answers. All its keys then count as young until that deadline, so none is forgotten, and a command that would push one out gets 409. An `expires` over an hour ahead needs a deadline.

To refuse long deadlines would have been simpler, but the manual allowed them, and most testers' scripts used them.

## What is left

- A player that is sent over 4,096 commands a minute can forget a key whose deadline is 15 to 55 s ahead.
- A hold is made only with a successful answer, and by that try's deadline. A restore drops it.
- A shard remembers its last 1,024 kicks and releases, whatever their deadlines.

## Tests

`a_held_key_outlasts_any_burst_and_the_store_and_is_then_forgotten`, and `a_command_and_a_deletion_with_a_long_deadline_are_known_until_then` with real servers.

## Cost

Such a request takes a second round trip to its leader, and its player keeps more keys. The log has a new entry, and a player with a hold has a new form, which earlier builds cannot read. Shorter deadlines cost nothing.
