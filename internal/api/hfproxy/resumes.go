package hfproxy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/listings"
)

// A download may begin at one of a machine's endpoints and be resumed at another: the daemon's, or that of any job. So the
// daemon keeps a second ledger, of what they have all sent. Any user can write to that, so it has a bounded size, and if it
// cannot be used it stops only resumes. Those do not get the benefit of a week's having passed, so no clock has a say.

const (
	// ResumesPattern is where [Mirror.ServeResumes] belongs, on the connections of jobs alone.
	ResumesPattern = http.MethodPost + " " + resumesPath
	resumesPath    = "/.kettle/resumes"

	// resumesRest is how long a job asks about resumes alone once the daemon has not answered, so that a paused one does not
	// slow every read.
	resumesRest = 10 * time.Second
	// maxResumable bounds the names in that ledger.
	maxResumable = 1 << 15
)

// sending is a response, as the machine's ledger is told of it.
type sending struct {
	Name, Version string
	// Shared is the name of a private download without its token. It is only written to.
	Shared string `json:",omitempty"`
	Part   Part
	Reach  int64
	// Start is the offset of its first byte. Head, unless it is zero, is the length of an Inner part that begins the file.
	Start, Head int64
	// Resumes asks that no other version has ever been sent. Peek asks just that, and records nothing.
	Resumes, Peek bool
	// Former, if set, asks only what the fleet remembers of the branch.
	Former *listings.Former `json:",omitempty"`
}

// downloadName returns the name of a download in the machine's ledgers.
func downloadName(repo, revision, path string) string {
	sum := sha256.Sum256([]byte(strings.ToLower(repo) + "@" + revision + " " + path))
	return hex.EncodeToString(sum[:])
}

func (t *transfer) sending(part Part, resumes bool) sending {
	s := sending{
		Name: downloadName(t.target.Repo, t.target.Revision, t.entry.Path), Version: t.entry.Key.String(), Part: part,
		Reach: t.span.reach(), Start: t.span.start, Resumes: resumes,
	}
	if t.listing.Private { // Nobody else may learn that it has been downloaded.
		s.Name = downloadName(t.target.Repo, t.target.Revision, t.entry.Path+" "+t.token())
		s.Shared = downloadName(t.listing.Repo, t.target.Revision, t.entry.Path)
	}
	if part == Inner && t.span.start == 0 {
		s.Head = t.span.end
	}
	return s
}

// hadOther reports whether the fleet remembers that the branch had another version of the file before some time. The first
// part of a download may have come from another machine, or under another token.
func (t *transfer) hadOther(before time.Time) bool {
	s := t.sending(Tail, true)
	s.Former = &listings.Former{Repo: t.listing.Repo, Revision: t.target.Revision, Path: t.entry.Path, Key: t.entry.Key, Before: before}
	s.Former.Page = s.Name
	admitted, _ := t.tellMachine(s)
	return !admitted
}

// tellMachine records a download in the machine's ledger, and reports whether it may go on. Asked is false if a job
// has no answer from a daemon.
func (t *transfer) tellMachine(s sending) (admitted, asked bool) {
	if t.machine != nil {
		return t.admitSending(t.r.Context(), s), true
	} else if !t.toDaemon {
		return true, false
	}
	patience := t.timing.report
	if s.Former != nil {
		patience *= 2 // The daemon has to ask the other machines.
	}
	ctx, cancel := context.WithTimeout(t.r.Context(), patience)
	defer cancel()
	text, _ := json.Marshal(s) // It has only strings and numbers.
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, t.hub.String()+resumesPath, bytes.NewReader(text))
	if err != nil || (!s.Resumes || s.Former != nil) && time.Now().UnixNano() < t.daemonRests.Load() {
		return true, false
	}
	resp, err := t.transport.RoundTrip(r)
	if err != nil {
		if t.r.Context().Err() == nil {
			t.daemonRests.Store(time.Now().Add(resumesRest).UnixNano())
		}
		return true, false
	}
	_ = resp.Body.Close()
	return resp.StatusCode != http.StatusConflict, true
}

func (m *Mirror) admitSending(ctx context.Context, s sending) bool {
	if s.Former != nil {
		if m.machine.Sent(s.Name, s.Version) { // The download may well have begun here, so only a recent change counts.
			s.Former.After = time.Now().Add(-Memory)
		} else if now := time.Now(); now.After(s.Former.Before) { // It began elsewhere, perhaps with a later version than a job holds.
			s.Former.Before = now
		}
		return !m.node.HadOther(ctx, *s.Former)
	}
	if other := (s.Resumes || s.Peek) && m.machine.SentOther(s.Name, s.Version); other || s.Peek {
		return !other
	}
	admitted, err := m.admitIn(ctx, m.machine, s.Name, s)
	if admitted = admitted || err != nil && !s.Resumes; admitted && s.Shared != "" {
		_, _ = m.admitIn(ctx, m.readers, s.Shared, sending{Version: s.Version, Part: Whole})
	}
	return admitted
}

// ServeResumes takes a job's word that it is about to send part of a file.
func (m *Mirror) ServeResumes(w http.ResponseWriter, r *http.Request) {
	const longest = 8 << 10
	var s sending
	switch {
	case json.NewDecoder(io.LimitReader(r.Body, longest)).Decode(&s) != nil:
		w.WriteHeader(http.StatusBadRequest)
	case s.Former != nil && !m.node.Lists(*s.Former): // Any user can ask, and must not learn what a private repository has.
	case !m.admitSending(r.Context(), s):
		w.WriteHeader(http.StatusConflict)
	}
}

// readsInPlace reports whether a client is known to read ranges for use at once, and to keep no part under a branch's
// name. It can join two versions only if the branch moves at the one endpoint that it uses, as it cannot in a job.
func readsInPlace(r *http.Request) bool {
	agent := strings.ToLower(r.UserAgent())
	return slices.ContainsFunc([]string{"hf_hub/", "duckdb", "polars"}, func(name string) bool { return strings.Contains(agent, name) })
}
