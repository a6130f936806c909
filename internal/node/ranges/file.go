package ranges

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// rounds is how often the holders of a file are tried for one answer. In the first round each may be silent for
	// firstPatience, and in each later one for twice as long as before.
	rounds        = 3
	firstPatience = time.Second
	// holdersLife is how long a list of holders is used before the coordinator is asked for a newer one.
	holdersLife = 5 * time.Second
)

var (
	// ErrNoHolder means that no member can supply the file to this caller. A fetch of the whole file may still succeed.
	ErrNoHolder = errors.New("no other machine can supply the file")
	// ErrHolderAway is an ErrNoHolder that may pass.
	ErrHolderAway = fmt.Errorf("%w now", ErrNoHolder)
	// ErrComing is an ErrNoHolder for a file that some member is fetching.
	ErrComing = fmt.Errorf("%w until one has finished fetching it", ErrNoHolder)

	errForeign = errors.New("its copy is private elsewhere")
)

// File is a file that other members have sealed. Its methods are safe for concurrent use.
type File struct {
	service *Service
	key     source.Key
	search  wire.FindHolders
	layer   []manifest.Hash
	digest  manifest.Hash
	inCrowd atomic.Bool
	leave   leave

	mu      sync.Mutex // guards what follows
	holders wire.Holders
	found   time.Time
	// failed are the holders that were last dropped.
	failed []wire.Addr
}

// Open finds the holders of a file that a listing has, and gets its piece hashes.
//
// Anyone can list a digest, so a holder must know that the listing's readers may have the file. The exception is a file with no
// origin, which is listed with its root by whoever had all its bytes.
func (s *Service) Open(ctx context.Context, listing source.Listing, e source.Entry) (*File, error) {
	f := s.newFile(listing, e)
	if err := f.refresh(ctx); err != nil {
		return nil, err
	}
	rooted, owner := !e.Root.IsZero(), listing.Owner()
	known := rooted && f.search.NoOrigin && !listing.Nested()
	q := func(id uint32) wire.Message { return &wire.LayerRequest{ID: id, Key: e.Key, Owner: owner} }
	r, err := f.ask(ctx, q, 0, func(_ *peer, r reply) error {
		switch layout := e.Key.Layout(); {
		case len(r.hashes) != layout.Pieces() || rooted && manifest.Root(layout, r.hashes) != e.Root:
			return errWrong
		case !r.owned && !known:
			return errForeign
		default:
			return nil
		}
	})
	if err != nil {
		return nil, err
	}
	f.layer, f.digest = r.hashes, r.digest
	return f, nil
}

// Locate finds the holders of a file for a [Use], and asks them nothing. If it finds none, it returns nil, and says whether that may pass.
func (s *Service) Locate(ctx context.Context, listing source.Listing, e source.Entry) (_ *File, unsure bool) {
	f := s.newFile(listing, e)
	if f.refresh(ctx) != nil || len(f.holders.Addrs) == 0 {
		return nil, f.holders.Unsure
	}
	return f, false
}

func (s *Service) newFile(listing source.Listing, e source.Entry) *File {
	f := &File{service: s, key: e.Key, search: wire.FindHolders{Key: e.Key, NoOrigin: !listing.Locate(e).HasOrigin()}}
	f.leave.turn = semaphore.NewWeighted(1)
	return f
}

// Layer returns the hashes of the file's pieces, which the caller must not change.
func (f *File) Layer() []manifest.Hash { return f.layer }

// Digest returns the SHA-256 of the whole file, as its holder has recorded that.
func (f *File) Digest() manifest.Hash { return f.digest }

// ask puts a question to one holder after another, until check accepts a reply. Bytes is how much of the file that carries.
func (f *File) ask(ctx context.Context, q question, bytes int64, check func(*peer, reply) error) (reply, error) {
	return f.tryHolders(ctx, func(holders []wire.Addr, site string, patience time.Duration) (wire.Addr, reply) {
		if err := f.awaitLeave(ctx, site, bytes); err != nil {
			return wire.Addr{}, reply{err: err}
		}
		p := f.service.choose(holders, site)
		r := f.service.call(ctx, p, patience, q)
		if r.err == nil {
			r.err = check(p, r)
		}
		return p.addr, r
	})
}

// attempt asks one of some holders, and returns which. That is the zero address if it has failed before it could ask any.
type attempt func(holders []wire.Addr, site string, patience time.Duration) (wire.Addr, reply)

// tryHolders repeats an attempt with fewer and fewer holders, until it succeeds.
func (f *File) tryHolders(ctx context.Context, try attempt) (reply, error) {
	var useless []wire.Addr
	why := errors.New("not all machines have said what they hold")
	for round := range rounds {
		if round > 0 {
			if err := errors.Join(loop.Sleep(ctx, time.Duration(round)*searchPause), f.refresh(ctx)); err != nil {
				return reply{}, ctx.Err()
			}
		}
		holders := f.usable(useless)
		left := holders.Addrs
		if len(left) == 0 && !holders.Unsure && (round > 0 || f.layer == nil) {
			if holders.Coming {
				return reply{}, ErrComing
			}
			return reply{}, ErrNoHolder
		}
		for len(left) > 0 {
			holder, r := try(left, holders.Site, firstPatience<<round)
			if r.err == nil {
				return r, nil
			}
			r.release()
			switch {
			case !holder.IsValid(), ctx.Err() != nil, errors.Is(r.err, ErrNoHolder):
				return reply{}, r.err
			case errors.Is(r.err, errForeign):
				return reply{}, ErrNoHolder
			case errors.Is(r.err, errRefused), errors.Is(r.err, errWrong):
				useless = append(useless, holder)
			}
			why = fmt.Errorf("%s had it, but %w", holder, r.err)
			left = without(left, holder)
			f.drop(holder)
		}
	}
	return reply{}, fmt.Errorf("%w: %w", ErrHolderAway, why)
}

func without(addrs []wire.Addr, unwanted ...wire.Addr) []wire.Addr {
	return slices.DeleteFunc(slices.Clone(addrs), func(a wire.Addr) bool { return slices.Contains(unwanted, a) })
}

// usable returns the holders that are worth asking. It has an old list renewed in the
// background, since there may be more holders by now, or nearer ones.
func (f *File) usable(useless []wire.Addr) wire.Holders {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.found) > holdersLife {
		f.found = time.Now()
		f.service.work(func() { _ = f.refresh(f.service.ctx) })
	}
	holders := f.holders
	holders.Addrs = without(holders.Addrs, useless...)
	return holders
}

// refresh asks for the holders again. Those that work are kept while the coordinator knows of none.
func (f *File) refresh(ctx context.Context) error {
	search := f.search
	f.mu.Lock()
	search.Failed = f.failed
	f.mu.Unlock()
	answer, err := f.service.find(ctx, search)
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(answer.Addrs) == 0 {
		answer.Addrs, answer.Site = f.holders.Addrs, f.holders.Site
	}
	f.holders, f.found = answer, time.Now()
	return nil
}

// drop stops the use of a holder until the coordinator names it again.
func (f *File) drop(addr wire.Addr) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.holders.Addrs = without(f.holders.Addrs, addr)
	f.failed = append(without(f.failed, addr), addr)
	f.failed = f.failed[max(len(f.failed)-wire.MaxHolders, 0):]
}
