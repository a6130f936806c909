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

func TestDoctorNamesAnotherSitesStoppedMachineDuringAKeyRotation(t *testing.T) {
	s, far := newFleet(t)
	stopped := s.nodes[1]
	stopped.stop()
	far.setKeys(s.key, auth.NewKey())
	far.reload("reloaded the settings")
	s.await("doctor names it", func() bool {
		said, _ := far.command("doctor").Output()
		return strings.Contains(string(said), "they need each step too: "+stopped.listen)
	})
}
