package listings

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
	minComparePoll, maxComparePoll = 2 * time.Millisecond, 500 * time.Millisecond
	// comparePause is the time between a reader's reports, and the least pause after a failure.
	comparePause = time.Second
	// spareAgain is how soon a member that is still waiting looks for another way again.
	spareAgain = 3 * time.Second
	// maxWitnessed bounds the comparisons that a node remembers for the next coordinator.
	maxWitnessed = 1 << 10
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
	// bytes, if set, counts what this node reads for it.
	bytes *atomic.Int64
	// public is set if a helper can ask for the file.
	public bool
	// spared, if set, is asked now and then whether the comparison can be done without. Owned is the part of that which asks only the fleet.
	spared, owned func() bool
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
	r := s.newReader(wire.Compare{ID: rand.Uint64(), Key: c.loc.Key, Subject: source.OwnerOf(fmt.Sprint(c.source, root))}, c, root)
	defer r.done()
	defer r.tell(wire.CompareAbandoned) // A turn may be on its way.
	if file := (&wire.PublicFile{Repo: c.loc.Repo, Commit: c.loc.Commit, Path: c.loc.Path, Root: root}); c.public && file.Valid() {
		r.about.Public = file
	}
	r.about.Whole = c.loc.Unranged || c.waiting == nil // An addition may have no site to ask for its next turn.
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
		} else if errors.Is(err, errSpared) {
			return err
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
	replies  <-chan *wire.CompareReply
	done     func() // closes that inbox
	unranged bool
	hadTurn  bool
	looked   time.Time // when spared last returned

	mu sync.Mutex // guards what follows during a turn
	// progress is that of the member's last turn, but for read.
	progress wire.CompareProgress
	read     *bitset.BitSet
	// got has the hashes of a try that reads the whole file in one turn: a second one, or a helper's. It is otherwise nil.
	got []manifest.Hash
	// root is what they should add up to.
	root manifest.Hash
}

func (s *Service) newReader(about wire.Compare, c comparison, root manifest.Hash) *reader {
	r := &reader{
		comparison: c, service: s, about: about, looked: time.Now(),
		read: bitset.New(uint(c.loc.Key.Layout().Pieces())), unranged: c.loc.Unranged, root: root,
	}
	r.replies, r.done = s.comparisons.Open(about.ID, 1)
	return r
}

// resume takes over from earlier readers.
func (r *reader) resume(from wire.CompareProgress) {
	r.read.InPlaceUnion(from.Read.Unpack(len(r.layer)))
	r.read.InPlaceUnion(r.served)
	from.Differs = from.Differs || r.progress.Differs
	r.progress, r.got = from, nil
	if from.Differs && r.read.All() { // A bit may have flipped on the way.
		r.got = make([]manifest.Hash, len(r.layer))
	}
}

// tell sends the coordinator a state, and returns why the site may not use the origin, if so.
func (r *reader) tell(state wire.CompareState) (isolated string) {
	m := r.about
	r.mu.Lock()
	m.State, m.Progress = state, r.progress
	m.Progress.Read = wire.Pack(r.read)
	r.mu.Unlock()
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
			// The reply to a report of the last turn may only now have come.
			if reply.State != wire.CompareWaiting && (reply.State != wire.CompareReading || reply.Progress.Begun > r.progress.Ended) {
				return reply, nil
			}
			if isolated == "" {
				answered = time.Now()
			}
		}
		if r.waiting == nil && age(answered) > siteSilence {
			return &wire.CompareReply{State: wire.CompareReading, Progress: r.progress}, nil
		} else if r.waiting != nil && isolated != "" {
			r.waiting(isolated)
		}
		if err := loop.Sleep(ctx, pause); err != nil {
			return nil, err
		}
	}
}

// takeTurn reads the turn's share, and keeps the coordinator informed.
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
	err = r.readShare(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	end(nil)
	reporting.Wait()
	r.progress.Ended = r.progress.Begun
	switch {
	case errors.Is(err, errTurnOver): // Its next question says so.
	case err == nil:
		r.tell(wire.CompareSame)
	case errors.Is(err, errDifferent), r.layer == nil && errcode.Is(err, errcode.FileNotFound):
		r.tell(wire.CompareDifferent)
	default:
		r.tell(wire.CompareAbandoned)
	}
	return err
}

// readShare reads as much as the turn allows. It returns errTurnOver unless that has settled the comparison.
func (r *reader) readShare(ctx context.Context) error {
	// A lease may have brought the file from this very origin since the member last looked.
	first := !r.hadTurn && r.owned != nil && r.read.Count() == r.served.Count()
	if r.hadTurn = true; first && r.owned() {
		return errSpared
	}
	if r.got != nil {
		err := r.readPieces(ctx, 0, len(r.got))
		if err == nil && manifest.Root(r.loc.Key.Layout(), r.got) != r.root {
			return errDifferent
		}
		return err
	}
	left := uint(r.progress.Open())
	if r.about.Whole {
		left = r.read.Len()
	}
	for first, more := r.read.NextClear(0); more && left > 0; first, more = r.read.NextClear(0) {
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
	if !r.read.All() || r.progress.Differs {
		return errTurnOver
	}
	return nil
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
	paced, hasher := s.cfg.Pace(ctx, body), manifest.NewPieceHasher(layout)
	for piece := first; piece < end; piece++ {
		hasher.Reset()
		length, err := io.Copy(hasher, io.LimitReader(paced, layout.Length(piece)))
		s.loop.Post(func() { s.host.Compared(length) })
		if r.bytes != nil {
			r.bytes.Add(length)
		}
		if err == nil && length < layout.Length(piece) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return err
		}
		r.note(piece, hasher.Sum())
	}
	return nil
}

func (r *reader) note(piece int, hash manifest.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.got != nil {
		r.got[piece] = hash
	} else {
		r.read.Set(uint(piece))
		r.progress.Differs = r.progress.Differs || hash != r.layer[piece]
	}
}

// Compared takes the coordinator's reply to a comparison, or its word to make or witness one for others. It runs on the loop.
func (s *Service) Compared(m wire.Message) {
	switch m := m.(type) {
	case *wire.CompareReply:
		s.comparisons.Deliver(m.ID, m)
	case *wire.Compare:
		if m.State == wire.CompareWitnessed {
			s.witness(*m)
		} else {
			s.compareForOthers(*m)
		}
	}
}

// witness remembers a comparison's progress, and tells the coordinator all that this node knows of it.
func (s *Service) witness(m wire.Compare) {
	if i := slices.IndexFunc(s.witnessed, func(w wire.Compare) bool { return w.Subject == m.Subject && w.Key == m.Key }); i >= 0 {
		m.Progress = m.Progress.Join(m.Key, s.witnessed[i].Progress)
		s.witnessed = slices.Delete(s.witnessed, i, i+1)
	}
	s.witnessed = append(s.witnessed[max(len(s.witnessed)+1-maxWitnessed, 0):], m)
	s.loop.Post(func() { s.core.Send(&m) })
}

// compareForOthers reads a public file for a member that cannot, with no token.
func (s *Service) compareForOthers(m wire.Compare) {
	if slices.Contains(s.helping, m.Subject) {
		return
	} else if m.Public == nil || len(s.helping) == maxHelping {
		m.State = wire.CompareAbandoned
		s.loop.Post(func() { s.core.Send(&m) })
		return
	}
	s.helping = append(s.helping, m.Subject)
	loc := source.Location{Repo: m.Public.Repo, Commit: m.Public.Commit, Entry: source.Entry{Path: m.Public.Path, Key: m.Key}}
	r := s.newReader(m, comparison{loc: loc, waiting: func(string) {}}, m.Public.Root)
	r.got = make([]manifest.Hash, m.Key.Layout().Pieces())
	s.loop.Work(func() {
		_ = r.takeTurn(s.loop.Context()) // The coordinator has been told.
		r.done()
		s.loop.Post(func() { s.helping = slices.DeleteFunc(s.helping, func(of [16]byte) bool { return of == m.Subject }) })
	})
}
