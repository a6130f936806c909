package sim

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// These follow the audit of package fetch, which explains them.
const (
	minRetryPause, maxRetryPause = 100 * time.Millisecond, 2 * time.Second
	auditPatience                = 10 * time.Second
	maxPasses                    = 3
	rangeTries                   = 3
	rangePatience                = 30 * time.Second
)

// audit is a fetch that looks for the wrong pieces of a file.
type audit struct {
	*fetch
	begun    bool // it, or an audit before it, has compared a piece
	differed bool // it has replaced a piece
}

func (f *fetch) audit() {
	f.world.triggerRepair(f.site)
	a := &audit{fetch: f, begun: f.First > 0}
	if layer := f.core.TakeLayer(f.Key); layer != nil {
		a.follow(layer, 1)
		return
	}
	a.compare(f.First)
}

// follow reads again the pieces that differ from a sealed copy's.
func (a *audit) follow(layer []manifest.Hash, reading int) {
	for piece, hash := range a.file.layer() {
		if hash == layer[piece] {
			continue
		}
		a.file.drop(func(other int, _ content) bool { return other == piece })
		a.read(piece, func(c content) {
			switch {
			case a.replace(piece, c):
			case c.hash() == layer[piece]:
				a.follow(layer, 1)
			case c.hash() != hash && reading < maxPasses:
				a.follow(layer, reading+1)
			default:
				a.finish(errcode.New(errcode.Unavailable, "the origin does not supply the pieces that differ"))
			}
		})
		return
	}
	a.finish(nil)
}

// compare audits the file by ranges from a piece on, and stops as soon as it is right.
func (a *audit) compare(piece int) {
	piece %= a.Key.Layout().Pieces()
	a.read(piece, func(c content) {
		a.begun = true
		if a.matches(piece, c) {
			if !a.differed && piece >= a.First {
				a.core.Audited(a.Key, piece+1)
			}
			a.compare(piece + 1)
			return
		}
		a.file.drop(func(other int, _ content) bool { return other == piece })
		a.read(piece, func(c content) {
			if !a.replace(piece, c) {
				a.compare(piece + 1)
			}
		})
	})
}

// compareWhole audits the file in one response, and again for as long as that brings new flaws.
func (a *audit) compareWhole() {
	compare := func(piece int, c content) {
		if !a.matches(piece, c) {
			a.replace(piece, c)
		}
	}
	a.request(0, a.Key.Layout().Pieces(), compare, func(why *errcode.Error) {
		if why != nil {
			a.finish(why)
			return
		}
		a.compareWhole()
	})
}

func (a *audit) matches(piece int, c content) bool {
	return a.file.held.Test(uint(piece)) && a.file.contents[piece].flaw == c.flaw
}

// replace stores a piece, and reports whether that has ended the audit: the file is right, or the disk has lost some of it.
func (a *audit) replace(piece int, c content) (finished bool) {
	a.differed = true
	a.store(a.file, piece, c)
	a.file.verify()
	finished = a.file.right() || !a.file.held.All()
	if finished {
		a.finish(nil)
	}
	return finished
}

// read gets one piece, trying again for a while if the hub fails.
func (a *audit) read(piece int, then func(content)) {
	var read content
	var try func()
	began := a.world.now
	ignored, backoff := 0, minRetryPause
	done := func(why *errcode.Error) {
		if why == nil {
			then(read)
			return
		}
		waited := a.world.now - began
		pause := max(why.RetryAfter, backoff)
		backoff = min(2*backoff, maxRetryPause)
		unranged := why.Kind == errcode.Unranged
		if unranged {
			ignored++
		}
		switch {
		case unranged && ignored >= rangeTries && (!a.begun || waited > rangePatience):
			a.compareWhole()
		case !unranged && waited+pause > auditPatience:
			a.finish(why)
		default:
			a.later(pause, try)
		}
	}
	try = func() { a.request(piece, 1, func(_ int, c content) { read = c }, done) }
	try()
}
