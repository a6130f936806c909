package swarm

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// auditTime is how long a repair from another site may take.
const auditTime = 30 * time.Second

// importJob is the progress of an import: a lease whose pieces come from a node of another site.
type importJob struct {
	wire.Lease
	from  *neighbour
	began time.Time

	asked   bool
	pending int
	bytes   int64
	failed  bool
	saving  Saving
}

// Import starts on a lease from another site, for a file that is loaded.
func (s *Swarm) Import(l wire.Lease) {
	job := &importJob{Lease: l, began: s.now}
	s.imports = append(s.imports, job)
	links := s.linksTo(l.From, l.Site)
	if s.needsLink(l, len(links)) {
		if n := s.dial(l.From, l.Site); n != nil {
			links = append(links, n)
		}
	}
	if len(links) == 0 {
		return
	}
	// All links are readied for the file, so that a later lease need not wait a round trip for that.
	for _, n := range links {
		if n.view(l.Key) == nil {
			s.offer(s.addView(n, s.files[l.Key]), true)
		}
	}
	job.from = slices.MinFunc(links, func(a, b *neighbour) int { return cmp.Compare(s.importCost(a), s.importCost(b)) })
}

// linksTo returns the links that this node has opened to a node of another site, oldest first.
func (s *Swarm) linksTo(addr wire.Addr, site string) (links []*neighbour) {
	for _, n := range s.neighbours {
		if n.outbound && n.link.Peer() == addr && n.link.Site() == site {
			links = append(links, n)
		}
	}
	return links
}

// needsLink reports whether a lease's supplier has more imports than its links should carry, which is one flowing and
// one queued on each. Over a long distance a connection is limited by its window and by losses. In this way the
// coordinator's search for the number of leases that fills the path also finds the number of connections.
func (s *Swarm) needsLink(l wire.Lease, links int) bool {
	jobs := 0
	for _, job := range s.imports {
		if job.From == l.From && job.Site == l.Site {
			jobs++
		}
	}
	return links == 0 || (links < min((jobs+1)/2, maxConnections) && len(s.neighbours) < maxNeighbours/2)
}

// importCost ranks the links to a supplier by how many imports are ahead on each. A link that is still being
// opened counts as having one and a half, since its handshake takes four round trips.
func (s *Swarm) importCost(n *neighbour) (cost float64) {
	if !n.heard {
		cost = 1.5
	}
	if s.stuck(n) { // Its leases may have been taken back, but what they asked for is still in the way.
		cost += maxConnections
	}
	for _, job := range s.imports {
		if job.from == n {
			cost++
		}
	}
	return cost
}

// auditWith returns the lease to compare a file with a node of another site, or nil.
func (s *Swarm) auditWith(n *neighbour, key source.Key) *importJob {
	for _, job := range s.imports {
		if job.Audit && job.Key == key && job.From == n.link.Peer() {
			return job
		}
	}
	return nil
}

// Revoke ends a lease from another site.
func (s *Swarm) Revoke(id wire.LeaseID) {
	if i := slices.IndexFunc(s.imports, func(job *importJob) bool { return job.ID == id }); i >= 0 {
		job := s.imports[i]
		s.imports = slices.Delete(s.imports, i, i+1)
		s.cancel(func(r *request) bool { return r.job == job })
		s.endImport(job)
	}
}

func (s *Swarm) pursueImports() {
	s.imports = slices.DeleteFunc(s.imports, func(job *importJob) bool {
		done := s.pursueImport(job)
		if done {
			s.endImport(job)
		}
		return done
	})
}

func (s *Swarm) pursueImport(job *importJob) (done bool) {
	if job.asked {
		return job.pending == 0
	}
	var v *view
	if job.from != nil {
		v = job.from.view(job.Key)
	}
	switch {
	case v == nil:
		f := s.files[job.Key]
		job.failed = f != nil && f.wants()
		return true
	case job.Audit: // An audit requests nothing. It keeps the view open for repair.go to use.
		return s.now.Sub(job.began) > auditTime
	case v.has == nil:
		job.failed = s.now.Sub(job.began) > 2*stuckAfter
		return job.failed
	}
	job.asked = true
	s.Host.AcceptCoded(job.from.link, job.Key)
	for piece := job.First; piece < job.First+min(job.Count, wire.MaxImport); piece++ {
		if !v.file.held.Test(uint(piece)) {
			job.pending++
			s.ask(job.from, &request{file: v.file, piece: piece, job: job}, false)
		}
	}
	return job.pending == 0
}

func (job *importJob) answered(r *request, delivered bool) {
	job.pending--
	if delivered {
		job.bytes += r.file.layout.Length(r.piece)
	}
	job.failed = job.failed || (!delivered && !r.cancelled)
}

func (s *Swarm) endImport(job *importJob) {
	ret := wire.Return{
		ID: job.ID, Bytes: job.bytes, Elapsed: s.now.Sub(job.began), Saved: job.saving.Bytes, Delta: job.saving.Delta,
	}
	if job.failed {
		ret.Problem = errcode.New(errcode.Unavailable, "%s in site %q did not deliver", job.From, job.Site)
	}
	s.Returned(ret)
}
