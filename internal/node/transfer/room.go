package transfer

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/source"
)

// roomSearch is one attempt to make room for an open file.
type roomSearch struct{ cancel context.CancelFunc }

// want registers a want. No piece is requested until there is room for the whole file. Room for a closed file is made
// when it is opened. For a file that is open already, the core is not told of the want until there is room.
func (s *openFiles) want(x *Want) {
	key := x.Location.Key
	x.before = s.progress(key).Received
	if s.wants.best(key) == nil {
		s.seekRoom(key)
	}
	s.wants.add(x)
	s.retry(key)
}

// seekRoom keeps a file's wants from the core while room is made for it, if it is open and may lack pieces. The file
// stays open for peers meanwhile, and also if there is no room.
func (s *openFiles) seekRoom(key source.Key) {
	sl := s.slots[key]
	if sl == nil || sl.cache != nil || sl.loaded && sl.file.Held().All() {
		return
	}
	// The search is cancelled if the wants are dropped, so that no room is made for nobody.
	ctx, cancel := context.WithCancel(sl.ctx)
	search := &roomSearch{cancel}
	s.wants.heldBack[key] = search
	s.turns[key].Take(s.loop.Queue, func() {
		var err error
		var shut bool
		if sl.file != nil {
			shut = sl.file.Shut()
			err = s.collector.Admit(ctx, key, sl.file)
		}
		if shut { // Its pieces have moved to a new inode, and some may not have made it.
			s.conclude(sl, func() { s.load(sl, false) })
		}
		s.loop.Post(func() {
			if s.wants.heldBack[key] != search {
				return
			}
			s.wants.endSearch(key)
			if s.slots[key] != sl { // It has closed, and its room has gone with it.
				s.seekRoom(key)
			} else if err != nil {
				s.broke(sl, err)
				return
			}
			s.wants.tell(key)
		})
	})
}
