{{/* Each of these takes the root context and "control" or "worker", as a list. */}}

{{- define "patchcensus.labels" -}}
app.kubernetes.io/name: patchcensus
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* All of a pod but its container, its machine's labels, and the volumes "config" and "disk". */}}
{{- define "patchcensus.pod" -}}
{{- $root := first . }}
{{- $own := ternary $root.Values.control $root.Values.workers (eq (last .) "control") -}}
serviceAccountName: {{ $root.Release.Name }}-{{ last . }}
automountServiceAccountToken: false
# A service named etcd would otherwise set variables that the node's own etcd reads.
enableServiceLinks: false
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
# A node ends within seconds of SIGTERM, which fits the shortest warning that spot machines give.
terminationGracePeriodSeconds: 15
securityContext:
  runAsNonRoot: true
  runAsUser: 7420
  runAsGroup: 7420
  fsGroup: 7420
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- if $own.oneForEachMachine }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "patchcensus.labels" . | nindent 12 }}
{{- end }}
volumes:
  - {name: tmp, emptyDir: {}}
  {{- with $root.Values.storeClaim }}
  - {name: store, persistentVolumeClaim: {claimName: {{ quote . }}}}
  {{- end }}
{{- end }}

{{- define "patchcensus.container" -}}
{{- $values := (first .).Values -}}
name: {{ last . }}
image: {{ required "Set image to one that you have built from the Containerfile." $values.image | quote }}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  {{- if eq (last .) "control" }}
  # So that a restore in this pod fills the folder that the node uses.
  - {name: PATCHCENSUS_NODE_DIR, value: /var/lib/patchcensus/control}
  {{- end }}
  {{- range $values.env }}
  - {{ toJson . }}
  {{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/patchcensus, readOnly: true}
  - {name: disk, mountPath: /var/lib/patchcensus}
  - {name: tmp, mountPath: /tmp}
  {{- if $values.storeClaim }}
  - {name: store, mountPath: /store}
  {{- end }}
{{- end }}
