# For `promtool test rules`. Each case lists all that fires, so it also shows what stays silent.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 10s

tests:
  - name: a rack event leaves shard 7 with just its witnesses, until a third replica is back
    interval: 10s
    input_series:
      - {series: 'pawl_shard_restarts_to_halt{instance="a",shard="7"}', values: 4 1 2 4}
      - {series: 'pawl_shard_restarts_to_halt{instance="b",shard="7"}', values: 4 1 1 4}
      - {series: 'pawl_shard_restarts_to_halt{instance="b",shard="8"}', values: 4 2 2 4}
    alert_rule_test:
      - {alertname: PawlOneRestartFromHalt, eval_time: 0s}
      - alertname: PawlOneRestartFromHalt
        eval_time: 10s
        exp_alerts:
          - exp_labels: {severity: critical, shard: "7"}
            exp_annotations:
              summary: One more restart halts shard 7. Restart nothing that is serving.
              runbook: docs/runbook.md#a-rack-loses-power
      - {alertname: PawlOneRestartFromHalt, eval_time: 20s}

  - name: weakened shards fire once for each kind of loss, however many nodes report them
    interval: 1m
    input_series:
      - {series: 'pawl_shard_weakened{instance="a",shard="7",loss="rack"}', values: 1x6}
      - {series: 'pawl_shard_weakened{instance="b",shard="7",loss="rack"}', values: 1x6}
      - {series: 'pawl_shard_weakened{instance="b",shard="8",loss="rack"}', values: 1x6}
    alert_rule_test:
      - {alertname: PawlShardsWeakened, eval_time: 4m}
      - alertname: PawlShardsWeakened
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, loss: rack}
            exp_annotations:
              summary: 2 shards survive the loss of a rack less well than they were placed to.
              runbook: docs/runbook.md#shards-are-weakened

  - name: lost registers fire if they stay lost, though one node cannot see them
    interval: 10s
    input_series:
      - {series: &up 'up{job="pawl",instance="a"}', values: 1x4}
      - {series: 'pawl_shard_lost_registers{instance="a",shard="7"}', values: 0 3 3 3 0}
      - {series: 'pawl_shard_lost_registers{instance="b",shard="7"}', values: 0x4}
      - {series: 'pawl_shard_lost_registers{instance="a",shard="8"}', values: 0 0 9 0 0}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 20s}
      - {expr: *firing, eval_time: 40s}
    alert_rule_test:
      - alertname: PawlRegistersLost
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical, shard: "7"}
            exp_annotations:
              summary: Shard 7 has lost the values of 3 registers.
              runbook: docs/runbook.md#lost-registers

  - name: a full shard and one that has lost a rack fire, but not one that only a cut-off node misses members of
    interval: 10s
    input_series:
      - {series: *up, values: 1x7}
      - {series: 'pawl_shard_out_of_room{instance="a",shard="6"}', values: 1x7}
      - {series: 'pawl_shard_absent_members{instance="a",shard="7",role="replica"}', values: 2x7}
      - {series: 'pawl_shard_absent_members{instance="a",shard="7",role="notary"}', values: 0x7}
      - {series: 'pawl_shard_absent_members{instance="a",shard="8",role="replica"}', values: 0x7}
      - {series: 'pawl_shard_absent_members{instance="b",shard="8",role="replica"}', values: 4x7}
    promql_expr_test:
      - expr: count by (alertname, severity, shard) (ALERTS{alertstate="firing"})
        eval_time: 70s
        exp_samples:
          - {labels: '{alertname="PawlShardOutOfRoom",severity="critical",shard="6"}', value: 1}
          - {labels: '{alertname="PawlShardDegraded",severity="warning",shard="7"}', value: 1}

  - name: nodes that are cut off raise nothing about a shard that others see serving
    interval: 10s
    input_series:
      - {series: *up, values: 1x6}
      - {series: 'pawl_shard_restarts_to_halt{instance="a",shard="7"}', values: 3x6}
      - {series: 'pawl_shard_restarts_to_halt{instance="b",shard="7"}', values: 1x6}
      - {series: 'pawl_shard_state{instance="a",shard="7",state="serving"}', values: 1x6}
      - {series: 'pawl_shard_state{instance="a",shard="7",state="unavailable"}', values: 0x6}
      - {series: 'pawl_shard_state{instance="b",shard="7",state="read-only"}', values: 1x6}
      - {series: 'pawl_shard_state{instance="c",shard="7",state="unavailable"}', values: 1x6}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}

  - name: one node's proof of a halt fires at once, and other outages only if they last
    interval: 10s
    input_series:
      - {series: *up, values: 1x3}
      - {series: 'pawl_shard_state{instance="a",shard="1",state="halted"}', values: 1x3}
      - {series: 'pawl_shard_state{instance="b",shard="1",state="halted"}', values: 0x3}
      - {series: 'pawl_shard_state{instance="a",shard="2",state="unavailable"}', values: 1x3}
      - {series: 'pawl_shard_state{instance="a",shard="3",state="read-only"}', values: 1x3}
      - {series: 'pawl_shard_state{instance="a",shard="4",state="read-only"}', values: 1 1 0 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 0s
        exp_samples: [{labels: '{alertname="PawlShardHalted"}', value: 1}]
      - expr: *firing
        eval_time: 20s
        exp_samples:
          - {labels: '{alertname="PawlShardHalted"}', value: 1}
          - {labels: '{alertname="PawlShardUnavailable"}', value: 1}
          - {labels: '{alertname="PawlShardReadOnly"}', value: 1}

  - name: a shard whose members have all gone is missed
    interval: 10s
    input_series:
      - {series: *up, values: 1x6}
      - {series: 'pawl_shards{instance="a"}', values: 2x6}
      - {series: 'pawl_shard_state{instance="a",shard="0",state="serving"}', values: 1x6}
      - {series: 'pawl_shard_state{instance="b",shard="1",state="serving"}', values: 1 1 1 1 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 30s}
      - expr: *firing
        eval_time: 1m
        exp_samples: [{labels: '{alertname="PawlShardsSilent"}', value: 1}]

  - name: an alarm fires once, however many nodes raise it
    interval: 10s
    input_series:
      - {series: 'pawl_alarm{instance="a",alarm="cloned",node="3"}', values: "1"}
      - {series: 'pawl_alarm{instance="b",alarm="cloned",node="3"}', values: "1"}
      - {series: 'pawl_alarm{instance="a",alarm="flapping",node="4"}', values: "1"}
      - {series: 'pawl_alarm{instance="b",alarm="flapping",node="4"}', values: "1"}
    promql_expr_test:
      - expr: *firing
        eval_time: 0s
        exp_samples:
          - {labels: '{alertname="PawlNodeCloned"}', value: 1}
          - {labels: '{alertname="PawlNodeAlarm"}', value: 1}

  - name: a restart is quiet, but not a node that stays down or never recovers
    interval: 1m
    input_series:
      - {series: *up, values: 0 1 1}
      - {series: 'pawl_ready{instance="a"}', values: _ 0 1}
      - {series: 'up{job="pawl",instance="b"}', values: 0 0 0}
      - {series: 'up{job="pawl",instance="c"}', values: 1 1 1}
      - {series: 'pawl_ready{instance="c"}', values: 0 0 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 50s}
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PawlNodeDown"}', value: 1}
          - {labels: '{alertname="PawlRecoveryStuck"}', value: 1}

  - name: the silence of every node is an alert of its own
    interval: 10s
    input_series:
      - {series: *up, values: 1 0 0 0}
    promql_expr_test:
      - expr: *firing
        eval_time: 30s
        exp_samples: [{labels: '{alertname="PawlClusterDown"}', value: 1}]

  - name: lasting refusals and slow flushes fire, but late writes and quick flushes do not
    interval: 10s
    input_series:
      - {series: *up, values: 1x40}
      - {series: 'pawl_refusals_total{instance="a",reason="no-quorum"}', values: 0+50x40}
      - {series: 'pawl_refusals_total{instance="a",reason="stale"}', values: 0+50x40}
      - {series: 'pawl_flush_duration_seconds_bucket{instance="a",le="0.25"}', values: 0+90x40}
      - {series: 'pawl_flush_duration_seconds_bucket{instance="a",le="1.0"}', values: 0+100x40}
      - {series: 'pawl_flush_duration_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x40}
      - {series: 'pawl_flush_duration_seconds_bucket{instance="b",le="0.25"}', values: 0+100x40}
      - {series: 'pawl_flush_duration_seconds_bucket{instance="b",le="+Inf"}', values: 0+100x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PawlRefusingRequests"}', value: 1}
          - {labels: '{alertname="PawlSlowFlushes"}', value: 1}

  - name: a burst of wrong passwords fires, though spread over nodes, and a few slips do not
    interval: 1m
    input_series:
      - {series: *up, values: 1x12}
      - {series: 'pawl_wrong_passwords_total{instance="a"}', values: 0 1 2 3 3 3 18x6}
      - {series: 'pawl_wrong_passwords_total{instance="b"}', values: 0 0 0 0 0 0 15x6}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m}
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="PawlWrongPasswords"}', value: 1}]
      - {expr: *firing, eval_time: 12m}

  - name: a certificate fires from 21 days before it expires, and after that, until it is renewed
    interval: 1m
    input_series:
      - {series: *up, values: 1x9}
      # 21 days and 2 minutes, then a date that has passed, and then 90 days.
      - {series: 'pawl_certificate_expiry_timestamp_seconds{instance="a"}', values: 1814520x3 60x2 7776000x2}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m}
      - expr: *firing
        eval_time: 3m
        exp_samples: &expiring [{labels: '{alertname="PawlCertificateExpiring"}', value: 1}]
      - {expr: *firing, eval_time: 6m, exp_samples: *expiring}
      - {expr: *firing, eval_time: 8m}

  - name: the audit log fires for one dropped line, and for a file that hangs but not for one that is slow
    interval: 1m
    input_series:
      - {series: *up, values: 1x20}
      - {series: 'pawl_audit_dropped_lines_total{instance="a"}', values: 0 0 0 0 0 1x15}
      - {series: 'pawl_audit_delay_seconds{instance="a"}', values: 0 2 60 0x17}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}
      - expr: *firing
        eval_time: 2m
        exp_samples: &audit [{labels: '{alertname="PawlAuditLogIncomplete"}', value: 1}]
      - {expr: *firing, eval_time: 4m}
      - {expr: *firing, eval_time: 6m, exp_samples: *audit}
      - {expr: *firing, eval_time: 20m}

  - name: shedding fires if it lasts, even with pauses, and one burst does not
    interval: 10s
    input_series:
      - {series: *up, values: 1x14}
      - {series: 'pawl_shed_ratio{instance="a"}', values: 0 0.5 0 0.3 0 0.4 0 0.5 0 0.3 0 0.4 0 0.5 0}
      - {series: 'pawl_shed_ratio{instance="b"}', values: 0 0.9 0x12}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m}
      - expr: *firing
        eval_time: 130s
        exp_samples: [{labels: '{alertname="PawlShedding"}', value: 1}]

  - name: a node that stays busy fires, and so does its hot shard, but not one that is hot now and then
    interval: 20s
    input_series:
      - {series: *up, values: 1x18}
      - {series: 'pawl_ready{instance="a"}', values: 1x18}
      - {series: 'pawl_ready{instance="b"}', values: 1x18}
      - {series: 'pawl_busy_ratio{instance="a"}', values: 0.8x18}
      - {series: 'pawl_busy_ratio{instance="b"}', values: 0.1x18}
      - {series: 'pawl_shard_hot{instance="a",shard="7"}', values: 1x18}
      - {series: 'pawl_shard_hot{instance="b",shard="7"}', values: 1x18}
      - {series: 'pawl_shard_hot{instance="b",shard="8"}', values: 1 _ _ 1 _ _ 1 _ _ 1 _ _ 1 _ _ 1 _ _ 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m}
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PawlNodeBusy"}', value: 1}
          - {labels: '{alertname="PawlShardHot"}', value: 1}

  - name: a node is cut off from its voters, and reaches them again
    interval: 30s
    input_series:
      - {series: *up, values: 1x3}
      - {series: 'pawl_process_state{instance="a",state="admitted"}', values: 1 0 0 1}
      - {series: 'pawl_process_state{instance="a",state="cut_off"}', values: 0 1 1 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 30s}
      - expr: *firing
        eval_time: 60s
        exp_samples: [{labels: '{alertname="PawlNodeNotAdmitted"}', value: 1}]
      - {expr: *firing, eval_time: 90s}

  - name: one node and then every node of a cell sees too few voters
    interval: 30s
    input_series:
      - {series: *up, values: 1x4}
      - {series: 'pawl_cell_margin{instance="a",cell="1"}', values: -1 -1 -1 -1 5}
      - {series: 'pawl_cell_margin{instance="b",cell="1"}', values: 0 0 -1 -1 5}
    promql_expr_test:
      - {expr: *firing, eval_time: 30s}
      - expr: *firing
        eval_time: 90s
        exp_samples: [{labels: '{alertname="PawlCellShortOfVoters"}', value: 1}]
      - {expr: *firing, eval_time: 120s}

  - name: a clone-safe shard is one restart from the bound for long, and then past it
    interval: 30s
    input_series:
      - {series: *up, values: 1x6}
      - {series: 'pawl_shard_state{instance="a",shard="7",state="serving"}', values: 1 1 1 1 0 0 1}
      - {series: 'pawl_shard_state{instance="b",shard="7",state="serving"}', values: 1 1 1 1 0 0 1}
      - {series: 'pawl_shard_one_restart_from_readmit{instance="a",shard="7"}', values: 1 1 1 1 stale}
      - {series: 'pawl_shard_one_restart_from_readmit{instance="b",shard="7"}', values: _ 1 1 1 stale}
      - {series: 'pawl_shard_unadmitted{instance="a",shard="7",node="2"}', values: _ _ _ _ 1 1 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 80s}
      - expr: *firing
        eval_time: 90s
        exp_samples: [{labels: '{alertname="PawlOneRestartFromReadmit"}', value: 1}]
      - expr: *firing
        eval_time: 150s
        exp_samples: [{labels: '{alertname="PawlReadmitNeeded"}', value: 1}]
      - {expr: *firing, eval_time: 180s}

  - name: node 3 stalls again and again, node 2 only briefly, and only one peer finds node 1 slow
    interval: 10s
    input_series:
      - {series: *up, values: 1x30}
      - {series: 'pawl_peer_round_trip_seconds{instance="a",peer="1"}', values: 0.09x30}
      - {series: 'pawl_peer_round_trip_seconds{instance="b",peer="1"}', values: 0.001x30}
      - {series: 'pawl_peer_round_trip_seconds{instance="a",peer="2"}', values: 0.09x30}
      - {series: 'pawl_peer_round_trip_seconds{instance="a",peer="3"}', values: 0.09x30}
      - {series: 'pawl_peer_round_trip_seconds{instance="b",peer="3"}', values: 0.09x30}
      - {series: 'pawl_peer_slow{instance="a",peer="1"}', values: 1x30}
      - {series: 'pawl_peer_slow{instance="a",peer="2"}', values: _x3 1 1 stale}
      - {series: 'pawl_peer_slow{instance="a",peer="3"}', values: 1x18 stale}
      - {series: 'pawl_peer_slow{instance="b",peer="3"}', values: 1 1 1 stale 1x14 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 50s}
      - {expr: *firing, eval_time: 240s}
    alert_rule_test:
      - alertname: PawlNodeSlow
        eval_time: 110s
        exp_alerts:
          - exp_labels: {severity: warning, peer: "3"}
            exp_annotations:
              summary: Most peers of node 3 find it slow.
              runbook: docs/runbook.md#why-a-read-was-slow

  - name: the keeper uses its last spare, and a new one is added after ten minutes
    interval: 1m
    input_series:
      - {series: *up, values: 1x12}
      - {series: 'pawl_keeper_spares{instance="k"}', values: 1 0x9 1 1}
      - {series: 'pawl_keeper_cut_off{instance="k"}', values: 0x12}
      - {series: 'pawl_keeper_overdue_nodes{instance="k"}', values: 1 0x5 1x3 0 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m}
      - expr: *firing
        eval_time: 7m
        exp_samples: [{labels: '{alertname="PawlNoSpare"}', value: 1}]
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="PawlNoSpare"}', value: 1}, {labels: '{alertname="PawlNodeNotReplaced"}', value: 1}]
      - {expr: *firing, eval_time: 11m}

  - name: a keeper that is cut off cannot count the spares, and then it stops
    interval: 1m
    input_series:
      - {series: *up, values: 1x12}
      - {series: 'up{job="pawl-keeper",instance="k"}', values: 1x9 0x2}
      - {series: 'pawl_keeper_spares{instance="k"}', values: 0x7 1 1 stale}
      - {series: 'pawl_keeper_cut_off{instance="k"}', values: 1x7 0 0 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples: [{labels: '{alertname="PawlKeeperNotWorking"}', value: 1}]
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 12m
        exp_samples: [{labels: '{alertname="PawlKeeperNotWorking"}', value: 1}]
