package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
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
	job := &importJob{Lease: l, from: s.neighbourAt(l.From, l.Site), began: s.now}
	s.imports = append(s.imports, job)
	if job.from == nil {
		job.from = s.dial(l.From, l.Site)
	}
	if job.from != nil && job.from.view(l.Key) == nil {
		s.offer(s.addView(job.from, s.files[l.Key]), true)
	}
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
		job.failed = s.now.Sub(job.began) > 2*defaultTimeout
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
