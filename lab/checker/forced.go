package checker

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// passOnTime is how long a fetcher may fairly hold bytes from the hub before another node has them too.
const passOnTime = 2 * time.Second

// ForcedWaits returns how much of each pull's wait promise 3 forced on it.
//
// The promise forces a wait when nodes that a fault has silenced or slowed still count as alive, and hold more of a
// file alone than the bound lets the site fetch again. Two such cases can be seen from outside: the victims were the
// only nodes that had the file beforehand, or they took that much of it from the hub just before the fault or during
// it. Any other wait is the system's own, and so is one that some pull of the file is seen to have avoided.
func ForcedWaits(x *history.Index) map[*history.Pull]time.Duration {
	forced := map[*history.Pull]time.Duration{}
	if len(x.Faults) == 0 {
		return forced
	}
	for _, site := range x.Sites {
		for _, file := range x.Files {
			sent := slices.DeleteFunc(slices.Clone(x.Hub.Responses), func(r history.Response) bool {
				return r.Site != site.Name || r.File != file.SHA256
			})
			h := newHolders(x, history.Cell{Site: site.Name, File: file.SHA256}, sent)
			for _, f := range x.Faults {
				h.force(site.Name, f, forced)
			}
		}
	}
	return forced
}

// force raises the forced waits of the file's pulls to what one fault accounts for.
func (h *holders) force(site string, f history.Fault, forced map[*history.Pull]time.Duration) {
	alone := h.takenBy(f)
	sole := h.soleHolders(site, f)
	if sole {
		alone = h.file.Size - h.safe(f.At, without(f.Victims))
	}
	until := h.blockedUntil(f, alone-int64((Bound-1)*float64(h.file.Size)))
	avoided := slices.ContainsFunc(h.pulls, func(p *history.Pull) bool {
		return p.Complete() && p.End < until && !slices.Contains(f.Victims, p.Node)
	})
	if until <= f.At || avoided {
		return
	}
	for _, p := range h.pulls {
		asked := p.Start - p.Earlier
		// The origin link can go on with other work meanwhile, so only the time past the floor is lost.
		wait := until - (asked + p.Floor)
		if sole && f.Kind != history.Throttle { // there is no other work
			wait = until - max(asked, f.At)
		}
		forced[p] = max(forced[p], min(wait, p.Wait()-p.Floor))
	}
}

// takenBy returns the bytes that the hub sent a fault's victims too late for them to pass on.
func (h *holders) takenBy(f history.Fault) int64 {
	taken := slices.DeleteFunc(slices.Clone(h.sent), func(r history.Response) bool {
		return !slices.ContainsFunc(f.Victims, func(node string) bool { return h.x.Node(node).IP == r.Client })
	})
	// A victim that goes on taking long after the fault was given work that it should not have had.
	return min(h.file.Size, taken.between(f.At-passOnTime, min(f.Until, f.At+passOnTime)))
}

// soleHolders reports whether the file was given to nodes of the site, and a fault struck all of them.
func (h *holders) soleHolders(site string, f history.Fault) bool {
	return h.added <= f.At && !slices.ContainsFunc(h.x.Adds, func(a history.Add) bool {
		return a.File == h.file.SHA256 && h.x.Node(a.Node).Site == site && !slices.Contains(f.Victims, a.Node)
	})
}

// without returns absences that leave the given nodes out of account.
func without(nodes []string) map[string][]absence {
	absences := map[string][]absence{}
	for _, node := range nodes {
		absences[node] = []absence{{-forever, forever}}
	}
	return absences
}

// blockedUntil returns the earliest time at which the site can have some bytes that only a fault's victims hold.
func (h *holders) blockedUntil(f history.Fault, bytes int64) time.Duration {
	var lasts time.Duration
	switch {
	case bytes <= 0:
	case f.Kind.Silences():
		for _, node := range f.Victims {
			lasts = max(lasts, h.deadAfter(node, f))
		}
	case f.Kind == history.Throttle && f.Up > 0:
		lasts = time.Duration(float64(bytes) / float64(f.Up*int64(len(f.Victims))) * float64(time.Second))
	}
	return min(f.At+lasts, f.Until)
}
