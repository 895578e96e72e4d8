# `kick-frees-tokens`: a kick while most clocks were behind undid an earlier one

Mended. It is what [`kick-after-clocks-fall`](kick-after-clocks-fall.md) had left, by its fixer's reading. A model showed it on real workers and clients in memory.

## How it showed

A player was kicked. All clocks fell by a day, the player was kicked again, and the clocks were set right. A token from before the first kick then logged in.

## Cause

A kick replaces a bar that is over an hour ahead, or one that fast clocks have set would keep the player out for as long. Nothing tells whether the clocks were wrong then or are wrong now.

## Fix

The old bar is kept, as the date before which tokens are superseded (crates/node/src/serve/kick.rs). A login already ignores that date while it is over 2 s ahead. So it counts again as soon as the clocks are right.
If the first clocks were the wrong ones, a player who does not log in until that date is refused for 2 s at most, when it comes.

## Elsewhere

A deletion sets its bar by the same function. A login with a new token, while the clocks are still behind, replaces the date. The backend has then let that player in again anyway.

## Test

`a_kick_while_all_clocks_are_a_day_behind_frees_no_token_once_they_are_right` failed first.
