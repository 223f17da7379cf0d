# These take each cluster's nodes to be one job, whose name starts with "turntable".
groups:
  - name: turntable
    rules:
      - alert: TurntableTakesNoWrites
        expr: sum by (job) (turntable_ready or up{job=~"turntable.*"} * 0) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node takes writes.
          description: Ask any node's /readyz why. Most often the catalog has lost its majority. If it answers 200, the bundled store is full.

      - alert: TurntableWritesRefused
        expr: |
          sum by (job) (rate(turntable_http_problems_total{code=~"unavailable|outcome_unknown"}[2m]))
            > 0.05 * sum by (job) (rate(turntable_writes_total[2m]))
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Nodes answer 503 or 504 for more than one write in twenty.
          description: If the nodes are ready, the store is failing or full. Their answers and logs say how.

      - alert: TurntableNodeNotReady
        expr: turntable_ready == 0 or up{job=~"turntable.*"} == 0
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} takes no writes."
          description: It is down, or cannot reach the catalog or every member. It rejoins by itself once it can.

      - alert: TurntableWritesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(turntable_write_stage_seconds_bucket{stage="total"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The p99 of a write is above half a second.
          description: Compare the stages. A slow upload is the store, a slow swap is the catalog, and a slow commit alone is a busy holder.

      - alert: TurntableOverloaded
        expr: sum by (job) (rate(turntable_http_problems_total{code="overloaded"}[5m])) > 1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: Nodes keep answering 429.
          description: Add nodes if they are short of CPU. Otherwise writes are piling up behind the store or the catalog.

      - alert: TurntableEvictingRepeatedly
        expr: sum by (job) (increase(turntable_evictions_total[15m])) > 3
        labels: {severity: warn}
        annotations:
          summary: Members keep being evicted.
          description: The status page says who and why. Look for a flapping link, or a node starved of CPU.

      - alert: TurntableMaintenanceFailing
        expr: sum by (job) (rate(turntable_maintenance_failures_total[5m])) > 0
        for: 20m
        labels: {severity: warn}
        annotations:
          summary: Checkpoints, compaction, expiry or garbage collection keep failing.
          description: The nodes' logs name the table. Unless they say what to do, run `turntable verify` on it.

      - alert: TurntableErasureOverdue
        expr: max by (job) (max_over_time(turntable_erasure_overdue_tables[5m])) > 0
        labels: {severity: warn}
        annotations:
          summary: Removed values or a dropped table have outlived --erase-within.
          description: The nodes' logs name the tables, and say why their maintenance fails.

      - alert: TurntablePublishingFails
        expr: sum by (job) (increase(turntable_publish_failures_total[5m])) > 0
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: A table's publishing keeps failing, so engines that read the bucket get old rows.
          description: The nodes' logs have the table's id, and its description says why.

      - alert: TurntableNoCheckpoints
        expr: sum by (job) (increase(turntable_checkpoints_total[30m])) == 0 and sum by (job) (increase(turntable_writes_total[30m] offset 30m)) > 0 and sum by (job) (increase(turntable_writes_total[30m])) > 0
        labels: {severity: page}
        annotations:
          summary: Writes land, but nothing has moved from the catalog to the store for half an hour.
          description: The catalog grows until it refuses writes. The nodes' logs say why maintenance fails.

      - alert: TurntableEpochStuck
        expr: max by (job) (changes(turntable_epoch[10m])) == 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The cluster's epoch is not advancing.
          description: Garbage collection waits for epochs, so nothing is being deleted from the store.

      - alert: TurntablePackStoreAway
        expr: max by (job) (turntable_pack_stores_degraded) > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: A pack store is away, and writes will stop if a second one goes.
          description: Run `turntable pack-stores` to see which. Bring it back, or replace it and destroy its data, since erasure cannot reach it.

  # These take the mirrors of each copy to be one job, whose name starts with "mirror".
  - name: turntable-mirror
    rules:
      - alert: TurntableMirrorBehind
        expr: min by (job) (turntable_mirror_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The copy in the second region lacks writes that are over a minute old.
          description: If the first region were lost now, clients would have to send those again. The mirror's log says which store or table is in trouble.

      - alert: TurntableMirrorDown
        expr: max by (job) (up{job=~"mirror.*"}) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No mirror runs, so the copy in the second region gets neither new writes nor erasure.
          description: Start one. Its log says why it has stopped. If its store has been promoted, stop the first region's nodes.

      - alert: TurntableMirrorErasureOverdue
        expr: min by (job) (turntable_mirror_erasure_overdue) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The copy in the second region may keep erased values beyond the deadline.
          description: The mirror's log says why it can't copy a table, or can't delete from its store.
