# `view-misses-patch`

Mended. Once the servers in its `--cluster` were retired, a view server missed patches, and showed players by the old rules.

A tester, a model, found it with real processes. It takes the retirement of the servers in a view server's `--cluster`. Then comes a patch, or 10 s in which it hears no server. The account below also covers [`view-forgets-servers`](view-forgets-servers.md).

## How it showed

A view server is given two of five servers, and goes on well after both have been retired. In the first script, a patch then hides a player. The view server neither ends nor switches, stays ready, and sends new clients that player by the old rules.
In the second, its link is down for 12 s. Thirty seconds after the link came back, it had no frames, and its clients had no neighbours or figures, while every shard was protected.

Runs that showed it: the first, 4 of 4, and 0 of 3 when one named server remains. The second, 4 of 4, and 0 of 3 with a cut of 5 s.

## The promise

"The view server learns the rest from them" (`view --help`). "A view server that lacks the release ... exits when the game changes" (patching.md). "Nothing of a hidden player leaves the view server" (views.md).
"After any failure, the source need only go on sending" (F4).

## Cause

In `server/src/view/feed.rs`, `Feed::served_game` asks only the seeds, for ever, so `View::follow_patches` never gets an answer. Frames come from the learnt servers, and do not name their game.
`Feed::follow` forgets a server that no frame has named for 10 s, even if that is because no frame has come at all.

## Fix

Each request for frames names the view server's count of patches, so a patched server refuses it, and no state of the new game meets the old rules. The view server asks whichever server refused what it serves, and starts afresh. It hands the servers that it knows to the new process. See [what a view server may believe](../decisions/view-origins.md).

## Elsewhere

The watchdog's fresh start, after a crash of `may_see`, also knew only `--cluster`. It now hands the servers on too.

## Tests

`a_view_server_whose_seed_is_gone_follows_a_patch_and_finds_the_cluster_again`, in `testing/end-to-end/server/views.rs`.

## Cost

None.
