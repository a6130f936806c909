package delivery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

const weightsSize = 2<<20 + 7

var twoFiles = hub.Repo{Name: "org/model", Files: []hub.File{{Path: "config.json", Size: 9}, {Path: "w.bin", Size: weightsSize}}}

func TestPathTakesTheBaseNameOfAFilesAddress(t *testing.T) {
	m := newMachine(t, daemonUID, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "sub/a", Size: 9}}})
	alice := m.user(aliceUID)
	alice.Run(0, "kettle", "pull", "hf://org/model/sub/a", "a", "--to", "mine")
	held := strings.TrimSpace(alice.Run(0, "kettle", "path", "hf://org/model/sub/a", "a").Stdout)
	_, err := os.Stat(filepath.Join(held, "sub/a"))
	m.Must(err)
}

func TestAFileOfARepositoryCanBePinnedByItsIdentifier(t *testing.T) {
	m := newMachine(t, daemonUID, twoFiles)
	root := m.user(0)
	root.Run(0, "kettle", "pull", twoFiles.Name, "--copy", "--to", "whole")
	id := strings.Fields(root.Run(0, "kettle", "hash", "whole/w.bin").Stdout)[0]
	root.Run(0, "kettle", "pull", id, "--copy", "--to", "single")
	m.contains(root.Run(2, "kettle", "rm", id).Stderr, "only some files of org/model")
	root.Run(0, "kettle", "pin", id)
	m.contains(root.Run(2, "kettle", "rm", twoFiles.Name).Stderr, "is pinned")
	root.Run(0, "kettle", "unpin", id)
	root.Run(0, "kettle", "rm", twoFiles.Name)
}
