package listings

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxDetached bounds the lookups that may go on after their callers have left.
	maxDetached = 64
	// maxOvertaken does so for those whose callers were given a remembered public listing. After a private one a lookup
	// always goes on, since its refusal may be the only one that is ever heard.
	maxOvertaken = 1 << 10
	// storeProbeTime is how long an object store has to answer a probe.
	storeProbeTime = 10 * time.Second
	// maxStoreProbes bounds those that are under way.
	maxStoreProbes = 256
	// maxCorrections bounds the corrections that wait for the disk. The coordinator repeats one that is dropped.
	maxCorrections = 1 << 10
	// lookupProgressPause is the least time between two reports to the coordinator that a lookup is making progress.
	lookupProgressPause = 250 * time.Millisecond

	// A node reuses a file list that it read from the hub itself, for as long as the revision names the same commit and
	// for reuseFor at most. It keeps maxRead of them.
	reuseFor = time.Minute
	maxRead  = 8
)

// readListing is a listing whose files this node read from the hub.
type readListing struct {
	credential [16]byte
	listing    *source.Listing
	sum        manifest.Hash
	at         time.Time
}

// order is the coordinator's word to put a question to the origin.
type order struct {
	stamp   int64
	arrived time.Time
}

// reply sends the coordinator the answer to an order, with its age.
func (r *resolver) reply(to order, answer *wire.Answer) {
	sent := *answer
	sent.Stamp, sent.Age, sent.Asked = to.stamp, source.Elapsed(answer.Asked, to.arrived), time.Time{}
	r.core.Send(&sent)
}

// Lookup implements core.Host. A token is used only for the caller that supplied it. The lookup of a repository goes on
// after its callers have left or been given a remembered listing, so that even a very slow hub eventually corrects what
// the nodes remember.
func (r *resolver) Lookup(m *wire.Lookup) {
	q := m.Question
	if m.ForOthers && m.Store != nil {
		r.probeStore(m)
		return
	} else if m.ForOthers {
		r.lookUpForOthers(q, order{m.Stamp, time.Now()})
		return
	}
	open := r.questions[q]
	if m.Within > 0 && (open == nil || !open.busy) {
		r.reply(order{m.Stamp, time.Now()}, r.lastDownload(q, m.Within))
		return
	} else if open == nil {
		return
	}
	if open.order = (order{m.Stamp, time.Now()}); open.busy {
		r.pursueLeave(q, open, m.Download)
		return
	}
	if answer := open.downloaded; answer != nil {
		open.downloaded = nil
		r.reply(open.order, answer)
		return
	}
	open.busy = true
	ctx, cancel := context.WithCancel(r.loop.Context())
	open.detach = context.AfterFunc(open.ctx, cancel)
	if q.Target.Origin().HasRevisions() && r.lookups < maxDetached {
		open.detach()
	}
	detach := open.detach
	r.lookups++
	known, paused := cmp.Or(r.known(q), m.Confirmed), r.core.WatchPauses()
	r.loop.Work(func() {
		answer, downloaded := r.askOrigin(ctx, q, open.token, known, func() { r.awaitLeave(ctx, q, open) })
		var correction *wire.Correction
		if q.Target.Origin().HasRevisions() && answer.Listing != nil {
			correction = wire.NewCorrection(q.Target, answer.Listing)
		}
		answer.Handed = answer.Listing != nil && known != nil && known == m.Confirmed && known.Commit == answer.Listing.Commit
		r.loop.Post(func() {
			defer cancel()
			detach()
			open.busy = false
			r.lookups--
			if r.host.Downloaded(downloaded); len(downloaded) > 0 {
				open.downloaded = answer
				r.downloads = append(r.downloads[max(len(r.downloads)+1-maxDetached, 0):], answer)
			}
			if correction != nil {
				if age(answer.Asked) < staleOnArrival { // Otherwise the branch may have moved, and been remembered so.
					r.correct(correction)
				}
				if known == nil || known.Commit != correction.Commit {
					r.keepRead(q, answer.Listing, correction.Sum)
				}
				if open.ctx.Err() != nil { // No pull will save it.
					r.save(q, *answer.Listing)
				}
			}
			if open.ctx.Err() != nil && ctx.Err() == nil && q.Target.Origin().HasRevisions() {
				r.lookups++
				r.loop.Work(func() {
					r.unheard(answer, open.token)
					r.loop.Post(func() { r.lookups-- })
				})
			}
			// A request that has outlived its askers may have hung since an outage that is now over. The coordinator
			// would take its failure for the present state of the hub, and give new askers a remembered listing.
			// One that timed out while this node was paused says nothing about the hub either.
			failed := answer.Problem != nil && answer.Problem.Kind == errcode.Unavailable
			switch {
			case ctx.Err() != nil, failed && open.ctx.Err() != nil:
			case failed && paused():
				r.Lookup(&wire.Lookup{Question: q, Stamp: open.order.stamp})
			default:
				r.reply(open.order, answer)
			}
		})
	})
}

// askOrigin makes a lookup at the origin. A file for which the origin gives neither a digest nor a version has to be
// downloaded to learn its key, and its record is then returned too. That begins once awaitLeave has returned.
func (r *resolver) askOrigin(ctx context.Context, q wire.Question, token string, known *source.Listing, awaitLeave func(),
) (answer *wire.Answer, downloaded []storage.Record) {
	began := time.Now()
	var reported atomic.Int64 // as a time since began
	report := func() { r.loop.Post(func() { r.core.Send(&wire.LookupProgress{Question: q}) }) }
	ctx = httpclient.WithProgress(ctx, func() {
		if now := time.Since(began); now-time.Duration(reported.Load()) >= lookupProgressPause {
			reported.Store(int64(now))
			report()
		}
	})
	var lastRequest atomic.Int64 // likewise
	ctx = httpclient.WithRequests(ctx, func() { lastRequest.Store(int64(time.Since(began))) })
	var ahead atomic.Int64
	listing, err := r.lookUp(httpclient.WithClock(ctx, func(by time.Duration) { ahead.Store(int64(by)) }), q.Target, token, known)
	if !q.Target.Origin().HasRevisions() { // Its versions are ranked by the one clock that all nodes share, as commits are.
		listing.Taken = listing.Taken.Add(time.Duration(ahead.Load()))
	}
	listing.Delay = time.Since(began)
	asked := cmp.Or(listing.Asked, began)
	allowed := began.Add(time.Duration(lastRequest.Load()))
	if listing.CheckedEarly {
		allowed = asked
	}
	if q.Target.NamesCommit() || err != nil {
		asked = allowed // A commit does not change while it is listed, and a refusal answers the last request.
	}
	if unversioned, ok := errors.AsType[httpfile.UnversionedError](err); ok && q.Target.Glance {
		listing.Files[0].Key, err = source.URLKey(q.Target.URL, `"none"`, unversioned.Size) // Nothing is fetched by this key.
	} else if ok {
		var record storage.Record
		var current time.Time
		if listing.Private {
			ctx = r.gate.importing(ctx, listing.Owner())
		}
		awaitLeave()
		if err = ctx.Err(); err == nil {
			record, current, err = r.host.Download(ctx, q.Target, token, unversioned)
		}
		allowed = time.Now()
		if asked = allowed; err == nil {
			asked = current
			// The server has sent every byte, so the file is its own even if it is private elsewhere.
			listing.Files[0].Key, listing.Files[0].Root = record.Key, record.Root
			downloaded = []storage.Record{record}
		}
	}
	answer = &wire.Answer{Question: q, Problem: errcode.From(err), Asked: asked, Lasted: allowed.Sub(asked)}
	switch {
	case err == nil:
		answer.Listing = &listing
	case q.Target.Origin() == source.HubOrigin && token == "":
		answer.Problem.Blanket = r.origin.Hub.IsBlanket(ctx, answer.Problem)
	case q.Target.Origin() != source.HubOrigin && token != "" && q.Credential != [16]byte{} && answer.Problem.Passing():
		if store := r.origin.StoreOf(q.Target, token); (wire.Question{Target: source.Target{URL: store}}).Valid() {
			answer.Store = &store
		}
	}
	return answer, downloaded
}

// probeStore tells the coordinator whether an object store answers this node. Only the kind of the problem says so.
func (r *resolver) probeStore(m *wire.Lookup) {
	if r.storeProbes >= maxStoreProbes {
		return
	}
	r.storeProbes++
	from := order{m.Stamp, time.Now()}
	r.loop.Work(func() {
		ctx, cancel := context.WithTimeout(r.loop.Context(), storeProbeTime)
		defer cancel()
		why := errcode.New(errcode.Unavailable, "the store does not answer")
		if answers, works := r.origin.ProbeStore(ctx, *m.Store, m.Question.Target.Confined); works {
			why = errcode.New(errcode.Denied, "the store answers, and wants credentials")
		} else if answers {
			why = errcode.New(errcode.Throttled, "the store answers that it is failing")
		}
		r.loop.Post(func() {
			r.storeProbes--
			r.reply(from, &wire.Answer{Question: m.Question, Problem: why, Asked: from.arrived})
		})
	})
}

// awaitLeave returns once the coordinator has let this node download a question's file, or the context has ended.
func (r *resolver) awaitLeave(ctx context.Context, q wire.Question, open *question) {
	leave := make(chan struct{})
	r.loop.Post(func() {
		open.leave = leave
		r.pursueLeave(q, open, false)
	})
	select {
	case <-leave:
	case <-ctx.Done():
	}
}

// pursueLeave lets a download that waits begin, if that has been granted, or else asks for it.
func (r *resolver) pursueLeave(q wire.Question, open *question, granted bool) {
	if open.leave != nil && granted {
		close(open.leave)
		open.leave = nil
	} else if open.leave != nil {
		r.core.Send(&wire.LookupProgress{Question: q, Download: true, Waited: age(open.opened)})
	}
}

// lastDownload returns the answer of a question's download that has ended lately, or else a problem that has another member try.
func (r *resolver) lastDownload(q wire.Question, within time.Duration) *wire.Answer {
	for _, answer := range slices.Backward(r.downloads) {
		if answer.Question == q && age(answer.Asked.Add(answer.Lasted)) < within {
			return answer
		}
	}
	why := errcode.New(errcode.Unavailable, "the server gives no ETag, so one machine is downloading the file again")
	why.Exhausted = true // It is no outage.
	return &wire.Answer{Question: q, Problem: why, Asked: time.Now()}
}

// known returns the latest listing that this node has read of a question's repository with its token, or nil.
func (r *resolver) known(q wire.Question) *source.Listing {
	r.read = slices.DeleteFunc(r.read, func(read readListing) bool { return time.Since(read.at) > reuseFor })
	for _, read := range slices.Backward(r.read) {
		if read.listing.Repo == q.Target.Repo && read.credential == q.Credential {
			return read.listing
		}
	}
	return nil
}

// keepRead keeps a listing for reuse.
func (r *resolver) keepRead(q wire.Question, listing *source.Listing, sum manifest.Hash) {
	r.read = append(r.read, readListing{credential: q.Credential, listing: listing, sum: sum, at: time.Now()})
	r.read = slices.Delete(r.read, 0, max(len(r.read)-maxRead, 0))
}

// correct updates or drops the remembered listings that disagree with what the hub has just said.
func (r *resolver) correct(c *wire.Correction) {
	r.gate.noteCommit(c.Target.Repo, c.Commit)
	r.read = slices.DeleteFunc(r.read, func(read readListing) bool {
		return read.listing.Repo == c.Target.Repo && (read.listing.Commit != c.Commit || read.sum != c.Sum)
	})
	if r.corrections == maxCorrections {
		return
	}
	r.corrections++
	r.turns.Take(r.loop, func() {
		if err := r.catalog.Correct(c.Target, c.Commit, c.Sum, c.Taken); err != nil {
			r.log.Warn("cannot correct a remembered listing; check the disk", "target", c.Target, "error", err)
		}
		r.loop.Post(func() { r.corrections-- })
	})
}

// lookUpForOthers makes a lookup for members that cannot reach the hub. It sends no token, and saves no listing.
func (r *resolver) lookUpForOthers(q wire.Question, from order) {
	if q.Target.Origin() != source.HubOrigin || r.lookups >= maxDetached {
		return
	}
	r.lookups++
	anonymous := wire.Question{Target: q.Target, Hub: q.Hub}
	known, paused := r.known(anonymous), r.core.WatchPauses()
	r.loop.Work(func() {
		defer r.loop.Post(func() { r.lookups-- })
		answer, _ := r.askOrigin(r.loop.Context(), q, "", known, func() {})
		// A refusal must outlast the wait of those for whom it was sought. The coordinator judges a blanket one.
		if answer.Problem != nil && !answer.Problem.Blanket {
			defer r.unheard(&wire.Answer{Question: anonymous, Problem: answer.Problem}, "")
		}
		r.loop.Post(func() {
			if listing := answer.Listing; listing != nil && (known == nil || known.Commit != listing.Commit) {
				r.keepRead(anonymous, listing, listing.Sum())
			}
			// This node's own settings, and its own pause, are no answer for others.
			if why := answer.Problem; why == nil || !why.Local && (!why.Passing() || !paused()) {
				r.reply(from, answer)
			}
		})
	})
}
