# Example Prometheus rules for a Tidewater cluster whose nodes are scraped as the job "tidewater".
groups:
  - name: tidewater
    rules:
      - alert: TidewaterShardsUnserved
        expr: min(tidewater_unserved_shards) > 0 or sum(up{job="tidewater"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Some tables take no writes. Run `tidewater status`."}

      - alert: TidewaterWorkStalled
        expr: tidewater_stalled > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Work on {{ $labels.instance }} makes no progress. `tidewater status` names it and its cause."}

      - alert: TidewaterStoreUnreachable
        expr: tidewater_store_reachable == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot reach the store."}

      - alert: TidewaterWritersToldToWait
        expr: sum(rate(tidewater_appends_delayed_total[5m])) + sum(rate(tidewater_appends_refused_total[5m])) + sum(rate(tidewater_requests_refused_total[5m])) > 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "A backlog or a node's memory is full. Nothing is lost, but ingest is falling behind."}

      - alert: TidewaterNodeDown
        expr: up{job="tidewater"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down. Other nodes take its shards."}

      - alert: TidewaterConnectionsNearLimit
        expr: tidewater_connections / tidewater_connections_limit > 0.9
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is about to close idle connections. Raise its descriptor limit."}

      - alert: TidewaterPassesFailing
        expr: tidewater_pool_failing > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Some tables cannot merge, so their checkpoints wait. `tidewater status` gives the cause."}

      # Three times the default merge-age.
      - alert: TidewaterMergesBehind
        expr: max(tidewater_oldest_unmerged_seconds) > 1800
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Rows reach their base tables late. The pool may be too small."}

      - alert: TidewaterCheckpointsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidewater_checkpoint_wait_seconds_bucket[30m]))) > 5
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Checkpoints wait over 5 s at p99."}

      - alert: TidewaterAppendsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidewater_append_seconds_bucket[5m]))) > 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Appends take over 1 s at p99. Look at the store's throttles and at CPU."}

      - alert: TidewaterShardsChangingHands
        expr: sum(increase(tidewater_claims_lost_total[30m])) > 20 or sum(increase(tidewater_sheds_total[30m])) > 4
        labels: {severity: ticket}
        annotations: {summary: "Live nodes keep losing shards, or handing them over under load. Look for long pauses, short CPU or a bad network."}

  # These need the metrics of `tidewater backup --follow --metrics HOST:PORT`. Leave the group out if you run none.
  - name: tidewater-backup
    rules:
      - alert: TidewaterBackupBehind
        expr: min(tidewater_backup_lag_seconds) > 60 or absent(tidewater_backup_lag_seconds)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Losing the region would lose over a minute of rows. See the log of `tidewater backup --follow`."}

      - alert: TidewaterBackupRunsFailing
        expr: tidewater_backup_failing_runs > 2
        labels: {severity: ticket}
        annotations: {summary: "The backup keeps up, but deletes nothing and gains no run to go back to. Its log gives the cause."}
