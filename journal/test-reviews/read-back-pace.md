# The lab's checks, as changed for a million players

[A rehearsal with a million](../decisions/million-plan.md#the-store-at-full-size) showed that no run of that size could pass its read-back, whatever the servers did.

| Check | Was | Is | Why |
| --- | --- | --- | --- |
| The pace of the read-back | Up to 128,000 logins a second, and as many reads through the API, whether or not any was answered | 32,768 logins under way at once. A run with fewer players, and at most 32 generators, is as before | The read-back asks whether every session is still there. At the old pace, it also asked one PostgreSQL for a million logins in 23 s, and `launch.toml` is the trial of that rate. Each login still has 15 s, and one session that is not read back still fails the run |
| A fleet's limit on the whole read-back | 90 s | 90 s, and 1 s more for each 10,000 sessions | The same |
| A fleet's PostgreSQL | Beside etcd, with a lease of 6 s and no `failsafe_mode` | On machines of its own, with the timing of `deploy/postgres/patroni.yml` | That is what we ship. Trials on one machine keep the short lease |
| PostgreSQL's buffers and log, in all runs | 512 MB and 1 GB | 1 GB and 8 GB | The same |
