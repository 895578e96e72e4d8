# For each alert, a case in which it must fire, and a near one in which it must not.
# Run it with: promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: SurefootShardsStalled fires
    interval: 15s
    input_series:
      - { series: 'surefoot_shards{instance="a",health="stalled"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="b",health="stalled"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="c",health="stalled"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootShardsStalled", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootShardsStalled is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_shards{instance="a",health="stalled"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="b",health="stalled"}', values: 0x60 }
      - { series: 'surefoot_shards{instance="c",health="stalled"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootShardsStalled", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootShardsUnserved fires
    interval: 15s
    input_series:
      - { series: 'surefoot_shards{instance="a",health="moving"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="b",health="moving"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="c",health="moving"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootShardsUnserved", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootShardsUnserved is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_shards{instance="a",health="moving"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="b",health="moving"}', values: 0x60 }
      - { series: 'surefoot_shards{instance="c",health="moving"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootShardsUnserved", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootShardsUnprotected fires
    interval: 15s
    input_series:
      - { series: 'surefoot_shards{instance="a",health="unprotected"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="b",health="unprotected"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="c",health="unprotected"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootShardsUnprotected", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootShardsUnprotected is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_shards{instance="a",health="unprotected"}', values: 3x60 }
      - { series: 'surefoot_shards{instance="b",health="unprotected"}', values: 0x60 }
      - { series: 'surefoot_shards{instance="c",health="unprotected"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootShardsUnprotected", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootNoServers fires
    interval: 15s
    input_series:
      - { series: 'up{job="surefoot",instance="a"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootNoServers", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootNoServers is quiet
    interval: 15s
    input_series:
      - { series: 'up{job="surefoot",instance="a"}', values: 0x60 }
      - { series: 'up{job="surefoot",instance="b"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootNoServers", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootServerDown fires
    interval: 15s
    input_series:
      - { series: 'up{job="surefoot",instance="a"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootServerDown", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootServerDown is quiet
    interval: 15s
    input_series:
      - { series: 'up{job="surefoot",instance="a"}', values: 1x30 0 0 0 1x30 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootServerDown", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootCoordinatorUnreachable fires
    interval: 15s
    input_series:
      - { series: 'surefoot_coordinator_reachable{instance="a"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootCoordinatorUnreachable", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootCoordinatorUnreachable is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_coordinator_reachable{instance="a"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootCoordinatorUnreachable", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootStoreAway fires
    interval: 15s
    input_series:
      - { series: 'surefoot_store_health{health="unavailable"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootStoreAway", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootStoreAway fires though its health keeps changing
    interval: 15s
    input_series:
      - { series: 'surefoot_store_health{instance="a",health="unavailable"}', values: 1 0 1 0 1 0 1 0 1 }
      - { series: 'surefoot_store_health{instance="a",health="unlisted"}', values: 0 1 0 1 0 1 0 1 0 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootStoreAway", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ value: 1 }]
  - name: SurefootStoreAway is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_store_health{health="ready"}', values: 1x58 0 0 }
      - { series: 'surefoot_store_health{health="unavailable"}', values: 0x58 1 1 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootStoreAway", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootStoreRefused fires
    interval: 15s
    input_series:
      - { series: 'surefoot_store_health{health="behind"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootStoreRefused", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootStoreRefused fires though its health keeps changing
    interval: 15s
    input_series:
      - { series: 'surefoot_store_health{instance="a",health="behind"}', values: 1 0 1 0 1 0 1 0 1 }
      - { series: 'surefoot_store_health{instance="a",health="empty"}', values: 0 1 0 1 0 1 0 1 0 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootStoreRefused", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ value: 1 }]
  - name: SurefootStoreRefused is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_store_health{health="ready"}', values: 1x60 }
      - { series: 'surefoot_store_health{health="behind"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootStoreRefused", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootFactsInDoubt fires
    interval: 15s
    input_series:
      - { series: surefoot_facts_in_doubt, values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootFactsInDoubt", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootFactsInDoubt is quiet
    interval: 15s
    input_series:
      - { series: surefoot_facts_in_doubt, values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootFactsInDoubt", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootWorkerUnfit fires
    interval: 15s
    input_series:
      - { series: 'surefoot_worker_condition{condition="disk_trouble"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootWorkerUnfit", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootWorkerUnfit fires though its condition keeps changing
    interval: 15s
    input_series:
      - { series: 'surefoot_worker_condition{instance="a",condition="ejected"}', values: 1 0 1 0 1 0 1 0 1 }
      - { series: 'surefoot_worker_condition{instance="a",condition="slow_disk"}', values: 0 1 0 1 0 1 0 1 0 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootWorkerUnfit", alertstate="firing"}) or vector(0)
        eval_time: 2m
        exp_samples: [{ value: 1 }]
  - name: SurefootWorkerUnfit is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_worker_condition{condition="draining"}', values: 1x60 }
      - { series: 'surefoot_worker_condition{condition="disk_trouble"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootWorkerUnfit", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootDataSetAside fires
    interval: 15s
    input_series:
      - { series: 'surefoot_disk_set_aside{worker="0"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootDataSetAside", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootDataSetAside is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_disk_set_aside{worker="0"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootDataSetAside", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootPlayersQuarantined fires
    interval: 15s
    input_series:
      - { series: 'surefoot_quarantines_total', values: 0x30 1x30 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootPlayersQuarantined", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootPlayersQuarantined is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_quarantines_total', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootPlayersQuarantined", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootNearlyFull fires
    interval: 15s
    input_series:
      - { series: 'surefoot_sessions', values: 2500x60 }
      - { series: 'surefoot_session_limit{instance="a"}', values: 1000x60 }
      - { series: 'surefoot_session_limit{instance="b"}', values: 1000x60 }
      - { series: 'surefoot_session_limit{instance="c"}', values: 1000x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootNearlyFull", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootNearlyFull is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_sessions', values: 2300x60 }
      - { series: 'surefoot_session_limit{instance="a"}', values: 1000x60 }
      - { series: 'surefoot_session_limit{instance="b"}', values: 1000x60 }
      - { series: 'surefoot_session_limit{instance="c"}', values: 1000x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootNearlyFull", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootLoginsRefused fires
    interval: 15s
    input_series:
      - { series: 'surefoot_logins_refused_total', values: 0+30x60 }
      - { series: 'surefoot_logins_total', values: 0+30x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootLoginsRefused", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootLoginsRefused is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_logins_refused_total', values: 0+30x60 }
      - { series: 'surefoot_logins_total', values: 0+3000x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootLoginsRefused", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootLoginsRejected fires
    interval: 15s
    input_series:
      - { series: 'surefoot_dropped_total{cause="login_rejected"}', values: 0+150x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootLoginsRejected", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootLoginsRejected is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_dropped_total{cause="login_rejected"}', values: 0+15x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootLoginsRejected", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootWorkerOverloaded fires
    interval: 15s
    input_series:
      - { series: 'surefoot_overload_level{worker="0"}', values: 1x60 }
      - { series: 'surefoot_worker_cpu_seconds_total{worker="0"}', values: 0+15x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootWorkerOverloaded", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootWorkerOverloaded is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_overload_level{worker="0"}', values: 0x60 }
      - { series: 'surefoot_worker_cpu_seconds_total{worker="0"}', values: 0+9x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootWorkerOverloaded", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootSlowReplies fires
    interval: 15s
    input_series:
      - { series: 'surefoot_due_inputs_total{instance="a"}', values: 0+1000x60 }
      - { series: 'surefoot_late_inputs_total{instance="a",cause="stalled"}', values: 0+12x60 }
      - { series: 'surefoot_late_inputs_total{instance="a",cause="link"}', values: 0+8x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootSlowReplies", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootSlowReplies fires though its cause keeps changing, and names the latest
    interval: 1m
    input_series:
      - { series: 'surefoot_due_inputs_total{instance="a"}', values: 0+1000x12 }
      - { series: 'surefoot_late_inputs_total{instance="a",cause="stalled"}', values: 0+90x3 270x2 360+90x2 540x2 }
      - { series: 'surefoot_late_inputs_total{instance="a",cause="link"}', values: 0x3 90+90x2 270x2 360+90x2 }
    alert_rule_test:
      - alertname: SurefootSlowReplies
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations:
              summary: A server answers over 1% of its inputs late.
              description: "The leading cause: link."
              runbook: docs/recover/runbook.md#surefootslowreplies
  - name: SurefootSlowReplies is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_due_inputs_total{instance="a"}', values: 0+1000x60 }
      - { series: 'surefoot_late_inputs_total{instance="a",cause="stalled"}', values: 0+3x60 }
      - { series: 'surefoot_late_inputs_total{instance="a",cause="link"}', values: 0+2x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootSlowReplies", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootRepeatedFailovers fires
    interval: 15s
    input_series:
      - { series: 'surefoot_failovers_total', values: 0+1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootRepeatedFailovers", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootRepeatedFailovers is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_failovers_total', values: 0x30 64x30 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootRepeatedFailovers", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootPacketsLost fires
    interval: 15s
    input_series:
      - { series: 'surefoot_socket_lost_total{instance="a",link="peers",cause="queue_full"}', values: 0+300x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootPacketsLost", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootPacketsLost is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_socket_lost_total{instance="a",link="peers",cause="queue_full"}', values: 0+15x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootPacketsLost", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootManyFillers fires
    interval: 15s
    input_series:
      - { series: 'surefoot_fillers_total', values: 0+150000x60 }
      - { series: 'surefoot_inputs_total', values: 0+150000x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootManyFillers", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootManyFillers is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_fillers_total', values: 0+150000x60 }
      - { series: 'surefoot_inputs_total', values: 0+15000000x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootManyFillers", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootRelayDown fires
    interval: 15s
    input_series:
      - { series: 'up{job="surefoot-relay",instance="r"}', values: 1x60 }
      - { series: 'surefoot_relay_ready{job="surefoot-relay",instance="r",worker="0"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootRelayDown", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootRelayDown is quiet
    interval: 15s
    input_series:
      - { series: 'up{job="surefoot-relay",instance="r"}', values: 1x60 }
      - { series: 'surefoot_relay_ready{job="surefoot-relay",instance="r",worker="0"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootRelayDown", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootZoneDown fires
    interval: 15s
    input_series:
      - { series: 'surefoot_members{instance="a",member_zone="x",state="up"}', values: 0x60 }
      - { series: 'surefoot_members{instance="b",member_zone="x",state="up"}', values: 0x60 }
      - { series: 'surefoot_members{instance="c",member_zone="x",state="up"}', values: 1x60 }
      - { series: 'surefoot_members{instance="a",member_zone="y",state="up"}', values: 2x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootZoneDown", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootZoneDown is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_members{instance="a",member_zone="x",state="up"}', values: 1x60 }
      - { series: 'surefoot_members{instance="b",member_zone="x",state="up"}', values: 1x60 }
      - { series: 'surefoot_members{instance="c",member_zone="x",state="up"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootZoneDown", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootMajorityAtRisk fires
    interval: 15s
    input_series:
      - { series: 'surefoot_members{instance="a",member_zone="x",state="up"}', values: 3x60 }
      - { series: 'surefoot_members{instance="a",member_zone="y",state="up"}', values: 3x60 }
      - { series: 'surefoot_members{instance="a",member_zone="y",state="down"}', values: 2x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootMajorityAtRisk", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootMajorityAtRisk is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_members{instance="a",member_zone="x",state="up"}', values: 4x60 }
      - { series: 'surefoot_members{instance="a",member_zone="y",state="up"}', values: 3x60 }
      - { series: 'surefoot_members{instance="a",member_zone="y",state="down"}', values: 2x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootMajorityAtRisk", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootNoRelays fires
    interval: 15s
    input_series:
      - { series: 'surefoot_relays_heard{instance="a"}', values: 2x4 0x56 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootNoRelays", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootNoRelays is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_relays_heard{instance="a"}', values: 2x4 0x56 }
      - { series: 'surefoot_relays_heard{instance="b"}', values: 2x4 1x56 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootNoRelays", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootViewServerDown fires
    interval: 15s
    input_series:
      - { series: 'up{job="surefoot-view",instance="v"}', values: 1x60 }
      - { series: 'surefoot_view_ready{job="surefoot-view",instance="v"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootViewServerDown", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootViewServerDown is quiet
    interval: 15s
    input_series:
      - { series: 'up{job="surefoot-view",instance="v"}', values: 1x60 }
      - { series: 'surefoot_view_ready{job="surefoot-view",instance="v"}', values: 1x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootViewServerDown", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootNoViewServers fires
    interval: 15s
    input_series:
      - { series: 'surefoot_views_heard{instance="a"}', values: 2x4 0x56 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootNoViewServers", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootNoViewServers is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_views_heard{instance="a"}', values: 0x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootNoViewServers", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootEventsUnread fires
    interval: 15s
    input_series:
      - { series: 'surefoot_unread_events_oldest_seconds', values: 0+15x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootEventsUnread", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootEventsUnread is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_unread_events_oldest_seconds', values: 5x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootEventsUnread", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]

  - name: SurefootEventsNearlyDropped fires
    interval: 15s
    input_series:
      - { series: 'surefoot_unread_events_fullest', values: 3000x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootEventsNearlyDropped", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 1 }]
  - name: SurefootEventsNearlyDropped is quiet
    interval: 15s
    input_series:
      - { series: 'surefoot_unread_events_fullest', values: 2000x60 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SurefootEventsNearlyDropped", alertstate="firing"}) or vector(0)
        eval_time: 15m
        exp_samples: [{ value: 0 }]
