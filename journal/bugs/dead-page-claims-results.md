# `dead-page-claims-results`

Mended. A demo page that was not playing still said that "The server did not fall for it". Its **Kill my server** could end a server and stay disabled.

A tester, a model, found it with real processes. It takes a page that no longer plays.

## How it shows

In Chromium, stop `up`, or duplicate the tab and go back to the first. The speed hack says "The server did not fall for it". In the replaced tab, Kill ends a server, and its button never comes back.

## The promise

No page states one. The demo should report only what a server did.

## Cause

`wireTools` (`web/src/tools.js`) asks only whether the client has ever had a prediction. `kill` waits without a limit until the client plays.

## Fix

Every button first demands that the client plays, and otherwise says what to do. Each reports a result only once it has one: the hack after a server has stepped, and a command after the backend has taken it. Kill gives up 15 s after its kill if the client no longer plays.

## Test

"a tab that was replaced claims no result, and kills no server", in `web/tests/messages.test.js`.
