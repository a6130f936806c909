# vLLM on a model that Kettle mounts. It runs under the restricted Pod Security profile. See docs/guides/kubernetes.md.
#
#   kubectl create secret generic hf-token --from-literal=token="$HF_TOKEN"
#   kubectl apply -f vllm.yaml
apiVersion: apps/v1
kind: Deployment
metadata:
  name: vllm
spec:
  replicas: 2
  # The first pods of a site wait for the download.
  progressDeadlineSeconds: 3600
  selector:
    matchLabels: { app.kubernetes.io/name: vllm }
  template:
    metadata:
      labels: { app.kubernetes.io/name: vllm }
    spec:
      # The Service below would set VLLM_PORT to a URL, which vLLM reads as its own setting.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        seccompProfile: { type: RuntimeDefault }
      tolerations:
        - { key: nvidia.com/gpu, operator: Exists, effect: NoSchedule }
      containers:
        - name: vllm
          image: vllm/vllm-openai:latest
          command: [vllm, serve, /model, --served-model-name=llama]
          env:
            - { name: HF_HUB_OFFLINE, value: "1" }
            # The image has no account for this user, and its libraries want a name and a folder for their caches.
            - { name: USER, value: vllm }
            - { name: HOME, value: /tmp }
          ports:
            - { name: http, containerPort: 8000 }
          readinessProbe:
            httpGet: { path: /health, port: http }
          resources:
            limits: { nvidia.com/gpu: 1 }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: model, mountPath: /model, readOnly: true }
            - { name: shm, mountPath: /dev/shm }
      volumes:
        - name: model
          csi:
            driver: csi.kettle-swarm.github.io
            readOnly: true
            volumeAttributes:
              # Add @COMMIT, so that pods which start on different days get the same weights.
              model: meta-llama/Llama-3.1-8B-Instruct
              exclude: original/
            nodePublishSecretRef: { name: hf-token }
        - name: shm
          emptyDir: { medium: Memory }
---
apiVersion: v1
kind: Service
metadata:
  name: vllm
spec:
  selector: { app.kubernetes.io/name: vllm }
  ports:
    - { name: http, port: 80, targetPort: http }
