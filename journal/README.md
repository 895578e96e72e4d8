# The journal

One entry for each key decision: the problem, the options and their numbers, the choice, and what we got wrong.
[The bugs](bugs/README.md) have an index of their own.

| The design | |
| --- | --- |
| [Prediction and reconciliation](decisions/reconciliation.md) | How others do it, and how the client does |
| [Ticks and credit](decisions/ticks-and-credit.md) | A clock in the log stops speed hacks and hovering, across a failover |
| [Stopped time](decisions/stopped-time.md) | How a player hovered by logging in, a token from the future, and the way back from a long silence |
| [What "saved" means](decisions/saved.md) | Memory against disk, and what each survives |
| [Takeover](decisions/takeover.md) | The owner, or every follower; why one disk is never proof |
| [One quorum](decisions/quorum.md) | Voters and learners, why a zone is one failure, and what four replicas would cost. [The tests that changed](test-reviews/zones.md) |
| [Placement by failure domain](decisions/placement-by-domain.md) | Servers and zones of any size, room for a zone's loss, relays with several addresses, and servers that retire themselves |
| [Zones at peak](decisions/zones-at-peak.md) | What a zone's faults broke at the load that is admitted: handovers that waited for etcd, needless moves, and uneven shards |
| [The reserve](decisions/the-reserve.md) | Why admission let too many in after a cut, on shared cores and with zones, and too few after a restart |
| [A budget for each link](decisions/link-budget.md) | Why a measured rate of delivery cannot tell noise from a limit in time |
| [Stepping aside](decisions/stepping-aside.md) | One policy in place of five, and why complaints no longer move shards |
| [Accepting a loss](decisions/accepting-a-loss.md) | Each history of a shard has its own vault, so that old copies cannot leak into new ones. Until `34221ac` |
| [One shared store](decisions/shared-store.md) | Offline players move to a database, and our own replicated copy of them goes. Its ten rules, and the ways back from a disaster |
| [The two stores](decisions/store-backends.md) | How PostgreSQL and `surefoot store` keep the contract, and the ways in which a commit can seem safe and not be |
| [The store's run](decisions/store-runs.md) | How a shard that has lost its log notices an old store, or a clone's, without a record of each write. Also unsafe commits, the saves of online players, and patroni on etcd's v3 API. [The tests that changed](test-reviews/store.md) |
| [Placement without a planner](decisions/no-planner.md) | Gossip, circles of followers, and the receiver's last word |
| [Paying only for one's own](decisions/own-share.md) | Dormant shards, links in use, gossip of changes, leases from a bare majority, and the default number of shards. [The tests that changed](test-reviews/scale.md) |
| [Storms](decisions/storms.md) | A bound on returning players, timeouts in an overload, refusals "despite room", and 10,000 logins a second |
| [A limping server](decisions/limping.md) | One that is alive but too slow steps aside by itself |
| [overload.md](decisions/overload.md) | One controller in place of 35 mechanisms. It replaces limping and shedding |
| [Near the limit](decisions/no-ejection-for-lateness.md) | Why lateness no longer ejects, how balance and admission were calmed, and what poor links lose across a throttle |
| [Quarantine](decisions/quarantine.md) | A bug in the game costs one player, and one server at most |
| [Checked replays](decisions/checked-replays.md) | A digest with every step, so that a build with other rules cannot change history |
| [Sealed disks](decisions/sealed-disks.md) | Why a server that the game ends no longer jumps out of the call, and why its restart is proof |
| [One rule for going on](decisions/one-rule.md) | Why an unsealed disk is never proof, what `resume` says, and how an era can be no loss. [The tests that it replaced](test-reviews/eras.md) |
| [Backups of a large world](decisions/parallel-backups.md) | Many shards at once, and why they take turns in the file |
| [100,000 seeds after the rule of seals](decisions/sweep-after-the-rule.md) | Eleven failures: one of the node, and ten of the apparatus. [The tests that changed](test-reviews/sweep.md) |
| [Vouching for the coordinator](decisions/vouching.md) | Why etcd counts as away after every break, who can end that, and what an operator's word does. [The tests that it replaced](test-reviews/vouching.md) |
| [The lease](decisions/lease.md) | How servers that are cut off together stop before a new era begins |
| [Servers in service](decisions/servers-in-service.md) | Why a server and its replacement count as one in the quorum that plays on without etcd |
| [Long links](decisions/long-links.md) | Why a player 400 ms away lost its first inputs |
| [The coordinator](decisions/coordinator.md) | etcd, and a file that needs no lock |
| [The disk](decisions/disk-format.md) | A journal of our own, and a library for offline players |
| [Identity](decisions/identity.md) | Refusing other rules, layouts and worlds; never deleting what cannot be read |
| [The cipher](decisions/cipher.md) | AEGIS-128L against AES-GCM and ChaCha20 |
| [Deltas](decisions/deltas.md) | Deltas that need no old states |
| [Packets of 1,200 bytes](decisions/parts.md) | Why a large State is sealed, cut in two and sealed again, and how views and C games came to fit |
| [Skyreach](decisions/skyreach.md) | A step worth measuring |

| Speed | |
| --- | --- |
| [The baseline](decisions/baseline.md) | What all gains are measured against |
| [Speed](decisions/speed.md) | Each attack in turn, the failed ones too |
| [Huge pages for a server](decisions/huge-pages.md) | mimalloc, what it saves, and what it costs in memory |
| [The leader's path, in stages](decisions/staged-path.md) | Fetching in groups, the cipher on VAES, huge pages, and checkpoints that do not stall |
| [Touching less memory](decisions/footprint.md) | A step's footprint, lazier followers, and a generator that keeps up |
| [One step for each input](decisions/one-step-client.md) | The client's prediction as the lab's replay, and where a generator's time goes |
| [What the load costs](decisions/generator-cost.md) | AF_XDP between generators and relays, and a build guided by a profile |
| [Lean players](decisions/lean-players.md) | Checking a reply by its step code, making steps ahead, and a player's three forms |
| [75,000 on one machine](decisions/seventy-five-thousand.md) | What made bystanders late at a kill, in the generator too |
| [Planning the million](decisions/million-plan.md) | The question that only a fleet can answer, the smallest fleets, and their rehearsals |
| [What a shard costs a pass](decisions/cost-of-a-shard.md) | Why a real worker cost more than its replay, batches by shard, shared buffers, and the ceilings of what was not built |
| [One straight path for an input](decisions/straight-path.md) | A replay bench, four packets to a register, fewer cache misses, and what is left above the floor |
| [Followers that leave inputs packed](decisions/packed-backlog.md) | Tallies in place of decoding, and logged states that let older inputs be dropped unread |
| [A journal that writes less](decisions/thinned-journal.md) | Leaving out the digests that no recovery can need |
| [What an input costs](decisions/input-cost.md) | Counting instructions, a cheaper digest, and an aim that was missed |
| [Shedding](decisions/shedding.md) | A worker that is behind drops every second packet, and stays on time |
| [Patch day](decisions/patch-day.md) | A patch is a stop in order and a start from seals, and a state is migrated when somebody needs it. [A test that changed](test-reviews/patches.md) |
| [World time and facts](decisions/surroundings.md) | They are bytes of the state, which the leader writes before a step. So no format changed |
| [Forecasts](decisions/forecasts.md) | Followers tell clients of facts during a failover, since no leader can in time. [The tests that changed](test-reviews/world.md) |
| [Changes of facts that race](decisions/facts-writer.md) | The losers go to one server, which commits them together |
| [Rewind](decisions/rewind.md) | View servers keep three seconds of the feed, and index only what is asked about |
| [Figures](decisions/figures.md) | A source repeats its whole list, so nothing needs recovering. Also fewer views |
| [Events](decisions/events.md) | They leave the state for a queue of the shard's. [A plan](decisions/world-plan.md) for rewind and figures followed |
| [Work that can wait](decisions/pacing.md) | A busy heir spreads a failover's work out, so that its own players stay on time |
| [Around an input](decisions/passes.md) | The order of a pass, an heir's spare time, and what shards, followers and datagrams cost each pass |
| [Twice the players on a core](decisions/twice-the-players.md) | Each idea with its number, and each path's time by stage against its roofline |
| [What a kill costs its heirs](decisions/heirs.md) | The pace of a takeover's replay, and how many heirs a server has |
| [A search to trust](decisions/capacity-search.md) | A staircase in place of a bisection, so that no one probe decides the capacity |
| [Copying in the background](decisions/background-copy.md) | A failover does not wait for offline players, and how none is lost or taken for new. Until `34221ac` |
| [A smaller log](decisions/smaller-log.md) | Bit-packed batches of inputs, why no compressor pays, and what a heavy game costs |
| [How often to log a state](decisions/snapshot-interval.md) | Bytes in steady play against steps in a takeover |
| [Trade-offs](decisions/trade-offs.md) | Snapshots or replay, one follower or two, deltas, how long to gather |
| [One core or two](decisions/one-core-or-two.md) | A separate core for I/O lost |
| [Sockets](decisions/sockets.md), [AF_XDP](decisions/xdp.md) | The kernel's share |
| [Signals, files and connections](decisions/hosts.md) | One copy of the plumbing for every program: renewals, PID 1, and idle connections |
| [Memory](decisions/memory.md) | Where a session's bytes go |
| [Fewer bytes](decisions/fewer-bytes.md), [digests](decisions/digests.md) | Short headers, and replies that carry only the errors of a guess, or only a hash |
| [Bytes at a distance](decisions/bytes-at-a-distance.md) | Replies that tell only the news, inputs that go four times, and a send rate |
| [Poor links](decisions/poor-links.md) | Six ways in which a lossy link lost inputs, and a check that blamed the throttle for a seventh |
| [Relays](decisions/relays.md) | Direct against relayed, by total cores |
| [Many machines](decisions/fleet.md) | What a fleet showed, and what is untested |
| [One command for a fleet](decisions/fleet-command.md) | How the machines wait for each other, make faults and measure their floor; the defaults at 20 servers |
| [A full server](decisions/a-full-server.md) | Why 50,000 on one server collapsed: an unbounded pass, the kernel's lock on mappings, and a queue dropped too soon |
| [A fleet's 20 ms](decisions/fleet-profile.md) | Where the time goes on many machines, and why direct play did not scale |

| Checking | |
| --- | --- |
| [The checker](decisions/checker.md), [timing the players](decisions/crowd.md), [the lab](decisions/lab.md) | How a run is judged |
| [Loud stalls, judged reads and throttles](decisions/stalls-reads-throttles.md) | What readiness means; what the checker did not see; how a server is kept short |
| [A quick build, and one pool of tests](decisions/quick-build.md) | Why there is no link-time optimisation, how tests share the cores, and what a changed constant costs a studio |
| [Full-size trials](decisions/trials.md) | What they broke |
| [The simulator](decisions/simulator.md), [the model check](decisions/model-check.md), [fuzzing](decisions/fuzzing.md) | The bugs that each found |
| [The node's structure, and our names](decisions/structure.md) | How a restructuring was shown to change nothing; the old words and the new |
| [Splitting by job](decisions/splitting-by-job.md) | The types that a leader's state was cut into, and the words that were renamed |
| [A search in rare paths](decisions/search-in-rare-paths.md) | Kicks, clocks, secrets, full disks and the game's bugs: what broke and what held |
| [The witness](decisions/witness.md), [an attack](decisions/attack.md), [a newcomer's reading](decisions/reading.md) | Three independent checks |
| [Why the checkers missed ten bugs](test-reviews/why-the-checkers-missed-ten.md) | Their common blind spots, and a check of the cures and of the changed tests |
| [A search around eras and backups](decisions/search-after-loss.md) | What a restore and an accepted loss could still lose |
| [Five findings left open](decisions/open-findings.md) | A stalled disk, many commands in flight, and the slow hover: which were the system's fault, and which the checker's |
| [What the checker took on trust](decisions/stricter-checker.md) | New eras and late replies, and what it still cannot decide |
| [A stale clock, and guessed commands](decisions/stale-clock-and-guessed-commands.md) | How a stalled follower made credit, and why the checker saw forks after a loss that were none |
| [Waking after a loss](decisions/waking-after-a-loss.md) | Why a frozen leader waits before it answers, and how a backend learns of lost commands |
| [Imports and salvaged copies](decisions/told-imports.md) | How the checker's last two excuses became replays, and the false alarm of seed 288560 |
| [A checker that is told](decisions/told-commands.md) | How the checker learns where commands were applied, what it verifies, and why slowed sessions get digests |
| [Replaced fault tests](test-reviews/first-check.md) | Which had become weaker, and whether the jump out of a call is sound |
| [The ledger of losses](decisions/ledger-of-losses.md) | Each loss and wrong answer that the documents of `9de5545` admitted, and where it is mended or why it is no bug |
| [What 100,000 seeds found](decisions/long-sweeps.md) | Two bugs in takeovers, some false alarms, and what is still open |
| [Four seeds of 100,800](decisions/four-seeds.md) | False alarms, a handover that an outage of etcd held up, and three seeds of a shortage |
| [Carrying](decisions/carrying.md) | Why a follower passes on the packets of players who cannot reach their leader |
| [Flap damping](decisions/flap-damping.md) | Why one player can no longer turn out worker after worker, and how long a server waits for the store after an outage |
| [A third check of them](test-reviews/third-check.md) | What a million random histories found in the checker, which tests had become weaker, and whether five bugs' tests bite |
| [A fourth check](test-reviews/fourth-check.md) | Which later changes to tests and verdicts were looser, with cause and without |
| [A fifth check](test-reviews/fifth-check.md) | A command applied twice across eras that the checker passed, and the drops that bursts hid from T6 |
| [A sixth check](test-reviews/sixth-check.md) | Two assertions that failed by chance, a forgery, and the false alarm of seed 5220 |
| [A seventh check](test-reviews/seventh-check.md) | The tests of the game's failures, and of the fate of commands |
| [An eighth check](test-reviews/eighth-check.md) | The tests that a longer grace changed, whether the new trials pass by luck, and a sweep that asked for what is not promised |
| [A ninth check](test-reviews/ninth-check.md) | The tests that changed with the lease, retirements and the acting leader |
| [A tenth check](test-reviews/tenth-check.md) | A watch on nonces that trusted the worker, and a test of handovers that carrying had blunted |
| [An eleventh check](test-reviews/eleventh-check.md) | Two false alarms of the simulator, the tests that the last attacks changed, and a reading of two late fixes |
| [A twelfth check](test-reviews/twelfth-check.md) | The tests that the mends of logins and carrying changed or moved |
| [A thirteenth check](test-reviews/thirteenth-check.md) | The tests that changed with new machines, adopted stores and restored coordinators, and whether those bugs are mended |
| [A fourteenth check](test-reviews/fourteenth-check.md) | The tests that changed with proofs, and one that hid a rollback |
| [A fifteenth check](test-reviews/fifteenth-check.md) | The tests that changed with offline players, first logins and an emptied etcd, and a reading of one proof |
| [A sixteenth check](test-reviews/sixteenth-check.md) | The check of the promises with protocol 5, the simulator's new faults, two moved seeds, and five tests that were expected to fail |
| [A seventeenth check](test-reviews/seventeenth-check.md) | The test of a full core, which measured too late, and the lab's aim at a peer |
| [An eighteenth check](test-reviews/eighteenth-check.md) | The tests that changed with carrying older clients, and with finding a carrier without a login |
| [A nineteenth check](test-reviews/nineteenth-check.md) | The checker's tests of salvaged copies, of which two had gone with nothing as strict in their place |
| [A twentieth check](test-reviews/twentieth-check.md) | When the lab takes a poisoned server's fault to begin |
| [A twenty-first check](test-reviews/twenty-first-check.md) | The tests that changed with recorded writes and paused leaders, and three lines that had come to promise less |
| [A twenty-second check](test-reviews/twenty-second-check.md) | The tests of lossy links and of a full core, and one of a slow leader that no longer tested its rule |
| [A twenty-third check](test-reviews/twenty-third-check.md) | Two changes to the judge of the promises, of which one excused too much, and the tests that changed with the attacks on salvaged rows and recorded writes |
| [A twenty-fourth check](test-reviews/twenty-fourth-check.md) | The narrowed judge of O1, the model of commands, the test of a salvaged player's later row, and the generator's coordinator |
| [A twenty-fifth check](test-reviews/twenty-fifth-check.md) | The simulator's referee of flapping, which excused too much, the test of floating point in C, the tests of older clients' logins, and the check of the promises |
| [Protocol 6](test-reviews/protocol-6.md) | The tests of older clients, and those that the limit of 1,200 bytes changed |
| [The check of the promises](test-reviews/promises.md) | Each schedule and rule of the judge that changed with protocol 6 and eras that are no loss |
| [Tests of the backlog](test-reviews/backlog.md) | Those that changed when followers stopped decoding inputs |
| [Tests of the API](test-reviews/api.md) | Those that changed with tombstones in backups, kicks and `only-visit` |
| [A twenty-sixth check](test-reviews/twenty-sixth-check.md) | All that changed with the one rule and protocol 6: five judges and nine groups of tests that had become laxer. Also the hunt for all planted bugs |
| [A twenty-seventh check](test-reviews/twenty-seventh-check.md) | What changed with the sweep, zones, patches and AF_XDP. One gap in the witness is left open |
| [A twenty-eighth check](test-reviews/twenty-eighth-check.md) | What changed with the world, lean players and heirs, and the new `unsafe`. One gap in the checker is left open |
| [A twenty-ninth check](test-reviews/twenty-ninth-check.md) | What changed with forecasts, figures and the quorum. Three tests were made strict again |
| [A thirtieth check](test-reviews/thirtieth-check.md) | The last changes, and the excuses of the check of the promises. One of those had hidden a bug |
| [Tests that changed with figures](test-reviews/figures.md) | A ride that was too short where the ferry turns |
| [A review of batches and recovery](test-reviews/review-of-batches-and-recovery.md) | Shared buffers, takeovers, stored formats and the recovery page, and a footprint that was taken too early |
| [A review of lanes and rings](test-reviews/review-of-lanes-and-rings.md) | The cipher in four lanes, the replay window and the new `unsafe`, read by somebody who wrote none of it |

| For studios | |
| --- | --- |
| [Commands](decisions/commands.md) | Why no client can keep one out, and what a restore does to them |
| [Documents for a stranger](decisions/documents.md) | What moved out of the guides, and where the README's picture and table come from |
| [Reading the guides as a studio](decisions/reading-the-docs.md) | What a first reader understood, and where the pages misled |
| [Views](decisions/views.md) | How the world is divided with no coordinator, and why a view server holds no token secret |
| [What a studio installs](decisions/sdk.md) | Why the browser's binding is JSON, how floating point is tested, and why the image starts from nothing |
| [One crate to import](decisions/layout.md) | The facade, and what moved to `testing/` |
| [The browser](decisions/browser.md), [the C ABI](decisions/c-abi.md), [the feed](decisions/feed.md) | |
