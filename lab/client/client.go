// Package client turns what the lab wants of a node into command lines, for
// Kettle and for the programs that it is compared with.
package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"time"
)

// Client is a way to get files onto many machines.
type Client interface {
	// FollowsLinks reports whether the client copes with the hub's signed links. If
	// not, it gets every file as from a plain HTTP server, over the same origin link.
	FollowsLinks() bool
	// Prepare is called once, before anything is timed. The client may keep files in dir.
	Prepare(ctx context.Context, dir string, files []File) error
	// Serve returns the command line of a node's daemon, or nil if it needs none.
	Serve(n Node) []string
	// Status returns the command line that prints a daemon's status as JSON.
	Status(n Node) []string
	// Add returns the command line that offers files already in r.To to other
	// nodes, or nil if nodes cannot help each other.
	Add(n Node, r Request) []string
	// Pull returns the command line that gets files, and exits 0 when it has them.
	Pull(n Node, r Request) []string
}

// Node is what a client needs to know about one machine.
type Node struct {
	Data, Site string
	Listen     netip.AddrPort
	// Join names a few nodes of the site, and Peers all of them.
	Join, Peers []string
	Hub         string
	// Remotes holds a few nodes of each other site.
	Remotes map[string][]string
	WANRate int64
	Flags   []string
}

// Request is one pull.
type Request struct {
	Target           string
	Include, Exclude []string
	To               string
	Timeout          time.Duration
	// Files are what the target and globs come to, for clients that know no hub.
	Files []File
	// First is set for a site's first request for the target.
	First bool
}

// File is one file on the hub.
type File struct {
	Path, SHA256 string
	// URL is set in a request, and Content for Prepare.
	URL     string
	Content *io.SectionReader
}

// output runs a command to its end, and returns its standard output.
func output(cmd *exec.Cmd) ([]byte, error) {
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("%s: %w\n%s", cmd.Args[0], err, exit.Stderr)
	}
	return out, err
}
