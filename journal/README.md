# The journal

One entry for each key decision: the problem, the options and their numbers, the choice, and what we got wrong.
[The bugs](bugs.md) have an index of their own.

| The design | |
| --- | --- |
| [Prediction and reconciliation](reconciliation.md) | How others do it, and how the client does |
| [Ticks and credit](ticks-and-credit.md) | A clock in the log stops speed hacks and hovering, across a failover |
| [Stopped time](stopped-time.md) | How a player hovered by logging in, a token from the future, and the way back from a long silence |
| [What "saved" means](saved.md) | Memory against disk, and what each survives |
| [Takeover](takeover.md) | The owner, or every follower; why one disk is never proof |
| [One quorum](quorum.md) | Voters and learners, why a zone is one failure, and what four replicas would cost. [The tests that changed](replaced-tests-zones.md) |
| [Placement by failure domain](placement-by-domain.md) | Servers and zones of any size, room for a zone's loss, relays with several addresses, and servers that retire themselves |
| [Zones at peak](zones-at-peak.md) | What a zone's faults broke at the load that is admitted: handovers that waited for etcd, needless moves, and uneven shards |
| [The reserve](the-reserve.md) | Why admission let too many in after a cut, on shared cores and with zones, and too few after a restart |
| [A budget for each link](link-budget.md) | Why a measured rate of delivery cannot tell noise from a limit in time |
| [Stepping aside](stepping-aside.md) | One policy in place of five, and why complaints no longer move shards |
| [Accepting a loss](accepting-a-loss.md) | Each history of a shard has its own vault, so that old copies cannot leak into new ones. Until `34221ac` |
| [One shared store](shared-store.md) | Offline players move to a database, and our own replicated copy of them goes. Its ten rules, and the ways back from a disaster |
| [The two stores](store-backends.md) | How PostgreSQL and `surefoot store` keep the contract, and the ways in which a commit can seem safe and not be |
| [The store's run](store-runs.md) | How a shard that has lost its log notices an old store, or a clone's, without a record of each write. Also unsafe commits, the saves of online players, and patroni on etcd's v3 API. [The tests that changed](replaced-tests-store.md) |
| [Placement without a planner](no-planner.md) | Gossip, circles of followers, and the receiver's last word |
| [Paying only for one's own](own-share.md) | Dormant shards, links in use, gossip of changes, leases from a bare majority, and the default number of shards. [The tests that changed](replaced-tests-scale.md) |
| [Storms](storms.md) | A bound on returning players, timeouts in an overload, refusals "despite room", and 10,000 logins a second |
| [A limping server](limping.md) | One that is alive but too slow steps aside by itself |
| [overload.md](overload.md) | One controller in place of 35 mechanisms. It replaces limping and shedding |
| [Near the limit](no-ejection-for-lateness.md) | Why lateness no longer ejects, how balance and admission were calmed, and what poor links lose across a throttle |
| [Quarantine](quarantine.md) | A bug in the game costs one player, and one server at most |
| [Checked replays](checked-replays.md) | A digest with every step, so that a build with other rules cannot change history |
| [Sealed disks](sealed-disks.md) | Why a server that the game ends no longer jumps out of the call, and why its restart is proof |
| [One rule for going on](one-rule.md) | Why an unsealed disk is never proof, what `resume` says, and how an era can be no loss. [The tests that it replaced](replaced-tests-eras.md) |
| [Backups of a large world](parallel-backups.md) | Many shards at once, and why they take turns in the file |
| [100,000 seeds after the rule of seals](sweep-after-the-rule.md) | Eleven failures: one of the node, and ten of the apparatus. [The tests that changed](replaced-tests-sweep.md) |
| [Vouching for the coordinator](vouching.md) | Why etcd counts as away after every break, who can end that, and what an operator's word does. [The tests that it replaced](replaced-tests-vouching.md) |
| [The lease](lease.md) | How servers that are cut off together stop before a new era begins |
| [Servers in service](servers-in-service.md) | Why a server and its replacement count as one in the quorum that plays on without etcd |
| [Long links](long-links.md) | Why a player 400 ms away lost its first inputs |
| [The coordinator](coordinator.md) | etcd, and a file that needs no lock |
| [The disk](disk-format.md) | A journal of our own, and a library for offline players |
| [Identity](identity.md) | Refusing other rules, layouts and worlds; never deleting what cannot be read |
| [The cipher](cipher.md) | AEGIS-128L against AES-GCM and ChaCha20 |
| [Deltas](deltas.md) | Deltas that need no old states |
| [Packets of 1,200 bytes](parts.md) | Why a large State is sealed, cut in two and sealed again, and how views and C games came to fit |
| [Skyreach](skyreach.md) | A step worth measuring |

| Speed | |
| --- | --- |
| [The baseline](baseline.md) | What all gains are measured against |
| [Speed](speed.md) | Each attack in turn, the failed ones too |
| [Huge pages for a server](huge-pages.md) | mimalloc, what it saves, and what it costs in memory |
| [The leader's path, in stages](staged-path.md) | Fetching in groups, the cipher on VAES, huge pages, and checkpoints that do not stall |
| [Touching less memory](footprint.md) | A step's footprint, lazier followers, and a generator that keeps up |
| [One step for each input](one-step-client.md) | The client's prediction as the lab's replay, and where a generator's time goes |
| [What the load costs](generator-cost.md) | AF_XDP between generators and relays, and a build guided by a profile |
| [Lean players](lean-players.md) | Checking a reply by its step code, making steps ahead, and a player's three forms |
| [75,000 on one machine](seventy-five-thousand.md) | What made bystanders late at a kill, in the generator too |
| [Planning the million](million-plan.md) | The question that only a fleet can answer, the smallest fleets, and their rehearsals |
| [What a shard costs a pass](cost-of-a-shard.md) | Why a real worker cost more than its replay, batches by shard, shared buffers, and the ceilings of what was not built |
| [One straight path for an input](straight-path.md) | A replay bench, four packets to a register, fewer cache misses, and what is left above the floor |
| [Followers that leave inputs packed](packed-backlog.md) | Tallies in place of decoding, and logged states that let older inputs be dropped unread |
| [A journal that writes less](thinned-journal.md) | Leaving out the digests that no recovery can need |
| [What an input costs](input-cost.md) | Counting instructions, a cheaper digest, and an aim that was missed |
| [Shedding](shedding.md) | A worker that is behind drops every second packet, and stays on time |
| [Patch day](patch-day.md) | A patch is a stop in order and a start from seals, and a state is migrated when somebody needs it. [A test that changed](replaced-tests-patches.md) |
| [World time and facts](surroundings.md) | They are bytes of the state, which the leader writes before a step. So no format changed |
| [Forecasts](forecasts.md) | Followers tell clients of facts during a failover, since no leader can in time. [The tests that changed](replaced-tests-world.md) |
| [Changes of facts that race](facts-writer.md) | The losers go to one server, which commits them together |
| [Rewind](rewind.md) | View servers keep three seconds of the feed, and index only what is asked about |
| [Figures](figures.md) | A source repeats its whole list, so nothing needs recovering. Also fewer views |
| [Events](events.md) | They leave the state for a queue of the shard's. [A plan](world-plan.md) for rewind and figures followed |
| [Work that can wait](pacing.md) | A busy heir spreads a failover's work out, so that its own players stay on time |
| [Around an input](passes.md) | The order of a pass, an heir's spare time, and what shards, followers and datagrams cost each pass |
| [Twice the players on a core](twice-the-players.md) | Each idea with its number, and each path's time by stage against its roofline |
| [What a kill costs its heirs](heirs.md) | The pace of a takeover's replay, and how many heirs a server has |
| [A search to trust](capacity-search.md) | A staircase in place of a bisection, so that no one probe decides the capacity |
| [Copying in the background](background-copy.md) | A failover does not wait for offline players, and how none is lost or taken for new. Until `34221ac` |
| [A smaller log](smaller-log.md) | Bit-packed batches of inputs, why no compressor pays, and what a heavy game costs |
| [How often to log a state](snapshot-interval.md) | Bytes in steady play against steps in a takeover |
| [Trade-offs](trade-offs.md) | Snapshots or replay, one follower or two, deltas, how long to gather |
| [One core or two](one-core-or-two.md) | A separate core for I/O lost |
| [Sockets](sockets.md), [AF_XDP](xdp.md) | The kernel's share |
| [Signals, files and connections](hosts.md) | One copy of the plumbing for every program: renewals, PID 1, and idle connections |
| [Memory](memory.md) | Where a session's bytes go |
| [Fewer bytes](fewer-bytes.md), [digests](digests.md) | Short headers, and replies that carry only the errors of a guess, or only a hash |
| [Bytes at a distance](bytes-at-a-distance.md) | Replies that tell only the news, inputs that go four times, and a send rate |
| [Poor links](poor-links.md) | Six ways in which a lossy link lost inputs, and a check that blamed the throttle for a seventh |
| [Relays](relays.md) | Direct against relayed, by total cores |
| [Many machines](fleet.md) | What a fleet showed, and what is untested |
| [One command for a fleet](fleet-command.md) | How the machines wait for each other, make faults and measure their floor; the defaults at 20 servers |
| [A full server](a-full-server.md) | Why 50,000 on one server collapsed: an unbounded pass, the kernel's lock on mappings, and a queue dropped too soon |
| [A fleet's 20 ms](fleet-profile.md) | Where the time goes on many machines, and why direct play did not scale |

| Checking | |
| --- | --- |
| [The checker](checker.md), [timing the players](crowd.md), [the lab](lab.md) | How a run is judged |
| [Loud stalls, judged reads and throttles](stalls-reads-throttles.md) | What readiness means; what the checker did not see; how a server is kept short |
| [A quick build, and one pool of tests](quick-build.md) | Why there is no link-time optimisation, how tests share the cores, and what a changed constant costs a studio |
| [Full-size trials](trials.md) | What they broke |
| [The simulator](simulator.md), [the model check](model-check.md), [fuzzing](fuzzing.md) | The bugs that each found |
| [The node's structure, and our names](structure.md) | How a restructuring was shown to change nothing; the old words and the new |
| [Splitting by job](splitting-by-job.md) | The types that a leader's state was cut into, and the words that were renamed |
| [A search in rare paths](search-in-rare-paths.md) | Kicks, clocks, secrets, full disks and the game's bugs: what broke and what held |
| [The witness](witness.md), [an attack](attack.md), [a newcomer's reading](reading.md) | Three independent checks |
| [Why the checkers missed ten bugs](why-the-checkers-missed-ten.md) | Their common blind spots, and a check of the cures and of the changed tests |
| [A search around eras and backups](search-after-loss.md) | What a restore and an accepted loss could still lose |
| [Five findings left open](open-findings.md) | A stalled disk, many commands in flight, and the slow hover: which were the system's fault, and which the checker's |
| [What the checker took on trust](stricter-checker.md) | New eras and late replies, and what it still cannot decide |
| [A stale clock, and guessed commands](stale-clock-and-guessed-commands.md) | How a stalled follower made credit, and why the checker saw forks after a loss that were none |
| [Waking after a loss](waking-after-a-loss.md) | Why a frozen leader waits before it answers, and how a backend learns of lost commands |
| [Imports and salvaged copies](told-imports.md) | How the checker's last two excuses became replays, and the false alarm of seed 288560 |
| [A checker that is told](told-commands.md) | How the checker learns where commands were applied, what it verifies, and why slowed sessions get digests |
| [Replaced fault tests](replaced-tests.md) | Which had become weaker, and whether the jump out of a call is sound |
| [The ledger of losses](ledger-of-losses.md) | Each loss and wrong answer that the documents of `9de5545` admitted, and where it is mended or why it is no bug |
| [What 100,000 seeds found](long-sweeps.md) | Two bugs in takeovers, some false alarms, and what is still open |
| [Four seeds of 100,800](four-seeds.md) | False alarms, a handover that an outage of etcd held up, and three seeds of a shortage |
| [Carrying](carrying.md) | Why a follower passes on the packets of players who cannot reach their leader |
| [Flap damping](flap-damping.md) | Why one player can no longer turn out worker after worker, and how long a server waits for the store after an outage |
| [A third check of them](replaced-tests-third-check.md) | What a million random histories found in the checker, which tests had become weaker, and whether five bugs' tests bite |
| [A fourth check](replaced-tests-fourth-check.md) | Which later changes to tests and verdicts were looser, with cause and without |
| [A fifth check](replaced-tests-fifth-check.md) | A command applied twice across eras that the checker passed, and the drops that bursts hid from T6 |
| [A sixth check](replaced-tests-sixth-check.md) | Two assertions that failed by chance, a forgery, and the false alarm of seed 5220 |
| [A seventh check](replaced-tests-seventh-check.md) | The tests of the game's failures, and of the fate of commands |
| [An eighth check](replaced-tests-eighth-check.md) | The tests that a longer grace changed, whether the new trials pass by luck, and a sweep that asked for what is not promised |
| [A ninth check](replaced-tests-ninth-check.md) | The tests that changed with the lease, retirements and the acting leader |
| [A tenth check](replaced-tests-tenth-check.md) | A watch on nonces that trusted the worker, and a test of handovers that carrying had blunted |
| [An eleventh check](replaced-tests-eleventh-check.md) | Two false alarms of the simulator, the tests that the last attacks changed, and a reading of two late fixes |
| [A twelfth check](replaced-tests-twelfth-check.md) | The tests that the mends of logins and carrying changed or moved |
| [A thirteenth check](replaced-tests-thirteenth-check.md) | The tests that changed with new machines, adopted stores and restored coordinators, and whether those bugs are mended |
| [A fourteenth check](replaced-tests-fourteenth-check.md) | The tests that changed with proofs, and one that hid a rollback |
| [A fifteenth check](replaced-tests-fifteenth-check.md) | The tests that changed with offline players, first logins and an emptied etcd, and a reading of one proof |
| [A sixteenth check](replaced-tests-sixteenth-check.md) | The check of the promises with protocol 5, the simulator's new faults, two moved seeds, and five tests that were expected to fail |
| [A seventeenth check](replaced-tests-seventeenth-check.md) | The test of a full core, which measured too late, and the lab's aim at a peer |
| [An eighteenth check](replaced-tests-eighteenth-check.md) | The tests that changed with carrying older clients, and with finding a carrier without a login |
| [A nineteenth check](replaced-tests-nineteenth-check.md) | The checker's tests of salvaged copies, of which two had gone with nothing as strict in their place |
| [A twentieth check](replaced-tests-twentieth-check.md) | When the lab takes a poisoned server's fault to begin |
| [A twenty-first check](replaced-tests-twenty-first-check.md) | The tests that changed with recorded writes and paused leaders, and three lines that had come to promise less |
| [A twenty-second check](replaced-tests-twenty-second-check.md) | The tests of lossy links and of a full core, and one of a slow leader that no longer tested its rule |
| [A twenty-third check](replaced-tests-twenty-third-check.md) | Two changes to the judge of the promises, of which one excused too much, and the tests that changed with the attacks on salvaged rows and recorded writes |
| [A twenty-fourth check](replaced-tests-twenty-fourth-check.md) | The narrowed judge of O1, the model of commands, the test of a salvaged player's later row, and the generator's coordinator |
| [A twenty-fifth check](replaced-tests-twenty-fifth-check.md) | The simulator's referee of flapping, which excused too much, the test of floating point in C, the tests of older clients' logins, and the check of the promises |
| [Protocol 6](replaced-tests-protocol-6.md) | The tests of older clients, and those that the limit of 1,200 bytes changed |
| [The check of the promises](replaced-tests-promises.md) | Each schedule and rule of the judge that changed with protocol 6 and eras that are no loss |
| [Tests of the backlog](replaced-tests-backlog.md) | Those that changed when followers stopped decoding inputs |
| [Tests of the API](replaced-tests-api.md) | Those that changed with tombstones in backups, kicks and `only-visit` |
| [A twenty-sixth check](replaced-tests-twenty-sixth-check.md) | All that changed with the one rule and protocol 6: five judges and nine groups of tests that had become laxer. Also the hunt for all planted bugs |
| [A twenty-seventh check](replaced-tests-twenty-seventh-check.md) | What changed with the sweep, zones, patches and AF_XDP. One gap in the witness is left open |
| [A twenty-eighth check](replaced-tests-twenty-eighth-check.md) | What changed with the world, lean players and heirs, and the new `unsafe`. One gap in the checker is left open |
| [A twenty-ninth check](replaced-tests-twenty-ninth-check.md) | What changed with forecasts, figures and the quorum. Three tests were made strict again |
| [Tests that changed with figures](replaced-tests-figures.md) | A ride that was too short where the ferry turns |
| [A review of batches and recovery](review-of-batches-and-recovery.md) | Shared buffers, takeovers, stored formats and the recovery page, and a footprint that was taken too early |
| [A review of lanes and rings](review-of-lanes-and-rings.md) | The cipher in four lanes, the replay window and the new `unsafe`, read by somebody who wrote none of it |

| For studios | |
| --- | --- |
| [Commands](commands.md) | Why no client can keep one out, and what a restore does to them |
| [Documents for a stranger](documents.md) | What moved out of the guides, and where the README's picture and table come from |
| [Reading the guides as a studio](reading-the-docs.md) | What a first reader understood, and where the pages misled |
| [Views](views.md) | How the world is divided with no coordinator, and why a view server holds no token secret |
| [What a studio installs](sdk.md) | Why the browser's binding is JSON, how floating point is tested, and why the image starts from nothing |
| [One crate to import](layout.md) | The facade, and what moved to `testing/` |
| [The browser](browser.md), [the C ABI](c-abi.md), [the feed](feed.md) | |
