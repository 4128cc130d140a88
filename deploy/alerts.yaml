# Prometheus rules. Only an old primary that is not fenced can lose a commit. They take each cluster to be a job of its own.
# A counter with a label for its cause is absent until it first rises, so its appearance counts too.
groups:
  - name: bucketbound
    rules:
      - alert: BucketboundNodeIsNotReady
        expr: bucketbound_ready == 0 unless on (job) max by (job) (bucketbound_standby_lag_seconds) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A node is cut off, fenced or slow.
          description: Read its /ready. Others have its databases by now.
      - alert: BucketboundNodeIsDown
        expr: up == 0 and on (job, instance) max_over_time(bucketbound_ready[1d])
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A node does not answer its monitor.
          description: Others have its databases by now. Start it again, or replace it.
      - alert: BucketboundNodesDisagree
        expr: max by (job) (bucketbound_live_nodes) != min by (job) (bucketbound_live_nodes)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Nodes differ on who is alive.
          description: Check the peer ports, and each node's --advertise.
      - alert: BucketboundNodeWasFenced
        expr: increase(bucketbound_fences_total[10m]) > 0 or (bucketbound_fences_total unless bucketbound_fences_total offset 10m)
        labels: {severity: warning}
        annotations:
          summary: A node was paused, cut off or slow, and others took its databases.
          description: If it recurs, look for swapping, a CPU quota or a bad network.
      - alert: BucketboundLogLags
        expr: bucketbound_log_lag_seconds > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A node's writes to the bucket are not being answered.
          description: On one node, check its network. On all, check the bucket and the credentials.
      - alert: BucketboundStandbyLags
        expr: max by (job) (bucketbound_standby_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A standby is falling behind its primary.
          description: Its status says whether ship is late, or its own nodes.
      - alert: BucketboundStandbyLacksDatabases
        expr: max by (job) (bucketbound_standby_lacking_databases) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A standby goes on without some databases, which a forced promotion would lose.
          description: Its status names them, and the log of ship says why they cannot be sent again.
      - alert: BucketboundOldPrimaryIsNotFenced
        expr: max by (job) (bucketbound_old_primary_unfenced) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: This cluster was promoted by force, and its old primary may still take writes.
          description: Keep clients away from the old one. Run promote --fence where both buckets can be reached.
      - alert: BucketboundBucketFails
        expr: rate(bucketbound_bucket_troubles_total{kind="failed"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The bucket gives errors.
          description: The node's log has the error. Nodes retry, and recover by themselves.
      - alert: BucketboundBucketThrottles
        expr: rate(bucketbound_bucket_troubles_total{kind="throttled"}[5m]) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The bucket answers 503.
          description: If it lasts, raise --batch-window, or use fewer and larger nodes.
      - alert: BucketboundManyRetries
        expr: sum by (job) (rate(bucketbound_transactions_total{outcome="retry"}[5m])) / sum by (job) (rate(bucketbound_transactions_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of transactions get 40001.
          description: The error's message says why. Add nodes, or send transactions whole.
      - alert: BucketboundUnknownOutcomes
        expr: sum by (job) (increase(bucketbound_transactions_total{outcome="unknown"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Commits were in flight during a failure, and got 40003.
          description: Make sure that clients retry with the same idempotency key.
      - alert: BucketboundTransactionsAreSlow
        expr: histogram_quantile(0.99, sum by (job, kind, le) (rate(bucketbound_transaction_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of one kind of transaction is over 250 ms.
          description: Compare processor time, pages read from the bucket, and the bucket's round trip.
      - alert: BucketboundPaymentsStayInDoubt
        expr: bucketbound_longest_doubt_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: A transaction across databases cannot be decided.
          description: The node's log names the object that it needs.
      - alert: BucketboundSnapshotsAreBehind
        expr: bucketbound_memory_bytes{use="changes"} / ignoring (use) bucketbound_memory_budget_bytes > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Changes fill a quarter of a node's memory, and writers will wait.
          description: Add memory or nodes.
      - alert: BucketboundRequestsAreOverdue
        expr: increase(bucketbound_overdue_requests_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A request waited far longer than any should.
          description: Unless the link to the bucket is very narrow, report it as a bug.
