package core_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const storedFiles = 5000

// joinWithStoredFiles returns a member that stores many files, and its new session.
func joinWithStoredFiles() (*pausable, *wiretest.Link) {
	coordinator := wiretest.Addr(1)
	p := newPausable(coordinator)
	for n := range storedFiles {
		p.Stored(wiretest.Key(n, 1), wire.Sealed, manifest.Hash{1})
	}
	session := p.host.To(coordinator)
	p.Receive(session, &wire.CoordinatorInfo{Coordinator: coordinator})
	return p, session
}

// reported counts the holdings and the fingerprints in the reports of the next 300 ms.
func reported(p *pausable, session *wiretest.Link) (holdings, fingerprints int) {
	p.run(300 * time.Millisecond)
	for _, r := range wiretest.Take[wire.Report](session) {
		holdings += len(r.Holdings)
		if r.Inventory != nil {
			fingerprints += len(r.Inventory.Files) / 8
		}
	}
	return holdings, fingerprints
}

func TestStoredFilesAreListedOnceAndOnlyWhenAskedFor(t *testing.T) {
	p, session := joinWithStoredFiles()
	for i, step := range []struct {
		request *wire.InventoryRequest
		want    int
	}{
		{nil, 0},
		{&wire.InventoryRequest{ID: 1, Keys: []source.Key{wiretest.Key(7, 1), wiretest.Key(7, 2)}}, 1},
		{&wire.InventoryRequest{ID: 2, NextPage: true}, 4095},
		{&wire.InventoryRequest{ID: 3, NextPage: true}, storedFiles - 4096},
	} {
		if step.request != nil {
			p.Receive(session, &wire.Heartbeat{})
			p.Receive(session, step.request)
		}
		if holdings, fingerprints := reported(p, session); holdings != 0 || fingerprints != step.want {
			t.Errorf("step %d: %d holdings and %d fingerprints, want 0 and %d", i, holdings, fingerprints, step.want)
		}
	}
}
