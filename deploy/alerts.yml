# Prometheus rules for one Pawl cluster, scraped as the job "pawl".
#
# Each replica and notary reports on its shard. A node that is cut off sees too few of the others, so the rules
# take the best view of a shard. Halting is the exception: a node reports it only on proof.
groups:
  - name: pawl-shards
    rules:
      - alert: PawlOneRestartFromHalt
        expr: max by (shard) (pawl_shard_restarts_to_halt) == 1
        labels: {severity: critical}
        annotations:
          summary: One more restart halts shard {{ $labels.shard }}. Restart nothing that is serving.
          runbook: docs/runbook.md#a-rack-loses-power

      - alert: PawlShardHalted
        expr: max by (shard) (pawl_shard_state{state="halted"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} is halted, and waits for the operator.
          runbook: docs/runbook.md#a-shard-is-halted

      - alert: PawlShardUnavailable
        expr: min by (shard) (pawl_shard_state{state="unavailable"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} serves neither reads nor writes.
          runbook: docs/runbook.md#a-shard-is-unavailable

      # Only its members report on a shard, so the rule above has nothing to test once they are all off.
      - alert: PawlShardsSilent
        expr: max(pawl_shards) - (count(count by (shard) (pawl_shard_state)) or vector(0)) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No member of {{ $value }} shards reports. `pawl status` names them.
          runbook: docs/runbook.md#a-shard-is-unavailable

      - alert: PawlShardReadOnly
        expr: |
          max by (shard) (pawl_shard_state{state="read-only"}) == 1
            unless max by (shard) (pawl_shard_state{state="serving"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} refuses writes.
          runbook: docs/runbook.md#a-rack-loses-power

      - alert: PawlShardOutOfRoom
        expr: max by (shard) (pawl_shard_out_of_room)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} refuses new or larger values, since its nodes are at their memory quota.
          runbook: docs/runbook.md#alarms

      # A node that is down has an alert of its own, unless service discovery has dropped it.
      - alert: PawlShardsWeakened
        expr: count by (loss) (max by (shard, loss) (pawl_shard_weakened)) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} shards survive the loss of a {{ $labels.loss }} less well than they were placed to.'
          runbook: docs/runbook.md#shards-are-weakened

      - alert: PawlShardDegraded
        expr: min by (shard) (sum by (shard, instance) (pawl_shard_absent_members)) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} has members that are not serving. Restart nothing that is.
          runbook: docs/runbook.md#a-rack-loses-power

      - alert: PawlNodeNotAdmitted
        expr: sum by (instance) (pawl_process_state{state=~"cut_off|unadmitted|duplicate|replaced"}) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not admitted by its cell, or is cut off from that cell's voters."
          runbook: docs/runbook.md#a-node-is-cut-off-from-its-voters

      # In a clone-safe cell the shards may serve meanwhile, so no other rule need fire.
      - alert: PawlCellShortOfVoters
        expr: max by (cell) (pawl_cell_margin) < 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Cell {{ $labels.cell }} has too few voters to admit a node. `pawl status` says what to do.
          runbook: docs/runbook.md#a-shard-waits-for-readmission

      - alert: PawlReadmitNeeded
        expr: |
          max by (shard, node) (pawl_shard_unadmitted)
            unless on (shard) max by (shard) (pawl_shard_state{state="serving"}) == 1
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} takes no writes until node {{ $labels.node }} is readmitted.
          runbook: docs/runbook.md#a-shard-waits-for-readmission

      # A rolling restart of a clone-safe cluster is one restart from the bound each time.
      - alert: PawlOneRestartFromReadmit
        expr: |
          count by (shard) (pawl_shard_one_restart_from_readmit)
            >= count by (shard) (pawl_shard_state{state="serving"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: One more restart could stop the writes of shard {{ $labels.shard }} until you readmit. Restart nothing that is serving.
          runbook: docs/runbook.md#a-shard-waits-for-readmission

      # A node that sees no serving replica reports none, so the best view would hide them. The
      # wait lets replicas that have just recovered catch up with each other.
      - alert: PawlRegistersLost
        expr: max by (shard) (pawl_shard_lost_registers) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has lost the values of {{ $value }} registers.
          runbook: docs/runbook.md#lost-registers

  - name: pawl-nodes
    rules:
      - alert: PawlNodeCloned
        expr: max by (node) (pawl_alarm{alarm="cloned"})
        labels: {severity: critical}
        annotations:
          summary: Two copies of node {{ $labels.node }} are running, which can give stale reads if the cluster trusts single copies.
          runbook: docs/runbook.md#alarms

      - alert: PawlNodeAlarm
        expr: max by (node, alarm) (pawl_alarm{alarm!="cloned"})
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }}: {{ $labels.alarm }}."
          runbook: docs/runbook.md#alarms

      - alert: PawlNodeDown
        expr: up{job="pawl"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbook.md#replacing-a-machine

      # With no node to report on the shards, the rules above are silent.
      - alert: PawlClusterDown
        expr: absent(up{job="pawl"} == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No node answers.
          runbook: docs/runbook.md#a-shard-is-unavailable

      # A node with a bad link finds all its peers slow, so it takes most of them. A stall counts for up to 10 s.
      - alert: PawlNodeSlow
        expr: |
          sum by (peer) (count_over_time(pawl_peer_slow[1m]))
            / sum by (peer) (count_over_time(pawl_peer_round_trip_seconds[1m])) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Most peers of node {{ $labels.peer }} find it slow.
          runbook: docs/runbook.md#why-a-read-was-slow

      - alert: PawlRecoveryStuck
        expr: pawl_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas or notaries that are still not serving."
          runbook: docs/runbook.md#a-rack-loses-power

  - name: pawl-requests
    rules:
      # STALE is left out: it is the right answer to a late write.
      - alert: PawlRefusingRequests
        expr: sum by (reason) (rate(pawl_refusals_total{reason!="stale"}[1m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Clients keep getting errors: {{ $labels.reason }}."
          runbook: docs/runbook.md#slow-or-refused-requests

      # Clients make these refusals themselves, so the rule above cannot see them. A node's shares rise
      # and fall within seconds, so these three rules go by means.
      - alert: PawlShedding
        expr: avg_over_time(pawl_shed_ratio[1m]) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is overloaded, and has clients refuse some requests."
          runbook: docs/runbook.md#requests-are-being-shed

      - alert: PawlNodeBusy
        expr: avg_over_time(pawl_busy_ratio[1m]) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a standing queue, and sends clients to other nodes."
          runbook: docs/runbook.md#a-node-is-busy

      # The series is absent while the shard is not hot, so its mean would always be 1.
      - alert: PawlShardHot
        expr: max by (shard) (sum_over_time(pawl_shard_hot[1m]) / on (instance) group_left count_over_time(pawl_ready[1m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} has most of the reads of a busy node.
          runbook: docs/runbook.md#a-shard-is-hot

      - alert: PawlWrongPasswords
        expr: sum(increase(pawl_wrong_passwords_total[5m])) > 20
        labels: {severity: warning}
        annotations:
          summary: Clients keep trying to log in with wrong passwords.
          runbook: docs/runbook.md#wrong-passwords

      - alert: PawlCertificateExpiring
        expr: pawl_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 21 days, and stock clients will then refuse it.
          runbook: docs/runbook.md#a-certificate-is-about-to-expire

      - alert: PawlAuditLogIncomplete
        expr: increase(pawl_audit_dropped_lines_total[10m]) > 0 or pawl_audit_delay_seconds > 10
        labels: {severity: warning}
        annotations:
          summary: The audit log of {{ $labels.instance }} has dropped lines, or cannot be written.
          runbook: docs/runbook.md#the-audit-log-is-incomplete

      - alert: PawlSlowFlushes
        expr: histogram_quantile(0.99, rate(pawl_flush_duration_seconds_bucket[1m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is slow, and writes may be waiting for it.
          runbook: docs/runbook.md#slow-or-refused-requests

  # These need `pawl keep --metrics`, scraped as the job "pawl-keeper". Of several keepers, the best view counts.
  - name: pawl-keeper
    rules:
      - alert: PawlNoSpare
        expr: max(pawl_keeper_spares and pawl_keeper_cut_off == 0) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No spare answers, so the next node that dies will not be replaced.
          runbook: docs/runbook.md#the-keeper-needs-help

      - alert: PawlNodeNotReplaced
        expr: max(pawl_keeper_overdue_nodes) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The keeper cannot replace a dead node. Its log says why.
          runbook: docs/runbook.md#the-keeper-needs-help

      - alert: PawlKeeperNotWorking
        expr: max(up{job="pawl-keeper"}) == 0 or time() - max(pawl_keeper_note_timestamp_seconds) > 60 or min(pawl_keeper_cut_off) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The keeper is down, sees too few nodes or cannot save its notes.
          runbook: docs/runbook.md#the-keeper-needs-help
