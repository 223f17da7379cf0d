# For `promtool test rules`: see mk/deploy.mk.
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="turntable",instance="a"}', values: 1x90}
      - {series: 'turntable_ready{job="turntable",instance="a"}', values: 1x90}
      - {series: 'turntable_epoch{job="turntable",instance="a"}', values: 1+2x90}
      - {series: 'turntable_writes_total{job="turntable",instance="a"}', values: 0+6000x90}
      - {series: 'turntable_checkpoints_total{job="turntable",instance="a"}', values: 0+5x90}
      - {series: 'turntable_evictions_total{job="turntable",instance="a"}', values: 0x80 1x10}
      - {series: 'turntable_maintenance_failures_total{job="turntable",instance="a"}', values: 0x80 1x10}
      - {series: 'turntable_publish_failures_total{job="turntable",instance="a"}', values: 0x80 1x10}
      - {series: 'turntable_http_problems_total{job="turntable",instance="a",code="unavailable"}', values: 0+10x90}
      - {series: 'turntable_write_stage_seconds_bucket{job="turntable",instance="a",stage="total",le="0.1"}', values: 0+6000x90}
      - {series: 'turntable_write_stage_seconds_bucket{job="turntable",instance="a",stage="total",le="+Inf"}', values: 0+6000x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 90m, exp_samples: []}
      - {expr: 'sum(turntable_ready)', eval_time: 90m, exp_samples: [{labels: "{}", value: 1}]} # the series do reach that far

  - name: a cluster with every trouble raises every alert
    interval: 1m
    input_series:
      - {series: 'up{job="turntable",instance="a"}', values: 1x90}
      - {series: 'up{job="turntable",instance="dead"}', values: 0x90}
      - {series: 'turntable_ready{job="turntable",instance="a"}', values: 0x90}
      - {series: 'turntable_epoch{job="turntable",instance="a"}', values: 7x90}
      - {series: 'turntable_pack_stores_degraded{job="turntable",instance="a"}', values: 1x90}
      - {series: 'turntable_writes_total{job="turntable",instance="a"}', values: 0+6000x90}
      - {series: 'turntable_checkpoints_total{job="turntable",instance="a"}', values: 3x90}
      - {series: 'turntable_evictions_total{job="turntable",instance="a"}', values: 0+1x90}
      - {series: 'turntable_maintenance_failures_total{job="turntable",instance="a"}', values: 0+1x90}
      - {series: 'turntable_publish_failures_total{job="turntable",instance="a"}', values: 0+1x90}
      - {series: 'turntable_erasure_overdue_tables{job="turntable",instance="a"}', values: 1x90}
      - {series: 'turntable_http_problems_total{job="turntable",instance="a",code="unavailable"}', values: 0+600x90}
      - {series: 'turntable_http_problems_total{job="turntable",instance="a",code="overloaded"}', values: 0+600x90}
      - {series: 'turntable_write_stage_seconds_bucket{job="turntable",instance="a",stage="total",le="2"}', values: 0+6000x90}
      - {series: 'turntable_write_stage_seconds_bucket{job="turntable",instance="a",stage="total",le="+Inf"}', values: 0+6000x90}
    promql_expr_test:
      - {expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))', eval_time: 90m, exp_samples: [{labels: "{}", value: 12}]}
      - {expr: 'count(ALERTS{alertname="TurntableNodeNotReady"})', eval_time: 90m, exp_samples: [{labels: "{}", value: 2}]}

  - name: with every node dead there is no turntable_ready, and still a page
    interval: 1m
    input_series:
      - {series: 'up{job="turntable",instance="dead"}', values: 0x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TurntableTakesNoWrites",alertstate="firing"})', eval_time: 5m, exp_samples: [{labels: "{}", value: 1}]}

  - name: a mirror that keeps up raises nothing, even if its standby is dead
    interval: 1m
    input_series:
      - {series: 'up{job="mirror",instance="a"}', values: 1x10}
      - {series: 'up{job="mirror",instance="dead"}', values: 0x10}
      - {series: 'turntable_mirror_lag_seconds{job="mirror",instance="a"}', values: 8x8 70 8}
      - {series: 'turntable_mirror_erasure_overdue{job="mirror",instance="a"}', values: 0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 10m, exp_samples: []}

  - name: one copy's mirror is stuck, and another's is dead
    interval: 1m
    input_series:
      - {series: 'up{job="mirror-west",instance="dead"}', values: 0x10}
      - {series: 'turntable_mirror_lag_seconds{job="mirror",instance="a"}', values: 0+60x10}
      - {series: 'turntable_mirror_erasure_overdue{job="mirror",instance="a"}', values: 1x10}
    promql_expr_test:
      - {expr: 'count(count by (alertname) (ALERTS{alertname=~"TurntableMirror.*",alertstate="firing"}))', eval_time: 10m, exp_samples: [{labels: "{}", value: 3}]}
