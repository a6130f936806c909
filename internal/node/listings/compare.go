package listings

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A comparison finds out whether an origin serves bytes that this node has already. The members that need to know take
// turns to read it (see package compare), and keep nothing of what they read.
//
// Nothing stops at the first difference, and nothing but the whole file is read again. Otherwise a server could test guesses at
// a private file one piece at a time.

const (
	// minComparePoll and maxComparePoll bound the pause between questions while another member reads.
	minComparePoll, maxComparePoll = 25 * time.Millisecond, 500 * time.Millisecond
	// comparePause is the time between a reader's reports, and the least pause after a failure.
	comparePause = time.Second
	// spareAgain is how soon a member that is still waiting looks for another way again.
	spareAgain = 3 * time.Second
	// compareTries is how often an origin may send other bytes, since a bit can flip on the way.
	compareTries = 2
	// compareTurns is how many turns a file takes. A reader that is cut off from its site reads one turn's part in vain.
	compareTurns = 8
	// maxHelping bounds the comparisons that a node makes for others at once.
	maxHelping = 8
	// siteSilence is how long an addition waits for its site before it compares by itself, and maxFruitless how often in
	// a row its server may then fail.
	siteSilence  = 10 * time.Second
	maxFruitless = 10
)

var (
	errDifferent = errcode.New(errcode.Corrupt, "the origin has other bytes")
	errSpared    = errors.New("the comparison is no longer needed")
	errTurnOver  = errors.New("another member has the turn")
)

// comparison is one caller's need to know.
type comparison struct {
	loc    source.Location
	token  string
	source source.Owner
	// layer has the hashes that the pieces should have, and served those that the origin is known to have served so.
	layer  []manifest.Hash
	served *bitset.BitSet
	// public is set if a helper can ask for the file.
	public bool
	// spared, if set, is asked now and then whether the comparison can be done without.
	spared func() bool
	// waiting is told why it waits. If it is nil, the comparison neither waits long for the site nor for a failing origin.
	waiting func(reason string)
}

// CompareWithOrigin returns nil if the file at a location has the given piece hashes. The site reads it once.
func (s *Service) CompareWithOrigin(ctx context.Context, loc source.Location, token string, layer []manifest.Hash) error {
	place := source.OwnerOf(s.OwnKey(loc.URL, loc.Key).String())
	err := s.compare(ctx, comparison{loc: loc, token: token, source: place, layer: layer, served: bitset.New(uint(len(layer)))})
	if errors.Is(err, errDifferent) {
		return errcode.New(errcode.Corrupt, "the file is not the one that its origin has; download it again")
	}
	return err
}

// compare returns nil if the origin serves the expected bytes.
func (s *Service) compare(ctx context.Context, c comparison) error {
	root := manifest.Root(c.loc.Key.Layout(), c.layer)
	r := s.newReader(wire.Compare{ID: rand.Uint64(), Key: c.loc.Key, Subject: source.OwnerOf(fmt.Sprint(c.source, root))}, c)
	defer s.comparisons.Delete(r.about.ID)
	if file := (&wire.PublicFile{Repo: c.loc.Repo, Commit: c.loc.Commit, Path: c.loc.Path, Root: root}); c.public && file.Valid() {
		r.about.Public = file
	}
	for fruitless := 0; ; fruitless++ {
		turn, err := r.awaitTurn(ctx)
		if err != nil || turn.State == wire.CompareSame {
			return err
		} else if turn.State == wire.CompareDifferent {
			return errDifferent
		}
		r.resume(turn.Progress)
		before := r.read.Count()
		if err = r.takeTurn(ctx); errors.Is(err, errTurnOver) {
			continue
		}
		if r.read.Count() > before && !c.loc.Unranged && !r.unranged {
			fruitless = 0
		}
		why := errcode.From(err)
		if err == nil || ctx.Err() != nil || !why.Passing() || c.waiting == nil && fruitless == maxFruitless {
			return err
		}
		if c.waiting != nil {
			c.waiting(why.Message)
		}
		if err := loop.Sleep(ctx, max(comparePause, why.RetryAfter)); err != nil {
			return err
		}
	}
}

// reader is one member's part in a comparison.
type reader struct {
	comparison
	service  *Service
	about    wire.Compare
	replies  chan *wire.CompareReply
	unranged bool
	looked   time.Time // when spared last returned
	// heard is how far others have got, by the last reply that said.
	heard wire.CompareProgress

	mu      sync.Mutex // guards what follows during a turn
	read    *bitset.BitSet
	differs bool
	// got is used in place of layer by a helper, which knows only the root.
	got []manifest.Hash
}

func (s *Service) newReader(about wire.Compare, c comparison) *reader {
	r := &reader{
		comparison: c, service: s, about: about, replies: make(chan *wire.CompareReply, 1), looked: time.Now(),
		read: bitset.New(uint(c.loc.Key.Layout().Pieces())), unranged: c.loc.Unranged,
	}
	s.comparisons.Store(about.ID, r.replies)
	return r
}

// resume takes over from earlier readers.
func (r *reader) resume(from wire.CompareProgress) {
	r.read.InPlaceUnion(from.Read.Unpack(len(r.layer)))
	r.read.InPlaceUnion(r.served)
	r.differs = r.differs || from.Differs
}

// tell sends the coordinator a state, and returns why the site may not use the origin, if so.
func (r *reader) tell(state wire.CompareState) (isolated string) {
	m := r.about
	if m.State = state; state == wire.CompareWaiting {
		m.Progress = r.heard
	} else if r.got == nil {
		r.mu.Lock()
		m.Progress = wire.CompareProgress{Read: wire.Pack(r.read), Differs: r.differs}
		r.mu.Unlock()
	}
	_ = r.service.loop.Call(func() { // A loop that has ended ends the caller's context too.
		r.service.core.Send(&m)
		isolated = r.service.core.View().Isolated
	})
	return isolated
}

// awaitTurn returns once the site has a result, or this member is to read.
func (r *reader) awaitTurn(ctx context.Context) (*wire.CompareReply, error) {
	answered := time.Now()
	for pause := minComparePoll; ; pause = min(2*pause, maxComparePoll) {
		if r.spared != nil && age(r.looked) > spareAgain {
			if r.spared() {
				return nil, errSpared
			}
			r.looked = time.Now()
		}
		select {
		case <-r.replies: // It answers something earlier.
		default:
		}
		isolated := r.tell(wire.CompareWaiting)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(comparePause):
		case reply := <-r.replies:
			if reply.State != wire.CompareWaiting {
				r.heard = wire.CompareProgress{}
				return reply, nil
			}
			if reply.Progress.Read != nil {
				r.heard = reply.Progress
			}
			if isolated == "" {
				answered = time.Now()
			}
		}
		if r.waiting == nil && age(answered) > siteSilence {
			return &wire.CompareReply{State: wire.CompareReading}, nil
		} else if r.waiting != nil && isolated != "" {
			r.waiting(isolated)
		}
		if err := loop.Sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
}

// takeTurn reads what is left, and keeps the coordinator informed.
func (r *reader) takeTurn(ctx context.Context) (err error) {
	ctx, end := context.WithCancelCause(ctx)
	var reporting sync.WaitGroup
	reporting.Go(func() {
		for ticks := time.Tick(comparePause); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				r.tell(wire.CompareReading)
			case reply := <-r.replies:
				if reply.State != wire.CompareReading && r.waiting != nil {
					end(errTurnOver)
				}
			}
		}
	})
	err = r.readAll(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	end(nil)
	reporting.Wait()
	switch {
	case err == nil:
		r.tell(wire.CompareSame)
	case errors.Is(err, errDifferent), r.got != nil && errcode.Is(err, errcode.FileNotFound):
		r.tell(wire.CompareDifferent)
	default:
		r.tell(wire.CompareAbandoned)
	}
	return err
}

func (r *reader) readAll(ctx context.Context) error {
	layout := r.loc.Key.Layout()
	for try := 1; ; try++ {
		left := r.share(try)
		for first, more := r.read.NextClear(0); more; first, more = r.read.NextClear(0) {
			if left == 0 {
				return errTurnOver
			}
			end, bounded := r.read.NextSet(first)
			if !bounded {
				end = r.read.Len()
			}
			if end = min(end, first+left); r.unranged {
				first, end = 0, r.read.Len()
			}
			switch err := r.readPieces(ctx, int(first), int(end)); {
			case errcode.Is(err, errcode.Unranged) && !r.unranged:
				r.unranged = true
			case err != nil:
				return err
			default:
				left -= min(left, end-first)
			}
		}
		if r.got != nil {
			r.differs = manifest.Root(layout, r.got) != r.about.Public.Root
		}
		if !r.differs {
			return nil
		} else if try == compareTries {
			return errDifferent
		}
		r.mu.Lock()
		r.read.ClearAll()
		r.differs = false
		r.mu.Unlock()
	}
}

// share returns how many pieces one turn may read. Nobody can go on from a helper, or from a second try, and an addition
// may have no site to ask for its next turn.
func (r *reader) share(try int) uint {
	if r.got != nil || try > 1 || r.waiting == nil {
		return r.read.Len()
	}
	return (r.read.Len() + compareTurns - 1) / compareTurns
}

// readPieces reads a run of pieces with one request, no faster than the site may.
func (r *reader) readPieces(ctx context.Context, first, end int) error {
	s, layout := r.service, r.loc.Key.Layout()
	offset := layout.Offset(first)
	body, err := s.cfg.Origin.Open(ctx, r.loc, r.token, offset, min(layout.Offset(end), layout.Size)-offset)
	if err != nil {
		return err
	}
	body = httpclient.Steady(body)
	defer func() { _ = body.Close() }()
	began, hasher := time.Now(), manifest.NewPieceHasher(layout)
	for piece := first; piece < end; piece++ {
		hasher.Reset()
		length, err := io.Copy(hasher, io.LimitReader(body, layout.Length(piece)))
		s.loop.Post(func() { s.host.Compared(length) })
		if err == nil && length < layout.Length(piece) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return err
		}
		r.note(piece, hasher.Sum())
		if rate := s.cfg.OriginRate; rate > 0 {
			due := time.Duration(float64(layout.Offset(piece)+length-offset) / float64(rate) * float64(time.Second))
			if err := loop.Sleep(ctx, due-time.Since(began)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) note(piece int, hash manifest.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.read.Set(uint(piece))
	if r.got != nil {
		r.got[piece] = hash
	} else {
		r.differs = r.differs || hash != r.layer[piece]
	}
}

// Compared takes the coordinator's reply to a comparison, or its word to make one for another member. It runs on the loop.
func (s *Service) Compared(m wire.Message) {
	switch m := m.(type) {
	case *wire.CompareReply:
		if replies, ok := s.comparisons.Load(m.ID); ok {
			select {
			case replies.(chan *wire.CompareReply) <- m:
			default:
			}
		}
	case *wire.Compare:
		s.compareForOthers(*m)
	}
}

// compareForOthers reads a public file for a member that cannot, with no token.
func (s *Service) compareForOthers(m wire.Compare) {
	if m.Public == nil || len(s.helping) == maxHelping || slices.Contains(s.helping, m.Subject) {
		return
	}
	s.helping = append(s.helping, m.Subject)
	loc := source.Location{Repo: m.Public.Repo, Commit: m.Public.Commit, Entry: source.Entry{Path: m.Public.Path, Key: m.Key}}
	r := s.newReader(m, comparison{loc: loc, waiting: func(string) {}})
	r.got = make([]manifest.Hash, m.Key.Layout().Pieces())
	s.loop.Work(func() {
		_ = r.takeTurn(s.loop.Context()) // The coordinator has been told.
		s.comparisons.Delete(m.ID)
		s.loop.Post(func() { s.helping = slices.DeleteFunc(s.helping, func(of [16]byte) bool { return of == m.Subject }) })
	})
}
