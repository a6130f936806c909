//go:build linux

package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAStartThatMeansAnotherPrivateAdditionOnEachMachineRemovesNeither(t *testing.T) {
	s, far := newFleet(t)
	var start string
	for i, text := range []string{"weights 165", "weights 16848"} { // Their identifiers have seven digits in common.
		path := filepath.Join(t.TempDir(), "model.bin")
		s.check(os.WriteFile(path, []byte(text), 0o600))
		start = regexp.MustCompile(`[0-9a-f]{64}`).FindString(s.nodes[i].run(0, "add", "--private", path))[:7]
	}
	var bug error
	if said := far.run(0, "rm", start, "--all"); strings.Contains(said, "Found on 2 of") { // It should exit 2.
		bug = fmt.Errorf("both were removed: %s", said)
	}
	knownissue.Expect(t, bug)
}
