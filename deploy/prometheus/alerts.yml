# Each alert has a section in docs/recover/runbook.md, and cases in alerts-test.yml.
#
# Every server reports on all the shards, and one that is cut off sees trouble that is only its
# own. So the alerts on shards go by the median.
#
# An alert keeps no label that can change while its trouble lasts, since its wait would begin again.
groups:
  - name: surefoot
    rules:
      - alert: SurefootShardsStalled
        expr: quantile(0.5, surefoot_shards{health="stalled"}) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: Shards are stalled, and their players cannot move.
          description: Bring back the servers that `surefoot status` names, and then run `surefoot resume`, or else `surefoot accept-loss`.
          runbook: docs/recover/runbook.md#surefootshardsstalled

      - alert: SurefootShardsUnserved
        expr: quantile(0.5, surefoot_shards{health="moving"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Shards have not been served for a minute.
          runbook: docs/recover/runbook.md#surefootshardsunserved

      - alert: SurefootShardsUnprotected
        expr: quantile(0.5, surefoot_shards{health="unprotected"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Some shards would survive fewer failures than they should.
          runbook: docs/recover/runbook.md#surefootshardsunprotected

      - alert: SurefootNoServers
        expr: absent(up{job="surefoot"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No server answers, so no other alert can be trusted.
          runbook: docs/recover/runbook.md#surefootnoservers

      - alert: SurefootServerDown
        expr: up{job="surefoot"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A server does not answer.
          runbook: docs/recover/runbook.md#surefootserverdown

      - alert: SurefootCoordinatorUnreachable
        expr: surefoot_coordinator_reachable == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: A server cannot reach etcd, so it can take over no shard.
          runbook: docs/recover/runbook.md#surefootcoordinatorunreachable

      - alert: SurefootZoneDown
        expr: quantile by (member_zone) (0.5, surefoot_members{state="up"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No server of a zone is up.
          runbook: docs/recover/runbook.md#surefootzonedown

      - alert: SurefootMajorityAtRisk
        expr: quantile(0.5, sum by (instance) (surefoot_members{state="down"}) / sum by (instance) (surefoot_members)) >= 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A quarter of the members are down. Unless they were replaced, an outage of etcd may soon stop all play.
          runbook: docs/recover/runbook.md#surefootmajorityatrisk

      - alert: SurefootStoreAway
        expr: max without (health) (surefoot_store_health{health=~"unavailable|unlisted|not_saving"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A server cannot read or write the player store.
          description: Players in memory play on. Logins of all others wait until the store is back.
          runbook: docs/recover/runbook.md#surefootstoreaway

      - alert: SurefootStoreRefused
        expr: max without (health) (surefoot_store_health{health=~"behind|superseded|empty|foreign"}) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The player store has lost writes, knows later leaders, is empty, or is another cluster's.
          description: It will not be used until an operator acts. `surefoot status` names the remedy.
          runbook: docs/recover/runbook.md#surefootstorerefused

      - alert: SurefootFactsInDoubt
        expr: surefoot_facts_in_doubt == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A server can neither list nor change the world's facts.
          description: The player store is away, or may have lost changes of facts. `surefoot status` says which.
          runbook: docs/recover/runbook.md#surefootfactsindoubt

      - alert: SurefootWorkerUnfit
        expr: max without (condition) (surefoot_worker_condition{condition!~"fit|draining"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A worker has given its shards away.
          description: >-
            {{ with printf `surefoot_worker_condition{instance=%q, condition!~"fit|draining"} == 1` $labels.instance | query }}Its condition: {{ . | first | label "condition" }}.{{ end }}
          runbook: docs/recover/runbook.md#surefootworkerunfit

      - alert: SurefootDataSetAside
        expr: surefoot_disk_set_aside == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A worker found data that it could not read, and set it aside.
          runbook: docs/recover/runbook.md#surefootdatasetaside

      - alert: SurefootPlayersQuarantined
        expr: increase(surefoot_quarantines_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The game's code has failed on a player.
          runbook: docs/recover/runbook.md#surefootplayersquarantined

      - alert: SurefootNearlyFull
        expr: sum(surefoot_sessions) > 0.8 * sum(surefoot_session_limit)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The cluster has over 80% of the players that it could carry after a crash.
          runbook: docs/recover/runbook.md#surefootnearlyfull

      - alert: SurefootLoginsRefused
        expr: sum(rate(surefoot_logins_refused_total[2m])) > 0.1 * sum(rate(surefoot_logins_total[2m])) + 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Many logins are refused.
          runbook: docs/recover/runbook.md#surefootloginsrefused

      - alert: SurefootLoginsRejected
        expr: sum(rate(surefoot_dropped_total{cause="login_rejected"}[2m])) > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Clients try to log in with the wrong version, or with bad tokens.
          runbook: docs/recover/runbook.md#surefootloginsrejected

      - alert: SurefootWorkerOverloaded
        expr: avg_over_time(surefoot_overload_level[2m]) > 0.5 or rate(surefoot_worker_cpu_seconds_total[2m]) > 0.9
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: A worker has no time to spare, so replies may be late.
          runbook: docs/recover/runbook.md#surefootworkeroverloaded

      - alert: SurefootSlowReplies
        expr: sum by (instance) (rate(surefoot_late_inputs_total[2m])) > 0.01 * sum by (instance) (rate(surefoot_due_inputs_total[2m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A server answers over 1% of its inputs late.
          description: >-
            {{ with printf `topk(1, sum by (cause) (rate(surefoot_late_inputs_total{instance=%q}[2m])))` $labels.instance | query }}The leading cause: {{ . | first | label "cause" }}.{{ end }}
          runbook: docs/recover/runbook.md#surefootslowreplies

      - alert: SurefootRepeatedFailovers
        expr: count_over_time((sum(increase(surefoot_failovers_total[1m])) > 0)[15m:1m]) > 3
        labels: { severity: warning }
        annotations:
          summary: Shards failed over in more than three of the last fifteen minutes.
          runbook: docs/recover/runbook.md#surefootrepeatedfailovers

      - alert: SurefootPacketsLost
        expr: sum by (instance, link, cause) (rate(surefoot_socket_lost_total[2m])) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Datagrams are lost on the machine itself.
          runbook: docs/recover/runbook.md#surefootpacketslost

      - alert: SurefootManyFillers
        expr: sum(rate(surefoot_fillers_total[2m])) > 0.1 * sum(rate(surefoot_inputs_total[2m])) + 1000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The servers make up many steps, because players' inputs do not arrive.
          runbook: docs/recover/runbook.md#surefootmanyfillers

      - alert: SurefootRelayDown
        expr: up{job="surefoot-relay"} == 0 or min by (job, instance) (surefoot_relay_ready) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A relay does not answer, or hears no server.
          runbook: docs/recover/runbook.md#surefootrelaydown

      - alert: SurefootNoRelays
        expr: max(surefoot_relays_heard) == 0 and max(max_over_time(surefoot_relays_heard[1d])) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No server hears a relay, so relayed players cannot play.
          runbook: docs/recover/runbook.md#surefootnorelays

      - alert: SurefootViewServerDown
        expr: up{job="surefoot-view"} == 0 or surefoot_view_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A view server does not answer, or gets no frames.
          runbook: docs/recover/runbook.md#surefootviewserverdown

      - alert: SurefootNoViewServers
        expr: max(surefoot_views_heard) == 0 and max(max_over_time(surefoot_views_heard[1d])) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No server hears a view server, so players see nobody else.
          runbook: docs/recover/runbook.md#surefootnoviewservers

      - alert: SurefootEventsUnread
        expr: max(surefoot_unread_events_oldest_seconds) > 60
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The backend has left events unacknowledged for over a minute.
          runbook: docs/recover/runbook.md#surefooteventsunread

      - alert: SurefootEventsNearlyDropped
        expr: max(surefoot_unread_events_fullest) > 2048
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: A shard holds over half of the 4,096 events that it can keep for the backend.
          runbook: docs/recover/runbook.md#surefooteventsnearlydropped
