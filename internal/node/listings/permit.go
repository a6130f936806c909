package listings

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Permit is one caller's permission to be given the files of a listing, which it keeps current.
// It belongs to the caller's goroutine.
type Permit struct {
	// Unlisted, if set before any save, keeps the listing out of the catalog, through which anyone could pull it by identifier.
	Unlisted bool

	service  *Service
	question wire.Question
	token    string
	listing  source.Listing // It is shared with other callers.
	source   ledger.Owner   // stands for its repository, bucket or URL
	stop     func()

	began, outdatedSince time.Time

	// owned has the files that other nodes know to belong to the source, and lenders the repositories that others came from.
	owned   map[source.Key]bool
	lenders map[ledger.Owner]lender
	// unanswered is as in [access.Evidence].
	unanswered time.Time
	compared   atomic.Int64
}

// TakeCompared returns the bytes that the permit's checks have read from the origin since the last call.
func (p *Permit) TakeCompared() int64 { return p.compared.Swap(0) }

// File is a sealed file that a caller is about to be given.
type File struct {
	Location source.Location
	Record   storage.Record
	// Pieces returns the hashes of its pieces, and the source that has served each, or zero.
	Pieces func() (layer []manifest.Hash, from []ledger.Owner, _ error)
}

// NewPermit returns a permit for a listing that Resolve has given the token.
func (s *Service) NewPermit(target source.Target, l source.Listing, token string) *Permit {
	return &Permit{
		service: s, question: s.question(target, token), token: token, listing: l, source: l.Owner(),
		owned: map[source.Key]bool{}, lenders: map[ledger.Owner]lender{},
	}
}

// Begin waits until the permit is current, and marks the listing's files if they are private. It returns a context that ends
// if the origin takes access away. Unless it fails, the caller must call Close.
func (p *Permit) Begin(ctx context.Context, waiting func(reason string)) (allowed context.Context, _ error) {
	allowed, p.stop = p.service.keepAccess(ctx, p.listing, p.token, forRenewal(waiting))
	p.began = time.Now()
	err := context.Cause(allowed)
	if err == nil && p.listing.Private && p.source != (ledger.Owner{}) {
		err = p.service.gate.markFetching(p.listing)
	} else if err == nil && !p.listing.Private {
		p.service.gate.beginPublic(p)
	}
	if err != nil {
		p.stop()
	}
	return allowed, err
}

// Close stops renewing the permit.
func (p *Permit) Close() {
	p.stop()
	p.service.gate.endPublic(p)
}

// Question returns what the caller asked for, as other nodes know it.
func (p *Permit) Question() wire.Question { return p.question }

// Source returns the listing's [source.Listing.Owner].
func (p *Permit) Source() ledger.Owner { return p.source }

// Pinned reports whether the origin has refused the caller, and a pin stands in for it.
func (p *Permit) Pinned() bool {
	return p.service.gate.pinsUsed.has(p.key(p.listing.Target()), access.MaxAge)
}

func (p *Permit) key(commit source.Target) recentKey {
	return recentKey{target: commit, credential: p.service.question(commit, p.token).Credential}
}

// Check returns nil if the caller may have a sealed file now.
func (p *Permit) Check(ctx context.Context, f File, waiting func(reason string)) error {
	if err := p.checkPrivate(ctx, f, waiting); err != nil {
		return err
	}
	return cmp.Or(p.Confirm(ctx, waiting), ctx.Err())
}

// SaveChosen remembers the listing, and that the caller has asked for some of its files.
func (p *Permit) SaveChosen(ctx context.Context, files []source.Entry) {
	p.SaveFiles(ctx, chosen(files))
}

// SaveFiles remembers the listing, with what the delivery of some files has shown of them.
func (p *Permit) SaveFiles(ctx context.Context, files map[string]Delivered) {
	if !p.Unlisted {
		p.service.saves.files(ctx, p.question, p.listing, files)
	}
}

// SaveRelease is SaveFiles for files that were asked for together. They can then be pulled by their identifier.
func (p *Permit) SaveRelease(ctx context.Context, files map[string]Delivered) {
	if !p.Unlisted {
		p.service.saves.release(ctx, p.question, p.listing, files)
	}
}
