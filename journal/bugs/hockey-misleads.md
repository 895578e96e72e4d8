# `hockey-misleads`: Hockey's page draws shoves that were not made, and explains nothing

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Steps.** Hold Left for 4 s. Shove twice within a second. Close the menu of lag with Esc, and skate.
- **Expected.** A way back; no ring; only skating.
- **Seen.** Blank ice with "21 in sight". A shove is drawn that did not happen. The arrows change the lag. Nothing explains the rings, or which skater is yours.

## The fix

A shove is shown for as long as it acts, and no longer while its button is held. An arrow points to the nearest skater if none is on the screen. The arrows never reach the menu, and the page has a legend.

## Test

`only_a_shove_that_is_made_shows`, in Hockey's rules, and the third test of `web/tests/hockey.test.js`.

## Cost

None.
