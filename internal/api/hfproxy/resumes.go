package hfproxy

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// A download may begin at one of a machine's endpoints and be resumed at another: the daemon's, or that of any job. So the
// daemon keeps a second ledger, of what they have all sent. Any user can write to that, so it stops only resumes, has a
// bounded size, and holds nothing up if it cannot be used.

const (
	// ResumesPattern is where [Mirror.ServeResumes] belongs, on the connections of jobs alone.
	ResumesPattern = http.MethodPost + " " + resumesPath
	resumesPath    = "/.kettle/resumes"

	// resumesPatience is how long a job waits for the daemon.
	resumesPatience = 2 * time.Second
	// maxResumable bounds the names in that ledger.
	maxResumable = 1 << 15
)

// admittedOnMachine records a download in the machine's ledger, and reports false for a resume that could join two versions.
func (t *transfer) admittedOnMachine(resumes bool) bool {
	name := strings.ToLower(t.target.Repo) + "@" + t.target.Revision + " " + t.entry.Path
	if t.listing.Private { // Nobody else may learn that it has been downloaded.
		name += " " + t.token()
	}
	sum := sha256.Sum256([]byte(name))
	name, version := hex.EncodeToString(sum[:]), t.entry.Key.String()
	if t.machine != nil {
		return t.admitResume(name, version, resumes)
	}
	if _, told := t.told.LoadOrStore(name+version, true); !t.toDaemon || told && !resumes {
		return true
	}
	query := url.Values{"name": {name}, "version": {version}}
	if resumes {
		query.Set("resumes", "")
	}
	ctx, cancel := context.WithTimeout(t.r.Context(), resumesPatience)
	defer cancel()
	at := url.URL{Scheme: t.hub.Scheme, Host: t.hub.Host, Path: resumesPath, RawQuery: query.Encode()}
	resp, err := t.transport.RoundTrip((&http.Request{Method: http.MethodPost, URL: &at, Header: http.Header{}}).WithContext(ctx))
	if err != nil {
		return true
	}
	_ = resp.Body.Close()
	return resp.StatusCode != http.StatusConflict
}

func (m *Mirror) admitResume(name, version string, resumes bool) bool {
	part := Whole
	if resumes {
		part = Tail
	}
	admitted, err := m.machine.Admit(name, version, part, 0)
	return admitted || err != nil
}

// ServeResumes takes a job's word that it is about to send part of a file.
func (m *Mirror) ServeResumes(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	if key, err := source.ParseKey(query.Get("version")); err != nil {
		w.WriteHeader(http.StatusBadRequest)
	} else if !m.admitResume(query.Get("name"), key.String(), query.Has("resumes")) {
		w.WriteHeader(http.StatusConflict)
	}
}
