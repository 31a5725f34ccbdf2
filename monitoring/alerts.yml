# Example rules for one cluster. docs/operations.md says what to do about each failure.
groups:
  - name: bordermine
    rules:
      - alert: ProcessDown
        expr: up{job="bordermine"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} does not answer scrapes."
      - alert: ProcessNotReady
        expr: bordermine_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has not caught up; its /health/ready gives the reason."
      - alert: NoLeader
        expr: absent(bordermine_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator leads, so queries fail."
      - alert: QueriesRefused
        expr: bordermine_state_outdated == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The coordinators have lost changes, and refuse every query; run `bordermine status`."
      - alert: SiteUnreachable
        expr: bordermine_sites{health="unreachable"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} unreachable sites delay exact answers; run `bordermine status`."
      - alert: SiteSlow
        expr: bordermine_sites{health="slow"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sites reply late; run `bordermine status`."
      - alert: WritesUnavailable
        expr: max by (site) (bordermine_replication_connected) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} refuses writes until both copies are connected."
      # Lower the 3 days to suit the feeds. A site that has never been fed has the time 0.
      - alert: FeedStale
        expr: time() - max by (site) (bordermine_last_insert_timestamp_seconds) > 3 * 86400 or max by (site) (bordermine_feed_stale) == 1
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has received no basket for 3 days, or is 3 dates behind the median site."
      - alert: CorruptBatches
        expr: bordermine_log_corrupt_batches > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} has not repaired corrupt batches of {{ $labels.site }}."
      - alert: WindowSuspended
        expr: bordermine_window_suspended == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} stopped expiring batches because of a clock."
      - alert: BatchesExpiredEarly
        expr: bordermine_retained_reinsertable_baskets > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Answers omit expired baskets of {{ $labels.site }} that are inside its window; run `bordermine retained reinsert`."
      - alert: QueriesFailing
        expr: >-
          sum by (code) (rate(bordermine_query_errors_total{code=~"INTERNAL|OVERLOADED|TIMEOUT"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Queries fail with {{ $labels.code }}."
      - alert: SlowExactAnswers
        expr: >-
          rate(bordermine_query_exact_answer_seconds_sum[15m])
          / rate(bordermine_query_exact_answer_seconds_count[15m]) > 5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Exact answers take {{ $value | humanizeDuration }} on average."
      - alert: SlowAcknowledgements
        expr: >-
          histogram_quantile(0.99, rate(bordermine_ingestion_acknowledgement_seconds_bucket[30m])) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} takes over a second to acknowledge batches."
      - alert: DiskAlmostFull
        expr: disk_free_bytes{job="bordermine"} / disk_total_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.process }} is over 90% full."
      - alert: HeapAlmostFull
        expr: jvm_gc_live_data_size_bytes{job="bordermine"} / jvm_gc_max_data_size_bytes > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Live data fills over 85% of the heap of {{ $labels.process }}."
      - alert: CertificateExpiring
        expr: bordermine_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 60m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.process }} expires within 30 days."
      - alert: RevocationListOutdated
        expr: bordermine_revoked_credentials < scalar(max(bordermine_revoked_credentials))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} lacks the newest revocation list."
