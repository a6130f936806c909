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
	Part          Part
	Reach         int64
	// Resumes asks that no other version has ever been sent.
	Resumes bool
}

// admittedOnMachine records a download in the machine's ledger, and reports whether it may go on. Asked is false if a job
// has no answer from a daemon.
func (t *transfer) admittedOnMachine(part Part, resumes bool) (admitted, asked bool) {
	name := strings.ToLower(t.target.Repo) + "@" + t.target.Revision + " " + t.entry.Path
	if t.listing.Private { // Nobody else may learn that it has been downloaded.
		name += " " + t.token()
	}
	sum := sha256.Sum256([]byte(name))
	s := sending{hex.EncodeToString(sum[:]), t.entry.Key.String(), part, t.span.reach(), resumes}
	if t.machine != nil {
		return t.admitSending(s), true
	} else if !t.toDaemon {
		return true, false
	}
	ctx, cancel := context.WithTimeout(t.r.Context(), t.timing.report)
	defer cancel()
	text, _ := json.Marshal(s) // It has only strings and numbers.
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, t.hub.String()+resumesPath, bytes.NewReader(text))
	if err != nil || !resumes && time.Now().UnixNano() < t.daemonRests.Load() {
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

func (m *Mirror) admitSending(s sending) bool {
	if s.Resumes && m.machine.SentOther(s.Name, s.Version) {
		return false
	}
	admitted, err := m.machine.Admit(s.Name, s.Version, s.Part, s.Reach)
	return admitted || err != nil && !s.Resumes
}

// ServeResumes takes a job's word that it is about to send part of a file.
func (m *Mirror) ServeResumes(w http.ResponseWriter, r *http.Request) {
	const longest = 512
	var s sending
	if json.NewDecoder(io.LimitReader(r.Body, longest)).Decode(&s) != nil {
		w.WriteHeader(http.StatusBadRequest)
	} else if !m.admitSending(s) {
		w.WriteHeader(http.StatusConflict)
	}
}

// readsInPlace reports whether a client is known to read ranges for use at once, and to keep no part under a branch's
// name. It can join two versions only if the branch moves at the one endpoint that it uses, as it cannot in a job.
func readsInPlace(r *http.Request) bool {
	agent := strings.ToLower(r.UserAgent())
	return slices.ContainsFunc([]string{"hf_hub/", "duckdb", "polars"}, func(name string) bool { return strings.Contains(agent, name) })
}
