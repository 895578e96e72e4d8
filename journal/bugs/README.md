# Bugs

One page for each bug that was known at `9de5545` or found since: how it showed, its cause, its fix, its tests and what the fix cost.
In each part, the worst come first. [The known issues](../../docs/known-issues.md) say what the open ones mean for a user.
An open bug's page describes the code in which it was found. Its paths may leave out `crates/`.

## Found at `04a29ea8` or later

### Open

| Bug | What happens |
| --- | --- |
| [`event-wiped-unheard`](event-wiped-unheard.md) | An event that the server does not hear is lost to a reset in the same call |
| [`facts-go-back`](facts-go-back.md) | An old store and old disks take facts back with no report |
| [`loss-drops-rescued-events`](loss-drops-rescued-events.md) | An accepted loss discards the events that were carried into a cluster |
| [`acknowledged-events-return`](acknowledged-events-return.md) | Rescued events come again at a later adoption |
| [`paused-leader-takes-late-command`](paused-leader-takes-late-command.md) | A paused leader that nobody could depose takes an expired command |
| [`restore-drops-held-key`](restore-drops-held-key.md) | A restore forgets that a command's key is held |
| [`clocks-revive-expired-command`](clocks-revive-expired-command.md) | After clocks go back, a command that had expired is taken |
| [`busy-player-forgets-key`](busy-player-forgets-key.md) | A late copy of a command is applied again |
| [`many-kicks-forget-key`](many-kicks-forget-key.md) | A late copy of a kick acts again |
| [`new-cluster-reuses-keys`](new-cluster-reuses-keys.md) | A new cluster's events can have the keys of the old cluster's |
| [`restored-event-comes-late`](restored-event-comes-late.md) | A backup's event comes after later ones of its player |
| [`two-stores-old-facts`](two-stores-old-facts.md) | A server on another copy of the store gives old facts |
| [`loss-undoes-release`](loss-undoes-release.md) | A released player is in quarantine again |
| [`sleeper-misses-kick`](sleeper-misses-kick.md) | A kicked client logs in again by itself after `adopt-store` |
| [`emptied-cluster-goes-back`](emptied-cluster-goes-back.md) | A client's tick falls when its cluster is replaced by an empty one |
| [`heir-regains-slowed-time`](heir-regains-slowed-time.md) | A takeover grants the time that was slowed |
| [`shortage-opens-walls`](shortage-opens-walls.md) | In a shortage of CPU, honest players walk through guards |
| [`slow-disk-opens-walls`](slow-disk-opens-walls.md) | With slow disks, honest players walk through guards |
| [`half-known-tile-offered`](half-known-tile-offered.md) | A view server offers a tile of which it knows only some shards |
| [`cut-opens-wall`](cut-opens-wall.md) | A cut from a view server to a server lets honest players through guards |
| [`old-offers-outdate-new`](old-offers-outdate-new.md) | After clocks go back, a returning player meets nobody |
| [`set-back-clocks-empty-rewinds`](set-back-clocks-empty-rewinds.md) | After clocks go back, rewinds are empty and say that they are whole |
| [`thawed-view-cuts-corners`](thawed-view-cuts-corners.md) | A view server that stood still answers rewinds from a straight line |
| [`border-bends-paths`](border-bends-paths.md) | Neighbours are drawn on chords after a change of view server |
| [`skewed-clock-skips-reads`](skewed-clock-skips-reads.md) | One server's clock makes views skip reads that rewinds use |
| [`rider-drawn-off-rewind`](rider-drawn-off-rewind.md) | A rider is drawn on its seat, and rewound on foot |
| [`partial-views-keep-ghosts`](partial-views-keep-ghosts.md) | Players who have gone are drawn for as long as views are partial |
| [`withholders-slow-time`](withholders-slow-time.md) | Clients can slow the time of a congested worker |
| [`stance-fells-neighbours`](stance-fells-neighbours.md) | One player's body ends a server for each of its neighbours |
| [`fast-clock-and-cut-bar-tokens`](fast-clock-and-cut-bar-tokens.md) | One fast clock and one cut link stop tokens and kicks |
| [`stuck-batches-bar-others`](stuck-batches-bar-others.md) | Batches that wait for the store hold up those for online players |
| [`xdp-answers-from-elsewhere`](xdp-answers-from-elsewhere.md) | With AF_XDP on a second card, replies leave from the wrong address |
| [`bond-failover-bars-logins`](bond-failover-bars-logins.md) | Every server calls itself deaf while play goes on |
| [`xdp-lags-behind-routes`](xdp-lags-behind-routes.md) | AF_XDP follows a new router late on a machine with many routes |
| [`xdp-keeps-dead-neighbour`](xdp-keeps-dead-neighbour.md) | AF_XDP keeps a neighbour's old card |
| [`xdp-drops-class-e`](xdp-drops-class-e.md) | The direct paths drop addresses in 240.0.0.0/4 |
| [`retries-exhaust-data-plane`](retries-exhaust-data-plane.md) | A server's retries use up its data plane's descriptors |
| [`views-keep-dead-flow`](views-keep-dead-flow.md) | A client keeps its dead flows to the view servers |
| [`far-clients-refuse-referrals`](far-clients-refuse-referrals.md) | A distant client takes every referral for forged |
| [`slow-names-bar-views`](slow-names-bar-views.md) | A view server cannot join while names take over a second |
| [`slow-core-is-deposed`](slow-core-is-deposed.md) | Long passes make a slow server seem dead, again and again |
| [`commands-overload-players`](commands-overload-players.md) | A gift to a million offline players leaves a tenth of inputs on time |
| [`dear-steps-drop-inputs`](dear-steps-drop-inputs.md) | With dear steps, fillers take inputs before time slows |
| [`bad-machines-stay`](bad-machines-stay.md) | In a noisy fleet, a late server keeps its players for too long |
| [`bad-machine-regains-shards`](bad-machine-regains-shards.md) | A bad machine gets more than its share back at once |
| [`reads-pulse`](reads-pulse.md) | A read costs a datagram to half of the servers |
| [`absence-opens-logins`](absence-opens-logins.md) | A cluster closes far below its room, and admits several times as many while a server is away |
| [`refused-with-three-followers`](refused-with-three-followers.md) | A quick ramp of logins is refused while there is room |
| [`far-players-pause-long`](far-players-pause-long.md) | At a round trip near 2 s, a crash pauses a player for 5 s |
| [`fillers-keep-dead-port`](fillers-keep-dead-port.md) | A client keeps a port that is dead on the way up |
| [`hold-outlasts-deadline`](hold-outlasts-deadline.md) | A player's keys are held for longer than their deadlines |
| [`far-mount-not-offered`](far-mount-not-offered.md) | A rider falls off a mount that is teleported far away |
| [`stack-flickers`](stack-flickers.md) | Players on one spot flicker in a view |
| [`first-priority-comes-late`](first-priority-comes-late.md) | A view server's first priority is noticed late |
| [`outfits-overfill-first-view`](outfits-overfill-first-view.md) | With outfits, a first view names fewer than 32 |
| [`zones-share-a-replica`](zones-share-a-replica.md) | With three followers and five zones, two replicas share a zone |
| [`survival-claimed-after-crash`](survival-claimed-after-crash.md) | Just after a crash, `status` says that another would be survived |
| [`newcomer-reports-stall`](newcomer-reports-stall.md) | A server that has just started calls every shard stalled |
| [`drain-denies-survival`](drain-denies-survival.md) | With three followers, `drain` says that no crash would be survived |
| [`quarantine-lacks-bodies`](quarantine-lacks-bodies.md) | A quarantine's record lacks the bodies that the failed step met |
| [`stopped-time-called-dropped`](stopped-time-called-dropped.md) | The lab has no verdict on inputs that are lost in slowed time |

### Mended

| Bug | What happens |
| --- | --- |
| [`shortage-needs-operator`](shortage-needs-operator.md) | One crash in a deep shortage of network stalls shards until an operator speaks |
| [`late-server-keeps-shards`](late-server-keeps-shards.md) | A slow server in a nearly full fleet could not be drained |
| [`way-back-loses-shard`](way-back-loses-shard.md) | Going back from an upgrade makes shard 0 unreadable |
| [`old-build-drops-shard`](old-build-drops-shard.md) | An earlier release takes disks that it cannot read |
| [`release-steps-differ`](release-steps-differ.md) | Rust 1.95 drops a subtraction from a step, in release builds only |
| [`slow-disks-spoil-seals`](slow-disks-spoil-seals.md) | With slow disks, a crash of the game on several servers lost confirmed steps |
| [`slowed-time-skips-saves`](slowed-time-skips-saves.md) | In slowed time, rows grow ten times as old as the manual's bound |
| [`restore-ends-servers`](restore-ends-servers.md) | A restore of quarantined players ends a server for each again |
| [`upgrade-doubts-no-facts`](upgrade-doubts-no-facts.md) | An upgrade leaves the facts in doubt, if there has never been one |
| [`way-back-needs-resume`](way-back-needs-resume.md) | A server that leaves during an upgrade stalls the way back |
| [`netlink-ends-upgrade`](netlink-ends-upgrade.md) | A patch passes its checks, and then ends every server |
| [`memif-secret-ends-patch`](memif-secret-ends-patch.md) | A secret that servers have taken ends them all at the next patch |
| [`paused-server-undoes-fact`](paused-server-undoes-fact.md) | A paused machine commits a change long after its deadline |
| [`paused-server-accepts-loss`](paused-server-accepts-loss.md) | A paused machine takes an operator's word after its deadline |
| [`paused-server-kicks-again`](paused-server-kicks-again.md) | A kick acts a second time when its server wakes |
| [`deletion-misses-token`](deletion-misses-token.md) | A deletion lets an earlier token in |
| [`repeated-kick-misses-token`](repeated-kick-misses-token.md) | A repeated kick leaves a token from stepped clocks good |
| [`late-copy-outlives-key`](late-copy-outlives-key.md) | A command with a long deadline is applied twice |
| [`late-deletion-erases-player`](late-deletion-erases-player.md) | A deletion's late copy erases a new life |
| [`client-refusal-lands-late`](client-refusal-lands-late.md) | `AdminClient` says that a command was refused, and it is then applied |
| [`repeat-accepts-later-loss`](repeat-accepts-later-loss.md) | A repeated acceptance gives up a later loss of facts |
| [`empty-key-drops-change`](empty-key-drops-change.md) | With an empty key, a change of facts gets 200 and is not made |
| [`clocks-revive-request`](clocks-revive-request.md) | After the clocks go back, an expired change undoes a confirmed one |
| [`thawed-zone-gives-old-facts`](thawed-zone-gives-old-facts.md) | A woken server gives old facts |
| [`thawed-server-hides-loss`](thawed-server-hides-loss.md) | A woken server's tokens hide a loss from its players |
| [`empty-shard-lacks-facts`](empty-shard-lacks-facts.md) | A shard with an empty log steps without confirmed facts |
| [`read-shows-unconfirmed-fact`](read-shows-unconfirmed-fact.md) | A read gives a fact that later goes back |
| [`slow-notes-stop-facts`](slow-notes-stop-facts.md) | Slow disks stop all changes of facts |
| [`writer-lacks-shard-zero`](writer-lacks-shard-zero.md) | One cut link fails a fifth of all changes of facts |
| [`door-waits-for-failover`](door-waits-for-failover.md) | A door that is put as shard 0's leader dies moves distant players |
| [`second-rescue-drops-events`](second-rescue-drops-events.md) | A second `save-disks` replaced the events that the first had kept |
| [`store-loses-kept-events`](store-loses-kept-events.md) | A store that went back after `save-disks` was believed, and its events were gone |
| [`merge-leaves-kept-events`](merge-leaves-kept-events.md) | `merge-store` brought the players back, and not the kept events |
| [`events-stranded-again`](events-stranded-again.md) | A new cluster of a version without events never gave the restored ones |
| [`restored-events-collide`](restored-events-collide.md) | A restore took a new cluster's own events for repeats of the backup's |
| [`unsaved-events-rescued`](unsaved-events-rescued.md) | `save-disks --others-are-lost` gave events that were never saved |
| [`kept-events-not-counted`](kept-events-not-counted.md) | `status` and the alerts left out the events that `save-disks` had kept |
| [`repeated-restore-doubles-gap`](repeated-restore-doubles-gap.md) | A second restore reported the backup's dropped events again |
| [`backup-keeps-deleted-events`](backup-keeps-deleted-events.md) | A backup held a deleted player's unread events |
| [`slowed-time-drops-all`](slowed-time-drops-all.md) | In slowed time, most players at 200 ms or more lose nearly all their inputs |
| [`leavers-prolong-overload`](leavers-prolong-overload.md) | Players who leave an overload cause failovers, and pauses of 17 s |
| [`slow-disks-bar-takeovers`](slow-disks-bar-takeovers.md) | With slow disks, a freeze of half a second stopped players for over 40 s |
| [`slow-disks-false-survival`](slow-disks-false-survival.md) | With slow disks, `status` said that a crash would be survived, and it was not |
| [`restart-needs-gigabytes`](restart-needs-gigabytes.md) | A restart took four times the memory of play |
| [`clock-stays-slow`](clock-stays-slow.md) | A slow device loses 95% of its inputs for good |
| [`planned-move-drops-inputs`](planned-move-drops-inputs.md) | A drain drops distant players' inputs |
| [`hoarders-slow-time`](hoarders-slow-time.md) | Bursts of legal inputs pause other players |
| [`slowed-goodbye-drops-inputs`](slowed-goodbye-drops-inputs.md) | A player who leaves in slowed time loses its last two seconds |
| [`slowed-frames-fall-behind`](slowed-frames-fall-behind.md) | In slowed time, a game with few frames loses most of its inputs |
| [`slowed-time-trails`](slowed-time-trails.md) | In slowed time, a player's world time trails by more than 2.4 s |
| [`slow-repair-in-overload`](slow-repair-in-overload.md) | Repair took 13 to 30 s in an overloaded fleet |
| [`one-player-ejects-servers`](one-player-ejects-servers.md) | One player within its allowance had three servers of four ejected |
| [`one-player-halves-room`](one-player-halves-room.md) | One player had newcomers refused by a fleet with room |
| [`hoarders-eject-servers`](hoarders-eject-servers.md) | Six accounts that saved up their inputs had three servers of four ejected |
| [`copied-bundles-eject`](copied-bundles-eject.md) | Copies of a server's bundles had that server ejected |
| [`stranger-inflates-lateness`](stranger-inflates-lateness.md) | A stranger's junk had a server ejected for a path that no player used |
| [`relay-secret-ejects`](relay-secret-ejects.md) | A relay with no player had two servers of four ejected |
| [`lead-relay-wait`](lead-relay-wait.md) | A relay's own wait for bundles had sound servers ejected |
| [`recovered-server-stays-empty`](recovered-server-stays-empty.md) | A server that had recovered stayed empty beside full ones |
| [`link-limit-stays`](link-limit-stays.md) | After two short queues, logins stayed closed for good |
| [`lab-accuses-sound-servers`](lab-accuses-sound-servers.md) | On links that lose bursts, the lab reported violations that were none |
| [`lost-offer-fails-run`](lost-offer-fails-run.md) | With contact, the lab failed the scenario `lossy` |
| [`contact-stalls-lab`](contact-stalls-lab.md) | With contact, a client's outage hung the lab |
| [`lab-leaves-contact-out`](lab-leaves-contact-out.md) | A trial of a game with contact passed with nobody solid |
| [`bad-players-open-walls`](bad-players-open-walls.md) | A view server that is stuck keeps its tiles, and their walls open |
| [`pose-tick-runs-ahead`](pose-tick-runs-ahead.md) | In JavaScript, a neighbour's `tick` is ahead of its place |
| [`blocked-puck-crosses-plate`](blocked-puck-crosses-plate.md) | The tutorial's puck tells of a plate that it was kept from |
| [`login-outruns-send-rate`](login-outruns-send-rate.md) | At a low send rate, a distant player loses its first inputs |
| [`unlisted-for-ten-seconds`](unlisted-for-ten-seconds.md) | Logins wait 9 s after etcd and the store have both restarted |
| [`moves-called-failovers`](moves-called-failovers.md) | An ejection is listed and logged as a failover |
| [`late-alert-never-fires`](late-alert-never-fires.md) | An alert whose label keeps changing never fires |
| [`new-backup-fails-early`](new-backup-fails-early.md) | The new `backup` fails on servers of 0.7 |
| [`old-relay-blames-secret`](old-relay-blames-secret.md) | Nothing says that a relay needs an upgrade |
| [`patch-script-misreads-seed`](patch-script-misreads-seed.md) | The script for Kubernetes stages the wrong world for view servers |
| [`dashboard-forgets-cause`](dashboard-forgets-cause.md) | The dashboard forgets why a server was ejected |
| [`dashboard-contradicts-itself`](dashboard-contradicts-itself.md) | The dashboard's figures disagree |
| [`shove-kills-servers`](shove-kills-servers.md) | Hockey's shove presses its button for a kill |
| [`hockey-hides-loss`](hockey-hides-loss.md) | Hockey's page does not tell of a loss |
| [`hockey-misleads`](hockey-misleads.md) | Hockey's page draws shoves that were not made, and explains nothing |
| [`phone-hides-figures`](phone-hides-figures.md) | In a small window, Skyreach's panels cover each other |
| [`stale-words-after-restart`](stale-words-after-restart.md) | Skyreach's page keeps a message that is no longer true |
| [`doubt-frees-factless-steps`](doubt-frees-factless-steps.md) | In a mere doubt, players step without facts |
| [`factless-server-takes-shards`](factless-server-takes-shards.md) | A server without facts takes shards, and serves nobody |
| [`ghosts-held-for-good`](ghosts-held-for-good.md) | A player who stops being solid keeps its last offer for ever |
| [`joiners-doubt-facts`](joiners-doubt-facts.md) | Servers that join during an upgrade count as having lost their disks |
| [`noted-server-serves-nobody`](noted-server-serves-nobody.md) | A server refuses its peers' facts for a change that only it has noted |
| [`offers-unsent`](offers-unsent.md) | With contact, the lab passed runs whose replay had failed |
| [`patch-after-moves`](patch-after-moves.md) | A patch sets spare replicas aside as unreadable |
| [`paused-server-gives-up-facts`](paused-server-gives-up-facts.md) | A paused server accepts a loss of facts after its deadline |
| [`reader-lacks-shard-zero`](reader-lacks-shard-zero.md) | A server that is cut off from shard 0 refuses reads of confirmed facts |
| [`second-backup-loses-events`](second-backup-loses-events.md) | A second restore gave none of its events, and counted none |
| [`stall-opens-walls`](stall-opens-walls.md) | A leader takes its own stall for the end of the view servers |
| [`stalled-disk-hoards-threads`](stalled-disk-hoards-threads.md) | A stalled disk blocks a thread for each change of facts |
| [`stop-at-switch-crashes`](stop-at-switch-crashes.md) | SIGTERM during a patch's switch counts as a crash |
| [`stored-fences-misread`](stored-fences-misread.md) | The offers on the disks of `04a29ea8` are misread |
| [`torn-facts-stop-world`](torn-facts-stop-world.md) | On half replaced facts nobody plays, and no command ends that |

## Found from `9f52cbd2` until then

### Lost data and wrong saved states

| Bug | State |
| --- | --- |
| [`given-up-put-lands-late`](given-up-put-lands-late.md) | Mended |
| [`stale-server-forwards`](stale-server-forwards.md) | Mended |
| [`confirmed-after-last-count`](confirmed-after-last-count.md) | Mended |
| [`server-repeats-batch`](server-repeats-batch.md) | Mended |
| [`deleted-comes-back`](deleted-comes-back.md) | Mended |
| [`release-drops-commands`](release-drops-commands.md) | Mended |
| [`respawn-loses-events`](respawn-loses-events.md) | Mended |
| [`waiting-commands-end-server`](waiting-commands-end-server.md) | Mended |
| [`reads-quarantine`](reads-quarantine.md) | Mended |
| [`clock-step-undoes-kick`](clock-step-undoes-kick.md) | Mended |
| [`tie-voids-kick`](tie-voids-kick.md) | Mended |
| [`kick-of-unspawned`](kick-of-unspawned.md) | Mended |
| [`new-cluster-forgets-bars`](new-cluster-forgets-bars.md) | Mended |
| [`ticks-beyond-bigint`](ticks-beyond-bigint.md) | Mended |
| [`start-by-one-clock`](start-by-one-clock.md) | Mended |
| [`one-clock-names-era`](one-clock-names-era.md) | Mended |
| [`dropped-write-confirmed`](dropped-write-confirmed.md) | Mended |
| [`unreplicated-row-counts-as-saved`](unreplicated-row-counts-as-saved.md) | Mended |
| [`quarantined-not-restored`](quarantined-not-restored.md) | Mended |
| [`restore-drops-pending`](restore-drops-pending.md) | Mended |
| [`doomed-command-pending`](doomed-command-pending.md) | Mended |
| [`restore-foreign-world`](restore-foreign-world.md) | Mended |
| [`save-disks-misses-worker`](save-disks-misses-worker.md) | Mended |
| [`sealed-best-copy-deleted`](sealed-best-copy-deleted.md) | Mended |
| [`deleted-while-restore-reads`](deleted-while-restore-reads.md) | Mended |
| [`backup-replaces-pipe`](backup-replaces-pipe.md) | Mended |
| [`events-stranded`](events-stranded.md) | Mended |
| [`dropped-events-revived`](dropped-events-revived.md) | Mended |
| [`older-events-restored`](older-events-restored.md) | Mended |
| [`steps-before-first-facts`](steps-before-first-facts.md) | Mended |
| [`torn-facts-in-backup`](torn-facts-in-backup.md) | Mended |
| [`restore-deletes-facts`](restore-deletes-facts.md) | Mended |
| [`handover-takes-fact-back`](handover-takes-fact-back.md) | Mended |
| [`fact-taken-back`](fact-taken-back.md) | Mended |
| [`facts-from-deposed-primary`](facts-from-deposed-primary.md) | Mended |
| [`nearest-primary-wins`](nearest-primary-wins.md) | Mended |
| [`facts-read-for-ever`](facts-read-for-ever.md) | Mended |
| [`patch-drops-facts`](patch-drops-facts.md) | Mended |
| [`one-fact-blanks-all`](one-fact-blanks-all.md) | Mended |
| [`stale-server-puts-fact`](stale-server-puts-fact.md) | Mended |
| [`fact-after-dry-run`](fact-after-dry-run.md) | Mended |
| [`fact-without-witnesses`](fact-without-witnesses.md) | Mended |
| [`foreign-facts`](foreign-facts.md) | Mended |
| [`rescue-forgets-facts`](rescue-forgets-facts.md) | Mended |
| [`lost-facts-called-whole`](lost-facts-called-whole.md) | Mended |
| [`restore-gives-up-facts`](restore-gives-up-facts.md) | Mended |
| [`refused-request-accepts-loss`](refused-request-accepts-loss.md) | Mended |
| [`merge-revives-deleted-facts`](merge-revives-deleted-facts.md) | Mended |
| [`merge-undoes-loss-of-facts`](merge-undoes-loss-of-facts.md) | Mended |
| [`revision-by-one-clock`](revision-by-one-clock.md) | Mended |
| [`crowded-by-nothing`](crowded-by-nothing.md) | Mended |
| [`moved-after-dry-run`](moved-after-dry-run.md) | Mended |
| [`two-zones-share-nothing`](two-zones-share-nothing.md) | Mended |
| [`restore-skips-dry-run`](restore-skips-dry-run.md) | Mended |
| [`old-dump-bars-rescue`](old-dump-bars-rescue.md) | Mended |
| [`reset-wipes-own-events`](reset-wipes-own-events.md) | Mended |
| [`checkpoint-hides-events`](checkpoint-hides-events.md) | Mended |
| [`adoption-skips-validate`](adoption-skips-validate.md) | Mended |
| [`export-skips-migration`](export-skips-migration.md) | Mended |
| [`tombstone-skips-migration`](tombstone-skips-migration.md) | Mended |
| [`slow-link-voids-kick`](slow-link-voids-kick.md) | Mended |
| [`float-fact-changes`](float-fact-changes.md) | Mended |
| [`unannounced-events`](unannounced-events.md) | Mended |
| [`backlog-forgotten-at-failover`](backlog-forgotten-at-failover.md) | Mended |
| [`backup-overwritten-in-restore`](backup-overwritten-in-restore.md) | Mended |
| [`restore-drops-held-commands`](restore-drops-held-commands.md) | Mended |
| [`new-zone-outruns-witnesses`](new-zone-outruns-witnesses.md) | Mended |

### Wrong answers

| Bug | State |
| --- | --- |
| [`honest-suspects`](honest-suspects.md) | Mended |
| [`suspects-after-a-fault`](suspects-after-a-fault.md) | Mended |
| [`thawed-date`](thawed-date.md) | Mended |
| [`token-after-kick`](token-after-kick.md) | Mended |
| [`late-kick`](late-kick.md) | Mended |
| [`clock-ahead-at-start`](clock-ahead-at-start.md) | Mended |
| [`deposed-has-no-events`](deposed-has-no-events.md) | Mended |
| [`restore-skips-validate`](restore-skips-validate.md) | Mended |
| [`view-keeps-old-cluster`](view-keeps-old-cluster.md) | Mended |
| [`near-says-nobody`](near-says-nobody.md) | Mended |
| [`rewind-misses-arrival`](rewind-misses-arrival.md) | Mended |
| [`local-feed-loses-shard`](local-feed-loses-shard.md) | Mended |
| [`released-missing-from-feed`](released-missing-from-feed.md) | Mended |
| [`online-count-omits-unsaved`](online-count-omits-unsaved.md) | Mended |
| [`deletion-keys-collide`](deletion-keys-collide.md) | Mended |
| [`ignored-keys`](ignored-keys.md) | Mended |
| [`unknown-without-a-loss`](unknown-without-a-loss.md) | Mended |
| [`refused-while-playing`](refused-while-playing.md) | Mended |
| [`kick-hidden-by-expiry`](kick-hidden-by-expiry.md) | Mended |
| [`marshalled-mirror`](marshalled-mirror.md) | Mended |
| [`incident-lacks-inputs`](incident-lacks-inputs.md) | Mended |
| [`loan-undoes-half-a-loss`](loan-undoes-half-a-loss.md) | Mended |
| [`kick-held-in-transit`](kick-held-in-transit.md) | Mended |
| [`lost-command-returns`](lost-command-returns.md) | Mended |
| [`minority-starts-first`](minority-starts-first.md) | Mended |
| [`applied-change-gets-412`](applied-change-gets-412.md) | Mended |
| [`repeat-refused-after-patch`](repeat-refused-after-patch.md) | Mended |
| [`figure-in-two-places`](figure-in-two-places.md) | Mended |
| [`evicted-kick-stays-hidden`](evicted-kick-stays-hidden.md) | Mended |
| [`tally-hides-fillers`](tally-hides-fillers.md) | Mended |
| [`unknown-after-a-loss`](unknown-after-a-loss.md) | Open |
| [`tried-spawn-makes-gap`](tried-spawn-makes-gap.md) | Mended |
| [`later-copy-makes-half-a-change`](later-copy-makes-half-a-change.md) | Mended |
| [`halt-makes-gap`](halt-makes-gap.md) | Mended |
| [`wiped-world-adopted`](wiped-world-adopted.md) | Mended |
| [`adopted-ahead`](adopted-ahead.md) | Open |
| [`client-replaces-itself`](client-replaces-itself.md) | Mended |
| [`deletion-calls-pending-applied`](deletion-calls-pending-applied.md) | Mended |
| [`kick-frees-tokens`](kick-frees-tokens.md) | Mended |
| [`moved-receipt-called-lost`](moved-receipt-called-lost.md) | Mended |
| [`restore-keeps-old-inputs`](restore-keeps-old-inputs.md) | Mended |
| [`unknown-after-restarts`](unknown-after-restarts.md) | Mended |
| [`deposed-leader-ends-client`](deposed-leader-ends-client.md) | Mended |
| [`reader-makes-half-a-change`](reader-makes-half-a-change.md) | Mended |
| [`writer-makes-half-a-change`](writer-makes-half-a-change.md) | Mended |
| [`stepped-repeat-kicks-again`](stepped-repeat-kicks-again.md) | Mended |
| [`frame-dated-by-one-clock`](frame-dated-by-one-clock.md) | Mended |

### Tools that mislead

| Bug | State |
| --- | --- |
| [`dry-run-skipped`](dry-run-skipped.md) | Mended |
| [`one-player-bars-patch`](one-player-bars-patch.md) | Mended |
| [`old-world-returns`](old-world-returns.md) | Mended |
| [`patch-does-nothing`](patch-does-nothing.md) | Mended |
| [`protected-across-a-cut`](protected-across-a-cut.md) | Mended |
| [`drained-by-an-old-map`](drained-by-an-old-map.md) | Mended |
| [`exit-0-without-seal`](exit-0-without-seal.md) | Mended |
| [`merge-calls-later-copy-old`](merge-calls-later-copy-old.md) | Mended |
| [`merge-across-patch`](merge-across-patch.md) | Mended |
| [`no-standby-passes`](no-standby-passes.md) | Mended |
| [`damaged-file-goes-back`](damaged-file-goes-back.md) | Mended |
| [`shot-ends-play`](shot-ends-play.md) | Mended |
| [`backend-cut-short`](backend-cut-short.md) | Mended |
| [`load-passes-without-fault`](load-passes-without-fault.md) | Mended |
| [`lab-misses-footprint`](lab-misses-footprint.md) | Mended |
| [`quarantine-outlives-patch`](quarantine-outlives-patch.md) | Mended |
| [`drained-takes-shards`](drained-takes-shards.md) | Mended |
| [`old-coordinator-undoes-patch`](old-coordinator-undoes-patch.md) | Mended |
| [`patch-on-behind-store`](patch-on-behind-store.md) | Mended |
| [`late-patch-stamps-store`](late-patch-stamps-store.md) | Mended |
| [`empty-zone-passes`](empty-zone-passes.md) | Mended |
| [`patch-undoes-drain`](patch-undoes-drain.md) | Mended |
| [`save-disks-after-patch`](save-disks-after-patch.md) | Mended |
| [`joined-ca-drops-second`](joined-ca-drops-second.md) | Mended |
| [`upgrade-undoes-drain`](upgrade-undoes-drain.md) | Mended |

### Security holes

| Bug | State |
| --- | --- |
| [`fence-narrower-than-core`](fence-narrower-than-core.md) | Open |
| [`fence-misses-heights`](fence-misses-heights.md) | Open |
| [`newly-solid-unfenced`](newly-solid-unfenced.md) | Open |
| [`view-keeps-old-rule`](view-keeps-old-rule.md) | Mended |
| [`view-misses-patch`](view-misses-patch.md) | Mended |
| [`unread-answers-fill-gateway`](unread-answers-fill-gateway.md) | Mended |
| [`skipped-numbers-earn-replies`](skipped-numbers-earn-replies.md) | Mended |
| [`backup-forgets-old-kick`](backup-forgets-old-kick.md) | Mended |

### Crashes

| Bug | State |
| --- | --- |
| [`patch-ends-all-servers`](patch-ends-all-servers.md) | Mended |
| [`extrapolate-ends-servers`](extrapolate-ends-servers.md) | Mended |
| [`extrapolate-ends-page`](extrapolate-ends-page.md) | Mended |
| [`read-runs-spawn`](read-runs-spawn.md) | Mended |
| [`job-thread-ends-all`](job-thread-ends-all.md) | Mended |
| [`large-json-ends-server`](large-json-ends-server.md) | Mended |
| [`long-step-ends-two`](long-step-ends-two.md) | Mended |
| [`burst-fails-disks`](burst-fails-disks.md) | Mended |
| [`large-read`](large-read.md) | Mended |
| [`drain-calls-itself`](drain-calls-itself.md) | Mended |
| [`replaced-program-cannot-restart`](replaced-program-cannot-restart.md) | Mended |
| [`bots-release-the-poison`](bots-release-the-poison.md) | Mended |
| [`ignored-file-ends-all`](ignored-file-ends-all.md) | Mended |
| [`facts-thread-panics-at-stop`](facts-thread-panics-at-stop.md) | Mended |
| [`altered-event-overruns-table`](altered-event-overruns-table.md) | Mended |
| [`spare-slot-ends-server`](spare-slot-ends-server.md) | Mended |
| [`restore-ends-second-server`](restore-ends-second-server.md) | Mended |

### Hangs

| Bug | State |
| --- | --- |
| [`collapse-outlives-cause`](collapse-outlives-cause.md) | Open |
| [`ten-logins-a-second`](ten-logins-a-second.md) | Open |
| [`slow-frames-lose-all`](slow-frames-lose-all.md) | Mended |
| [`sync-standby-not-promoted`](sync-standby-not-promoted.md) | Mended |
| [`loop-in-system-calls`](loop-in-system-calls.md) | Mended |
| [`cannot-save-keeps-shards`](cannot-save-keeps-shards.md) | Mended |
| [`offered-to-the-blind`](offered-to-the-blind.md) | Mended |
| [`misses-the-opening`](misses-the-opening.md) | Mended |
| [`restore-without-store`](restore-without-store.md) | Mended |
| [`stop-while-starting`](stop-while-starting.md) | Mended |
| [`two-quick-kills`](two-quick-kills.md) | Mended |
| [`rotten-row-bars-backup`](rotten-row-bars-backup.md) | Mended |
| [`restore-stops-at-bad-row`](restore-stops-at-bad-row.md) | Mended |
| [`nested-prefix`](nested-prefix.md) | Mended |
| [`nested-prefix-admitted`](nested-prefix-admitted.md) | Mended |
| [`new-etcd-members-unseen`](new-etcd-members-unseen.md) | Mended |
| [`view-forgets-servers`](view-forgets-servers.md) | Mended |
| [`silent-websocket`](silent-websocket.md) | Mended |
| [`stale-relay-url`](stale-relay-url.md) | Mended |
| [`client-loops-in-new-world`](client-loops-in-new-world.md) | Mended |
| [`xdp-keeps-dead-link`](xdp-keeps-dead-link.md) | Mended |
| [`nonlocal-bind-mutes-server`](nonlocal-bind-mutes-server.md) | Mended |
| [`relay-keeps-first-family`](relay-keeps-first-family.md) | Mended |
| [`failed-read-hangs-store`](failed-read-hangs-store.md) | Mended |
| [`killed-at-first-start`](killed-at-first-start.md) | Mended |
| [`blocked-log-bars-exit`](blocked-log-bars-exit.md) | Mended |
| [`lab-never-ends`](lab-never-ends.md) | Mended |
| [`up-ignores-ctrl-c`](up-ignores-ctrl-c.md) | Mended |
| [`etcd-login-cannot-roll-in`](etcd-login-cannot-roll-in.md) | Mended |
| [`upgrade-cannot-go-back`](upgrade-cannot-go-back.md) | Mended |
| [`way-back-stalls-facts`](way-back-stalls-facts.md) | Mended |
| [`tie-bars-restart`](tie-bars-restart.md) | Mended |
| [`slow-leader-keeps-shards`](slow-leader-keeps-shards.md) | Mended |
| [`reordering-leader-stays-fit`](reordering-leader-stays-fit.md) | Mended |
| [`renewal-takes-minutes`](renewal-takes-minutes.md) | Open |
| [`upgrade-without-store`](upgrade-without-store.md) | Mended |
| [`deaf-zone-bars-facts`](deaf-zone-bars-facts.md) | Mended |
| [`ticket-without-views`](ticket-without-views.md) | Mended |
| [`client-outlives-view-servers`](client-outlives-view-servers.md) | Mended |
| [`strafing-stops-views`](strafing-stops-views.md) | Mended |
| [`new-store-bars-old-tools`](new-store-bars-old-tools.md) | Mended |
| [`latin1-refuses-names`](latin1-refuses-names.md) | Mended |
| [`unconfirmed-change-stalls-facts`](unconfirmed-change-stalls-facts.md) | Mended |
| [`view-keeps-undone-upgrade`](view-keeps-undone-upgrade.md) | Mended |
| [`old-backend-cannot-read`](old-backend-cannot-read.md) | Mended |

### Broken promises of time

| Bug | State |
| --- | --- |
| [`unread-events-delay-repair`](unread-events-delay-repair.md) | Mended |
| [`reserve-for-second-crash`](reserve-for-second-crash.md) | Mended |
| [`zones-one-by-one`](zones-one-by-one.md) | Mended |
| [`rival-refuses-logins`](rival-refuses-logins.md) | Open |
| [`slow-disk-keeps-shards`](slow-disk-keeps-shards.md) | Mended |
| [`deserted-with-a-spare`](deserted-with-a-spare.md) | Mended |
| [`long-probation`](long-probation.md) | Mended |
| [`restarted-relay-stays-dead`](restarted-relay-stays-dead.md) | Mended |
| [`cold-spare-relay`](cold-spare-relay.md) | Mended |
| [`expired-token-not-carried`](expired-token-not-carried.md) | Mended |
| [`carried-after-family-change`](carried-after-family-change.md) | Mended |
| [`far-link-drops-inputs`](far-link-drops-inputs.md) | Mended |
| [`lag-jump-corrects`](lag-jump-corrects.md) | Mended |
| [`full-relay-says-nothing`](full-relay-says-nothing.md) | Mended |
| [`far-follower-never-joins`](far-follower-never-joins.md) | Mended |
| [`longer-path-is-overload`](longer-path-is-overload.md) | Mended |
| [`page-drawn-late`](page-drawn-late.md) | Mended |
| [`goodbye-drops-inputs`](goodbye-drops-inputs.md) | Mended |
| [`waiting-reads-bar-others`](waiting-reads-bar-others.md) | Mended |
| [`storm-lowers-limit`](storm-lowers-limit.md) | Open |
| [`longer-path-drops-inputs`](longer-path-drops-inputs.md) | Mended |
| [`slow-lossy-leader-stays`](slow-lossy-leader-stays.md) | Open |
| [`queue-delays-carrier`](queue-delays-carrier.md) | Mended |
| [`balance-moves-in-shortage`](balance-moves-in-shortage.md) | Open |
| [`handover-stops-idle-time`](handover-stops-idle-time.md) | Mended |
| [`xdp-behind-nat64`](xdp-behind-nat64.md) | Mended |
| [`client-keeps-dead-flow`](client-keeps-dead-flow.md) | Mended |

### The demo and the tutorial

| Bug | State |
| --- | --- |
| [`up-leaves-backend`](up-leaves-backend.md) | Mended |
| [`dry-run-breaks-page`](dry-run-breaks-page.md) | Mended |
| [`tutorial-test-passes`](tutorial-test-passes.md) | Mended |
| [`page-hides-a-loss`](page-hides-a-loss.md) | Mended |
| [`dead-page-claims-results`](dead-page-claims-results.md) | Mended |
| [`page-gives-wrong-reasons`](page-gives-wrong-reasons.md) | Mended |
| [`second-tab-out-of-sight`](second-tab-out-of-sight.md) | Mended |

### Others

| Bug | State |
| --- | --- |
| [`acceptance-needs-witnesses`](acceptance-needs-witnesses.md) | Mended |
| [`advice-undoes-patch`](advice-undoes-patch.md) | Mended |
| [`backup-across-upgrade`](backup-across-upgrade.md) | Mended |
| [`backup-crash-bars-restores`](backup-crash-bars-restores.md) | Mended |
| [`cut-off-with-deposed-primary`](cut-off-with-deposed-primary.md) | Mended |
| [`dead-end-timeline-wins`](dead-end-timeline-wins.md) | Mended |
| [`kick-after-clocks-fall`](kick-after-clocks-fall.md) | Mended |
| [`minority-voids-kick`](minority-voids-kick.md) | Mended |
| [`negative-tick-is-believed`](negative-tick-is-believed.md) | Mended |
| [`one-fact-bars-restore-of-all`](one-fact-bars-restore-of-all.md) | Mended |
| [`outcomes-stall-worker`](outcomes-stall-worker.md) | Mended |
| [`publication-keeps-world-closed`](publication-keeps-world-closed.md) | Mended |
| [`restore-without-witnesses`](restore-without-witnesses.md) | Mended |
| [`slow-facts-bar-restore`](slow-facts-bar-restore.md) | Mended |
| [`teleport-cannot-free`](teleport-cannot-free.md) | Mended |
| [`trial-invents-events`](trial-invents-events.md) | Mended |
| [`trial-state-ends-servers`](trial-state-ends-servers.md) | Mended |
| [`exit-4-by-a-moment`](exit-4-by-a-moment.md) | Mended |
| [`stand-in-loses-time`](stand-in-loses-time.md) | Mended |
| [`fast-clock-runs-players-ahead`](fast-clock-runs-players-ahead.md) | Mended |
| [`refused-change-made-by-repeat`](refused-change-made-by-repeat.md) | Mended |
| [`repair-makes-half-a-change`](repair-makes-half-a-change.md) | Mended |
| [`starter-takes-slow-clock`](starter-takes-slow-clock.md) | Mended |
| [`stolen-time-bars-return`](stolen-time-bars-return.md) | Mended |
| [`silent-store-vouches`](silent-store-vouches.md) | Mended |
| [`no-token-after-patch`](no-token-after-patch.md) | Mended |
| [`connection-outlives-secret`](connection-outlives-secret.md) | Mended |
| [`cut-answer-ends-call`](cut-answer-ends-call.md) | Mended |
| [`erased-event-ends-servers`](erased-event-ends-servers.md) | Mended |
| [`events-left-in-silence`](events-left-in-silence.md) | Mended |
| [`kept-count-invents-events`](kept-count-invents-events.md) | Mended |
| [`kick-waits-at-starting-server`](kick-waits-at-starting-server.md) | Mended |
| [`late-copies`](late-copies.md) | Mended |
| [`one-fails-the-list`](one-fails-the-list.md) | Mended |
| [`plain-fields-hide-events`](plain-fields-hide-events.md) | Mended |
| [`recorded-logins`](recorded-logins.md) | Mended |
| [`respawn-overflow-has-no-gap`](respawn-overflow-has-no-gap.md) | Mended |
| [`restart-revives-old-burst`](restart-revives-old-burst.md) | Mended |
| [`strangers-crowd-store`](strangers-crowd-store.md) | Mended |
| [`bad-ticket-stops-page`](bad-ticket-stops-page.md) | Mended |
| [`feed-dated-by-one-clock`](feed-dated-by-one-clock.md) | Mended |
| [`blank-address-names-a-host`](blank-address-names-a-host.md) | Mended |
| [`population-never-joins`](population-never-joins.md) | Mended |
| [`patch-mixes-settings`](patch-mixes-settings.md) | Mended |
| [`c-commands-have-16-bytes`](c-commands-have-16-bytes.md) | Mended |
| [`round-differs-on-windows`](round-differs-on-windows.md) | Mended |
| [`wiped-ring-invents-event`](wiped-ring-invents-event.md) | Mended |
| [`slow-views-reconnect`](slow-views-reconnect.md) | Mended |
| [`lost-kick-keeps-its-key`](lost-kick-keeps-its-key.md) | Mended |
| [`quarantine-list-asks-one`](quarantine-list-asks-one.md) | Mended |
| [`gap-drops-confirmed-change`](gap-drops-confirmed-change.md) | Mended |
| [`middle-clock-loses-time`](middle-clock-loses-time.md) | Mended |
| [`old-example-quits`](old-example-quits.md) | Mended |
| [`goodbye-never-ends`](goodbye-never-ends.md) | Mended |
| [`cut-off-server-bars-patch`](cut-off-server-bars-patch.md) | Mended |
| [`empty-variable-ends-upgrade`](empty-variable-ends-upgrade.md) | Mended |
| [`freed-player-fails-again`](freed-player-fails-again.md) | Mended |
| [`patched-drain-takes-shards`](patched-drain-takes-shards.md) | Mended |
| [`pinned-cores-bar-patch`](pinned-cores-bar-patch.md) | Mended |
| [`restore-check-ends-all-servers`](restore-check-ends-all-servers.md) | Mended |
| [`restored-quarantine-ends-servers`](restored-quarantine-ends-servers.md) | Mended |
| [`lease-answers-nobody`](lease-answers-nobody.md) | Mended |
| [`forger-moves-source`](forger-moves-source.md) | Mended |
| [`backend-stays-cut-off`](backend-stays-cut-off.md) | Mended |
| [`refused-command-lands-late`](refused-command-lands-late.md) | Mended |
| [`stop-while-closed-quarantines`](stop-while-closed-quarantines.md) | Mended |
| [`closed-patch-skips-online`](closed-patch-skips-online.md) | Mended |
| [`new-cluster-skips-validate`](new-cluster-skips-validate.md) | Mended |
| [`cut-patch-keeps-quarantine`](cut-patch-keeps-quarantine.md) | Mended |
| [`deposed-primary-gives-412`](deposed-primary-gives-412.md) | Mended |
| [`patch-puts-facts-in-doubt`](patch-puts-facts-in-doubt.md) | Mended |
| [`late-put`](late-put.md) | Mended |
| [`accounts-move-shards`](accounts-move-shards.md) | Mended |
| [`all-disks-full`](all-disks-full.md) | Mended |
| [`spare-by-shards-alone`](spare-by-shards-alone.md) | Mended |
| [`wide-servers`](wide-servers.md) | Mended |
| [`new-world-makes-suspects`](new-world-makes-suspects.md) | Mended |
| [`null-array-repeats-input`](null-array-repeats-input.md) | Mended |
| [`refusal-outlives-cookie`](refusal-outlives-cookie.md) | Mended |
| [`returned-relay-found-late`](returned-relay-found-late.md) | Mended |
| [`upgrade-tries-no-online`](upgrade-tries-no-online.md) | Mended |
| [`way-back-frees-quarantined`](way-back-frees-quarantined.md) | Mended |
| [`void-gap-drops-confirmed`](void-gap-drops-confirmed.md) | Mended |
| [`patch-drains-restarted`](patch-drains-restarted.md) | Mended |
| [`full-relay-draws-movers`](full-relay-draws-movers.md) | Mended |
| [`ids-taken-for-others`](ids-taken-for-others.md) | Mended |
| [`updates-in-an-unseen-era`](updates-in-an-unseen-era.md) | Mended |
| [`back-off-drops-inputs`](back-off-drops-inputs.md) | Mended |
| [`queue-multiplies-inputs`](queue-multiplies-inputs.md) | Mended |
| [`early-stop-has-no-code`](early-stop-has-no-code.md) | Mended |
| [`hoarding-step-names-nobody`](hoarding-step-names-nobody.md) | Mended |
| [`large-failure-breaks-read`](large-failure-breaks-read.md) | Mended |
| [`merge-skips-confirmed-facts`](merge-skips-confirmed-facts.md) | Mended |
| [`patch-never-names-resume`](patch-never-names-resume.md) | Mended |
| [`restarted-witness-drops-fact`](restarted-witness-drops-fact.md) | Mended |
| [`rewinds-return-to-the-dead`](rewinds-return-to-the-dead.md) | Mended |
| [`shared-client-stays-cut-off`](shared-client-stays-cut-off.md) | Mended |
| [`step-misdates-frames`](step-misdates-frames.md) | Mended |
| [`token-names-one-zone`](token-names-one-zone.md) | Mended |
| [`way-back-blinds-views`](way-back-blinds-views.md) | Mended |
| [`ended-page-keeps-slots`](ended-page-keeps-slots.md) | Mended |
| [`outrun-later-login`](outrun-later-login.md) | Mended |
| [`source-stays-cut-off`](source-stays-cut-off.md) | Mended |
| [`view-server-cut-from-one`](view-server-cut-from-one.md) | Mended |
| [`admitted-upgrade-goes-back`](admitted-upgrade-goes-back.md) | Mended |
| [`old-server-puts-fact`](old-server-puts-fact.md) | Mended |
| [`split-store-voids-facts`](split-store-voids-facts.md) | Mended |
| [`full-relay-evicts-players`](full-relay-evicts-players.md) | Mended |
| [`directory-slows-login`](directory-slows-login.md) | Mended |
| [`relayed-ipv6-sees-nobody`](relayed-ipv6-sees-nobody.md) | Mended |
| [`store-outage-hides-kick`](store-outage-hides-kick.md) | Mended |
| [`cut-off-zone-confirms-fact`](cut-off-zone-confirms-fact.md) | Mended |
| [`empty-disk-vouches-for-facts`](empty-disk-vouches-for-facts.md) | Mended |
| [`large-change-starves`](large-change-starves.md) | Mended |
| [`mark-loop-ends-server`](mark-loop-ends-server.md) | Mended |
| [`one-mark-ends-all-trials`](one-mark-ends-all-trials.md) | Mended |
| [`neighbours-memory-ends-server`](neighbours-memory-ends-server.md) | Mended |
| [`new-servers-vouch-for-old-store`](new-servers-vouch-for-old-store.md) | Mended |
| [`swelling-queue-drops-inputs`](swelling-queue-drops-inputs.md) | Mended |
| [`view-detour-stays-in-zone`](view-detour-stays-in-zone.md) | Mended |
| [`fresh-cut-bars-patch`](fresh-cut-bars-patch.md) | Mended |
| [`first-date-by-a-slow-clock`](first-date-by-a-slow-clock.md) | Mended |
| [`starter-breaks-a-tie`](starter-breaks-a-tie.md) | Mended |
| [`doubt-bars-repair`](doubt-bars-repair.md) | Mended |
| [`growth-outruns-witnesses`](growth-outruns-witnesses.md) | Mended |
| [`early-date-swallows-kick`](early-date-swallows-kick.md) | Mended |
| [`even-cluster-has-two-dates`](even-cluster-has-two-dates.md) | Mended |
| [`restart-skips-the-slew`](restart-skips-the-slew.md) | Mended |
| [`old-server-misses-closing`](old-server-misses-closing.md) | Mended |
| [`relay-keeps-later-map`](relay-keeps-later-map.md) | Mended |
| [`view-keeps-later-patch`](view-keeps-later-patch.md) | Mended |
| [`view-keeps-undone-rule`](view-keeps-undone-rule.md) | Mended |
| [`refusal-bars-repair`](refusal-bars-repair.md) | Mended |
| [`refused-restore-loses-commands`](refused-restore-loses-commands.md) | Mended |
| [`restore-skips-commands`](restore-skips-commands.md) | Mended |
| [`kick-misses-stepped-token`](kick-misses-stepped-token.md) | Mended |
| [`returning-zone-has-other-date`](returning-zone-has-other-date.md) | Mended |
| [`large-restore-ends-servers`](large-restore-ends-servers.md) | Mended |
| [`client-repeat-undoes-fact`](client-repeat-undoes-fact.md) | Mended |
| [`release-sends-no-key`](release-sends-no-key.md) | Mended |
| [`restore-repeat-undoes-fact`](restore-repeat-undoes-fact.md) | Mended |

## Found before `9f52cbd2`

### Lost data and wrong answers

| Bug | State |
| --- | --- |
| [`stale-gossip`](stale-gossip.md) | Mended |
| [`restore-online`](restore-online.md) | Mended |
| [`old-etcd`](old-etcd.md) | Mended |
| [`heir-undoes-era`](heir-undoes-era.md) | Mended |
| [`word-at-a-heard-version`](word-at-a-heard-version.md) | Mended |
| [`told-only-once`](told-only-once.md) | Mended |
| [`old-etcd-fork`](old-etcd-fork.md) | Mended |
| [`store-knows-better`](store-knows-better.md) | Mended |
| [`zone-goes-deaf`](zone-goes-deaf.md) | Mended |
| [`false-forecast`](false-forecast.md) | Mended |
| [`login-without-its-filler`](login-without-its-filler.md) | Mended |
| [`two-old-disks`](two-old-disks.md) | Mended |
| [`whole-site`](whole-site.md) | Mended |
| [`store-late`](store-late.md) | Mended |
| [`word-by-one-clock`](word-by-one-clock.md) | Mended |
| [`twin-starts`](twin-starts.md) | Mended |
| [`spared-shard`](spared-shard.md) | Mended |
| [`adopted-twice`](adopted-twice.md) | Mended |
| [`merged-clone`](merged-clone.md) | Mended |
| [`clone-on-live-store`](clone-on-live-store.md) | Mended |
| [`adopt-from-another-build`](adopt-from-another-build.md) | Mended |
| [`store-learns-patch-late`](store-learns-patch-late.md) | Mended |
| [`false-comfort-of-the-store`](false-comfort-of-the-store.md) | Mended |
| [`later-copy`](later-copy.md) | Mended |
| [`large-batch`](large-batch.md) | Mended |
| [`release-takes-others`](release-takes-others.md) | Mended |
| [`etcd-lost`](etcd-lost.md) | Mended |
| [`rescue-on-old-store`](rescue-on-old-store.md) | Mended |
| [`stop-gives-up`](stop-gives-up.md) | Mended |
| [`saved-log`](saved-log.md) | Mended |
| [`suspended-together`](suspended-together.md) | Mended |
| [`odd-leader`](odd-leader.md) | Mended |
| [`twice-after-restore`](twice-after-restore.md) | Mended |
| [`wrong-restore`](wrong-restore.md) | Mended |
| [`early-receipt`](early-receipt.md) | Mended |
| [`deleted-outcomes`](deleted-outcomes.md) | Mended |
| [`deleted-lost`](deleted-lost.md) | Mended |
| [`narrow-lineage`](narrow-lineage.md) | Mended |
| [`misspelt-keys`](misspelt-keys.md) | Mended |
| [`fast-token-beats-kick`](fast-token-beats-kick.md) | Mended |
| [`hidden-crowd`](hidden-crowd.md) | Mended |
| [`late-import`](late-import.md) | Mended |
| [`extrapolation-fingerprint-collides`](extrapolation-fingerprint-collides.md) | Mended |
| [`adopt-live`](adopt-live.md) | Mended |
| [`forgotten-write`](forgotten-write.md) | Mended |
| [`offline-not-told`](offline-not-told.md) | Mended |
| [`lose-nothing`](lose-nothing.md) | Mended |
| [`drain-last-copy`](drain-last-copy.md) | Mended |
| [`online-saves`](online-saves.md) | Mended |
| [`false-protected`](false-protected.md) | Mended |
| [`invisible-player`](invisible-player.md) | Mended |
| [`crowd-hides-neighbour`](crowd-hides-neighbour.md) | Mended |
| [`replaced-or-kicked-untold`](replaced-or-kicked-untold.md) | Mended |
| [`set-token-ends-the-client`](set-token-ends-the-client.md) | Mended |
| [`rotten-line`](rotten-line.md) | Mended |
| [`two-rotten-frames`](two-rotten-frames.md) | Mended |
| [`mul-add-differs-on-windows`](mul-add-differs-on-windows.md) | Mended |
| [`thawed-server-goes-by-an-old-clock`](thawed-server-goes-by-an-old-clock.md) | Mended |
| [`slow-start-goes-by-an-old-clock`](slow-start-goes-by-an-old-clock.md) | Mended |

### Security holes, crashes and hangs

| Bug | State |
| --- | --- |
| [`slow-step`](slow-step.md) | Mended |
| [`spare-token-beats-ban`](spare-token-beats-ban.md) | Mended |
| [`websocket-pings`](websocket-pings.md) | Mended |
| [`cheat-benches-servers`](cheat-benches-servers.md) | Mended |
| [`one-account-login-limit`](one-account-login-limit.md) | Mended |
| [`view-secret-fills-server`](view-secret-fills-server.md) | Mended |
| [`keys-readable-by-all`](keys-readable-by-all.md) | Mended |
| [`stranger-locates-player`](stranger-locates-player.md) | Mended |
| [`large-inputs-starve`](large-inputs-starve.md) | Mended |
| [`costly-step`](costly-step.md) | Mended |
| [`client-never-asks-for-a-token`](client-never-asks-for-a-token.md) | Mended |
| [`blind-follower`](blind-follower.md) | Mended |
| [`followers-cut-then-crash`](followers-cut-then-crash.md) | Mended |
| [`large-packets`](large-packets.md) | Mended |
| [`empty-etcd-member`](empty-etcd-member.md) | Mended |
| [`shared-disk-stall-stops-shards`](shared-disk-stall-stops-shards.md) | Mended |
| [`capped-worker-ignores-logins`](capped-worker-ignores-logins.md) | Mended |
| [`slow-joins`](slow-joins.md) | Mended |
| [`relay-names`](relay-names.md) | Mended |
| [`release-ends-servers`](release-ends-servers.md) | Mended |
| [`poison-without-etcd`](poison-without-etcd.md) | Mended |
| [`json-view`](json-view.md) | Mended |
| [`silent-exit`](silent-exit.md) | Mended |
| [`may-see`](may-see.md) | Mended |
| [`large-page`](large-page.md) | Mended |
| [`starved-reads`](starved-reads.md) | Mended |
| [`browser-cannot-follow-a-new-view-server`](browser-cannot-follow-a-new-view-server.md) | Mended |

### Broken promises of time

| Bug | State |
| --- | --- |
| [`slowing-down-adds-bytes`](slowing-down-adds-bytes.md) | Mended |
| [`refusals-after-a-shortage`](refusals-after-a-shortage.md) | Mended |
| [`retired-members`](retired-members.md) | Mended |
| [`etcd-token`](etcd-token.md) | Mended |
| [`lossy-server`](lossy-server.md) | Mended |
| [`empty-and-unreachable`](empty-and-unreachable.md) | Mended |
| [`two-lose-players`](two-lose-players.md) | Mended |
| [`minority-cut`](minority-cut.md) | Mended |
| [`handed-to-unreachable`](handed-to-unreachable.md) | Mended |
| [`cut-in-a-shortage`](cut-in-a-shortage.md) | Mended |
| [`handover-in-outage`](handover-in-outage.md) | Mended |
| [`browser-relay-death-pauses`](browser-relay-death-pauses.md) | Mended |
| [`fillers-before-half-a-second`](fillers-before-half-a-second.md) | Mended |
| [`loss-slider-corrects`](loss-slider-corrects.md) | Mended |
| [`throttle-homes-drops`](throttle-homes-drops.md) | Partly mended |
| [`quarantined-again`](quarantined-again.md) | Mended |
| [`returning-players-drop-inputs`](returning-players-drop-inputs.md) | Mended |
| [`ejection-while-all-are-short`](ejection-while-all-are-short.md) | Mended |
| [`false-complaints-from-far-logins`](false-complaints-from-far-logins.md) | Mended |
| [`doubt-needs-everyone`](doubt-needs-everyone.md) | Mended |
| [`pull-of-log-is-displaced`](pull-of-log-is-displaced.md) | Mended |
| [`slow-copy`](slow-copy.md) | Mended |

### Found since

| Bug | State |
| --- | --- |
| [`blind-pair`](blind-pair.md) | Mended |
| [`carried-crowded-out`](carried-crowded-out.md) | Mended |
| [`deposed-receipt`](deposed-receipt.md) | Mended |
| [`failover-unlisted`](failover-unlisted.md) | Mended |
| [`full-core`](full-core.md) | Partly mended |
| [`looping-commands`](looping-commands.md) | Mended |
| [`mingw-fma`](mingw-fma.md) | Mended |
| [`slow-upload`](slow-upload.md) | Mended |
| [`unheard-replica`](unheard-replica.md) | Mended |
| [`hang-counted-late`](hang-counted-late.md) | Mended |
| [`kick-misses-its-own-millisecond`](kick-misses-its-own-millisecond.md) | Mended |
| [`kill-without-victims`](kill-without-victims.md) | Mended |
| [`latest-receipt`](latest-receipt.md) | Mended |
| [`outrun-behind-a-cut`](outrun-behind-a-cut.md) | Partly mended |
| [`replayed-answer`](replayed-answer.md) | Mended |
| [`replayed-join`](replayed-join.md) | Mended |
| [`reused-id`](reused-id.md) | Mended |
| [`salvaged-rows`](salvaged-rows.md) | Mended |
| [`salvaged-receipts`](salvaged-receipts.md) | Mended |
| [`dropped-receipt`](dropped-receipt.md) | Mended |
| [`slow-carried-login`](slow-carried-login.md) | Mended |
| [`two-old-histories`](two-old-histories.md) | Mended |
| [`verdict-told-once`](verdict-told-once.md) | Mended |
| [`late-replies-move-shards`](late-replies-move-shards.md) | Mended |
| [`turned-out-in-turn`](turned-out-in-turn.md) | Mended |
| [`false-witnesses`](false-witnesses.md) | Mended |
| [`light-loss`](light-loss.md) | Mended |
| [`all-links-cut`](all-links-cut.md) | Mended |
| [`lossy-zone-flaps`](lossy-zone-flaps.md) | Mended |
| [`shortage-without-queue`](shortage-without-queue.md) | Partly mended |
| [`crash-in-a-shortage`](crash-in-a-shortage.md) | Open |
| [`eager-clients`](eager-clients.md) | Open |
| [`up-after-a-kill`](up-after-a-kill.md) | Mended |

### Left by the fixes

| Bug | State |
| --- | --- |
| [`just-left`](just-left.md) | A limit |
| [`only-visit`](only-visit.md) | Mended |
| [`unrecorded-write`](unrecorded-write.md) | Mended |
| [`unseen-restore`](unseen-restore.md) | Mended |
| [`paused-client`](paused-client.md) | Mended |
| [`reused-address`](reused-address.md) | Mended |
| [`adopt-cut-off`](adopt-cut-off.md) | Mended |
| [`no-replica-in-reach`](no-replica-in-reach.md) | Mended |
| [`unnamed-server`](unnamed-server.md) | Mended |
| [`late-gossip`](late-gossip.md) | Mended |
| [`uncarried-minority`](uncarried-minority.md) | Mended |
| [`older-client-waits`](older-client-waits.md) | Gone with the clients that had it |
| [`renewed-certificates`](renewed-certificates.md) | Mended |
| [`second-address`](second-address.md) | Mended |
| [`unusable-relay`](unusable-relay.md) | Mended |
| [`one-family`](one-family.md) | Mended |
| [`silent-connections`](silent-connections.md) | Mended |
| [`signals`](signals.md) | Mended |
| [`typed-input`](typed-input.md) | Mended |
| [`small-mtu`](small-mtu.md) | Mended |
| [`large-inputs-on-poor-links`](large-inputs-on-poor-links.md) | Mended |
| [`blind-carrier`](blind-carrier.md) | Mended |
| [`carried-replies`](carried-replies.md) | Mended |
| [`two-lossy-servers`](two-lossy-servers.md) | Mended |
| [`etcd-given-up`](etcd-given-up.md) | Mended |
| [`rotten-seen`](rotten-seen.md) | Mended |
| [`etcd-refuses-writes`](etcd-refuses-writes.md) | Mended |
| [`api-misses-handover`](api-misses-handover.md) | Mended |
| [`long-read`](long-read.md) | Mended |
| [`large-snapshot`](large-snapshot.md) | Mended |
| [`stale-replica-unsaved`](stale-replica-unsaved.md) | Mended |
| [`limping-voter`](limping-voter.md) | Mended |
| [`old-facts-believed`](old-facts-believed.md) | Mended |
| [`salvaged-events`](salvaged-events.md) | Mended |
| [`footprint-before-briefing`](footprint-before-briefing.md) | Mended |
| [`facts-lost-unnoticed`](facts-lost-unnoticed.md) | Mended |
| [`starter-takes-a-stale-word`](starter-takes-a-stale-word.md) | Mended |
| [`repair-hides-a-loss`](repair-hides-a-loss.md) | Mended |
| [`last-change-comes-late`](last-change-comes-late.md) | Mended |
| [`lossy-and-short`](lossy-and-short.md) | Mended |
| [`needless-detour`](needless-detour.md) | Mended |
| [`covered-updates`](covered-updates.md) | Open |
| [`first-steps-unfenced`](first-steps-unfenced.md) | Mended |
| [`too-many-paths`](too-many-paths.md) | Mended |
| [`delta-on-a-guess`](delta-on-a-guess.md) | Mended |
| [`unreachable-and-short`](unreachable-and-short.md) | Mended |
| [`restless-carriers`](restless-carriers.md) | Mended |
| [`resume-piles-up`](resume-piles-up.md) | Mended |
| [`deep-queue-stall`](deep-queue-stall.md) | Open |
| [`command-waits-out-faults`](command-waits-out-faults.md) | Open |
