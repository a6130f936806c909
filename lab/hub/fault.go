package hub

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// Fault is a way for the hub to misbehave. With neither For nor Count it lasts
// until it is lifted; with both, until either runs out.
type Fault struct {
	Kind FaultKind
	// Site is the site that suffers. Empty means each of them.
	Site string
	// Path limits the fault to the files with this path.
	Path string
	// For is how long the fault lasts.
	For time.Duration
	// Count is how many responses it hits, in each site.
	Count int

	// Offset is the byte that FlipBit changes, counted from the start of the
	// file. Zero means whichever byte each response is about to send.
	Offset int64
	// Rate is the site's rate under ChangeRate, in bytes a second.
	Rate int64
	// Repo is the repository of MoveBranch. Empty means all.
	Repo string
}

// FaultKind is a class of fault.
type FaultKind string

// Faults that last for a time or a count.
const (
	Throttle    FaultKind = "429"                // requests are refused, with a time to retry
	ServerError FaultKind = "5xx"                // requests get 500, 502, 503 or 504
	Outage      FaultKind = "outage"             // connections are dropped, those in mid-body too
	Stall       FaultKind = "stall"              // bodies stop, and their connections stay open
	CutBody     FaultKind = "cut-body"           // bodies are cut half way, or after a mebibyte
	IgnoreRange FaultKind = history.IgnoredRange // a range gets 200 and the whole file
	ErrorPage   FaultKind = "error-page"         // content is replaced by a page of HTML, with 200
	FlipBit     FaultKind = "flip-bit"           // one bit of a body is wrong
	RemoveFile  FaultKind = "remove-file"        // a file is still listed, but gets 404
	ChangeRate  FaultKind = "rate"               // the origin link has another rate
)

// Faults that happen once and for all. The last two are seen by every site.
const (
	ExpireLinks FaultKind = "expire-links" // every signed link so far gets 403
	MoveBranch  FaultKind = "move-branch"  // a commit changes the content of files on main
	ChangeBare  FaultKind = "change-bare"  // bare files get other content of the same size
)

// FaultKinds lists every kind of fault.
func FaultKinds() []FaultKind {
	return []FaultKind{
		Throttle, ServerError, Outage, Stall, CutBody, IgnoreRange, ErrorPage,
		FlipBit, RemoveFile, ChangeRate, ExpireLinks, MoveBranch, ChangeBare,
	}
}

// Inject starts a fault, and returns a function that lifts it early.
func (h *Hub) Inject(f Fault) (lift func(), err error) {
	switch {
	case !slices.Contains(FaultKinds(), f.Kind):
		return nil, fmt.Errorf("the hub has no fault %q: choose one of %v", f.Kind, FaultKinds())
	case f.Site != "" && h.sites[f.Site] == nil:
		return nil, fmt.Errorf("the hub has no site %q", f.Site)
	case f.Kind == ChangeRate && f.Rate <= 0:
		return nil, fmt.Errorf("the fault %q needs a rate", f.Kind)
	case f.Kind == MoveBranch:
		return func() {}, h.moveBranches(f.Repo, f.Path)
	case f.Kind == ChangeBare:
		return func() {}, h.changeBare(f.Path)
	}
	var lifts []func()
	for _, s := range h.sites {
		switch {
		case f.Site != "" && f.Site != s.Name:
		case f.Kind == ExpireLinks:
			s.signer.rotate()
		default:
			lifts = append(lifts, s.faults.add(f))
		}
	}
	return func() {
		for _, lift := range lifts {
			lift()
		}
	}, nil
}

// moveBranches gives new content to the files with a path, or to all of them.
func (l *library) moveBranches(repoName, path string) error {
	moved := false
	for name, r := range l.repos {
		if repoName != "" && repoName != name {
			continue
		}
		var files []File
		for _, e := range l.head(r, DefaultBranch).entries {
			if path == "" || path == e.Path {
				e.Content = e.blob.sha256
				e.Data = nil
				moved = true
			}
			files = append(files, e.File)
		}
		if _, err := l.Commit(name, DefaultBranch, files); err != nil {
			return err
		}
	}
	if !moved {
		return fmt.Errorf("cannot move a branch: no file matches repository %q and path %q", repoName, path)
	}
	return nil
}

// changeBare gives new content to the bare file with a path, or to all of them.
func (l *library) changeBare(path string) error {
	var changed []BareFile
	l.mu.RLock()
	for _, versions := range l.bare {
		if v := *last(versions); path == "" || path == v.Path {
			v.Content = v.blob.sha256
			v.Data = nil
			changed = append(changed, v.BareFile)
		}
	}
	l.mu.RUnlock()
	if len(changed) == 0 {
		return fmt.Errorf("cannot change a bare file: none matches path %q", path)
	}
	for _, f := range changed {
		l.PutBare(f)
	}
	return nil
}

// faults are the lasting faults of one site.
type faults struct {
	mu     sync.Mutex // guards the list, and each fault's hits
	active []*activeFault
}

type activeFault struct {
	Fault
	until  time.Time // zero if the fault has no time limit
	hits   int
	lifted chan struct{}
}

func (s *faults) add(f Fault) (lift func()) {
	a := &activeFault{Fault: f, lifted: make(chan struct{})}
	if f.For > 0 {
		a.until = time.Now().Add(f.For)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active = append(s.active, a)
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.active = slices.DeleteFunc(s.active, func(other *activeFault) bool { return other == a })
		close(a.lifted)
	})
}

// hit returns the newest fault of a kind that applies to a path, and counts the
// hit. If there are conditions, the fault must meet them too.
func (s *faults) hit(kind FaultKind, path string, conditions ...func(Fault) bool) *activeFault {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range slices.Backward(s.active) {
		if a.Kind == kind && a.applies(path) && !slices.ContainsFunc(conditions, func(met func(Fault) bool) bool { return !met(a.Fault) }) {
			a.hits++
			return a
		}
	}
	return nil
}

func (a *activeFault) applies(path string) bool {
	return cmp.Or(a.Path, path) == path &&
		(a.Count == 0 || a.hits < a.Count) &&
		(a.until.IsZero() || time.Now().Before(a.until))
}
