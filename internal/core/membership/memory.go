package membership

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Record is what a node keeps of its site across a restart.
type Record struct {
	Members []wire.Addr
	// Dead are the latest to be given up. They may be back, in a site of their own.
	Dead []wire.Addr
}

// memory is what a node knows of its site from one coordinator to the next. Only the
// line and the graves outlast a restart.
type memory struct {
	line       line // the roster, as last heard
	tombstones tombstones
	term       uint64 // the latest heard of
	saved      uint64 // the digest of the roster on disk
	// sure is set once the line is known to be a real site's: it came from the disk, from
	// a reminder or with a term. Until then it may be a founder's guess.
	sure bool
}

func (m *memory) hear(beat *wire.Heartbeat) {
	if beat.Reset {
		m.line = line{}
	}
	room := max(0, maxMembers-m.line.size())
	m.line.add(beat.Joined[:min(len(beat.Joined), room)]...)
	m.line.remove(beat.Gone...)
	for _, addr := range beat.Gone {
		m.tombstones.add(addr)
	}
	m.term = max(m.term, beat.Term)
	m.sure = m.sure || m.term != 0
}

// Unsaved returns the record if the roster has changed since the last call. It is to be saved
// at once, for NewElection after a restart: a node does not wait for a member that its
// disk does not name. A follower's changes once a beat at most.
func (e *Election) Unsaved() (record Record, changed bool) {
	latest := e.latestLine()
	if latest.digest == e.memory.saved {
		return Record{}, false
	}
	e.memory.saved = latest.digest
	dead := e.memory.tombstones
	if e.roster != nil {
		dead = e.roster.tombstones
	}
	return Record{Members: latest.addrs(), Dead: slices.Clone(dead)}, true
}

// latestLine returns the roster as this node knows it, without waiting for its own beat.
func (e *Election) latestLine() *line {
	if e.roster != nil {
		return &e.roster.line
	}
	return &e.memory.line
}

// eligible keeps a node that no roster has ever listed from founding a site, unless
// it is one of its own seeds.
func (e *Election) eligible() bool {
	_, listed := e.memory.line.place(e.cfg.Self)
	return listed || len(e.cfg.Seeds) == 0 || e.cfg.isSeed(e.cfg.Self)
}
