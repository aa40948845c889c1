{{- $self := list . "control" }}
{{- $name := print .Release.Name "-control" }}
{{- $own := .Values.control }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  annotations: {{ toJson $own.serviceAccountAnnotations }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "patchcensus.labels" $self | nindent 4 }}
spec:
  replicas: {{ $own.replicas }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel # None is ready until a majority runs.
  minReadySeconds: 10 # For the workers to connect, before the next one restarts.
  selector:
    matchLabels: {{- include "patchcensus.labels" $self | nindent 6 }}
  template:
    metadata:
      labels: {{- include "patchcensus.labels" $self | nindent 8 }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/scheme: https
        prometheus.io/port: "7420"
    spec:
      {{- include "patchcensus.pod" $self | nindent 6 }}
        - name: config
          secret:
            secretName: {{ .Values.secret | default .Release.Name | quote }}
            defaultMode: 0440
            items:
              {{- range until (int $own.replicas) }}
              - {key: control-{{ . }}.json, path: {{ $name }}-{{ . }}.json}
              {{- end }}
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "patchcensus.labels" $self | nindent 14 }}
      containers:
        {{- if $own.stopped }}
        - command: [sleep, infinity]
        {{- else }}
        - args: [control, --config, /etc/patchcensus/$(POD_NAME).json, --dir, /var/lib/patchcensus/control]
        {{- end }}
          {{- include "patchcensus.container" $self | nindent 10 }}
          resources: {{ toJson $own.resources }}
          ports:
            - {name: api, containerPort: 7420}
          {{- if not $own.stopped }}
          # A node may first check or copy its ledger, which can take minutes.
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: "/readyz?votes", port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          {{- end }}
  volumeClaimTemplates:
    - metadata: {name: disk}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote $own.disk }}}}
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "patchcensus.labels" $self | nindent 6 }}
