// Command kettle is a peer-to-peer network for model weights: the daemon and
// the commands that talk to it.
package main

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/cli"
)

func main() {
	os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
}
