# `returning-players-drop-inputs`

Open. Players who come back after two kills lose inputs on clean links.

## How it showed

Players were silent through two kills, and came back 5 s after the second. A second or more later they lost 59 to 222 inputs, in 3 runs of 3, and in none of 3 without the kills.

## Cause

It has not been traced.

## Fix

None has been made yet. It must be traced first.

## Tests

`players_who_come_back_after_two_kills_lose_no_input`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail. It depends on timing, so it only says so if the bug does not show.
