// Command kettle-csi is the Kubernetes volume driver. It mounts the releases that this machine's daemon holds into
// pods, read-only.
package main

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/cli/csi"
)

func main() {
	os.Exit(csi.Main(os.Args[1:], os.Stderr))
}
