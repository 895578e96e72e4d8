# `source-stays-cut-off`

Mended. A source of figures kept to a server that was cut off from the others and from the view servers, so nobody saw its figures until the cut ended.

A tester, a model, suspected it by reading, beside [`backend-stays-cut-off`](backend-stays-cut-off.md).

## How it showed

With real processes, two servers of three were frozen. The third went on answering lists with 200 for all 20 s of the test, though no view server asked it for any.

## Cause

A source moves on only after a time-out or a 5xx. Taking a list needs no other server.

## Fix

A server that is cut off from its peers answers `/v1/figures` with 503, unless a view server is asking it. That mends sources in any language. The exception keeps F4, which asks only that the server reach the view servers.

## Elsewhere

A server that only the view servers cannot reach is [asked by way of another](view-server-cut-from-one.md).
If a zone is cut off together with a view server of its own, its servers go on taking lists, which only that view server gets. F4 promises no more.

## Test

`a_server_that_is_cut_off_refuses_a_list_unless_a_view_server_still_asks_it`, in `testing/end-to-end/server/figures.rs`, failed before.

## Cost

While no view server asks, each list looks at a status that is at most 100 ms old.
