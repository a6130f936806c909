{{- if .Values.csi.enabled }}
{{- $driver := "csi.kettle-swarm.github.io" }}
{{- $kubelet := trimSuffix "/" .Values.csi.kubeletDir }}
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: {{ $driver }}
  labels:
    {{- include "kettle.labels" . | nindent 4 }}
    # OpenShift admits an inline volume to restricted pods only if its driver says this.
    security.openshift.io/csi-ephemeral-volume-profile: restricted
spec:
  attachRequired: false
  volumeLifecycleModes: [Ephemeral]
  # Pods share the files, so the kubelet must not change their group.
  fsGroupPolicy: None
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ include "kettle.name" . }}-csi
  namespace: {{ .Release.Namespace }}
  labels: {{- include "kettle.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels:
      {{- include "kettle.labels" . | nindent 6 }}
      app.kubernetes.io/component: csi
  updateStrategy:
    rollingUpdate: { maxUnavailable: {{ toJson .Values.maxUnavailable }} }
  template:
    metadata:
      labels:
        {{- include "kettle.labels" . | nindent 8 }}
        app.kubernetes.io/component: csi
    spec:
      {{- include "kettle.pod" . | nindent 6 }}
      containers:
        - name: driver
          {{- include "kettle.image" . | nindent 10 }}
          command: [kettle-csi, --socket=/csi/csi.sock, --state=/state, --data=/var/lib/kettle, --node-id=$(NODE_NAME)]
          env:
            - name: NODE_NAME
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
          resources: {{ toJson .Values.csi.resources }}
          # Mounts that reach the host need both.
          securityContext: { privileged: true, runAsUser: 0 }
          volumeMounts:
            - { name: socket, mountPath: /csi }
            - { name: state, mountPath: /state }
            - { name: data, mountPath: /var/lib/kettle, readOnly: true }
            - { name: pods, mountPath: "{{ $kubelet }}/pods", mountPropagation: Bidirectional }
        - name: registrar
          image: {{ quote .Values.csi.registrarImage }}
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path={{ $kubelet }}/plugins/{{ $driver }}/csi.sock
          resources: {{ toJson .Values.csi.resources }}
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: socket, mountPath: /csi }
            - { name: registration, mountPath: /registration }
      volumes:
        - name: socket
          hostPath: { path: "{{ $kubelet }}/plugins/{{ $driver }}", type: DirectoryOrCreate }
        - name: state
          hostPath: { path: "{{ $kubelet }}/plugins/{{ $driver }}.state", type: DirectoryOrCreate }
        - name: registration
          hostPath: { path: "{{ $kubelet }}/plugins_registry", type: Directory }
        - name: pods
          hostPath: { path: "{{ $kubelet }}/pods", type: Directory }
        - name: data
          hostPath: { path: {{ quote .Values.dataDir }}, type: DirectoryOrCreate }
{{- end }}
