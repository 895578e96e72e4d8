# The journal

One entry for each key decision: the problem, the options and their numbers, the choice, and what we got wrong.
An entry tells what was true when it was written. Its status says whether a later decision has replaced it.
[The bugs](bugs/README.md) and [the reviews of changed tests](test-reviews/README.md) have indexes of their own. [The suspected losses](suspects.md) have one page.

| The design | About | Status |
| --- | --- | --- |
| [Prediction and reconciliation](decisions/reconciliation.md) | How others do it, and how the client does | Partly superseded by [one-step-client](decisions/one-step-client.md) |
| [Ticks and credit](decisions/ticks-and-credit.md) | A clock in the log stops speed hacks and hovering, across a failover | Partly superseded by [stopped-time](decisions/stopped-time.md) |
| [Stopped time](decisions/stopped-time.md) | How a player hovered by logging in, a token from the future, and the way back from a long silence | Partly superseded by [search-in-rare-paths](decisions/search-in-rare-paths.md) |
| [Confirmed dates](decisions/confirmed-dates.md) | Who judges a deadline when a machine was paused or the clocks fell, and how long a key must last | Current |
| [What "saved" means](decisions/saved.md) | Memory against disk, and what each survives | Partly superseded by [one-rule](decisions/one-rule.md) |
| [Takeover](decisions/takeover.md) | The owner, or every follower; why one disk is never proof | Partly superseded by [one-rule](decisions/one-rule.md) and [quorum](decisions/quorum.md) |
| [One quorum](decisions/quorum.md) | Voters and learners, why a zone is one failure, and what four replicas would cost. [The tests that changed](test-reviews/zones.md) | Partly superseded by [four-replicas](decisions/four-replicas.md) |
| [Four replicas, saved on three](decisions/four-replicas.md) | Any two crashes at once, why a straggler is named and not waited for, and what it costs | Current |
| [Placement by failure domain](decisions/placement-by-domain.md) | Servers and zones of any size, room for a zone's loss, relays with several addresses, and servers that retire themselves | Partly superseded by [the-reserve](decisions/the-reserve.md) |
| [Zones at peak](decisions/zones-at-peak.md) | What a zone's faults broke at the load that is admitted: handovers that waited for etcd, needless moves, and uneven shards | Current |
| [The reserve](decisions/the-reserve.md) | Why admission let too many in after a cut, on shared cores and with zones, and too few after a restart | Current |
| [The log does not yield](decisions/log-priority.md) | What a full link must carry first, and how a server sees to that | Selective acks and a least window |
| [A budget for each link](decisions/link-budget.md) | Why a measured rate of delivery cannot tell noise from a limit in time | Tried, and not kept |
| [Stepping aside](decisions/stepping-aside.md) | One policy in place of five, and why complaints no longer move shards | Current |
| [Accepting a loss](decisions/accepting-a-loss.md) | Each history of a shard has its own vault, so that old copies cannot leak into new ones. Until `34221ac` | **Superseded** by [shared-store](decisions/shared-store.md) |
| [One shared store](decisions/shared-store.md) | Offline players move to a database, and our own replicated copy of them goes. Its ten rules, and the ways back from a disaster | Partly superseded by [store-runs](decisions/store-runs.md) |
| [The two stores](decisions/store-backends.md) | How PostgreSQL and `surefoot store` keep the contract, and the ways in which a commit can seem safe and not be | Partly superseded by [store-runs](decisions/store-runs.md) |
| [The store's run](decisions/store-runs.md) | How a shard that has lost its log notices an old store, or a clone's, without a record of each write. Also unsafe commits, the saves of online players, and patroni on etcd's v3 API. [The tests that changed](test-reviews/store.md) | Current |
| [Placement without a planner](decisions/no-planner.md) | Gossip, circles of followers, and the receiver's last word | Partly superseded by [placement-by-domain](decisions/placement-by-domain.md) and [stepping-aside](decisions/stepping-aside.md) |
| [Paying only for one's own](decisions/own-share.md) | Dormant shards, links in use, gossip of changes, leases from a bare majority, and the default number of shards. [The tests that changed](test-reviews/scale.md) | Current |
| [Storms](decisions/storms.md) | A bound on returning players, timeouts in an overload, refusals "despite room", and 10,000 logins a second | Current |
| [A limping server](decisions/limping.md) | One that is alive but too slow steps aside by itself | **Superseded** by [overload](decisions/overload.md) |
| [Overload](decisions/overload.md) | One controller in place of 35 mechanisms. It replaces limping and shedding | Partly superseded by [no-ejection-for-lateness](decisions/no-ejection-for-lateness.md) and [the-reserve](decisions/the-reserve.md) |
| [Slowed time](decisions/slowed-time.md) | Falling behind is cheap, and a worker that cannot afford its players slows their time. Parking them in turns lost | Current |
| [Steps that are owed](decisions/owed-steps.md) | Fillers, backlogs and goodbyes get a fixed time in each pass, after the inputs that players wait for | Current |
| [A disk that cannot keep up](decisions/slow-disks.md) | It leaves out what a later checkpoint replaces | Current |
| [200,000 players, with servers to spare](decisions/fleet-with-spares.md) | What the shorter naps, the leaner packets and placement by lateness give on a fleet | Current |
| [The million, with servers to spare](decisions/million-with-spares.md) | Where the time goes with 200,000 and a million players, and which periods of lateness are ours | Current |
| [Where a datagram is dear](decisions/dear-datagrams.md) | Which periods, neighbours and priorities suit a fleet of VMs, and what grows with its size | Current |
| [The hush](decisions/hush.md) | A shard that is stalled behind a full link quiets its clients, and the log, logins and peers then yield | Current |
| [Pressure](decisions/pressure.md) | One measure and one table of reactions, the law that steers slowed time, the network's limit, and troubles that all share | Current |
| [Near the limit](decisions/no-ejection-for-lateness.md) | Why lateness no longer ejects, how balance and admission were calmed, and what poor links lose across a throttle | Partly superseded by [stepping-aside](decisions/stepping-aside.md) and [the-reserve](decisions/the-reserve.md) |
| [Bad machines](decisions/bad-machines.md) | One measure that moves players off a late worker and back, what relays add to it, why a noisy fleet moves a step at a time, and why admission no longer takes a dip for a limit | Current |
| [Seeing lateness](decisions/seeing-lateness.md) | Each server's share of inputs on time, and its cause, without asking a client | Current |
| [Quarantine](decisions/quarantine.md) | A bug in the game costs one player, and one server at most | Partly superseded by [sealed-disks](decisions/sealed-disks.md) |
| [Checked replays](decisions/checked-replays.md) | A digest with every step, so that a build with other rules cannot change history | Current |
| [Sealed disks](decisions/sealed-disks.md) | Why a server that the game ends no longer jumps out of the call, and why its restart is proof | Current |
| [One rule for going on](decisions/one-rule.md) | Why an unsealed disk is never proof, what `resume` says, and how an era can be no loss. [The tests that it replaced](test-reviews/eras.md) | Current |
| [Backups of a large world](decisions/parallel-backups.md) | Many shards at once, and why they take turns in the file | Current |
| [100,000 seeds after the rule of seals](decisions/sweep-after-the-rule.md) | Eleven failures: one of the node, and ten of the apparatus. [The tests that changed](test-reviews/sweep.md) | Current |
| [Vouching for the coordinator](decisions/vouching.md) | Why etcd counts as away after every break, who can end that, and what an operator's word does. [The tests that it replaced](test-reviews/vouching.md) | Current |
| [The lease](decisions/lease.md) | How servers that are cut off together stop before a new era begins | Partly superseded by [servers-in-service](decisions/servers-in-service.md) |
| [One agreed date](decisions/agreed-date.md) | Why the date may be unknown, and why a kick's bar is judged by no clock | Current |
| [Every change has a deadline](decisions/deadlines.md) | Why a key cannot stop a request that was given up, and what stops each kind | Current |
| [One way through a shard](decisions/one-way-through-a-shard.md) | Every condition is checked at the act, and no answer skips the commit | Current |
| [Damaged rows](decisions/damaged-rows.md) | How one costs one player, and who may replace it | Current |
| [Finding a step's events](decisions/finding-events.md) | Why rules must announce each, after five ways of guessing | Current |
| [Carrying events over](decisions/carrying-events.md) | How unread events outlast their cluster, in a backup or through the store | Current |
| [Servers in service](decisions/servers-in-service.md) | Why a server and its replacement count as one in the quorum that plays on without etcd | Extended by [departures](decisions/departures.md) |
| [Departures](decisions/departures.md) | How a fleet shrinks and grows under the same IDs, and why a cut is not taken for that | Current |
| [Long links](decisions/long-links.md) | Why a player 400 ms away lost its first inputs | Current |
| [The coordinator](decisions/coordinator.md) | etcd, and a file that needs no lock | Partly superseded by [vouching](decisions/vouching.md) |
| [The disk](decisions/disk-format.md) | A journal of our own, and a library for offline players | Partly superseded by [shared-store](decisions/shared-store.md) |
| [Identity](decisions/identity.md) | Refusing other rules, layouts and worlds; never deleting what cannot be read | Current |
| [The cipher](decisions/cipher.md) | AEGIS-128L against AES-GCM and ChaCha20 | Partly superseded by [staged-path](decisions/staged-path.md) |
| [Deltas](decisions/deltas.md) | Deltas that need no old states | Partly superseded by [bytes-at-a-distance](decisions/bytes-at-a-distance.md) |
| [Packets of 1,200 bytes](decisions/parts.md) | Why a large State is sealed, cut in two and sealed again, and how views and C games came to fit | Current |
| [Skyreach](decisions/skyreach.md) | A step worth measuring | Current |

| Speed | About | Status |
| --- | --- | --- |
| [The baseline](decisions/baseline.md) | What all gains are measured against | Current |
| [Speed](decisions/speed.md) | Each attack in turn, the failed ones too | Partly superseded by [overload](decisions/overload.md) and [smaller-log](decisions/smaller-log.md) |
| [Huge pages for a server](decisions/huge-pages.md) | mimalloc, what it saves, and what it costs in memory | Current |
| [The leader's path, in stages](decisions/staged-path.md) | Fetching in groups, the cipher on VAES, huge pages, and checkpoints that do not stall | Partly superseded by [huge-pages](decisions/huge-pages.md) and [straight-path](decisions/straight-path.md) |
| [Touching less memory](decisions/footprint.md) | A step's footprint, lazier followers, and a generator that keeps up | Partly superseded by [huge-pages](decisions/huge-pages.md) |
| [One step for each input](decisions/one-step-client.md) | The client's prediction as the lab's replay, and where a generator's time goes | Current |
| [What the load costs](decisions/generator-cost.md) | AF_XDP between generators and relays, and a build guided by a profile | Current |
| [Lean players](decisions/lean-players.md) | Checking a reply by its step code, making steps ahead, and a player's three forms | Current |
| [Generators that catch up, and cost less](decisions/cheaper-generators.md) | Why a late thread stayed late, and making lean players' steps before the run | Current |
| [75,000 on one machine](decisions/seventy-five-thousand.md) | What made bystanders late at a kill, in the generator too | Current |
| [Planning the million](decisions/million-plan.md) | The question that only a fleet can answer, the smallest fleets, and their rehearsals | Current |
| [What a shard costs a pass](decisions/cost-of-a-shard.md) | Why a real worker cost more than its replay, batches by shard, shared buffers, and the ceilings of what was not built | Current |
| [Open, step, answer](decisions/three-stages.md) | An input's path in stages, what each trim gave, where a real server's time goes, and why twice the floor is missed | Current |
| [One straight path for an input](decisions/straight-path.md) | A replay bench, four packets to a register, fewer cache misses, and what is left above the floor | Current |
| [Followers that leave inputs packed](decisions/packed-backlog.md) | Tallies in place of decoding, and logged states that let older inputs be dropped unread | Current |
| [A journal that writes less](decisions/thinned-journal.md) | Leaving out the digests that no recovery can need | Current |
| [What an input costs](decisions/input-cost.md) | Counting instructions, a cheaper digest, and an aim that was missed | Current |
| [Shedding](decisions/shedding.md) | A worker that is behind drops every second packet, and stays on time | **Superseded** by [overload](decisions/overload.md) |
| [Patch day](decisions/patch-day.md) | A patch is a stop in order and a start from seals, and a state is migrated when somebody needs it. [A test that changed](test-reviews/patches.md) | Partly superseded by [the-reserve](decisions/the-reserve.md) |
| [World time and facts](decisions/surroundings.md) | They are bytes of the state, which the leader writes before a step. So no format changed | Current |
| [Forecasts](decisions/forecasts.md) | Followers tell clients of facts during a failover, since no leader can in time. [The tests that changed](test-reviews/world.md) | Current |
| [The head of the facts](decisions/facts-head.md) | Shard 0 logs how far the facts are confirmed, and a store that is behind is replaced whole | Current |
| [Confirmed facts](decisions/confirmed-facts.md) | Players learn a change only once it is confirmed, which a marker in the store tells every server | Current |
| [Changes of facts that race](decisions/facts-writer.md) | The losers go to one server, which commits them together | Current |
| [Rewind](decisions/rewind.md) | View servers keep three seconds of the feed, and index only what is asked about | Current |
| [Figures](decisions/figures.md) | A source repeats its whole list, so nothing needs recovering. Also fewer views | Current |
| [Events](decisions/events.md) | They leave the state for a queue of the shard's. [A plan](decisions/world-plan.md) for rewind and figures followed | Current |
| [Work that can wait](decisions/pacing.md) | A busy heir spreads a failover's work out, so that its own players stay on time | Partly superseded by [heirs](decisions/heirs.md) |
| [How long a loop naps](decisions/naps.md) | Idle time is spent on latency, and given up as load, rivals or the network demand | Current |
| [The queue after a stall](decisions/triage.md) | It is served player by player, beginning with the inputs that can still be on time | Current |
| [Around an input](decisions/passes.md) | The order of a pass, an heir's spare time, and what shards, followers and datagrams cost each pass | Partly superseded by [heirs](decisions/heirs.md) |
| [Twice the players on a core](decisions/twice-the-players.md) | Each idea with its number, and each path's time by stage against its roofline | Current |
| [What a kill costs its heirs](decisions/heirs.md) | The pace of a takeover's replay, and how many heirs a server has | Partly superseded by [cheaper-takeover](decisions/cheaper-takeover.md) |
| [Where a takeover's time goes](decisions/cheaper-takeover.md) | Replay in all spare time, shards that open one by one, and why the lab dropped inputs | Current |
| [What ends a capacity search](decisions/what-ends-a-search.md) | Which verdict fails first, why a full server paused for too long, and ciphers in two lanes | Current |
| [A search to trust](decisions/capacity-search.md) | A staircase in place of a bisection, so that no one probe decides the capacity | Current |
| [Copying in the background](decisions/background-copy.md) | A failover does not wait for offline players, and how none is lost or taken for new. Until `34221ac` | **Superseded** by [shared-store](decisions/shared-store.md) |
| [A smaller log](decisions/smaller-log.md) | Bit-packed batches of inputs, why no compressor pays, and what a heavy game costs | Current |
| [How often to log a state](decisions/snapshot-interval.md) | Bytes in steady play against steps in a takeover | Partly superseded by [heirs](decisions/heirs.md) |
| [Trade-offs](decisions/trade-offs.md) | Snapshots or replay, one follower or two, deltas, how long to gather | Partly superseded by [snapshot-interval](decisions/snapshot-interval.md) |
| [One core or two](decisions/one-core-or-two.md) | A separate core for I/O lost | Current |
| [Sockets](decisions/sockets.md), [AF_XDP](decisions/xdp.md) | The kernel's share | Current |
| [AF_XDP on real drivers](decisions/xdp-drivers.md) | Zero-copy, bonds, VLANs and balancers, and how a server knows that its path works | Current |
| [A review of memif](decisions/memif-review.md) | What a hostile data plane can do | Current |
| [memif](decisions/memif.md) | Frames through shared memory, behind DPDK, and one full server | Current |
| [Signals, files and connections](decisions/hosts.md) | One copy of the plumbing for every program: renewals, PID 1, and idle connections | Current |
| [Memory](decisions/memory.md) | Where a session's bytes go | Partly superseded by [smaller-log](decisions/smaller-log.md) and [shared-store](decisions/shared-store.md) |
| [Fewer bytes](decisions/fewer-bytes.md), [digests](decisions/digests.md) | Short headers, and replies that carry only the errors of a guess, or only a hash | Partly superseded by [bytes-at-a-distance](decisions/bytes-at-a-distance.md) |
| [Bytes at a distance](decisions/bytes-at-a-distance.md) | Replies that tell only the news, inputs that go four times, and a send rate | Partly superseded by [compact-packets](decisions/compact-packets.md) |
| [Compact packets](decisions/compact-packets.md) | Inputs as differences, short tags on small replies, no echo, and half a digest for each step in the log | Current |
| [Poor links](decisions/poor-links.md) | Six ways in which a lossy link lost inputs, and a check that blamed the throttle for a seventh | Current |
| [Relays](decisions/relays.md) | Direct against relayed, by total cores | Current |
| [Many machines](decisions/fleet.md) | What a fleet showed, and what is untested | Partly superseded by [fleet-command](decisions/fleet-command.md) |
| [One command for a fleet](decisions/fleet-command.md) | How the machines wait for each other, make faults and measure their floor; the defaults at 20 servers | Partly superseded by [heirs](decisions/heirs.md) |
| [A full server](decisions/a-full-server.md) | Why 50,000 on one server collapsed: an unbounded pass, the kernel's lock on mappings, and a queue dropped too soon | Current |
| [Where the time goes](decisions/where-the-time-goes.md) | The trace, and what it showed of 200,000 players on a fleet | Current |
| [A fleet's 20 ms](decisions/fleet-profile.md) | Where the time goes on many machines, and why direct play did not scale | Current |

| Checking | About | Status |
| --- | --- | --- |
| [The checker](decisions/checker.md), [timing the players](decisions/crowd.md), [the lab](decisions/lab.md) | How a run is judged | Current |
| [Loud stalls, judged reads and throttles](decisions/stalls-reads-throttles.md) | What readiness means; what the checker did not see; how a server is kept short | Current |
| [A quick build, and one pool of tests](decisions/quick-build.md) | Why there is no link-time optimisation, how tests share the cores, and what a changed constant costs a studio | Current |
| [A new compiler, fewer kits, and a shorter CI](decisions/housekeeping.md) | What Rust 1.101 broke, the one kit of the reproductions, the order of CI, and what the node had written twice | Current |
| [Full-size trials](decisions/trials.md) | What they broke | Partly superseded by [stopped-time](decisions/stopped-time.md) |
| [The simulator](decisions/simulator.md), [the model check](decisions/model-check.md), [fuzzing](decisions/fuzzing.md) | The bugs that each found | Current |
| [The node's structure, and our names](decisions/structure.md) | How a restructuring was shown to change nothing; the old words and the new | Partly superseded by [splitting-by-job](decisions/splitting-by-job.md) |
| [Splitting by job](decisions/splitting-by-job.md) | The types that a leader's state was cut into, and the words that were renamed | Current |
| [A search in rare paths](decisions/search-in-rare-paths.md) | Kicks, clocks, secrets, full disks and the game's bugs: what broke and what held | Current |
| [The witness](decisions/witness.md), [an attack](decisions/attack.md), [a newcomer's reading](decisions/reading.md) | Three independent checks | Current |
| [A search around eras and backups](decisions/search-after-loss.md) | What a restore and an accepted loss could still lose | Partly superseded by [shared-store](decisions/shared-store.md) |
| [Five findings left open](decisions/open-findings.md) | A stalled disk, many commands in flight, and the slow hover: which were the system's fault, and which the checker's | Current |
| [What the checker took on trust](decisions/stricter-checker.md) | New eras and late replies, and what it still cannot decide | Partly superseded by [told-commands](decisions/told-commands.md) |
| [A stale clock, and guessed commands](decisions/stale-clock-and-guessed-commands.md) | How a stalled follower made credit, and why the checker saw forks after a loss that were none | Partly superseded by [told-commands](decisions/told-commands.md) |
| [Waking after a loss](decisions/waking-after-a-loss.md) | Why a frozen leader waits before it answers, and how a backend learns of lost commands | Partly superseded by [lease](decisions/lease.md) |
| [Imports and salvaged copies](decisions/told-imports.md) | How the checker's last two excuses became replays, and the false alarm of seed 288560 | Current |
| [A checker that is told](decisions/told-commands.md) | How the checker learns where commands were applied, what it verifies, and why slowed sessions get digests | Partly superseded by [told-imports](decisions/told-imports.md) |
| [The ledger of losses](decisions/ledger-of-losses.md) | Each loss and wrong answer that the documents of `9de5545` admitted, and where it is mended or why it is no bug | Partly superseded by [one-rule](decisions/one-rule.md) |
| [What 100,000 seeds found](decisions/long-sweeps.md) | Two bugs in takeovers, some false alarms, and what is still open | Current |
| [Four seeds of 100,800](decisions/four-seeds.md) | False alarms, a handover that an outage of etcd held up, and three seeds of a shortage | Current |
| [Carrying](decisions/carrying.md) | Why a follower passes on the packets of players who cannot reach their leader | Partly superseded by [stepping-aside](decisions/stepping-aside.md) |
| [Flap damping](decisions/flap-damping.md) | Why one player can no longer turn out worker after worker, and how long a server waits for the store after an outage | **Superseded** by [stepping-aside](decisions/stepping-aside.md) |

| For studios | About | Status |
| --- | --- | --- |
| [Commands](decisions/commands.md) | Why no client can keep one out, and what a restore does to them | Current |
| [Documents for a stranger](decisions/documents.md) | What moved out of the guides, and where the README's picture and table come from | Current |
| [Reading the guides as a studio](decisions/reading-the-docs.md) | What a first reader understood, and where the pages misled | Current |
| [Views](decisions/views.md) | How the world is divided with no coordinator, and why a view server holds no token secret | Partly superseded by [view-budget](decisions/view-budget.md) |
| [Contact](decisions/contact.md) | Why an offer's name is a field of the input and a mark a field of the state, what a login opened, and what the checker cannot know | Current |
| [Marked steps](decisions/marked-steps.md) | How the checker replays steps whose offers no client heard | Current |
| [A crowd at a gate](decisions/crowds-at-a-gate.md) | Why Hockey's skaters give way, and the rules that still jammed | Current |
| [Offers](decisions/offers.md) | How bodies reach a player's owner, why they have a request of their own, and what a round costs | Current |
| [The fence](decisions/fence.md) | The one rule that stops a burst, a stack of friends and a login from passing a wall, and what it costs | Current |
| [Riding](decisions/riding.md) | Why a rider is shown on its mount and saved behind it, and where it lands | Current |
| [Contact in the bindings](decisions/contact-bindings.md) | How a step in C reaches the slide, and why the game in the browser is Hockey | Current |
| [A view as a budget](decisions/view-budget.md) | Two baselines for each neighbour, codes that fit themselves, priorities by a sweep, the delay, and how contact will use it | Partly superseded by [view-paths](decisions/view-paths.md) |
| [Giving back what the budget took](decisions/view-paths.md) | Bends, so that rewinds match every neighbour; shots at guessed bodies; the hidden; the nearest 32; and the last bytes | Current |
| [What a view server may believe](decisions/view-origins.md) | How a view server follows patches and new clusters, and which builds may serve views | Current |
| [What a studio installs](decisions/sdk.md) | Why the browser's binding is JSON, how floating point is tested, and why the image starts from nothing | Current |
| [One crate to import](decisions/layout.md) | The facade, and what moved to `testing/` | Current |
| [Three more crates](decisions/three-more-crates.md) | Splitting the server and the node, and a trial of the upgrade from `5205a21d` | Current |
| [The browser](decisions/browser.md), [the C ABI](decisions/c-abi.md), [the feed](decisions/feed.md) | The real client in a page, rules that are loaded at run time, and what a subscriber costs | Partly superseded by [parts](decisions/parts.md) |
