# `facts-read-for-ever`: in a large world whose facts come and go, no server could start

Mended. A tester, a model, found it with 100,000 lasting facts and 20 deletions a second. After an hour, a server that started read the store without end.

## The cause

Each change purges the deletions that are an hour old. A mirror began again whenever a purge went beyond its own position, which it always does while the mirror is among the lasting facts.

## The fix

A fact that was deleted before a reading began is in none of its pages, so that deletion cannot be missed. The mirror remembers where the head then was, and begins again only if a purge passes that too. `patch` and `merge-store` read with the same code.

A mirror also holds its pages back until it has reached the head. Before, a loan to or from a half-read mirror could give players half of a change. That costs the memory for a second copy of the records during a whole reading.

## Tests

In the store's: `a_mirror_reads_a_large_world_once_although_every_change_purges_a_deletion`, and `a_mirror_shows_no_half_of_a_reading_and_misses_no_deletion_that_is_purged_during_it`.
