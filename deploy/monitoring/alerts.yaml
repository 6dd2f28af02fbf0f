# Prometheus alert rules for Flotilla nodes, whatever the name of their scrape job.
# docs/operations.md says what to do about each alert.
groups:
  - name: flotilla
    rules:
      - alert: FlotillaNoReadyNode
        expr: |
          absent(flotilla_ready == 1
            unless on (job, instance) flotilla_warning{cause="requests_stalled"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node is ready. The nodes are down, or the store is unreachable.
      - alert: FlotillaNodeNotReady
        expr: |
          flotilla_ready == 0
            or (up == 0 and on (job, instance) present_over_time(flotilla_ready[1d]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: FlotillaRequestsStalled
        expr: flotilla_warning{cause="requests_stalled"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Requests from {{ $labels.instance }} to the store or its peers make no progress."
      - alert: FlotillaStoreThrottling
        expr: avg_over_time(flotilla_warning{cause="store_throttling"}[5m]) > 0.5
        labels: { severity: warning }
        annotations:
          summary: "The store throttles {{ $labels.instance }}, so its commits and reads take longer."
      - alert: FlotillaLogBucketDown
        expr: flotilla_warning{cause="log_bucket_down"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A log bucket does not work for {{ $labels.instance }}. A second failure would stop commits."
      - alert: FlotillaSlowNode
        expr: flotilla_warning{cause="slow_node"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is slower than its peers, and has given up load."
      - alert: FlotillaCheckpointsBehind
        expr: flotilla_warning{cause="checkpoints_behind"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Checkpoints of {{ $labels.instance }} are behind, so a takeover would take longer."
      - alert: FlotillaArchiveBehind
        expr: flotilla_warning{cause="archive_behind"} == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The archive lacks changes of {{ $labels.instance }}, which the loss of the main bucket would lose."
      - alert: FlotillaDeletionsBehind
        expr: flotilla_warning{cause="deletions_behind"} == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Deletions of {{ $labels.instance }} are behind, so garbage grows in the store."
      - alert: FlotillaShardCannotLoad
        expr: increase(flotilla_claim_errors_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot load a shard, so its databases are unavailable."
      - alert: FlotillaRequestsFail
        expr: |
          sum(rate(flotilla_request_errors_total{status=~"5.."}[5m]))
            > 0.01 * sum(rate(flotilla_request_duration_seconds_count[5m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: More than 1% of the requests fail with a 5xx status.
      - alert: FlotillaCommitsSlow
        # The threshold suits a store whose p99 is 10 ms. Use twice the p99 of yours.
        expr: histogram_quantile(0.99, rate(flotilla_commit_durability_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Commits on {{ $labels.instance }} wait {{ $value | humanizeDuration }} at p99."
      - alert: FlotillaStoreErrors
        expr: |
          rate(flotilla_store_errors_total[5m])
            > 0.01 * sum without (operation) (rate(flotilla_store_requests_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of the store requests of {{ $labels.instance }} fail."
      - alert: FlotillaSnapshotsFail
        expr: increase(flotilla_snapshot_errors_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Snapshots of {{ $labels.instance }} keep finding damaged manifests."
      - alert: FlotillaWritesThrottled
        expr: increase(flotilla_write_throttles_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Writers on {{ $labels.instance }} wait for snapshots to catch up."
      - alert: FlotillaNodeFenced
        expr: increase(flotilla_fenced_total[30m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Other nodes took over from {{ $labels.instance }} while it was running."
      - alert: FlotillaCacheDiskErrors
        expr: increase(flotilla_cache_disk_errors_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The cache disk of {{ $labels.instance }} is full or failing."
      - alert: FlotillaDescriptorsLow
        expr: process_open_fds > 0.7 * process_max_fds and on (job, instance) flotilla_ready
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} will soon stop accepting connections."
