# One Kettle node on every machine of a cluster, which is one site.
#
#   kubectl create namespace kettle
#   kubectl label namespace kettle pod-security.kubernetes.io/enforce=privileged
#   kubectl -n kettle create secret generic kettle --from-file=fleet.key
#   kubectl apply -f kettle.yaml      # after setting the site, the seeds and the image
#
# A pod uses its machine's node by mounting the host's /var/lib/kettle at the same
# path, and running `kettle pull`.
apiVersion: v1
kind: ConfigMap
metadata:
  name: kettle
  namespace: kettle
data:
  kettle.toml: |
    site = "paris"
    # Three long-lived machines. Others need them only to join for the first time.
    join = ["10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"]
    key-file = "/run/secrets/kettle/fleet.key"
    # Keep this above the kubelet's threshold, or it evicts pods before Kettle evicts files.
    keep-free = "200GiB"
    background = true
    log-format = "json"
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: kettle
  namespace: kettle
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: kettle }
  updateStrategy:
    # Keep this well under half. Nodes with a wrong key that made up a majority would be ready.
    rollingUpdate: { maxUnavailable: 10% }
  template:
    metadata:
      labels: { app.kubernetes.io/name: kettle }
    spec:
      # A node's address is its name, and must outlive the pod.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      tolerations:
        - { key: nvidia.com/gpu, operator: Exists, effect: NoSchedule }
      securityContext:
        fsGroup: 7400
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        - name: own-data
          image: &image kettle:latest
          imagePullPolicy: IfNotPresent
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
          image: *image
          imagePullPolicy: IfNotPresent
          env:
            - name: HOST_IP
              valueFrom: { fieldRef: { fieldPath: status.hostIP } }
            # With IPv6, write "[$(HOST_IP)]:7400".
            - { name: KETTLE_LISTEN, value: "$(HOST_IP):7400" }
            - { name: KETTLE_METRICS, value: "$(HOST_IP):7490" }
          ports:
            - { name: peers, containerPort: 7400 }
            - { name: metrics, containerPort: 7490 }
          startupProbe:
            httpGet: { path: /healthz, port: metrics }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /healthz, port: metrics }
            timeoutSeconds: 3
            failureThreshold: 6
          # A rollout stops at nodes that cannot rejoin a majority of their site, or cannot write to their disk.
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            timeoutSeconds: 3
          resources:
            requests: { cpu: 100m, memory: 128Mi }
          securityContext:
            runAsUser: 7400
            runAsGroup: 7400
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/kettle }
            - { name: settings, mountPath: /etc/kettle, readOnly: true }
            - { name: key, mountPath: /run/secrets/kettle, readOnly: true }
      volumes:
        - name: data
          hostPath: { path: /var/lib/kettle, type: DirectoryOrCreate }
        - name: settings
          configMap: { name: kettle }
        - name: key
          secret: { secretName: kettle, defaultMode: 288 } # 0440
