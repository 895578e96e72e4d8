# An attack by someone who did not write it

The fuzzers find panics, and the simulator finds what random faults reach. Neither has a purpose. So
a reviewer read the protocol, the node, the client, the relay, the store, the coordinator and the
HTTP API against the promises, without the journal, and scripted each suspicion against real workers and clients. Each test below
failed before its fix. They run in under a second, with `cargo test -p surefoot-node --test behaviour`
(`crates/node/tests/behaviour`); the last is among the server's tests.

## What broke

| Attack | Before | Fix |
| --- | --- | --- |
| Accept a loss twice, so that the salvaging owner hears of its naming and the second loss together | It served its rolled-back copy in the **old era**, where ticks had been used: a wrong answer | A new owner always enters the era that it was named in |
| Copy a client's packets, outrun them, and pass the challenge back | Drew 232 states in 300 ticks | See below |
| Replay one recorded Join from 400 ports. An expired token did as well, and so did one account | No newcomer got in during the test's second | Limits for each attempt and each session, not each address; a ration apart for expired tokens |
| See one Join, then forge a Rebuff in every tick | The client never sent another Join | One Rebuff is heeded for each Join sent |
| Let fillers fall between inputs, and confirm none | The marks filled up, and the server's commands were refused: immunity to knockback | Fillers get half of the marks. Then inputs wait, not commands |
| Validate two addresses, and alternate | 1,000 log entries for 1,000 packets in one pass | One move in 250 ms |
| Five accounts, most of a worker's players, complain once in 0.8 s | 0 fillers in 800 ticks: hovering at will | Complaints that came to nothing hold no fillers for 10 s |
| The same five complain of each server, highest ID first | No server was fit, and tokens need one | The last fit server never steps aside |
| Open idle connections to the HTTP port | All 200 of the process's descriptors were taken. By the code, each disk then fails at its next segment, until a restart | Connections get half of the limit |

## Keeping the replies

The first idea was the client's: it knows whether states arrive, so it need answer a challenge only
after 50 ms without one. That stopped the thief, and failed an existing test. With a new port every
second, only 94.4% of inputs were on time (`cargo test -p surefoot-load new_ports`). An honest move
must cost nothing, so it was dropped.

What stayed is QUIC's idea, in `owner/path.rs`. The thief cannot stop the originals, which arrive as
duplicates. A duplicate from the old address that is no older than the first stray packet shows that
the client never left: moves are barred, and one that was made is undone. Older duplicates do not
count, or a recording could hold a client at a dead address. Nor do probes, which go through every
relay. A second move is refused meanwhile, or a thief with two addresses would make the owner forget
the first. In the test, a lead of up to 10 ms now draws nothing, and one of 30 or 100 ms draws no more
states than it has ticks of lead, plus one. A fresh packet from the right address runs no new code.

The price: someone who sees a moved client's packets *and* forges its old address can hold the
replies there until it logs in again. That needs a real move; the old attack needed none.

## What held

These were checked by reading only.

- **Nonces.** A seat's counter starts again only with a new key or a new epoch. Stamps only rise, so
  no key returns. Peers' nonces hold the incarnation, which two processes cannot share.
- **Tokens and replays.** A copied token lacks its key. A replayed login has an old stamp, and after a
  takeover an old epoch, as has a replayed path proof.
- **Amplification.** No answer to an unvalidated address is larger than its request.
- **Time.** Logins, goodbyes, the vault, snapshots and takeovers can lose credit, but make none.
- **Takeover.** A release cannot overtake a greeting, because links keep order. A claimant that was
  never named has the highest position only if it also has all that was saved. Only saved versions
  reach a vault. A pending change of followers needs both sets. A failed disk vouches for nothing.
- **Disk and coordinator.** A segment goes only when every checkpoint and the vault are past it, and
  a player's bytes cannot pass for a frame. A repeated or late write loses its compare.

One wrong guess: the attack on each server in turn failed at first. A server cancels its exile while
one with a lower ID is out, so the order matters.

## What is left

`SECURITY.md` lists it. The weightiest: a thief who outruns the *login*, or a relay's bundles, is as
senior as the player, and keeps the encrypted replies. So "no packet redirects its replies" holds
without a reservation only against those who cannot see the player's traffic. Strangers can still
crowd out the HTTP API, which has no idle timeout. AF_XDP, the browser gateway and the dashboard
were not part of this review.
