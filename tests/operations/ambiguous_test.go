//go:build linux

package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAStartThatMeansAnotherAdditionOnEachMachineRemovesNeither(t *testing.T) {
	s, far := newFleet(t)
	var ids []string
	for i, text := range []string{"weights 165", "weights 16848"} { // Their identifiers have seven digits in common.
		path := filepath.Join(t.TempDir(), "model.bin")
		s.check(os.WriteFile(path, []byte(text), 0o600))
		s.nodes[i].run(0, "add", path)
		ids = append(ids, strings.Fields(strings.Split(s.nodes[i].run(0, "ls"), "\n")[1])[1])
	}
	s.contains(far.run(2, "rm", ids[0][:7], "--all"), ids...)
	s.contains(far.run(0, "rm", ids[0], "--all"), "Found on 1 of")
	s.contains(s.nodes[1].run(0, "ls"), ids[1])
}
