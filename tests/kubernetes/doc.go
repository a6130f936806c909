// Package kubernetes tests the volume driver and the Helm chart. The tests play the kubelet, against real drivers,
// daemons and mounts.
package kubernetes
