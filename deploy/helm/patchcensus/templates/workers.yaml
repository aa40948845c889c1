{{- $self := list . "worker" }}
{{- $name := print .Release.Name "-worker" }}
{{- $own := .Values.workers }}
{{- $spot := get (dict
      "" dict
      "eks" (dict "eks.amazonaws.com/capacityType" "SPOT")
      "karpenter" (dict "karpenter.sh/capacity-type" "spot")
      "gke" (dict "cloud.google.com/gke-spot" "true")
      "aks" (dict "kubernetes.azure.com/scalesetpriority" "spot")) $own.spot }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  annotations: {{ toJson $own.serviceAccountAnnotations }}
---
# A StatefulSet numbers its pods, and a worker's number chooses its pools. Workers have no
# disruption budget, as it would only hold back the SIGTERM of a machine that goes anyway.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "patchcensus.labels" $self | nindent 4 }}
spec:
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ $own.replicas }}
  {{- end }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "patchcensus.labels" $self | nindent 6 }}
  template:
    metadata:
      labels: {{- include "patchcensus.labels" $self | nindent 8 }}
      annotations:
        cluster-autoscaler.kubernetes.io/safe-to-evict: "true" # Its disk holds only a cache.
    spec:
      {{- include "patchcensus.pod" $self | nindent 6 }}
        - {name: disk, emptyDir: {}}
        - name: config
          secret:
            secretName: {{ .Values.secret | default .Release.Name | quote }}
            defaultMode: 0440
            items: [{key: worker.json, path: worker.json}]
      nodeSelector: {{ merge dict $own.nodeSelector $spot | toJson }}
      tolerations:
        {{- range $own.tolerations }}
        - {{ toJson . }}
        {{- end }}
        {{- range $key, $value := $spot }}
        - {key: {{ $key }}, value: {{ quote $value }}, effect: NoSchedule}
        {{- end }}
      containers:
        - args: [worker, --config, /etc/patchcensus/worker.json, --name, $(POD_NAME), --dir, /var/lib/patchcensus/worker]
          {{- include "patchcensus.container" $self | nindent 10 }}
          resources: {{ toJson $own.resources }}
