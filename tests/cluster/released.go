package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
)

// The commits that wrote the earlier formats of the data folder.
const (
	Format1 = "068da50"
	Format2 = "1e4ae05"
	Format3 = "dca18298"
	Format4 = "408d52db"
)

var released = map[string]func() (string, error){
	Format1: sync.OnceValues(func() (string, error) { return buildAt(Format1) }),
	Format2: sync.OnceValues(func() (string, error) { return buildAt(Format2) }),
	Format3: sync.OnceValues(func() (string, error) { return buildAt(Format3) }),
	Format4: sync.OnceValues(func() (string, error) { return buildAt(Format4) }),
}

// buildAt builds kettle from the repository's history. With -trimpath, Go's cache makes every build but the first quick.
func buildAt(commit string) (string, error) {
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$0" cmd internal go.mod go.sum | tar -x -C "$1" &&
		cd "$1" && CGO_ENABLED=0 go build -trimpath ./cmd/kettle`
	dir := filepath.Join(filepath.Dir(binary), commit)
	if err := os.Mkdir(dir, 0o755); err != nil {
		return "", err
	}
	if output, err := exec.Command("sh", "-c", script, commit, dir).CombinedOutput(); err != nil {
		return "", fmt.Errorf("cannot build %s: %w\n%s", commit, err, output)
	}
	return filepath.Join(dir, "kettle"), nil
}

// Running returns the user with the kettle of an earlier format, for its commands and for the daemons that it starts.
func (u User) Running(commit string) User {
	u.c.Helper()
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		Missing(u.c.T, "the repository's history, to build "+commit)
	}
	var err error
	u.program, err = released[commit]()
	u.c.Must(err)
	return u
}

// Upgrade starts a daemon that has been stopped again, as the kettle under test. The node's commands are then that one's too.
func (n *Node) Upgrade() {
	n.program = ""
	n.Boot()
}

// UpgradeTo is Upgrade to some other build of kettle.
func (n *Node) UpgradeTo(program string) {
	n.program = program
	n.Boot()
}

// needsFounding reports whether the user's kettle has `kettle init`, which came with format 4.
func (u User) needsFounding() bool {
	return !slices.Contains([]string{Format1, Format2, Format3}, filepath.Base(filepath.Dir(u.program)))
}
