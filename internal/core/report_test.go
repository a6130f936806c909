package core_test

import (
	"testing"
	"time"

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

// startPull has a member that has just reported want some files, which the host has yet to open.
func startPull(files int) (*pausable, *wiretest.Link) {
	p, session := joinWithStoredFiles()
	p.Receive(session, &wire.Heartbeat{From: session.Peer(), Members: 2, Interval: 3 * time.Second})
	p.Flush()
	wiretest.Take[wire.Report](session)
	for n := range files {
		p.Want(wiretest.Key(n, 2), wire.Want{Release: 1})
	}
	p.host.pending = nil
	p.Flush()
	return p, session
}

func open(p *pausable, n int) {
	key := wiretest.Key(n, 2)
	p.pause(time.Millisecond)
	p.Loaded(key, wire.Partial, wiretest.Run(key, 0, 0), manifest.Hash{}, false)
	p.Flush()
}

func stillOpening(r *wire.Report) (files int) {
	for _, h := range r.Holdings {
		if h.Opening {
			files++
		}
	}
	return files
}

func TestAPullIsReportedOnceAsSoonAsItsFilesAreOpen(t *testing.T) {
	const files = 10
	p, session := startPull(files)
	for n := range files {
		open(p, n)
	}
	if reports := wiretest.Take[wire.Report](session); len(reports) != 1 || len(reports[0].Holdings) != files || stillOpening(reports[0]) > 0 {
		t.Errorf("%d reports, want one of all the files, open", len(reports))
	}
}

func TestAFileThatIsSlowToOpenDoesNotHoldUpTheOthers(t *testing.T) {
	p, session := startPull(3)
	for n, wantOpening := range []int{2, 0} {
		open(p, n)
		p.run(150 * time.Millisecond)
		if reports := wiretest.Take[wire.Report](session); len(reports) != 1 || stillOpening(reports[0]) != wantOpening {
			t.Fatalf("after file %d: got %+v, want one report with %d files that are being opened", n, reports, wantOpening)
		}
	}
}
