# `bad-players-open-walls`: a view server that is stuck keeps its tiles, and their walls open

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. **It takes** a game whose `may_touch` loops on some players, and four or five of those. Or one fault of the network.
- **Promise:** one who stands still goes on blocking, and one player costs one player.
- **What happened:** the view server found the culprits one by one, and started afresh for each. None of its tiles had an offer for about 4 s. Honest players over a kilometre away walked through their guards.
  The other view server was well, and took no tile. That was 9 of 9 runs.
  Once, a path that dropped the view server's packets of over 600 bytes did the same for as long as it lasted: 12 players passed, and 12 riders fell off.
- **Control:** one culprit. The gap was 0.5 to 0.6 s, and nobody passed, in 3 runs.
- **Cause:** a view server keeps its tiles by asking for frames (`crates/server/src/hub/view_servers.rs:74`), whether or not it makes or delivers offers. Its feed goes on asking while its thread is stuck.
  `crates/cli/src/view/watchdog.rs:172` starts afresh after each culprit.
- **Elsewhere:** `may_see` and `priority` share that watchdog. Crashes cost 0.4 s each, so five should do the same.
- **Cure to try:** give up the tiles while no round of offers has reached a server for 600 ms. Or have an owner renew a player's last offer while its view server is alive and sends none.

## The fix

It is that of [`stall-opens-walls`](stall-opens-walls.md): a stuck view server goes on asking for frames, so its players keep their last offers. The tester's script was right in three runs of three.

To give the tiles up would hand the players on whom the game loops to the next view server.
