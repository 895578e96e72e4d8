# Reviews of changed tests

A test that is wrong may be replaced only by one as strict. Each page says which tests changed, why, and whether they still are.

| Review | About |
| --- | --- |
| [Why the checkers missed ten bugs](why-the-checkers-missed-ten.md) | Their common blind spots, and a check of the cures and of the changed tests |
| [Replaced fault tests](first-check.md) | Which had become weaker, and whether the jump out of a call is sound |
| [A third check of them](third-check.md) | What a million random histories found in the checker, which tests had become weaker, and whether five bugs' tests bite |
| [A fourth check](fourth-check.md) | Which later changes to tests and verdicts were looser, with cause and without |
| [A fifth check](fifth-check.md) | A command applied twice across eras that the checker passed, and the drops that bursts hid from T6 |
| [A sixth check](sixth-check.md) | Two assertions that failed by chance, a forgery, and the false alarm of seed 5220 |
| [A seventh check](seventh-check.md) | The tests of the game's failures, and of the fate of commands |
| [An eighth check](eighth-check.md) | The tests that a longer grace changed, whether the new trials pass by luck, and a sweep that asked for what is not promised |
| [A ninth check](ninth-check.md) | The tests that changed with the lease, retirements and the acting leader |
| [A tenth check](tenth-check.md) | A watch on nonces that trusted the worker, and a test of handovers that carrying had blunted |
| [An eleventh check](eleventh-check.md) | Two false alarms of the simulator, the tests that the last attacks changed, and a reading of two late fixes |
| [A twelfth check](twelfth-check.md) | The tests that the mends of logins and carrying changed or moved |
| [A thirteenth check](thirteenth-check.md) | The tests that changed with new machines, adopted stores and restored coordinators, and whether those bugs are mended |
| [A fourteenth check](fourteenth-check.md) | The tests that changed with proofs, and one that hid a rollback |
| [A fifteenth check](fifteenth-check.md) | The tests that changed with offline players, first logins and an emptied etcd, and a reading of one proof |
| [A sixteenth check](sixteenth-check.md) | The check of the promises with protocol 5, the simulator's new faults, two moved seeds, and five tests that were expected to fail |
| [A seventeenth check](seventeenth-check.md) | The test of a full core, which measured too late, and the lab's aim at a peer |
| [An eighteenth check](eighteenth-check.md) | The tests that changed with carrying older clients, and with finding a carrier without a login |
| [A nineteenth check](nineteenth-check.md) | The checker's tests of salvaged copies, of which two had gone with nothing as strict in their place |
| [A twentieth check](twentieth-check.md) | When the lab takes a poisoned server's fault to begin |
| [A twenty-first check](twenty-first-check.md) | The tests that changed with recorded writes and paused leaders, and three lines that had come to promise less |
| [A twenty-second check](twenty-second-check.md) | The tests of lossy links and of a full core, and one of a slow leader that no longer tested its rule |
| [A twenty-third check](twenty-third-check.md) | Two changes to the judge of the promises, of which one excused too much, and the tests that changed with the attacks on salvaged rows and recorded writes |
| [A twenty-fourth check](twenty-fourth-check.md) | The narrowed judge of O1, the model of commands, the test of a salvaged player's later row, and the generator's coordinator |
| [A twenty-fifth check](twenty-fifth-check.md) | The simulator's referee of flapping, which excused too much, the test of floating point in C, the tests of older clients' logins, and the check of the promises |
| [Protocol 6](protocol-6.md) | The tests of older clients, and those that the limit of 1,200 bytes changed |
| [The check of the promises](promises.md) | Each schedule and rule of the judge that changed with protocol 6 and eras that are no loss |
| [Tests of the backlog](backlog.md) | Those that changed when followers stopped decoding inputs |
| [Tests of the API](api.md) | Those that changed with tombstones in backups, kicks and `only-visit` |
| [A twenty-sixth check](twenty-sixth-check.md) | All that changed with the one rule and protocol 6: five judges and nine groups of tests that had become laxer. Also the hunt for all planted bugs |
| [A twenty-seventh check](twenty-seventh-check.md) | What changed with the sweep, zones, patches and AF_XDP. One gap in the witness is left open |
| [A twenty-eighth check](twenty-eighth-check.md) | What changed with the world, lean players and heirs, and the new `unsafe`. One gap in the checker is left open |
| [A twenty-ninth check](twenty-ninth-check.md) | What changed with forecasts, figures and the quorum. Three tests were made strict again |
| [A thirtieth check](thirtieth-check.md) | The last changes, and the excuses of the check of the promises. One of those had hidden a bug |
| [A thirty-first check](thirty-first-check.md) | What changed with the agreed date, witnesses of facts and resets of events. One judge and two promises were made strict again |
| [Tests that changed with figures](figures.md) | A ride that was too short where the ferry turns |
| [A review of batches and recovery](review-of-batches-and-recovery.md) | Shared buffers, takeovers, stored formats and the recovery page, and a footprint that was taken too early |
| [A review of lanes and rings](review-of-lanes-and-rings.md) | The cipher in four lanes, the replay window and the new `unsafe`, read by somebody who wrote none of it |
| [Eras](eras.md) | Tests that went with floors, proofs and witnesses |
| [Moved leader](moved-leader.md) | Tests of a leader whose ID has moved |
| [Packets](packets.md) | Tests replaced with the search for capacity, and with AF_XDP's steering |
| [Patches](patches.md) | Tests that were changed for patches |
| [Read back pace](read-back-pace.md) | The lab's checks, as changed for a million players |
| [Scale](scale.md) | Checks that changed with dormant shards and the bound on returning players |
| [Store](store.md) | Tests that changed with the store's runs |
| [Sweep](sweep.md) | Tests that changed after the sweep and the second attack |
| [Vouching](vouching.md) | Tests that changed with vouching |
| [World](world.md) | Tests that changed with the living world |
| [Zones](zones.md) | Tests that zones and the one policy replaced |
| [A thirty-second check](thirty-second-check.md) | What changed with the ranking, the origins of views and a backend's commands in the lab. One judge and two tests were made strict again |
| [A thirty-third check](thirty-third-check.md) | What changed with the clients' directory and the stricter judge. Five checks and four promises were made strict again |
| [A thirty-fourth check](thirty-fourth-check.md) | The checks that were loosened before `9f52cbd2`. Fifteen could still hide a bug, and three were narrowed |
| [A thirty-fifth check](thirty-fifth-check.md) | What changed with the quorum of facts, erased commands and the log's priority. Ten changes were laxer, and nine are strict again |
| [A thirty-sixth check](thirty-sixth-check.md) | What changed with dates, restores and the client's keys. One change was laxer, and is strict again. One case of a deleted script has no test |
| [A thirty-seventh check](thirty-seventh-check.md) | What changed with slowed time, three followers, deadlines and the head of the facts. One weakened test had hidden a bug, and eight gaps are left |
| [A thirty-eighth check](thirty-eighth-check.md) | What changed with compact packets, views of a crowd, departures and bad machines. One promise had been eased after a failure, and is restored. Its judge is still laxer |
| [A thirty-ninth check](thirty-ninth-check.md) | What changed with contact, riding, whole digests and noisy fleets. The checker excuses too much in games with contact, and three promises say more than was shown |
| [A fortieth check](fortieth-check.md) | What changed with the fence, the witness's deletion, one kit of scripts and the manual's rewrite. The judge of N2 excuses too much in a crowd, and C1 says more than was shown |
| [A forty-first check](forty-first-check.md) | What changed with the mends of upgrades, late requests, slowed time, slow disks and carried events. One change of the product dodges a failure that was not traced |
| [A forty-second check](forty-second-check.md) | What changed with the mends of second backups and of first facts, and what those mends leave, by reading |
| [Where the witness's checks are now](witness.md) | Each judge, client and fault of the second checker that was deleted, and the four things that have no successor |
