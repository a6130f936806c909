//go:build linux

package operations

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

func TestDoctorNoticesAKeyThatIsNotYetEverywhere(t *testing.T) {
	s, far := newFleet(t)
	next := auth.NewKey()
	far.setKeys(s.key, next)
	s.contains(far.run(0, "doctor"), "the daemon runs with the keys")
	far.reload("reloaded the settings")
	if said := s.nodes[0].run(0, "doctor"); !strings.Contains(said, "--key-file is") {
		t.Errorf("doctor does not say that another site has other keys:\n%s", said)
	}
}
