# `view-forgets-servers`

Mended. Once the servers in its `--cluster` were retired, a view server that heard nothing for 10 s never found the cluster again.

A tester, a model, found it with real processes. It takes the retirement of the servers in a view server's `--cluster`. Then comes a patch, or 10 s in which it hears no server. The account below also covers [`view-misses-patch`](view-misses-patch.md).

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

`Feed::follow` forgets a server only when frames have come, and none has named it for 10 s.

## Elsewhere

The test freezes the whole cluster, which had the same effect as the cut. Relays were not tried.

## Tests

`a_view_server_whose_seed_is_gone_forgets_no_server_in_a_long_silence`, in `testing/end-to-end/server/views.rs`.

## Cost

While the whole cluster is away, a view server keeps trying each server ten times a second.
