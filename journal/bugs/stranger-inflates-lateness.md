# `stranger-inflates-lateness`: a stranger's junk had a server ejected for a path that no player used

Mended. A relay counts only its players' inputs, and is believed only for the players that it carries.

A tester, a model, found it with real processes. A relay's path to one server was jittery, and none of that server's players used it. A stranger sent the relay 2,000 packets a second that were shaped like Inputs, and the server was ejected.

## Cause

The relay counted every such packet as an input that its path had made late. A player could also count four times, by sending 400 packets a second.

## Fix

A stranger's packets draw no probes and are not counted (`relay/src/relay.rs`). The worker's bound in [`relay-secret-ejects`](relay-secret-ejects.md) makes each player count once.

## Test

`a_strangers_junk_does_not_count_as_inputs_on_a_bad_path`.

## Cost

None.
