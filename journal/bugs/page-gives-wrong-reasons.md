# `page-gives-wrong-reasons`

Mended. With two servers, the demo's page said that the cluster was repairing itself. Its reason for a failed start vanished after 8 s.

A tester, a model, found it with real processes. It takes plain use of the demo.

## How it shows

In Chromium, Kill with `--servers 2` says "still repairing itself", though nothing was killed. Without WebGL, the reason for the failed start vanishes after 8 s. After a restart of `up`, "Failed to fetch" stays for 7 s of play. The script shows the first two.

## The promise

No page states one. A message should be true, and stay for as long as it holds.

## Cause

`kill_owner` (`crates/server/src/cli/up/backend.rs`) has one message for every cluster that is not whole. `toast` (`web/src/hud.js`) shows every message for 8 s, whether or not it still holds.

## Fix

With fewer than three servers, Kill is refused at once, and says so. After a wait it gives the shards' own reason. A message about a lasting state is set and cleared by that state.

## Test

"with two servers, Kill says that it takes three", in `web/tests/messages.test.js`. And "the reason for a failed start stays, and that for a wait goes when the wait ends".
