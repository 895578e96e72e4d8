# `stalled-disk-hoards-threads`: a stalled disk blocks a thread for each change of facts

Mended. A tester, a model, saw 20 threads become 533 at `04a29ea8`. No request failed.

Each note was written by a thread of its own. The fix of [`slow-notes-stop-facts`](slow-notes-stop-facts.md) writes one at a time.
