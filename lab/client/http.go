package client

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// HTTP has every node download from the hub for itself, with curl.
type HTTP struct{}

// Prepare checks that curl is installed.
func (HTTP) Prepare(context.Context, string, []File) error {
	if _, err := exec.LookPath("curl"); err != nil {
		return fmt.Errorf("the http client needs curl: %w", err)
	}
	return nil
}

// FollowsLinks implements [Client].
func (HTTP) FollowsLinks() bool { return true }

// Serve implements [Client].
func (HTTP) Serve(Node) []string { return nil }

// Status implements [Client].
func (HTTP) Status(Node) []string { return nil }

// Add implements [Client].
func (HTTP) Add(Node, Request) []string { return nil }

// Pull downloads eight files at a time, as the hub's own client does.
func (HTTP) Pull(_ Node, r Request) []string {
	args := []string{
		"curl", "--no-progress-meter", "--fail", "--location", "--create-dirs",
		"--parallel", "--parallel-immediate", "--parallel-max", "8", "--max-time", fmt.Sprint(r.Timeout.Seconds()),
	}
	for _, f := range r.Files {
		args = append(args, "--output", filepath.Join(r.To, f.Path), f.URL)
	}
	return args
}
