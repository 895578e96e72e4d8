# `kick-misses-its-own-millisecond`

Mended. A token that was issued in the millisecond before a kick outlasted it.

## How it showed

The check of the promises found tokens that logged in seconds after a kick had been confirmed, in 5 of its first 17 runs after [the bar became a date](spare-token-beats-ban.md). Each had been issued less than 1 ms before the kick was sent.

## Cause

Dates are whole milliseconds, and a token of the bar's own millisecond passes. The leader also took its date from the start of its pass, which can be before the request came.

## Fix

A worker reads the clock for each request. The API waits 3 ms before it sends a kick or a deletion, and again before it answers. So the bar lies after every earlier token and before every later one, as far as the servers' clocks agree.

## Tests

`a_kick_or_a_deletion_bars_a_token_of_a_moment_before_and_not_one_of_a_moment_after`, with real servers.

## Cost

A kick or a deletion takes about 8 ms longer, and each request costs a worker one reading of the clock.

## The attack

By reading, the rounding holds: a worker's date is less than 2 ms behind its clock and less than 1 ms ahead, so 3 ms on each side is enough. The time that a pass hands on only rises, and the pass ends at its last request's.

**A flood of kicks broke the bar, and that is mended.** Each kick or deletion also moved the bar by 1 ms, to get past the token in use. More than one a millisecond pushed it into the future, where it refuses fresh tokens.
Beyond 2 s it counted as a wrong clock's, and barred nothing: after 3,000 kicks at once, the kicked token logged in. That millisecond is now added once for each login, which costs a deletion one more entry in the log.
The test is `a_flood_of_kicks_bars_the_tokens_from_before_it_and_none_from_after_it`, in `crates/node/tests/behaviour/missed_news.rs`.

The mends of a deletion that is cut short, a client that sleeps through a loss, an import without `after` and the longer hold on saving were only read. None lost data in a new way.
One answer was wrong: an import without `after` passed for a repeat if the player had that very state and was spared in this era. It counted as saved, though the backup's commands were not taken.
A repeat must now find the backup's commands there too. The test is `an_import_that_names_no_restore_is_refused_for_a_spared_player_who_has_its_state`.
