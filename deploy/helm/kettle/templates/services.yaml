apiVersion: v1
kind: Service
metadata:
  name: {{ include "kettle.name" . }}-seeds
  namespace: {{ .Release.Namespace }}
  labels: {{- include "kettle.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A daemon is not ready until it has found the others.
  publishNotReadyAddresses: true
  selector:
    {{- include "kettle.labels" . | nindent 4 }}
    kettle-swarm.github.io/role: seed
  ports:
    - { name: peers, port: {{ .Values.ports.peers }}, targetPort: peers }
---
# It lists every daemon, so that a new machine finds its site when the seeds have gone.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "kettle.name" . }}-nodes
  namespace: {{ .Release.Namespace }}
  labels: {{- include "kettle.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # The survivors of a large loss are not ready until new machines have found them.
  publishNotReadyAddresses: true
  selector:
    {{- include "kettle.labels" . | nindent 4 }}
    app.kubernetes.io/component: daemon
  ports:
    - { name: peers, port: {{ .Values.ports.peers }}, targetPort: peers }
{{- if .Values.endpoint.enabled }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "kettle.name" . }}
  namespace: {{ .Release.Namespace }}
  labels: {{- include "kettle.labels" . | nindent 4 }}
spec:
  internalTrafficPolicy: Local
  # A daemon that has lost touch with its site still serves what it has, and there is no other to turn to.
  publishNotReadyAddresses: true
  selector:
    {{- include "kettle.labels" . | nindent 4 }}
    app.kubernetes.io/component: daemon
  ports:
    - { name: http, port: 80, targetPort: endpoint }
{{- end }}
