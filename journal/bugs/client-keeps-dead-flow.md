# `client-keeps-dead-flow`

Mended. A client never left a flow that a balancer had tied to a dead relay.

A tester, a model, found it with real processes and nftables as the balancer.

## How it showed

Two relays shared one address, behind a balancer that tracks flows. One died, and was taken out of the balancer. Its four players stayed silent for the 20 s that were watched, while a newcomer played.

## Cause, as the code was

The built-in sockets kept one port for life, and the client's retries kept the balancer's stale entry alive.

## Fix

`Sockets::note_status`, in `sdk/player/src/sockets.rs`, takes fresh ports after 3 s without play, and doubles that wait up to 24 s. The last ports stay open, so a slow answer still arrives. Rust, C, C# and Bevy all use these sockets.

It goes by the client's status, and not by whether datagrams arrive: views may keep coming to a player whose game is silent, and a carried player's direct path is silent while it plays.

## Test

`sdk/player/tests/sockets.rs`.
