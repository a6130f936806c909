//go:build linux

package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestAStartThatMeansAnotherPrivateAdditionOnEachMachineRemovesNeither(t *testing.T) {
	s, far := newFleet(t)
	var ids []string
	for i, text := range []string{"weights 165", "weights 16848"} { // Their identifiers have seven digits in common.
		path := filepath.Join(t.TempDir(), "model.bin")
		s.check(os.WriteFile(path, []byte(text), 0o600))
		ids = append(ids, regexp.MustCompile(`[0-9a-f]{64}`).FindString(s.nodes[i].run(0, "add", "--private", path)))
	}
	s.contains(far.run(2, "rm", ids[0][:7], "--all"), "12 digits")
	for _, id := range ids {
		s.contains(far.run(0, "rm", id[:12], "--all"), "Found on 1 of")
	}
}

func TestTheStartOfAHubReleasesIdentifierNamesItOnEveryMachine(t *testing.T) {
	s, far := newFleet(t)
	folder := t.TempDir()
	far.run(0, "pull", "org/a", "--to", folder)
	id := regexp.MustCompile(`[0-9a-f]{64}`).FindString(far.run(0, "hash", folder))
	s.contains(s.nodes[0].run(0, "pin", id[:8], "--site", "oslo"), "Pinned org/a")
}

func TestARemovalByIdentifierReachesMachinesWithPartOfTheRelease(t *testing.T) {
	s, far := newFleet(t)
	folder := t.TempDir()
	far.run(0, "pull", "org/a", "--to", folder)
	files, err := os.ReadDir(folder)
	s.check(err)
	s.nodes[0].run(0, "pull", "org/a", "--include", files[len(files)-1].Name(), "--to", t.TempDir())
	id := regexp.MustCompile(`[0-9a-f]{64}`).FindString(far.run(0, "hash", folder))
	s.contains(far.run(0, "rm", id, "--all"), "Found on 2 of")
	s.nodes[0].run(3, "ls", "org/a")
}
