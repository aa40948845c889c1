# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster, with a short outage of one node and some mistakes by users
    interval: 1m
    input_series:
      - {series: 'up{job="patchcensus", instance="a"}', values: 1x10 0x2 1x60}
      - {series: 'patchcensus_ledger_up{instance="b"}', values: 1x70}
      - {series: 'patchcensus_ledger_votes{instance="b"}', values: 1x70}
      - {series: 'patchcensus_ledger_full{instance="b"}', values: 0x70}
      - {series: 'patchcensus_ledger_locked{instance="b"}', values: 0x10 1 0x59}
      - {series: 'patchcensus_ledger_used_bytes{instance="b"}', values: 20x70}
      - {series: 'patchcensus_ledger_quota_bytes{instance="b"}', values: 100x70}
      - {series: 'patchcensus_workers{instance="b"}', values: 800x10 780x60}
      - {series: 'patchcensus_store_losses{flaw="archived"}', values: 9x70}
      - {series: 'patchcensus_store_losses{flaw="unreadable"}', values: 0x10 1 0x59}
      - {series: patchcensus_maps_with_wrong_indexes, values: 0x70}
      - {series: 'patchcensus_automatic_jobs_ended_total{outcome="done"}', values: 0+1x70}
      - {series: patchcensus_store_check_age_seconds, values: 600000+60x70}
      - {series: 'patchcensus_jobs_ended_total{outcome="failed"}', values: 0x70}
      - {series: 'patchcensus_jobs_ended_total{outcome="bad_input"}', values: 0+1x70}
      - {series: patchcensus_oldest_census_seconds, values: 2x70}
      - {series: patchcensus_submissions_refused_total, values: 0x10 50x60}
      - {series: 'patchcensus_job_wait_seconds_bucket{kind="census", le="1"}', values: 0+9x70}
      - {series: 'patchcensus_job_wait_seconds_bucket{kind="census", le="+Inf"}', values: 0+9x70}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 1h, exp_samples: []}

  - name: everything wrong
    interval: 1m
    input_series:
      - {series: 'up{job="patchcensus", instance="a"}', values: 0x70}
      - {series: 'patchcensus_ledger_up{instance="b"}', values: 0x70}
      - {series: 'patchcensus_ledger_votes{instance="b"}', values: 0x70}
      - {series: 'patchcensus_ledger_full{instance="b"}', values: 0x40 1x30}
      - {series: 'patchcensus_ledger_used_bytes{instance="b"}', values: 60x40 70x30}
      - {series: 'patchcensus_ledger_quota_bytes{instance="b"}', values: 100x70}
      - {series: 'patchcensus_workers{instance="b"}', values: 800x10 400x20 0x40}
      - {series: 'patchcensus_store_losses{flaw="missing"}', values: 0x10 1x60}
      - {series: patchcensus_maps_with_wrong_indexes, values: 0x10 1x60}
      - {series: 'patchcensus_automatic_jobs_ended_total{outcome="failed"}', values: 0x20 1x50}
      - {series: patchcensus_store_check_age_seconds, values: 2591000+60x70}
      - {series: 'patchcensus_jobs_ended_total{outcome="failed"}', values: 0x20 1x50}
      - {series: patchcensus_oldest_census_seconds, values: 0+60x70}
      - {series: patchcensus_submissions_refused_total, values: 0+5x70}
      - {series: 'patchcensus_job_wait_seconds_bucket{kind="census", le="15"}', values: 0+8x70}
      - {series: 'patchcensus_job_wait_seconds_bucket{kind="census", le="60"}', values: 0+9x70}
      - {series: 'patchcensus_job_wait_seconds_bucket{kind="census", le="+Inf"}', values: 0+9x70}
    promql_expr_test:
      - expr: count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="PatchcensusUnavailable"}', value: 1}
          - {labels: '{alertname="PatchcensusLedgerFull"}', value: 1}
          - {labels: '{alertname="PatchcensusLedgerFilling"}', value: 1}
          - {labels: '{alertname="PatchcensusStoreLosses"}', value: 1}
          - {labels: '{alertname="PatchcensusWrongIndex"}', value: 1}
          - {labels: '{alertname="PatchcensusIndexingFails"}', value: 1}
          - {labels: '{alertname="PatchcensusStoreUnchecked"}', value: 1}
          - {labels: '{alertname="PatchcensusControlNodeOut"}', value: 2}
          - {labels: '{alertname="PatchcensusNoWorkers"}', value: 1}
          - {labels: '{alertname="PatchcensusWorkersMissing"}', value: 1}
          - {labels: '{alertname="PatchcensusJobsFail"}', value: 1}
          - {labels: '{alertname="PatchcensusJobStuck"}', value: 1}
          - {labels: '{alertname="PatchcensusRefusing"}', value: 1}
          - {labels: '{alertname="PatchcensusSlow"}', value: 1}
