package pull

import (
	"sync"

	"github.com/kettle-swarm/kettle/internal/api/local"
)

// dating is what a pull has decided about weights whose hard links would hide a change; see [parent.wouldHideChange].
type dating struct {
	counted, warned sync.Once
	hasRoom         bool
}

// copiesForDate reports whether to copy such a file, and tells the user what follows. The disk must have room for a copy of every
// file, since a pull that ran out would leave a mix of two versions. If another program takes that room, the rest are linked.
func (p *Pull) copiesForDate(s local.Sealed) bool {
	if s.Handoff == "" { // The node has offered no link.
		return false
	}
	p.dates.counted.Do(func() {
		free := s.Spare
		for _, e := range p.plan.Files {
			free -= e.Key.Size
		}
		p.dates.hasRoom = free > 0
	})
	if p.dates.hasRoom && !p.copyFailed.Load() {
		p.noteCopying("a link would be dated before this pull, so that other tools would miss the change; a new folder takes no copy")
		return true
	}
	p.dates.warned.Do(func() {
		p.observer.Note("There is no room for copies, so the weights keep the date of their download. Tools that go by dates may miss the change.")
	})
	return false
}
