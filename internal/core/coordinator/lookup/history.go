package lookup

import (
	"fmt"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// repeatAfter is how soon an unchanged answer is announced again, in case a false listing has been saved since.
	repeatAfter = time.Minute
	// warnFor is how long a contradiction is reported.
	warnFor = time.Hour
)

// history is each hub's latest answer for each revision. Latest means the last that the coordinator received, so no
// node's wall clock can affect it.
type history struct {
	observations []*observation

	contradiction string
	contradicted  time.Time
}

// observation is one hub's answer about one revision, without the file list.
type observation struct {
	wire.Correction
	private   bool
	hub       string // its name
	agent     wire.Addr
	announced time.Time
	informed  int // the value of hubs.arrivals when the members were last told
}

// last returns what a hub last said of a target, or nil.
func (h *history) last(hub string, target source.Target) *observation {
	for _, s := range h.observations {
		if s.hub == hub && s.Target == target {
			return s
		}
	}
	return nil
}

// isPrivate reports whether a hub has said so of a repository, under every revision that it was last asked about.
func (h *history) isPrivate(hub, repo string) (private bool) {
	for _, s := range h.observations {
		if s.hub == hub && source.SameRepo(s.Target.Repo, repo) {
			if private = s.private; !private {
				break
			}
		}
	}
	return private
}

// record notes what a hub told an agent. Arrivals is the present value of hubs.arrivals. It returns the number up to
// which members have been told of this answer already, and assumes that the caller tells the later ones.
func (h *history) record(now time.Time, hub string, agent wire.Addr, said *wire.Correction, private bool, arrivals int,
) int {
	news := &observation{Correction: *said, private: private, hub: hub, agent: agent, announced: now, informed: arrivals}
	for _, s := range h.observations { // A repository is private as a whole.
		if private && s.hub == hub && source.SameRepo(s.Target.Repo, said.Target.Repo) {
			s.private = true
		}
	}
	old := h.last(hub, said.Target)
	if old == nil {
		h.observations = append(h.observations[max(len(h.observations)+1-maxQuestions, 0):], news)
		return 0
	}
	if old.Commit == said.Commit && old.Sum != said.Sum {
		h.contradicted = now
		h.contradiction = fmt.Sprintf("the hub gave %s and then %s different files for one commit; "+
			"check the hub, and where its name leads on those machines", old.agent, agent)
	}
	informed := 0
	if old.Commit == said.Commit && old.Sum == said.Sum && now.Sub(old.announced) < repeatAfter {
		informed = old.informed
		news.announced = old.announced
	}
	*old = *news
	return informed
}

func (h *history) warnings(now time.Time) []string {
	if h.contradiction == "" || now.Sub(h.contradicted) > warnFor {
		return nil
	}
	return []string{h.contradiction}
}
