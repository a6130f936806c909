{{- $name := include "kettle.name" . }}
{{- $host := .Values.ipv6 | ternary "[$(HOST_IP)]" "$(HOST_IP)" }}
{{- $domain := printf "%s.svc.%s" .Release.Namespace .Values.clusterDomain }}
{{- /* Neither a Service nor a pod can see its machine's labels. So each role has a DaemonSet, and every machine fits one. */}}
{{- $seed := .Values.seeds.nodeLabel }}
{{- $spot := splitList "=" .Values.spot.nodeLabel | compact }}
{{- $roles := list "seed" (empty $seed | ternary "" "member") (empty $spot | ternary "" "spot") | compact }}
{{- range $role := $roles }}
{{- with $ }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $name }}-{{ $role }}
  namespace: {{ .Release.Namespace }}
  labels: {{- include "kettle.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels:
      {{- include "kettle.labels" . | nindent 6 }}
      app.kubernetes.io/component: daemon
      kettle-swarm.github.io/role: {{ $role }}
  updateStrategy:
    rollingUpdate: { maxUnavailable: {{ toJson .Values.maxUnavailable }} }
  template:
    metadata:
      labels:
        {{- include "kettle.labels" . | nindent 8 }}
        app.kubernetes.io/component: daemon
        kettle-swarm.github.io/role: {{ $role }}
    spec:
      {{- include "kettle.pod" . | nindent 6 }}
      {{- if or $seed $spot }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  {{- if and $seed (ne $role "spot") }}
                  - { key: {{ quote $seed }}, operator: {{ eq $role "seed" | ternary "Exists" "DoesNotExist" }} }
                  {{- end }}
                  {{- if eq (len $spot) 1 }}
                  - { key: {{ first $spot | quote }}, operator: {{ eq $role "spot" | ternary "Exists" "DoesNotExist" }} }
                  {{- else if $spot }}
                  - { key: {{ first $spot | quote }}, operator: {{ eq $role "spot" | ternary "In" "NotIn" }}, values: {{ rest $spot | toJson }} }
                  {{- end }}
      {{- end }}
      # A daemon's address is its name among its peers, and must outlive the pod.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      securityContext:
        fsGroup: 7400
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        - name: own-data
          {{- include "kettle.image" . | nindent 10 }}
          command: [chown, "7400:7400", /var/lib/kettle]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL], add: [CHOWN] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/kettle }
      containers:
        - name: kettle
          {{- include "kettle.image" . | nindent 10 }}
          command: [kettle, serve]
          env:
            - name: HOST_IP
              valueFrom: { fieldRef: { fieldPath: status.hostIP } }
            - { name: KETTLE_SITE, value: {{ required "give the site a name, with --set site=NAME" .Values.site | quote }} }
            {{- with .Values.zone.podLabel }}
            - name: KETTLE_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['{{ . }}']" } }
            {{- end }}
            - { name: KETTLE_DATA, value: /var/lib/kettle }
            - { name: KETTLE_KEY_FILE, value: /run/secrets/kettle/fleet.key }
            - { name: KETTLE_LISTEN, value: "{{ $host }}:{{ .Values.ports.peers }}" }
            - { name: KETTLE_METRICS, value: "{{ $host }}:{{ .Values.ports.metrics }}" }
            - { name: KETTLE_JOIN, value: "{{ $name }}-seeds.{{ $domain }}:{{ .Values.ports.peers }}" }
            - { name: KETTLE_DISCOVER, value: "{{ $name }}-nodes.{{ $domain }}:{{ .Values.ports.peers }}" }
            {{- if eq $role "spot" }}
            - { name: KETTLE_SPOT, value: "true" }
            {{- end }}
            {{- if not (hasKey .Values.settings "bootstrap-expect") }}
            - { name: KETTLE_BOOTSTRAP_EXPECT, value: "{{ empty .Values.seeds.nodeLabel | ternary 2 (add1 .Values.seeds.count) }}" }
            {{- end }}
            {{- if .Values.endpoint.enabled }}
            - { name: KETTLE_ENDPOINT, value: "{{ $host }}:{{ .Values.ports.endpoint }}" }
            - name: KETTLE_ENDPOINT_NAME
              value: {{ $name }},{{ $name }}.{{ .Release.Namespace }},{{ $name }}.{{ .Release.Namespace }}.svc,{{ $name }}.{{ $domain }}
            {{- end }}
            {{- range $flag, $value := .Values.settings }}
            - { name: KETTLE_{{ $flag | upper | replace "-" "_" }}, value: {{ include "kettle.setting" $value | quote }} }
            {{- end }}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - { name: peers, containerPort: {{ .Values.ports.peers }} }
            - { name: metrics, containerPort: {{ .Values.ports.metrics }} }
            {{- if .Values.endpoint.enabled }}
            - { name: endpoint, containerPort: {{ .Values.ports.endpoint }} }
            {{- end }}
          startupProbe:
            httpGet: { path: /healthz, port: metrics }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /healthz, port: metrics }
            timeoutSeconds: 3
            failureThreshold: 6
          # A rollout stops at daemons that cannot rejoin a majority of their site, or cannot write to their disk.
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            timeoutSeconds: 3
          resources: {{ toJson .Values.resources }}
          securityContext:
            runAsUser: 7400
            runAsGroup: 7400
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/kettle }
            - { name: key, mountPath: /run/secrets/kettle, readOnly: true }
      volumes:
        - name: data
          hostPath: { path: {{ quote .Values.dataDir }}, type: DirectoryOrCreate }
        - name: key
          secret: { secretName: {{ quote .Values.keySecret }}, defaultMode: 288 } # 0440
{{- end }}
{{- end }}
