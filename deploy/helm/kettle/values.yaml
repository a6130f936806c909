# The cluster is one site: machines that share a link to the hub.
site: ""

# The name of a Secret in the release's namespace whose key "fleet.key" came from `kettle keygen`.
keySecret: kettle-fleet-key

# Built from deploy/docker/Dockerfile. The tag defaults to the chart's appVersion.
image:
  repository: kettle
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

# The folder on each machine for the weights. Put it on a local disk with room for them.
dataDir: /var/lib/kettle

# Further flags of `kettle serve`, by name. A list repeats its flag, and a map gives KEY=VALUE pairs:
#   remote: {oslo: "10.1.0.1:7400,10.1.0.2:7400"}
settings:
  # Keep this above the kubelet's threshold, 15% by default, or it evicts pods before Kettle evicts files.
  keep-free: 17%
  background: true
  log-format: json

# Further variables of the daemon, such as HTTPS_PROXY.
env: []

# The daemon uses these ports of its machine.
ports:
  peers: 7400
  endpoint: 7480
  metrics: 7490

# Set this if the machines' own addresses are IPv6.
# It only puts them in brackets, so there is no gain to measure. Off because that spoils an IPv4 address. It has no journal
# entry.
ipv6: false
clusterDomain: cluster.local

seeds:
  # Only machines with this label are seeds. With none, all are, which is too many beyond a few dozen machines.
  nodeLabel: ""
  # How many machines have that label. The site starts only with one machine more, or with two if all are seeds, so
  # that seeds with empty disks cannot start a second site. For a smaller cluster, lower settings.bootstrap-expect.
  count: 3

spot:
  # Machines with this label, as KEY or KEY=VALUE, may be taken away at any time: karpenter.sh/capacity-type=spot, say, or
  # cloud.google.com/gke-spot. Any number of them can then vanish without a pause. They are never seeds, so keep three others.
  nodeLabel: ""

zone:
  # Machines count as one rack, which each piece enters once, if they share a subnet and this label. From version 1.35
  # Kubernetes copies the default one from each machine to its pods. Any other needs an admission webhook that does so.
  podLabel: topology.kubernetes.io/zone

# A Service that leads each pod to the hub endpoint on its own machine. The endpoint then listens on the machine's
# address, without a key or encryption, and not just on loopback.
endpoint:
  enabled: true

csi:
  enabled: true
  kubeletDir: /var/lib/kubelet
  registrarImage: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.13.0
  resources:
    requests: { cpu: 10m, memory: 32Mi }

resources:
  requests: { cpu: 100m, memory: 128Mi }
# Keep this well under half. Daemons with a wrong key that made up a majority would count as ready.
maxUnavailable: 10%
# The kubelet never evicts such pods. Without its daemon, a full machine could not free the space that Kettle holds.
priorityClassName: system-node-critical
nodeSelector:
  kubernetes.io/os: linux
tolerations:
  - { key: nvidia.com/gpu, operator: Exists, effect: NoSchedule }
