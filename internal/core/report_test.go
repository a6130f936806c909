package core_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestFilesThatOnlyWaitAreNotReportedAgainAndAgain(t *testing.T) {
	const files = 200
	p, session := joinWithStoredFiles()
	for n := range files {
		key := wiretest.Key(n, 2)
		p.Want(key, wire.Want{Release: 1})
		p.Loaded(key, wire.Partial, wiretest.Run(key, 0, 0), manifest.Hash{}, false)
	}
	if holdings, _ := reported(p, session); holdings != files {
		t.Fatalf("%d holdings were reported of %d new files", holdings, files)
	}
	again := 0
	for range 2 {
		holdings, _ := reported(p, session)
		again += holdings
	}
	if again != 1 {
		t.Errorf("%d were reported again, want one that asks for peers", again)
	}
}
