# `fillers-keep-dead-port`: a client keeps a port that is dead on the way up

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise, a small one.
- **It takes** one ordinary fault: a player's flow dies on the way up only, towards every server.
- **The promise:** "the built-in sockets take a fresh port after 3 s without play" (`docs/operate/networks.md`).
- **What happened:** 12 of 12 players had no input applied for 8.2 to 8.4 s, in 3 runs of 3. In the control the flow dies both ways, and they were back within 5 s. In another run that took 3.2 to 4.2 s.
  The session closes after 5 s. So in that run 16 of 16 players whose tokens had expired were logged out, which a flow that was dead both ways had not done.
- **The cause:** the owner sends States about fillers unasked. Each keeps the status at `Playing` (`crates/client/src/client.rs:339`), which starts the 3 s again (`sdk/player/src/sockets.rs:35`).
- **Elsewhere:** the game shows no trouble for those 5 s either.
- **The cure to try:** have the sockets go by the connection's `answered_at`.

## Test

[Its script](../../testing/reproductions/clients/fillers-keep-dead-port.py), which is expected to fail.
