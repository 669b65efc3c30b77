# docs/runbook.md has a section for each alert.
groups:
  - name: legate
    rules:
      - alert: LegateNodeDown
        expr: up{job="legate"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or has no current catalog."
      - alert: LegateSiteDegraded
        expr: count by (site) (up{job="legate"} == 0) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Several nodes of {{ $labels.site }} are down, so shards may lack a majority."
      - alert: LegateShardRecovering
        expr: legate_cluster_shards_recovering > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its site."
      - alert: LegateNodeWithdrawn
        expr: avg_over_time(legate_cluster_withdrawn[10m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a slow disk or network, and takes no requests."
      - alert: LegateFrequentElections
        expr: increase(legate_cluster_leadership_changes_total[15m]) > 50
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Leadership keeps changing on {{ $labels.instance }}."
      - alert: LegateLinkDown
        expr: max by (site, peer) (legate_link_connected) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} cannot reach {{ $labels.peer }}."
      - alert: LegateLinkTunneled
        expr: max by (site, peer) (legate_link_tunneled) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} reaches {{ $labels.peer }} only through a third site."
      - alert: LegateReplicationLag
        expr: |
          max by (site, peer) (legate_outbox_lag_seconds) > 300
          and max by (site, peer) (legate_link_connected) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is connected, but stays behind {{ $labels.site }}."
      - alert: LegateStreamStopped
        expr: legate_stream_stopped > 0
        labels: {severity: critical}
        annotations:
          summary: "The replication of a project has stopped at {{ $labels.site }}."
      - alert: LegateStreamStalled
        expr: sum by (site, peer) (legate_stream_stalled) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A project's writes at {{ $labels.site }} do not reach {{ $labels.peer }}, although the link is up."
      - alert: LegateSitesDiffer
        expr: legate_verify_different_projects > 0
        labels: {severity: critical}
        annotations:
          summary: "A project has different refs at two sites that applied the same records."
      - alert: LegateSiteDetached
        expr: max by (site) (legate_site_detached) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} was restored, rolled back or sealed, and waits for a rejoin or a promotion."
      - alert: LegateSitesConflict
        expr: max by (site) (legate_site_conflicts) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} and another site were both promoted, and exchange nothing."
      - alert: LegateDisksUnconfirmed
        expr: max by (site) (legate_site_disks{state="unconfirmed"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has restarted, and cannot exclude a rollback of its disks."
      - alert: LegateWitnessFailing
        expr: legate_witness_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write to the witness of its site."
      - alert: LegateUnreplicatedWrites
        expr: min by (site) (max by (site, peer) (legate_outbox_lag_seconds)) > 3600
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $labels.site }} has the writes of more than the last hour."
      - alert: LegateBackupOld
        expr: min by (site) (legate_backup_age_seconds) > 2 * 24 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has had no backup for two days."
      - alert: LegateDiskLow
        expr: |
          legate_storage_disk_free_bytes < 20 * 2^30
          or predict_linear(legate_storage_disk_free_bytes[6h], 24 * 3600) < 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or fills within a day."
      - alert: LegateStorageFault
        expr: |
          increase(legate_storage_corruptions_total[1h]) > 0
          or increase(legate_storage_maintenance_failures_total[1h]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt file, or cannot repack."
      - alert: LegateInternalError
        expr: increase(legate_cluster_internal_errors_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A write failed because of a defect in Legate at {{ $labels.site }}."
      - alert: LegateServerErrors
        expr: |
          sum by (site) (rate(legate_http_requests_seconds_count{status=~"500|504"}[5m]))
          / sum by (site) (rate(legate_http_requests_seconds_count[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the requests at {{ $labels.site }} fail."
      - alert: LegateOverloaded
        expr: rate(legate_memory_refusals_total[5m]) + rate(legate_cpu_refusals_total[5m]) + rate(legate_cluster_overloaded_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because of load."
      - alert: LegateWebhooksFailing
        expr: sum by (site) (rate(legate_webhook_attempts_total{outcome!="delivered"}[10m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A webhook receiver of {{ $labels.site }} keeps failing."
      - alert: LegateConsumerFailing
        expr: increase(legate_consumer_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.consumer }} failed on an item at {{ $labels.instance }}."
      - alert: LegateWriteAfterRevocation
        expr: increase(legate_audit_flagged_writes_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A replica accepted a write before a revocation reached it."
      - alert: LegateCertificateExpiring
        expr: legate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
