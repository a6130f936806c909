package window

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const (
	length   = manifest.MinPieceLength
	pieces   = 200
	capacity = 16 * length
	// fetchTime is how long a piece takes, however many are on their way.
	fetchTime = 10 * time.Millisecond
)

var errAway = errors.New("away")

// file gives pieces whose first byte is their index.
type file struct {
	t       *testing.T
	window  *Window
	key     source.Key
	stripe  int // if set, every so many pieces are in the stripe
	fetches atomic.Int64
	away    atomic.Bool
}

func (f *file) Name(index int) Name     { return Name{Key: f.key, Index: index} }
func (f *file) InCompany() bool         { return false }
func (f *file) InStripe(index int) bool { return f.stripe > 0 && index%f.stripe == 0 }

func (f *file) Fetch(ctx context.Context, index int, _ uint64) (Piece, error) {
	if used := f.window.Used(); used > capacity {
		f.t.Errorf("the window has %d pieces", used/length)
	}
	f.fetches.Add(1)
	select {
	case <-time.After(fetchTime):
	case <-ctx.Done():
		return Piece{}, ctx.Err()
	}
	if f.away.Load() {
		return Piece{}, errAway
	}
	data := chunk.Get(1)
	data.Bytes[0] = byte(index)
	return Piece{Chunks: []chunk.Buffer{data}}, nil
}

// inBubble runs a test with a window and a file, and then checks that the window gives back all its memory.
func inBubble(t *testing.T, test func(*testing.T, *file)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := New(ctx, capacity)
		defer w.Wait()
		defer cancel()
		test(t, &file{t: t, window: w, key: wiretest.Key(1, pieces)})
		time.Sleep(2 * Life)
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.used != 0 || w.wanted != 0 || len(w.entries) != 0 {
			t.Errorf("%d bytes are left, %d of them wanted, in %d entries", w.used, w.wanted, len(w.entries))
		}
	})
}

func (f *file) plan(group any) *Plan {
	p := f.window.NewPlan(group)
	for index := range pieces {
		p.Expect(f, index, length)
	}
	return p
}

// read reads some pieces with a pause after each, and returns how long that took.
func (f *file) read(p *Plan, first, end int, pause time.Duration) time.Duration {
	began := time.Now()
	for index := first; index < end; index++ {
		piece, err := p.Read(f.t.Context(), f, index, length)
		if err != nil || piece.Chunks[0].Bytes[0] != byte(index) {
			f.t.Errorf("piece %d: got %v, %v", index, piece, err)
		}
		piece.Release()
		time.Sleep(pause)
	}
	return time.Since(began)
}

func TestPiecesAreFetchedAheadAndOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, f *file) {
		p := f.plan(nil)
		defer p.Close()
		if took := f.read(p, 0, pieces, 0); took > pieces*fetchTime/5 || f.fetches.Load() != pieces {
			t.Errorf("%d fetches took %v", f.fetches.Load(), took)
		}
	})
}

func TestRanksOfDifferentSpeedsShareOneCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, f *file) {
		var ranks sync.WaitGroup
		for _, p := range []*Plan{f.plan("job"), f.plan("job"), f.plan("job")} {
			pause := time.Duration(rand.IntN(50)) * time.Millisecond
			ranks.Go(func() {
				defer p.Close()
				f.read(p, 0, pieces, pause)
			})
		}
		if ranks.Wait(); f.fetches.Load() != pieces {
			t.Errorf("%d pieces took %d fetches", pieces, f.fetches.Load())
		}
	})
}

func TestNobodyWaitsLongForAReaderThatHasStoppedOrIsAStranger(t *testing.T) {
	inBubble(t, func(t *testing.T, f *file) {
		stopped, stranger, p := f.plan("job"), f.plan("other"), f.plan("job")
		var slow sync.WaitGroup
		slow.Go(func() { f.read(stranger, 0, pieces, stallTime/2) })
		if took := f.read(p, 0, pieces, 0); took > stallTime+pieces*fetchTime {
			t.Errorf("the reader took %v", took)
		}
		f.read(stopped, 0, pieces, 0)
		slow.Wait()
		stopped.Close()
		stranger.Close()
		p.Close()
	})
}

func TestCompanionsThatReadInOppositeOrdersBothEnd(t *testing.T) {
	inBubble(t, func(t *testing.T, f *file) {
		forward, backward := f.plan("job"), f.window.NewPlan("job")
		defer forward.Close()
		defer backward.Close()
		for index := pieces - 1; index >= 0; index-- {
			backward.Expect(f, index, length)
		}
		var other sync.WaitGroup
		defer other.Wait()
		other.Go(func() { f.read(forward, 0, pieces, 0) })
		for index := pieces - 1; index >= 0; index-- {
			f.read(backward, index, index+1, 0)
		}
	})
}

func TestAFailedFetchFailsOnlyTheReadThatWaitsForIt(t *testing.T) {
	inBubble(t, func(t *testing.T, f *file) {
		f.away.Store(true)
		p := f.plan(nil)
		defer p.Close()
		if _, err := p.Read(t.Context(), f, 0, length); !errors.Is(err, errAway) {
			t.Errorf("got %v", err)
		}
		f.away.Store(false)
		f.read(p, 0, pieces, 0)
	})
}

func TestAPeerGetsTheStripeLaterAndOtherPiecesOnlyIfTheyAreNeeded(t *testing.T) {
	inBubble(t, func(t *testing.T, f *file) {
		f.stripe = 32
		p := f.plan(nil)
		if err := f.window.Prepare(t.Context(), f, pieces-1, false); err != nil {
			t.Errorf("a piece that a reader will need: %v", err)
		}
		f.read(p, 0, pieces, 0)
		p.Close()
		for index := 0; index < pieces; index += f.stripe {
			if !f.window.Has(f.Name(index)) {
				t.Errorf("piece %d of the stripe has gone", index)
			}
		}
		if err := f.window.Prepare(t.Context(), f, 1, false); !errors.Is(err, ErrAbsent) {
			t.Errorf("a piece that only one peer needs: %v", err)
		}
		if err := f.window.Prepare(t.Context(), f, 1, true); err != nil || !f.window.Has(f.Name(1)) {
			t.Errorf("a popular piece: %v", err)
		}
	})
}

func TestManyReadersAtRandomStayWithinTheWindow(t *testing.T) {
	inBubble(t, func(t *testing.T, f *file) {
		f.stripe = 3
		var readers sync.WaitGroup
		for reader := range 40 {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(uint64(reader), 0))
				p := f.plan(reader % 5)
				defer p.Close()
				for range 20 {
					first := random.IntN(pieces - 10)
					f.read(p, first, first+random.IntN(10), time.Duration(random.IntN(300))*time.Millisecond)
					brief, cancel := context.WithTimeout(t.Context(), fetchTime/2)
					_ = f.window.Prepare(brief, f, random.IntN(pieces), true)
					cancel()
				}
			})
		}
		readers.Wait()
	})
}
