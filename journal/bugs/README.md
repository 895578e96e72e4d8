# Bugs

One page for each bug that was known at `9de5545` or found since: how it showed, its cause, its fix, its tests and what the fix cost.
The worst come first. [The known issues](../../docs/known-issues.md) say what the open ones mean for a user.

## Lost data and wrong answers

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

## Security holes, crashes and hangs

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

## Broken promises of time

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

## Found since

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
| [`all-links-cut`](all-links-cut.md) | Partly mended |
| [`lossy-zone-flaps`](lossy-zone-flaps.md) | Mended |
| [`shortage-without-queue`](shortage-without-queue.md) | Partly mended |
| [`crash-in-a-shortage`](crash-in-a-shortage.md) | Open |
| [`eager-clients`](eager-clients.md) | Open |
| [`up-after-a-kill`](up-after-a-kill.md) | Mended |

## Left by the fixes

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
| [`unnamed-server`](unnamed-server.md) | Open |
| [`late-gossip`](late-gossip.md) | Open |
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
| [`large-snapshot`](large-snapshot.md) | Open |
| [`stale-replica-unsaved`](stale-replica-unsaved.md) | Mended |
| [`limping-voter`](limping-voter.md) | Mended |
| [`old-facts-believed`](old-facts-believed.md) | Mended |
| [`salvaged-events`](salvaged-events.md) | Mended |
| [`footprint-before-briefing`](footprint-before-briefing.md) | Mended |
| [`facts-lost-unnoticed`](facts-lost-unnoticed.md) | Mended |
| [`starter-takes-a-stale-word`](starter-takes-a-stale-word.md) | Mended |
| [`repair-hides-a-loss`](repair-hides-a-loss.md) | Mended |
| [`last-change-comes-late`](last-change-comes-late.md) | Mended |
| [`lossy-and-short`](lossy-and-short.md) | Open |
| [`needless-detour`](needless-detour.md) | Open |
| [`covered-updates`](covered-updates.md) | Open |
| [`too-many-paths`](too-many-paths.md) | Mended |
| [`delta-on-a-guess`](delta-on-a-guess.md) | Mended |
| [`unreachable-and-short`](unreachable-and-short.md) | Open |
| [`restless-carriers`](restless-carriers.md) | Mended |
| [`resume-piles-up`](resume-piles-up.md) | Mended |
