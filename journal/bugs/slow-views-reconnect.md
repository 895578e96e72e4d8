# `slow-views-reconnect`

Mended. A page that asked for one view a second opened a new connection to its healthy view server every second.

## How it showed

A tester, a model, found it while trying to break the mend of [`silent-websocket`](silent-websocket.md), which had caused it.

## Cause

A `Link` doubted its connection after 400 ms with no answer. But a view server answers only with its next view.

## Fix

A link to a view server waits a second more, which is the longest time between views.

## Tests

`a page that is sent to a view server which it has no URL for`, in `web/tests/links.test.js`.

## Cost

A dead connection to a view server is replaced after about 1.5 s.
