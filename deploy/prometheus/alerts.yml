# Critical: analysts get no results. Warning: they still do, but something needs a look.
groups:
  - name: patchcensus
    rules:
      - alert: PatchcensusUnavailable
        expr: absent(patchcensus_ledger_up == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No control node reaches a majority of the ledger; /readyz says what each waits for.

      - alert: PatchcensusLedgerFull
        expr: max(patchcensus_ledger_full) == 1 or max(patchcensus_ledger_locked) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The ledger takes no new jobs; raise max_ledger_bytes or shorten the expiries of jobs, results and the trash together.

      # New jobs are refused from 70%.
      - alert: PatchcensusLedgerFilling
        expr: max(patchcensus_ledger_used_bytes / patchcensus_ledger_quota_bytes) > 0.55
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The ledger will soon be full; raise max_ledger_bytes or shorten the expiries of jobs, results and the trash together.

      - alert: PatchcensusStoreLosses
        expr: max(patchcensus_store_losses{flaw!="archived"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The store has lost objects; keep every copy of it, and run `patchcensus store check`.

      - alert: PatchcensusWrongIndex
        expr: max(patchcensus_maps_with_wrong_indexes) > 0
        labels: {severity: critical}
        annotations:
          summary: An answer from a stored index differed from the cells; the log names the map. Please report it.

      - alert: PatchcensusIndexingFails
        expr: sum(increase(patchcensus_automatic_jobs_ended_total{outcome="failed"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: Maps stay without indexes; `patchcensus jobs --user '(cluster)'` gives the reasons.

      - alert: PatchcensusStoreUnchecked
        expr: min(patchcensus_store_check_age_seconds) > 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: No node has checked the whole store in 30 days; see the log, or raise store_check_objects.

      - alert: PatchcensusControlNodeOut
        expr: up{job="patchcensus"} == 0 or patchcensus_ledger_votes == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or has no vote; mend it before another one fails."

      - alert: PatchcensusNoWorkers
        expr: max(patchcensus_workers) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No control node hears a worker, so all jobs wait.

      - alert: PatchcensusWorkersMissing
        expr: 0 < patchcensus_workers < 0.8 * scalar(max(max_over_time(patchcensus_workers[1d])))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears {{ $value }} workers, under 80% of the day's most."

      - alert: PatchcensusJobsFail
        expr: sum(increase(patchcensus_jobs_ended_total{outcome="failed"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Jobs fail through no fault of their users; `patchcensus jobs` gives the reasons.

      - alert: PatchcensusJobStuck
        expr: max(patchcensus_oldest_census_seconds) > 900
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A census has been pending for 15 minutes; `patchcensus jobs` says what it waits for.

      - alert: PatchcensusRefusing
        expr: sum(rate(patchcensus_submissions_refused_total[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Submissions keep being refused; /v1/cluster shows whose jobs fill the queue.

      - alert: PatchcensusSlow
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(patchcensus_job_wait_seconds_bucket{kind!="import"}[15m]))) > 15
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: One census in a hundred takes over 15 s; compare the queue, the retries and the cache.
