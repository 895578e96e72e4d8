# `dead-page-claims-results`

Open. A demo page that is not playing still says that "The server did not fall for it". Its **Kill my server** can end a server and stay disabled.

A tester, a model, found it with real processes. It takes a page that no longer plays.

## How it shows

In Chromium, stop `up`, or duplicate the tab and go back to the first. The speed hack says "The server did not fall for it". In the replaced tab, Kill ends a server, and its button never comes back.

## The promise

No page states one. The demo should report only what a server did.

## Cause

`wireTools` (`web/src/tools.js`) asks only whether the client has ever had a prediction. `kill` waits without a limit until the client plays.

## Proposed cure

Have the page say that it is not playing, and what to do.

## Test

[Its script](../../testing/reproductions/page/dead-page-claims-results.py) is expected to fail.
