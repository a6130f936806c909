package hfproxy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/convert"
)

// "wget -c" and "curl -C -" ask a branch for the rest of a file without saying which version they have, and check no hash.
// So a range by a branch that starts past 0, with no validator, gets 409 in two cases:
//
//   - It is open-ended, as theirs are, and this machine has sent another version by that branch within a week, or has gone on
//     to this version within a week. One client's start says nothing about another client's part, so no request lifts that.
//   - This machine has sent an older version by that branch within a week, and has not since sent the new version's start:
//     to anybody, or to this user or machine if that was sent the older one.
//     Listing the new version by the branch counts as its start, unless the branch had the sent version after that.
//     HfFileSystem lists a file and then reads its footer first, by a closed range.
//
// The whole file would be no answer, since wget skips as much of that as it has, and appends the rest.
//
// journal/resumes-by-one-rule.md and journal/no-start-frees-a-resume.md say what the rule lets through, and why.

const (
	// ResumesPattern is where [Mirror.ServeResumes] belongs, on the connections of jobs alone.
	ResumesPattern = http.MethodPost + " " + resumesPath
	resumesPath    = "/.kettle/resumes"

	// daemonRest is how long a job does without a daemon that has not answered, so that a paused one does not slow every read.
	daemonRest = 10 * time.Second

	// maxListed bounds the versions that an endpoint remembers having listed.
	maxListed = 1 << 17
)

// resumes is an endpoint's share of the rule.
type resumes struct {
	// admit is that of the machine's ledger.
	admit func(context.Context, sending) bool
	// listed says when a branch had a version that was listed by its name. Its keys come from onBranch.
	listed *ttlcache.Cache[manifest.Hash, time.Time]
	// starting has, for each version, the sendings by name that count once its first byte has gone out.
	starting *ttlcache.Cache[manifest.Hash, *sync.Map]
}

func newResumes(admit func(context.Context, sending) bool) resumes {
	return resumes{admit, byVersion[time.Time](), byVersion[*sync.Map]()}
}

func byVersion[V any]() *ttlcache.Cache[manifest.Hash, V] {
	return ttlcache.New(ttlcache.WithCapacity[manifest.Hash, V](maxListed), ttlcache.WithTTL[manifest.Hash, V](sentMemory))
}

// versionOf names the content that a repository has at a path.
func versionOf(repo, path, blob string) manifest.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %s", strings.ToLower(repo), path, blob))
}

func onBranch(revision string, version manifest.Hash, caller callers) manifest.Hash {
	return sha256.Sum256(fmt.Appendf(version[:], "%x %s", caller, source.ShortRevision(revision)))
}

// callerOf returns the bit of the user or the machine that has made a request.
func callerOf(r *http.Request) callers {
	return 1 << (sha256.Sum256([]byte(api.NameCaller(r.Context())))[0] % 64)
}

// noteListed records the files of an answer to tree or paths-info.
func (x *exchange) noteListed(p place, listing source.Listing, items []item) {
	revision, _ := p.revision()
	if source.IsCommit(revision) {
		return
	}
	caller := callerOf(x.r)
	for _, it := range items {
		blob := cmp.Or(it.XetHash, it.OID)
		if it.LFS != nil {
			blob = cmp.Or(it.LFS.OID, blob)
		}
		x.resumes.listed.Set(onBranch(revision, versionOf(listing.Repo, it.Path, blob), caller), listing.Taken, ttlcache.DefaultTTL)
	}
}

// noteRelayed is noteListed for the hub's own answer.
func (x *exchange) noteRelayed(p place, resp *http.Response) error {
	return editBody(resp, func(body []byte) ([]byte, error) {
		var items []item
		_ = json.Unmarshal(body, &items) // What cannot be read frees no resume.
		x.noteListed(p, source.Listing{Repo: p.repo, Taken: httpclient.OriginTime(resp.Header, time.Now())}, items)
		return body, nil
	})
}

// sending describes a GET by the name of a branch.
func (t *transfer) sending() sending {
	name := func(secret string) manifest.Hash {
		branch := source.ShortRevision(t.target.Revision)
		return sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", strings.ToLower(t.listing.Repo), branch, t.entry.Path, secret))
	}
	s := sending{Name: name(""), Version: t.version(), Named: t.listing.Taken, Exempt: namesVersion(t.r, etagOf(t.entry))}
	s.Resumes, s.caller = t.span.open && t.span.start > 0, callerOf(t.r)
	if earlier, found := t.earlier[convert.ServedName(t.target, t.entry.Path)]; found && earlier.Key != t.entry.Key.String() {
		s.earlier.At = earlier.At.Add(24 * time.Hour) // It was dated once a day.
	}
	// Any user can ask the ledger about a name, and must not learn which private files were sent. The realm is a secret that
	// all readers share, but only the hub's API tells it, and only on some hubs.
	if s.Former = commonName(s.Name); t.listing.Private {
		s.Name, s.Common, s.Former = name(t.token()), s.Former, s.Name
		if t.listing.Realm != "" && !t.listing.Partial {
			s.Name, s.Alias = name(t.listing.Realm), s.Name
		}
	}
	return s
}

func (t *transfer) version() manifest.Hash {
	return versionOf(t.listing.Repo, t.entry.Path, hfcache.BlobName(t.entry))
}

// admitAhead is admit for a response that may yet fail. A start that was never sent must not let an old part be resumed.
func (t *transfer) admitAhead() error {
	if err := t.checkCondition(); err != nil {
		return err
	}
	if t.span.start > 0 {
		return t.admit()
	}
	s := t.sending()
	s.Exempt = true
	t.resumes.admit(t.r.Context(), s) // This records it unless an older version was sent.
	s.Begins = true
	starts, _ := t.resumes.starting.GetOrSet(s.Version, &sync.Map{})
	starts.Value().Store([2]any{s.Name, s.caller}, s)
	return nil
}

// noteStart completes admitAhead, as a response begins.
func (t *transfer) noteStart() {
	if t.r.Method != http.MethodGet || t.span.start > 0 {
		return
	}
	if starts, found := t.resumes.starting.GetAndDelete(t.version()); found {
		for _, s := range starts.Value().Range {
			t.resumes.admit(t.r.Context(), s.(sending))
		}
	}
}

// admit records a GET by the name of a branch, or refuses it.
func (t *transfer) admit() error {
	s := t.sending()
	s.Begins = t.span.start == 0
	if listed := t.resumes.listed.Get(onBranch(t.target.Revision, s.Version, s.caller)); listed != nil && !s.Begins {
		s.Begins, s.Listed = true, listed.Value()
	}
	if t.resumes.admit(t.r.Context(), s) {
		return nil
	}
	return refusal{status: http.StatusConflict, message: fmt.Sprintf(
		"this file has changed since it was downloaded by the name of its branch, and two versions must not be mixed; "+
			"download it from its first byte, or use %s", filePath(t.listing, t.entry.Path))}
}

// ServeResumes lets jobs use the daemon's ledger, since a download may be resumed at any endpoint of the machine.
func (m *Mirror) ServeResumes(w http.ResponseWriter, r *http.Request) {
	const longest = 1 << 10
	s := sending{hearsay: true, caller: callerOf(r)}
	if json.NewDecoder(io.LimitReader(r.Body, longest)).Decode(&s) != nil || s.Name == commonName(s.Name) || s.Alias == commonName(s.Alias) {
		w.WriteHeader(http.StatusBadRequest)
	} else if !m.resumes.admit(r.Context(), s) {
		w.WriteHeader(http.StatusConflict)
	}
}

// daemonsLedger is a job's way to ServeResumes. A job outlasts its daemon, so with no answer it sends what the hub would.
type daemonsLedger struct {
	daemon    *Mirror
	restsTill atomic.Pointer[time.Time]
}

func (l *daemonsLedger) admit(ctx context.Context, s sending) bool {
	if till := l.restsTill.Load(); till != nil && time.Now().Before(*till) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), l.daemon.timing.report)
	defer cancel()
	text, _ := json.Marshal(s)                                                                                         // It is plain data.
	r, _ := http.NewRequestWithContext(ctx, http.MethodPost, l.daemon.hub.String()+resumesPath, bytes.NewReader(text)) // The URL is fixed.
	resp, err := l.daemon.transport.RoundTrip(r)
	if err != nil {
		l.restsTill.Store(new(time.Now().Add(daemonRest)))
		return true
	}
	_ = resp.Body.Close()
	return resp.StatusCode != http.StatusConflict
}
