package listings

import (
	"errors"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAPeerCannotGuessAShortHubToken(t *testing.T) {
	own, peer, target := serviceIn(t, t.TempDir()), serviceIn(t, t.TempDir()), source.Target{Repo: "org/model"}
	sent := own.question(target, "1234")
	var bug error
	if peer.question(target, "1234") == sent && peer.question(target, "1235") != sent {
		bug = errors.New("a peer can tell a right guess from a wrong one")
	}
	knownissue.Expect(t, bug)
}
