# `strangers-crowd-store`

Mended. With 256 silent connections, a stranger held up every new connection to `surefoot store`.

A reader, a model, listed it among the holes that `SECURITY.md` admitted.

The store accepted nobody while 256 connections had yet to prove themselves, and each had 2 s. A newcomer now displaces the oldest from the address that has most (`Strangers`, in `store/src/embedded/server.rs`).

The test is `a_newcomer_displaces_a_silent_stranger`. A flood from hundreds of addresses can still displace a slow handshake.
