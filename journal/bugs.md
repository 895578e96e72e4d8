# Bugs

One page for each bug that was known at `9de5545` or found since: how it showed, its cause, its fix, its tests and what the fix cost.
The worst come first. [The README](../docs/known-issues.md) says what the open ones mean for a user.

## Lost data and wrong answers

| Bug | State |
| --- | --- |
| [`stale-gossip`](bug-stale-gossip.md) | Mended |
| [`restore-online`](bug-restore-online.md) | Mended |
| [`old-etcd`](bug-old-etcd.md) | Mended |
| [`heir-undoes-era`](bug-heir-undoes-era.md) | Mended |
| [`old-etcd-fork`](bug-old-etcd-fork.md) | Mended |
| [`store-knows-better`](bug-store-knows-better.md) | Mended |
| [`zone-goes-deaf`](bug-zone-goes-deaf.md) | Mended |
| [`false-forecast`](bug-false-forecast.md) | Open |
| [`two-old-disks`](bug-two-old-disks.md) | Mended |
| [`whole-site`](bug-whole-site.md) | Mended |
| [`store-late`](bug-store-late.md) | Mended |
| [`word-by-one-clock`](bug-word-by-one-clock.md) | Mended |
| [`twin-starts`](bug-twin-starts.md) | Mended |
| [`spared-shard`](bug-spared-shard.md) | Mended |
| [`adopted-twice`](bug-adopted-twice.md) | Mended |
| [`merged-clone`](bug-merged-clone.md) | Mended |
| [`clone-on-live-store`](bug-clone-on-live-store.md) | Mended |
| [`adopt-from-another-build`](bug-adopt-from-another-build.md) | Mended |
| [`store-learns-patch-late`](bug-store-learns-patch-late.md) | Mended |
| [`false-comfort-of-the-store`](bug-false-comfort-of-the-store.md) | Mended |
| [`later-copy`](bug-later-copy.md) | Mended |
| [`large-batch`](bug-large-batch.md) | Mended |
| [`release-takes-others`](bug-release-takes-others.md) | Mended |
| [`etcd-lost`](bug-etcd-lost.md) | Mended |
| [`rescue-on-old-store`](bug-rescue-on-old-store.md) | Mended |
| [`stop-gives-up`](bug-stop-gives-up.md) | Mended |
| [`saved-log`](bug-saved-log.md) | Mended |
| [`suspended-together`](bug-suspended-together.md) | Mended |
| [`odd-leader`](bug-odd-leader.md) | Mended |
| [`twice-after-restore`](bug-twice-after-restore.md) | Mended |
| [`wrong-restore`](bug-wrong-restore.md) | Mended |
| [`early-receipt`](bug-early-receipt.md) | Mended |
| [`deleted-outcomes`](bug-deleted-outcomes.md) | Mended |
| [`deleted-lost`](bug-deleted-lost.md) | Mended |
| [`narrow-lineage`](bug-narrow-lineage.md) | Mended |
| [`misspelt-keys`](bug-misspelt-keys.md) | Mended |
| [`fast-token-beats-kick`](bug-fast-token-beats-kick.md) | Mended |
| [`hidden-crowd`](bug-hidden-crowd.md) | Mended |
| [`late-import`](bug-late-import.md) | Mended |
| [`extrapolation-fingerprint-collides`](bug-extrapolation-fingerprint-collides.md) | Mended |
| [`adopt-live`](bug-adopt-live.md) | Mended |
| [`forgotten-write`](bug-forgotten-write.md) | Mended |
| [`offline-not-told`](bug-offline-not-told.md) | Mended |
| [`lose-nothing`](bug-lose-nothing.md) | Mended |
| [`drain-last-copy`](bug-drain-last-copy.md) | Mended |
| [`online-saves`](bug-online-saves.md) | Mended |
| [`false-protected`](bug-false-protected.md) | Mended |
| [`invisible-player`](bug-invisible-player.md) | Mended |
| [`crowd-hides-neighbour`](bug-crowd-hides-neighbour.md) | Mended |
| [`replaced-or-kicked-untold`](bug-replaced-or-kicked-untold.md) | Mended |
| [`set-token-ends-the-client`](bug-set-token-ends-the-client.md) | Mended |
| [`rotten-line`](bug-rotten-line.md) | Mended |
| [`two-rotten-frames`](bug-two-rotten-frames.md) | Mended |
| [`mul-add-differs-on-windows`](bug-mul-add-differs-on-windows.md) | Mended |
| [`thawed-server-goes-by-an-old-clock`](bug-thawed-server-goes-by-an-old-clock.md) | Mended |

## Security holes, crashes and hangs

| Bug | State |
| --- | --- |
| [`slow-step`](bug-slow-step.md) | Mended |
| [`spare-token-beats-ban`](bug-spare-token-beats-ban.md) | Mended |
| [`websocket-pings`](bug-websocket-pings.md) | Mended |
| [`cheat-benches-servers`](bug-cheat-benches-servers.md) | Mended |
| [`one-account-login-limit`](bug-one-account-login-limit.md) | Mended |
| [`view-secret-fills-server`](bug-view-secret-fills-server.md) | Mended |
| [`keys-readable-by-all`](bug-keys-readable-by-all.md) | Mended |
| [`stranger-locates-player`](bug-stranger-locates-player.md) | Mended |
| [`large-inputs-starve`](bug-large-inputs-starve.md) | Mended |
| [`costly-step`](bug-costly-step.md) | Mended |
| [`client-never-asks-for-a-token`](bug-client-never-asks-for-a-token.md) | Mended |
| [`blind-follower`](bug-blind-follower.md) | Mended |
| [`followers-cut-then-crash`](bug-followers-cut-then-crash.md) | Mended |
| [`large-packets`](bug-large-packets.md) | Mended |
| [`empty-etcd-member`](bug-empty-etcd-member.md) | Mended |
| [`shared-disk-stall-stops-shards`](bug-shared-disk-stall-stops-shards.md) | Mended |
| [`capped-worker-ignores-logins`](bug-capped-worker-ignores-logins.md) | Mended |
| [`relay-names`](bug-relay-names.md) | Mended |
| [`release-ends-servers`](bug-release-ends-servers.md) | Mended |
| [`poison-without-etcd`](bug-poison-without-etcd.md) | Mended |
| [`json-view`](bug-json-view.md) | Mended |
| [`silent-exit`](bug-silent-exit.md) | Mended |
| [`may-see`](bug-may-see.md) | Mended |
| [`large-page`](bug-large-page.md) | Mended |
| [`starved-reads`](bug-starved-reads.md) | Mended |
| [`browser-cannot-follow-a-new-view-server`](bug-browser-cannot-follow-a-new-view-server.md) | Mended |

## Broken promises of time

| Bug | State |
| --- | --- |
| [`slowing-down-adds-bytes`](bug-slowing-down-adds-bytes.md) | Mended |
| [`refusals-after-a-shortage`](bug-refusals-after-a-shortage.md) | Mended |
| [`retired-members`](bug-retired-members.md) | Mended |
| [`etcd-token`](bug-etcd-token.md) | Mended |
| [`lossy-server`](bug-lossy-server.md) | Mended |
| [`empty-and-unreachable`](bug-empty-and-unreachable.md) | Mended |
| [`two-lose-players`](bug-two-lose-players.md) | Mended |
| [`minority-cut`](bug-minority-cut.md) | Mended |
| [`handed-to-unreachable`](bug-handed-to-unreachable.md) | Mended |
| [`cut-in-a-shortage`](bug-cut-in-a-shortage.md) | Mended |
| [`handover-in-outage`](bug-handover-in-outage.md) | Mended |
| [`browser-relay-death-pauses`](bug-browser-relay-death-pauses.md) | Mended |
| [`fillers-before-half-a-second`](bug-fillers-before-half-a-second.md) | Mended |
| [`loss-slider-corrects`](bug-loss-slider-corrects.md) | Mended |
| [`throttle-homes-drops`](bug-throttle-homes-drops.md) | Partly mended |
| [`quarantined-again`](bug-quarantined-again.md) | Mended |
| [`returning-players-drop-inputs`](bug-returning-players-drop-inputs.md) | Mended |
| [`ejection-while-all-are-short`](bug-ejection-while-all-are-short.md) | Mended |
| [`false-complaints-from-far-logins`](bug-false-complaints-from-far-logins.md) | Mended |
| [`doubt-needs-everyone`](bug-doubt-needs-everyone.md) | Mended |
| [`pull-of-log-is-displaced`](bug-pull-of-log-is-displaced.md) | Mended |
| [`slow-copy`](bug-slow-copy.md) | Mended |

## Found since

| Bug | State |
| --- | --- |
| [`blind-pair`](bug-blind-pair.md) | Mended |
| [`carried-crowded-out`](bug-carried-crowded-out.md) | Mended |
| [`deposed-receipt`](bug-deposed-receipt.md) | Mended |
| [`failover-unlisted`](bug-failover-unlisted.md) | Mended |
| [`full-core`](bug-full-core.md) | Partly mended |
| [`looping-commands`](bug-looping-commands.md) | Mended |
| [`mingw-fma`](bug-mingw-fma.md) | Mended |
| [`slow-upload`](bug-slow-upload.md) | Mended |
| [`unheard-replica`](bug-unheard-replica.md) | Mended |
| [`hang-counted-late`](bug-hang-counted-late.md) | Mended |
| [`kick-misses-its-own-millisecond`](bug-kick-misses-its-own-millisecond.md) | Mended |
| [`kill-without-victims`](bug-kill-without-victims.md) | Mended |
| [`latest-receipt`](bug-latest-receipt.md) | Mended |
| [`outrun-behind-a-cut`](bug-outrun-behind-a-cut.md) | Partly mended |
| [`replayed-answer`](bug-replayed-answer.md) | Mended |
| [`replayed-join`](bug-replayed-join.md) | Mended |
| [`reused-id`](bug-reused-id.md) | Mended |
| [`salvaged-rows`](bug-salvaged-rows.md) | Mended |
| [`salvaged-receipts`](bug-salvaged-receipts.md) | Mended |
| [`dropped-receipt`](bug-dropped-receipt.md) | Mended |
| [`slow-carried-login`](bug-slow-carried-login.md) | Mended |
| [`two-old-histories`](bug-two-old-histories.md) | Mended |
| [`verdict-told-once`](bug-verdict-told-once.md) | Mended |
| [`late-replies-move-shards`](bug-late-replies-move-shards.md) | Mended |
| [`turned-out-in-turn`](bug-turned-out-in-turn.md) | Mended |
| [`false-witnesses`](bug-false-witnesses.md) | Mended |
| [`light-loss`](bug-light-loss.md) | Mended |
| [`all-links-cut`](bug-all-links-cut.md) | Partly mended |
| [`lossy-zone-flaps`](bug-lossy-zone-flaps.md) | Mended |
| [`shortage-without-queue`](bug-shortage-without-queue.md) | Partly mended |
| [`crash-in-a-shortage`](bug-crash-in-a-shortage.md) | Open |
| [`eager-clients`](bug-eager-clients.md) | Open |

## Left by the fixes

| Bug | State |
| --- | --- |
| [`just-left`](bug-just-left.md) | A limit |
| [`only-visit`](bug-only-visit.md) | Mended |
| [`unrecorded-write`](bug-unrecorded-write.md) | Mended |
| [`unseen-restore`](bug-unseen-restore.md) | Mended |
| [`paused-client`](bug-paused-client.md) | Mended |
| [`reused-address`](bug-reused-address.md) | Mended |
| [`adopt-cut-off`](bug-adopt-cut-off.md) | Mended |
| [`no-replica-in-reach`](bug-no-replica-in-reach.md) | Mended |
| [`unnamed-server`](bug-unnamed-server.md) | Open |
| [`uncarried-minority`](bug-uncarried-minority.md) | Mended |
| [`older-client-waits`](bug-older-client-waits.md) | Gone with the clients that had it |
| [`renewed-certificates`](bug-renewed-certificates.md) | Mended |
| [`second-address`](bug-second-address.md) | Mended |
| [`unusable-relay`](bug-unusable-relay.md) | Mended |
| [`one-family`](bug-one-family.md) | Mended |
| [`silent-connections`](bug-silent-connections.md) | Mended |
| [`signals`](bug-signals.md) | Mended |
| [`typed-input`](bug-typed-input.md) | Mended |
| [`small-mtu`](bug-small-mtu.md) | Mended |
| [`large-inputs-on-poor-links`](bug-large-inputs-on-poor-links.md) | Mended |
| [`blind-carrier`](bug-blind-carrier.md) | Mended |
| [`carried-replies`](bug-carried-replies.md) | Mended |
| [`two-lossy-servers`](bug-two-lossy-servers.md) | Mended |
| [`etcd-given-up`](bug-etcd-given-up.md) | Mended |
| [`rotten-seen`](bug-rotten-seen.md) | Mended |
| [`etcd-refuses-writes`](bug-etcd-refuses-writes.md) | Mended |
| [`api-misses-handover`](bug-api-misses-handover.md) | Mended |
| [`long-read`](bug-long-read.md) | Mended |
| [`large-snapshot`](bug-large-snapshot.md) | Open |
| [`stale-replica-unsaved`](bug-stale-replica-unsaved.md) | Mended |
| [`limping-voter`](bug-limping-voter.md) | Mended |
| [`old-facts-believed`](bug-old-facts-believed.md) | Mended |
| [`salvaged-events`](bug-salvaged-events.md) | Mended |
| [`footprint-before-briefing`](bug-footprint-before-briefing.md) | Mended |
| [`facts-lost-unnoticed`](bug-facts-lost-unnoticed.md) | Mended |
| [`lossy-and-short`](bug-lossy-and-short.md) | Open |
| [`covered-updates`](bug-covered-updates.md) | Open |
| [`unreachable-and-short`](bug-unreachable-and-short.md) | Open |
| [`resume-piles-up`](bug-resume-piles-up.md) | Mended |
