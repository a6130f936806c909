apiVersion: v2
name: kettle
description: A peer-to-peer network for model weights, with a volume driver for pods
home: https://github.com/kettle-swarm/kettle
version: 0.3.0
appVersion: 0.3.0
# Services that stay on the caller's machine are stable from this release on.
kubeVersion: ">=1.26.0-0"
