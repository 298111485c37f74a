# Example Prometheus alert rules. They assume one scrape job per Keyflow cluster.
# Only the leader reports keyflow_cluster_* values; followers report NaN, which max() ignores.
groups:
  - name: keyflow
    rules:
      - alert: KeyflowNoLeader
        expr: max by (job) (keyflow_coordinator_leader) == 0 or absent(keyflow_coordinator_leader)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No coordinator is the leader, so queries are refused.
      - alert: KeyflowCoordinatorMissing
        expr: count by (job) (keyflow_coordinator_leader) < sum by (job) (keyflow_cluster_coordinators >= 0)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A coordinator does not run. With three, a failure or restart of another stops the cluster.
      - alert: KeyflowCoordinatorNotReady
        expr: max by (job, state) (keyflow_cluster_coordinators{state=~"UNREACHABLE|NOT_READY"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A coordinator is {{ $labels.state }}. With three, do not restart another one."
      - alert: KeyflowKeyGroupsUnprotected
        expr: >
          max by (job) (keyflow_cluster_unprotected_key_groups) > 0
          unless max by (job) (keyflow_cluster_state{state="SUSPENDED"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Some key groups have no backup, so the loss of their worker needs the checkpoint store.
      - alert: KeyflowKeyGroupsUnderprotected
        expr: >
          max by (job) (keyflow_cluster_underprotected_key_groups)
          > max by (job) (keyflow_cluster_unprotected_key_groups)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some key groups have fewer backups than checkpoint.backup-count. Add machines or memory.
      - alert: KeyflowDiskFilling
        expr: max by (job, instance) (keyflow_worker_disk_usage_ratio) >= 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Cold keys need {{ $value | humanizePercentage }} of a worker's disk. Free or enlarge it, or add a worker."
      - alert: KeyflowDiskFull
        expr: max by (job, instance) (keyflow_worker_disk_usage_ratio) >= 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A worker's disk takes no more cold keys, so input pauses once its memory is full.
      - alert: KeyflowSegmentsNotCached
        expr: max by (job, instance) (min_over_time(keyflow_worker_segment_missing_bytes[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A worker's disk has lacked cold keys for 15 minutes, so their reads need the checkpoint store.
      - alert: KeyflowZoneLost
        expr: max by (job) (keyflow_cluster_zones >= 0) < max_over_time(max by (job) (keyflow_cluster_zones >= 0)[1d:])
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A zone that had workers during the last day has none.
      - alert: KeyflowWorkerEvicted
        expr: sum by (job) (increase(keyflow_events_total{type="worker_evicted"}[10m])) > 0
        labels: {severity: info}
        annotations:
          summary: A worker was evicted. The leader's log names it and the cause.
      - alert: KeyflowWorkerQuarantined
        expr: max by (job) (keyflow_cluster_workers{state="QUARANTINED"}) > 0
        for: 45s
        labels: {severity: warning}
        annotations:
          summary: A worker gets no key groups, because it was unhealthy or lost repeatedly.
      - alert: KeyflowFrequentElections
        expr: sum by (job) (increase(keyflow_events_total{type="leader_elected"}[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: The leader has changed more than four times within 15 minutes.
      - alert: KeyflowHeartbeatDatagramsBlocked
        expr: max by (job) (keyflow_worker_heartbeat_fallback) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Heartbeats use TCP, so lost packets can interrupt leases. Permit UDP to the coordinators' node.port + 2.
      - alert: KeyflowNotServing
        expr: max by (job, state) (keyflow_cluster_state{state!~"RUNNING|SUSPENDED"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The job is {{ $labels.state }}. keyflow status shows the cause."
      - alert: KeyflowWaiting
        expr: max by (job, code) (keyflow_cluster_wait_reasons{code!~"CERTIFICATE_EXPIRING|CREDENTIALS_INVALID"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster reports {{ $labels.code }}. See docs/monitoring.md."
      - alert: KeyflowCertificateExpiring
        expr: min by (job, certificate) (keyflow_certificate_remaining_seconds < clamp_max(keyflow_certificate_lifetime_seconds / 4, 30 * 86400))
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.certificate }} certificate expires in {{ $value | humanizeDuration }}. keyflow status names the nodes."
      - alert: KeyflowCertificateAboutToExpire
        expr: min by (job, certificate) (keyflow_certificate_remaining_seconds < clamp_max(keyflow_certificate_lifetime_seconds / 10, 3 * 86400))
        labels: {severity: critical}
        annotations:
          summary: "A {{ $labels.certificate }} certificate expires in {{ $value | humanizeDuration }}. New connections then fail."
      - alert: KeyflowCredentialsInvalid
        expr: max by (job) (keyflow_credentials_invalid) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node has refused its changed TLS or token files, and a restart would lose its valid ones. keyflow status has the cause.
      - alert: KeyflowCheckpointOverdue
        expr: >
          max by (job) (keyflow_cluster_checkpoint_age_seconds) > 120
          unless max by (job) (keyflow_cluster_state{state="SUSPENDED"}) == 1
        labels: {severity: warning}
        annotations:
          summary: No checkpoint has completed for two minutes. Output is delayed and a recovery would be slow.
      - alert: KeyflowLagging
        expr: max by (job) (keyflow_cluster_lag_seconds) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The job is more than 10 s behind its input. keyflow history shows the cause.
      - alert: KeyflowBottleneck
        expr: max by (job, operator) (keyflow_operator_bottleneck) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.operator }} is saturated. keyflow status names the cause and the action."
      - alert: KeyflowLittleSpareCapacity
        expr: max by (job, operator) (keyflow_operator_busy_ratio{operator!~"sink:.*"}) > 0.7
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.operator }} is {{ $value | humanizePercentage }} busy, so a recovery would catch up slowly. Add workers."
      - alert: KeyflowWorkerMissing
        expr: max by (job, kind) (keyflow_cluster_incidents{kind=~"WORKER_LOST|WORKER_REMOVED"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A lost or removed worker has neither returned nor been replaced.
      - alert: KeyflowFrequentRecoveries
        expr: delta(max by (job) (keyflow_cluster_attempt >= 0)[15m:]) > 5
        labels: {severity: warning}
        annotations:
          summary: More than five attempts have started within 15 minutes.
      - alert: KeyflowRejectingRecords
        expr: delta(max by (job) (keyflow_cluster_rejected_records >= 0)[10m:]) > 0
        labels: {severity: warning}
        annotations:
          summary: The job is rejecting input records. GET /v1/rejected shows the latest.
