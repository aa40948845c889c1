{{- $own := .Values.autoscaling }}
{{- if $own.enabled }}
{{- $ours := printf "{%s}" ($own.selector | default (printf "namespace=%q" .Release.Namespace)) }}
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ .Release.Name }}-worker
spec:
  scaleTargetRef: {kind: StatefulSet, name: {{ .Release.Name }}-worker}
  minReplicaCount: {{ $own.minWorkers }}
  maxReplicaCount: {{ $own.maxWorkers }}
  pollingInterval: 10
  cooldownPeriod: {{ $own.idleSeconds }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown: {stabilizationWindowSeconds: {{ $own.idleSeconds }}}
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ required "Set autoscaling.prometheus to Prometheus's URL." $own.prometheus | quote }}
        threshold: "1"
        ignoreNullValues: "false" # If Prometheus sees no control node, the workers stay.
        # The workers wanted: for the busy cores, one for each pending job, and one while queries come.
        query: >-
          sum(rate(patchcensus_core_seconds_total{{ $ours }}[3m])) / {{ $own.busyCoresPerWorker }}
          + max(patchcensus_jobs_queued{{ $ours }} + patchcensus_jobs_running{{ $ours }})
          + (sum(rate(patchcensus_queries_total{{ $ours }}[3m])) + sum(patchcensus_queries_awaiting_workers{{ $ours }}) > bool 0)
{{- end }}
