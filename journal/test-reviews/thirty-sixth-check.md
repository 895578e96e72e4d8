# A thirty-sixth check of the replaced tests

Three testers, models that wrote none of it, read the changes of existing tests and scripts from `913fab97` to `1b9b322a`. The last read them all. No judge or promise changed.

| Change | Verdict |
| --- | --- |
| `a_late_copy_of_a_kick_spares_a_player_who_has_come_back` expects a failure | It was laxer while any failure would do. It now names `Overtaken` |
| `restore-ends-second-server.py` is deleted | Tests of the usual kind replace it, but **not its `--refused` case** |
| Three tests wait until their servers have joined, and one until a server has ended | As strict |
| The slow step of the brittle game counts time on a core | As strict. By the wall clock it was not slow on busy cores |
| A stand-in for a server tells the time, and another omits a new header | As strict |
| A new test of `patch` asks a server that took part | As strict |
| `a_repair_in_doubt_…`, which is new too, has its third assertion turned round | That assertion had held a loss in place: see [`refusal-bars-repair`](../bugs/refusal-bars-repair.md) |
| A test in `fleet.rs` has new arguments | As strict |

Not seen to fail without their fixes: the tests of `large-restore-ends-servers` and `old-server-misses-closing`. Their scripts were.
