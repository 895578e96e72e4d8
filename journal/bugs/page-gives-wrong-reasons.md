# `page-gives-wrong-reasons`

Open. With two servers, the demo's page says that the cluster is repairing itself. Its reason for a failed start vanishes after 8 s.

A tester, a model, found it with real processes. It takes plain use of the demo.

## How it shows

In Chromium, Kill with `--servers 2` says "still repairing itself", though nothing was killed. Without WebGL, the reason for the failed start vanishes after 8 s. After a restart of `up`, "Failed to fetch" stays for 7 s of play. The script shows the first two.

## The promise

No page states one. A message should be true, and stay for as long as it holds.

## Cause

`kill_owner` (`crates/server/src/cli/up/backend.rs`) has one message for every cluster that is not whole. `toast` (`web/src/hud.js`) shows every message for 8 s, whether or not it still holds.

## Proposed cure

Say why the cluster would not survive a kill. Tie a message about a lasting state to that state.

## Test

[Its script](../../testing/reproductions/page/page-gives-wrong-reasons.py) is expected to fail.
