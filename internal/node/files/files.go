// Package files gives a caller checked reads of a release's files, whether or not this machine stores them.
//
// A [Release] is one caller's access to a listing, and a [File] is the handle to one file. The handle chooses its source (source.go):
//
//  1. the store, if the file is sealed here;
//  2. the machines that have sealed the file, through the memory window, with nothing written to the disk;
//  3. an ordinary fetch into the store, if no machine has sealed the file yet.
//
// It changes the source when one fails. The endpoint limits a handle to one kind of source; see [Sources]. A read is answered in full with verified bytes, or waits, or fails. It is never short.
package files

import (
	"cmp"
	"context"
	"hash/fnv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/node/meter"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Host is the part of the node that fetches files into the store, and keeps them there.
type Host interface {
	// Fetch stores some files in about their order, and calls sealed for each. The calls may overlap. A file stays until its call
	// returns, and may then make room for later ones.
	Fetch(ctx context.Context, r Request, entries []source.Entry, update func(status.File), sealed func(source.Entry, storage.Record) error) error
	// Reserve keeps some files from being evicted until release is called.
	Reserve(entries []source.Entry) (release func())
	// Withdrawn returns an error if a listing was published, and no longer is.
	Withdrawn(source.Listing) error
	// Verify checks a stored file that has a bad piece, and drops what is bad.
	Verify(context.Context, source.Key)
}

// Service opens releases.
type Service struct {
	Host     Host
	Store    *storage.Store
	Listings *listings.Service
	Ranges   *ranges.Service
	Window   *window.Window
	Meter    *meter.Meter
	// Excerpts has the stored files that streams read.
	Excerpts *Excerpts
}

// Sources says where a release's files may be read from.
type Sources int

const (
	// Anywhere is for a stream. Its reads wait through any fault that may pass, and each checks the caller's access afresh.
	Anywhere Sources = iota
	// FromStore fetches a file that is not stored. It is for the endpoint, which has each of its requests checked, and decides for
	// each whether to keep a copy.
	FromStore
	// FromHolders is for the endpoint too. It reads just the blocks that are asked for, and fails with [ranges.ErrNoHolder].
	FromHolders
)

// Request names a release, and who wants to read it.
type Request struct {
	Target source.Target
	// Listing is what Resolve has given the token.
	Listing source.Listing
	Token   string
	Sources Sources
	// User tells the machine's users apart. The ranks of one job keep in step, and only those of one user count as such.
	User any
	// Resumed is set for a stream that an earlier daemon has served.
	Resumed bool
	// Step, if set, is for a stream of a published release. It stays in use for as long as the stream is getting on.
	Step *Step
	// Waiting, if set, is told why a read waits. Calls may overlap.
	Waiting func(reason string)
}

// Release is one caller's access to the files of a listing. Its methods are safe for concurrent use.
type Release struct {
	*Service
	request Request
	// ctx ends when the release is closed, or with the refusal as its cause when the origin takes the caller's access away.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// closing is held to end ctx, and by a read that starts a worker.
	closing sync.Mutex

	permit     *listings.Permit
	permitTurn *semaphore.Weighted // A permit serves one goroutine at a time.

	holding  *holding
	excerpts *Excerpts

	// listedID is the identifier of the listing's roots, or zero. It is set only if the target is an identifier.
	listedID manifest.Hash
	// The rest is only for a stream.
	crowd uint64
	plan  *window.Plan
	// turns counts the files that have become ready.
	turns atomic.Int64
	// announcing is held to give a file its turn and tell the caller, so that both have one order.
	announcing sync.Mutex
	// seat is taken when the first file is read from other machines.
	seat      *ranges.Seat
	takeSeat  sync.Once
	hadHolder atomic.Bool
	// saveListing has the node remember the listing, for an outage of the origin.
	saveListing sync.Once
}

// companions is the group of a plan.
type companions struct {
	user  any
	crowd uint64
}

// Open returns once the caller's access is current. The release lasts until ctx ends, and the caller must close it.
func (s *Service) Open(ctx context.Context, request Request) (*Release, error) {
	if request.Waiting == nil {
		request.Waiting = func(string) {}
	}
	r := &Release{Service: s, request: request, permitTurn: semaphore.NewWeighted(1)}
	r.permit = s.Listings.NewPermit(request.Target, request.Listing, request.Token)
	allowed, err := r.permit.Begin(ctx, request.Waiting)
	if err != nil {
		return nil, err
	}
	if !request.Target.ID.IsZero() {
		r.listedID, _ = request.Listing.ReleaseID() // Each file is then refused, unless it has the identifier by itself.
	}
	r.ctx, r.cancel = context.WithCancel(allowed)
	if r.holding = newHolding(request.Listing.Published != nil); request.Step != nil {
		r.holding = request.Step.holding
	}
	r.excerpts = NewExcerpts(1) // A client of the endpoint may be slow to take its bytes.
	if request.Sources == Anywhere {
		r.excerpts = s.Excerpts
		r.hadHolder.Store(request.Resumed)
		s.Ranges.AddUser(r.holding)
		r.crowd = crowdOf(request.Listing)
		r.plan = s.Window.NewPlan(companions{request.User, r.crowd})
	}
	return r, nil
}

// Lend opens a release for one file, and calls use once that has a source. Its context ends if the caller loses access.
func (s *Service) Lend(ctx context.Context, request Request, e source.Entry, use func(context.Context, *File)) error {
	r, err := s.Open(ctx, request)
	if err != nil {
		return err
	}
	defer r.Close()
	f := r.File(e)
	l, err := f.borrow(until(r.ctx))
	if err != nil {
		return err
	}
	l.users.Done()
	if use(r.ctx, f); request.Sources == FromStore {
		s.Ranges.Forget(e.Key)
	}
	return nil
}

// crowdOf returns a number that is the same on every machine that lists the same files.
func crowdOf(l source.Listing) uint64 {
	sum := fnv.New64a()
	for _, e := range l.Files {
		_, _ = sum.Write(e.Key.Digest[:])
	}
	return sum.Sum64()
}

// Context ends when the release does. If the caller has lost access, the refusal is its cause.
func (r *Release) Context() context.Context { return r.ctx }

// Close ends the release and all its files. A stream must have no read under way.
func (r *Release) Close() {
	r.closing.Lock()
	r.cancel()
	r.closing.Unlock()
	r.workers.Wait()
	if r.plan != nil {
		r.plan.Close()
	}
	if r.plan != nil && r.request.Step == nil {
		r.Ranges.RemoveUser(r.holding)
	}
	r.permit.Close()
	if r.seat != nil {
		r.seat.Leave()
	}
}

// forget ends the fetches ahead of a file's reader.
func (r *Release) forget(key source.Key) {
	if r.plan != nil {
		r.plan.Forget(key)
	}
}

// withPermit runs a check of the caller's access. Once that has ended, it returns the refusal.
func (r *Release) withPermit(ctx context.Context, check func(*listings.Permit) error) error {
	if err := r.permitTurn.Acquire(ctx, 1); err != nil {
		return cmp.Or(context.Cause(r.ctx), err)
	}
	defer r.permitTurn.Release(1)
	err := check(r.permit)
	return cmp.Or(context.Cause(r.ctx), err)
}

// confirm returns nil if the caller may be given bytes now.
func (r *Release) confirm(ctx context.Context) error {
	if r.request.Sources != Anywhere {
		return context.Cause(r.ctx)
	}
	return r.withPermit(ctx, func(p *listings.Permit) error { return p.Confirm(ctx, r.request.Waiting) })
}

// checkIdentifier makes sure, if the target is an identifier, that content with some digest and root belongs to it. The listing came
// from a peer, and cannot be trusted.
func (r *Release) checkIdentifier(e source.Entry, digest, root manifest.Hash) error {
	id := r.request.Target.ID
	alone := len(r.request.Listing.Files) == 1 && manifest.FileID(e.Key.Size, digest, root) == id
	listed := r.listedID == id && (root == e.Root || e.Key.Size == 0)
	if id.IsZero() || alone || listed {
		return nil
	}
	return errcode.New(errcode.Corrupt, "a peer listed it under %s, which it is no part of; use a name instead, and look for a faulty node", id)
}
