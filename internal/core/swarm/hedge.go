package swarm

import (
	"slices"
	"time"
)

const (
	// A request is overdue after lateFactor times the usual wait, and minOverdue at least.
	lateFactor       = 4
	minOverdue       = 300 * time.Millisecond
	deprioritiseTime = 3 * time.Second
)

// hedge lets others be asked for the pieces that a neighbour is late with.
func (s *Swarm) hedge(n *neighbour) {
	for _, r := range n.requests {
		usual := time.Duration(s.pace * float64(r.file.layout.PieceLength) * float64(time.Second))
		if s.intake.ebbed() && r.file.nearlyWhole() {
			usual = 0
		}
		late := s.pace > 0 && s.now.Sub(r.sent) > max(minOverdue, lateFactor*usual)
		if !r.overdue && (s.stuck(n) || (late && !n.foreign)) && s.idleHolder(r) && !s.patient(n) {
			r.overdue = true
			r.file.asked.Clear(uint(r.piece))
			s.deprioritise(n)
		}
	}
}

// idleHolder reports whether a neighbour with nothing to do has a request's piece.
// While all are busy, the bottleneck may be this node's own link, and asking twice
// would only spend it twice.
func (s *Swarm) idleHolder(r *request) bool {
	return slices.ContainsFunc(r.file.views, func(v *view) bool {
		return len(v.neighbour.requests) == 0 && v.has != nil && v.has.Test(uint(r.piece))
	})
}

func (s *Swarm) deprioritise(n *neighbour) {
	n.deprioritised = s.now.Add(deprioritiseTime)
	n.moisten()
}
