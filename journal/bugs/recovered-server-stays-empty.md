# `recovered-server-stays-empty`: a server that has recovered stays empty beside full ones

Open. No fix has been tried. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise. A bad state outlasts its cause by two minutes.
- **It takes:** two ordinary faults. A server stalls for a few seconds and recovers. Another then crashes.
- **Promise:** T3 (on time after 3 s), and T7. `docs/internals/bad-machines.md` says that it takes its players back after 7 s, or 20 s in a noisy fleet. `docs/internals/overload.md` says that a probation ends early if every fit worker is overloaded.
- **What happened:** the recovered server was `fit`, about 10% busy and nearly empty. The other two were 99% busy, and 61 to 65% of inputs were on time. One of them said `lacks_room`, whose advice is to add a server.
  That lasted for over 45 s in 4 runs of 4. The one long run ended it after 120 s. All three were then about 75% busy, so there was room all along.
- **Control:** the same server is restarted after its stalls. It had its share within seconds, in 2 runs of 2.
- **Cause:** `has_shed` holds for 120 s in a noisy fleet (`node/src/health/on_time_limit.rs:158`), and an overloaded fleet is always noisy. It bars `is_spare` (`node/src/health/vitals.rs:161`).
  Without a spare, both ways back need a calm fleet (`node/src/placement/balance.rs:196` and `207`). The fleet is not calm because that server is empty.
- **Elsewhere:** by reading, it has no end in a quiet fleet whose others are over 85% busy and below level 2. The server then keeps a limit above 0, so `has_shed` stays true, and it gets no player by which to raise that limit.
  With `TRIGGER=load` nobody crashes. In the one such run, the server had under a quarter of its share for 40 s.
- **Cure to try:** let a worker that has shed, and has since been on time, count as spare while the others are not calm.

## Test

[Its script](../../testing/reproductions/limits/recovered-server-stays-empty.py), which is expected to fail.
