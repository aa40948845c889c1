{{- $control := include "patchcensus.labels" (list . "control") }}
# The control nodes' own names, by which they must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-control
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $control | nindent 4 }}
  ports: [{name: api, port: 7420}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- $control | nindent 4 }}
  ports: [{name: api, port: 7420, appProtocol: https}]
{{- if .Values.networkPolicy }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}-control
spec:
  podSelector:
    matchLabels: {{- $control | nindent 6 }}
  ingress:
    - ports: [{port: 7420}]
    - ports: [{port: 7421}]
      from:
        - podSelector:
            matchLabels: {{- include "patchcensus.labels" (list . "worker") | nindent 14 }}
    - from:
        - podSelector:
            matchLabels: {{- $control | nindent 14 }}
{{- end }}
