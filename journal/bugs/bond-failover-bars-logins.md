# `bond-failover-bars-logins`: every server calls itself deaf while play goes on

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

**Hang of all new logins. One ordinary fault:** a switch goes down, and bonds fail over.

- **Promise.** T5. `docs/operate/xdp.md` says to name a bond's member.
- **Seen.** Frames come by the other member, through the kernel, and play goes on with pauses of 0.04 s. But every server is `cut_off_from_players`, every `/readyz` gives 503, and `/v1/tokens` gives 503 "no server is fit". An older token logs in. 3 of 3. Sockets 0 of 2.
  It lasts as long as that member is down. A bridge stood in for the bond.
- **Cause.** No carrier counts as deaf (`net/src/xdp/watch.rs:89`). Any number of servers may step aside for it (`node/src/health/fitness.rs:105`). Tokens name only fit workers (`server/src/http/players.rs:110`).
- **Elsewhere.** Azure's removal of a virtual function, a routed host with two uplinks, and a relay's `/readyz`. With no server ready, the Service `surefoot-api` would have no endpoints.
- **Cure.** A worker that hears players is not deaf. If no worker is fit, let tokens name those that lead shards.

## `arp-silence-bars-logins`

The same tester saw it a second way. **Hang of all new logins. One ordinary fault:** with memif, the router forwards, but answers no ARP for 3 s.

- **Promise.** T5. By its effect, also the limit of admission.
- **Seen.** As in the case above. Also, 23 or 24 of 24 shards went to one server, because the servers give up within a second of each other, and each hands its shards to those that have not yet. 3 of 3. Control 0 of 2.
  The pile also formed when the data plane was frozen. A server that restarted meanwhile took all 24. The load was light, so the pile's cost was not measured.
- **Cause.** `net/src/memif/link.rs:70` goes by ARP alone. The rest is as in the case above.
- **Cure.** Count players' authenticated packets as proof of the way in. Wait a round of ARP for the others before giving shards away, and give none beyond the taker's room.

## Test

[Its script](../../testing/reproductions/paths/bond-failover-bars-logins.py), which is expected to fail.
