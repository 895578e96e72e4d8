# `offline-not-told`

Mended. Players who were away during an accepted loss were rolled back and never told.

## How it showed

After `accept-store-loss`, 20 players had gone back, and none was told at its next login. After `accept-loss`, the same held for 20 who had closed the game during the stall.

## Cause

A client raised `ProgressLost` only when two of its own states differed in era. A new client has no earlier state.

## Fix

A session notes that it has moved to a new era, or was restored (`Session::has_untold_loss`). The note is replicated and stored, and every Welcome carries it until a client has confirmed a state of that era. So a Welcome that is lost, or a client that gives up, does not use it up. The client raises `ProgressLost` with its first state, and every SDK counts that in `progress_losses`.

## Tests

In `crates/node/tests/behaviour/missed_news.rs`: `a_player_who_was_away_during_a_loss_is_told_once_and_a_new_one_never` and `a_player_whose_first_login_after_a_loss_went_unanswered_is_told_at_the_next`. Both reproductions with real servers now find every player told.

## Cost

A Welcome may have one more byte, which older clients ignore. A row has a flag in spare bits of a number, so older rows read as they are, but an older build cannot read a row that has it. The first field of `Event::ProgressLost` is now an `Option`.

Every player of the shard is told, including those who lost nothing. Their last visit may have been erased without a trace, so the cluster cannot know.

## What is left

A player whose *only* visit was erased has no row and no replica. The cluster then holds exactly what it would hold had that player never come, so it takes the player for new. A first login [now leaves a row](only-visit.md).

## The attack

By reading only: a lost Welcome, a second loss before the first is told, and a deleted player. Each is told rightly.
A player of whom the loss leaves nothing, because it first played after the dump, cannot be told from a new player, and is not told.
