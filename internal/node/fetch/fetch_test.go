package fetch_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	piece  = manifest.MinPieceLength
	pieces = 8
	size   = pieces*piece - 100
)

var (
	errCut      = errcode.New(errcode.Unavailable, "the connection was cut")
	errUnranged = errcode.New(errcode.Unranged, "the origin ignores Range")
)

// A mishap spoils one response, given its true body.
type mishap func(ctx context.Context, body []byte) (io.Reader, error)

func intact(_ context.Context, body []byte) (io.Reader, error) { return bytes.NewReader(body), nil }

func cutAfter(n int) mishap {
	return func(_ context.Context, body []byte) (io.Reader, error) {
		return io.MultiReader(bytes.NewReader(body[:n]), iotest.ErrReader(errCut)), nil
	}
}

// pauseAfter sends n bytes, and the rest after a silence.
func pauseAfter(n int, silence time.Duration) mishap {
	return func(ctx context.Context, body []byte) (io.Reader, error) {
		return io.MultiReader(bytes.NewReader(body[:n]), pause{ctx, silence}, bytes.NewReader(body[n:])), nil
	}
}

type pause struct {
	ctx    context.Context
	length time.Duration
}

func (p pause) Read([]byte) (int, error) {
	select {
	case <-p.ctx.Done():
		return 0, p.ctx.Err()
	case <-time.After(p.length):
		return 0, io.EOF
	}
}

func refuse(why error) mishap {
	return func(context.Context, []byte) (io.Reader, error) { return nil, why }
}

func flip(at int) mishap {
	return func(_ context.Context, body []byte) (io.Reader, error) {
		body = slices.Clone(body)
		body[at] ^= 1
		return bytes.NewReader(body), nil
	}
}

// rig is a fetcher with an origin of one file, on virtual time.
type rig struct {
	*testing.T
	fetcher *fetch.Fetcher
	key     source.Key
	file    *storage.File
	fetched []int
	// unranged has the origin serve nothing but the whole file.
	unranged bool
	// linkDown has it ignore probes.
	linkDown bool

	mu      sync.Mutex // guards what follows
	content []byte
	mishaps []mishap // for the next responses
	offsets []int64  // of the requests so far
}

func test(t *testing.T, name string, body func(*rig)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			r := &rig{T: t, content: make([]byte, size)}
			rand.NewChaCha8([32]byte{}).Read(r.content)
			r.fetcher, r.key = fetch.New(r), source.Key{Kind: source.SHA256, Digest: sha256.Sum256(r.content), Size: size}
			s, err := storage.Open(vfs.OS{}, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			if r.file, err = s.Open(t.Context(), r.key); err != nil {
				t.Fatal(err)
			}
			body(r)
		})
	})
}

func (r *rig) Open(ctx context.Context, _ source.Location, _ string, offset, length int64) (io.ReadCloser, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offsets = append(r.offsets, offset)
	if r.unranged && length < size {
		return nil, errUnranged
	}
	body := r.content[offset:][:length]
	if len(r.mishaps) == 0 {
		return io.NopCloser(bytes.NewReader(body)), nil
	}
	spoilt, err := r.mishaps[0](ctx, body)
	if r.mishaps = r.mishaps[1:]; err != nil {
		return nil, err
	}
	return io.NopCloser(spoilt), nil
}

func (r *rig) Probe(context.Context) bool { return !r.linkDown }

func (r *rig) run(ctx context.Context, l wire.Lease, mishaps ...mishap) wire.Return {
	l.Key, r.mishaps, r.offsets, r.fetched = r.key, mishaps, nil, nil
	return r.fetcher.Run(ctx, fetch.Job{
		Lease: l, File: r.file, Fetched: func(p int) { r.fetched = append(r.fetched, p) }, Audited: func(int) {},
	})
}

// rot changes a stored piece behind the store's back.
func (r *rig) rot(index int64) {
	data, err := os.OpenFile(strings.TrimSuffix(r.file.Path(), ".sealed")+".part", os.O_WRONLY, 0)
	if err != nil {
		r.Fatal(err)
	}
	defer data.Close()
	if _, err := data.WriteAt([]byte{^r.content[index*piece]}, index*piece); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) wantSealed() {
	r.Helper()
	if _, err := r.file.Seal(r.Context()); err != nil {
		r.Errorf("the file does not seal: %v", err)
	}
}

func kind(ret wire.Return) errcode.Kind {
	if ret.Problem == nil {
		return ""
	}
	return ret.Problem.Kind
}

var (
	whole = wire.Lease{Count: pieces}
	audit = wire.Lease{Count: pieces, Audit: true}
)

func TestABrokenResponseIsResumedFromTheNextByte(t *testing.T) {
	for name, c := range map[string]struct {
		mishaps []mishap
		offsets []int64
	}{
		"unbroken":         {nil, []int64{0}},
		"cut again":        {[]mishap{cutAfter(100), cutAfter(piece), cutAfter(1)}, []int64{0, 100, piece + 100, piece + 101}},
		"cut then refused": {[]mishap{cutAfter(100), refuse(errCut)}, []int64{0, 100, 100}},
		"stalled":          {[]mishap{pauseAfter(piece+7, time.Hour)}, []int64{0, piece + 7}},
	} {
		test(t, name, func(r *rig) {
			ret := r.run(r.Context(), whole, c.mishaps...)
			if ret.Problem != nil || ret.Bytes != size || ret.Wasted != 0 || len(r.fetched) != pieces {
				r.Errorf("returned %+v with pieces %v", ret, r.fetched)
			}
			if !slices.Equal(r.offsets, c.offsets) || ret.Elapsed > time.Minute {
				r.Errorf("asked from %v in %s, want %v", r.offsets, ret.Elapsed, c.offsets)
			}
			r.wantSealed()
		})
	}
}

func TestAFailedLeaseAccountsForEveryByte(t *testing.T) {
	throttled := &errcode.Error{Kind: errcode.Throttled, RetryAfter: time.Minute}
	outage := slices.Repeat([]mishap{refuse(errCut)}, 100)
	for name, c := range map[string]struct {
		mishaps      []mishap
		kind         errcode.Kind
		bytes, waste int64
	}{
		"refused at once":        {outage, errcode.Unavailable, 0, 0},
		"down in mid-piece":      {append([]mishap{cutAfter(piece + 5)}, outage...), errcode.Unavailable, piece + 5, 5},
		"throttled on resuming":  {[]mishap{cutAfter(5), refuse(throttled)}, errcode.Throttled, 5, 5},
		"changed in mid-piece":   {[]mishap{cutAfter(5), refuse(errcode.New(errcode.Changed, "new"))}, errcode.Changed, 5, 5},
		"silent from the outset": {[]mishap{pauseAfter(0, time.Hour)}, errcode.Unavailable, 0, 0},
	} {
		test(t, name, func(r *rig) {
			ret := r.run(r.Context(), whole, c.mishaps...)
			if kind(ret) != c.kind || ret.Bytes != c.bytes || ret.Wasted != c.waste {
				r.Errorf("returned %+v, want %s, %d bytes and %d wasted", ret, c.kind, c.bytes, c.waste)
			}
			if held := r.file.Held().Count(); int64(held) != c.bytes/piece || len(r.fetched) != int(held) {
				r.Errorf("holds %d pieces, and reported %v", held, r.fetched)
			}
		})
	}
}

func TestWaste(t *testing.T) {
	test(t, "a piece that a peer sent first", func(r *rig) {
		r.run(r.Context(), wire.Lease{First: 1, Count: 1})
		if ret := r.run(r.Context(), wire.Lease{Count: 3}); ret.Wasted != piece || !slices.Equal(r.fetched, []int{0, 2}) {
			r.Errorf("returned %+v with pieces %v", ret, r.fetched)
		}
	})
	test(t, "what was on its way when the link went down, but nothing while it stays down", func(r *rig) {
		r.linkDown = true
		silent := pauseAfter(0, time.Hour)
		if ret := r.run(r.Context(), whole, pauseAfter(piece, time.Hour), silent); ret.Wasted != wire.MaxData {
			r.Errorf("returned %+v as the link went down", ret)
		}
		if ret := r.run(r.Context(), wire.Lease{First: 1, Count: 1}, silent); ret.Wasted != 0 {
			r.Errorf("returned %+v afterwards", ret)
		}
	})
	test(t, "nothing of a response that hangs while the link is up", func(r *rig) {
		ret := r.run(r.Context(), whole, pauseAfter(piece, time.Hour), pauseAfter(0, time.Hour))
		if ret.Problem == nil || ret.Wasted != 0 {
			r.Errorf("returned %+v", ret)
		}
	})
	test(t, "what was on its way when the lease was revoked", func(r *rig) {
		ctx, cancel := context.WithTimeout(r.Context(), time.Millisecond)
		defer cancel()
		ret := r.run(ctx, wire.Lease{Count: 3}, pauseAfter(piece+5, time.Hour))
		if ret.Problem != nil || ret.Wasted != 2*piece {
			r.Errorf("returned %+v, want no problem and two pieces wasted", ret)
		}
	})
}

func TestPatienceGrowsToFitASlowOrigin(t *testing.T) {
	test(t, "twenty seconds to the first byte", func(r *rig) {
		slow, attempts := pauseAfter(0, 20*time.Second), 1
		for ; r.run(r.Context(), wire.Lease{Count: 1}, slow).Problem != nil; attempts++ {
			if attempts == 10 {
				r.Fatal("the fetcher never waits long enough")
			}
		}
		if ret := r.run(r.Context(), wire.Lease{First: 1, Count: 1}, slow); ret.Problem != nil {
			r.Errorf("it forgot what it had learnt: %v", ret.Problem)
		}
	})
}

func TestAudit(t *testing.T) {
	const bad = 2
	doubt := func(r *rig) {
		r.run(r.Context(), whole, flip(bad*piece+9))
		if _, err := r.file.Seal(r.Context()); !errors.Is(err, storage.ErrDigest) {
			r.Fatalf("a flipped bit sealed with %v", err)
		}
	}
	test(t, "stops once the wrong piece is replaced", func(r *rig) {
		doubt(r)
		if ret := r.run(r.Context(), audit); ret.Problem != nil || slices.Max(r.offsets) > (bad+1)*piece {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
		r.wantSealed()
	})
	test(t, "leaves alone a file that an earlier one has mended", func(r *rig) {
		r.run(r.Context(), whole)
		clear(r.content)
		if ret := r.run(r.Context(), audit); ret.Problem != nil || len(r.offsets) > 0 {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
		r.wantSealed()
	})
	test(t, "leaves alone a file that is mended meanwhile", func(r *rig) {
		doubt(r)
		ret := r.run(r.Context(), audit, func(ctx context.Context, body []byte) (io.Reader, error) {
			if err := r.file.Drop(bad); err != nil {
				return nil, err
			}
			peer := &rig{T: r.T, key: r.key, file: r.file, content: r.content}
			peer.fetcher = fetch.New(peer)
			peer.run(ctx, wire.Lease{First: bad, Count: 1})
			r.wantSealed()
			clear(r.content)
			return intact(ctx, body)
		})
		if ret.Problem != nil {
			r.Errorf("returned %+v", ret)
		}
		r.wantSealed()
	})
	test(t, "takes up where a lost one left off", func(r *rig) {
		doubt(r)
		rest := audit
		rest.First, rest.Count, r.offsets = bad, pieces-bad, nil
		if ret := r.run(r.Context(), rest); ret.Problem != nil || slices.Min(r.offsets) < bad*piece {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
		r.wantSealed()
	})
	test(t, "goes round to the pieces before its run", func(r *rig) {
		doubt(r)
		rest := audit
		rest.First, rest.Count = bad+1, pieces-bad-1
		if ret := r.run(r.Context(), rest); ret.Problem != nil {
			r.Errorf("returned %+v", ret)
		}
		r.wantSealed()
	})
	test(t, "survives a second flip, and an outage", func(r *rig) {
		doubt(r)
		if ret := r.run(r.Context(), audit, flip(0), flip(1), refuse(errCut), refuse(errCut)); ret.Problem != nil {
			r.Errorf("returned %+v", ret)
		}
		r.wantSealed()
	})
	test(t, "gives up on an origin that is always wrong", func(r *rig) {
		r.content[bad*piece] ^= 1
		r.run(r.Context(), whole)
		if ret := r.run(r.Context(), audit); kind(ret) != errcode.Corrupt || len(r.offsets) > pieces {
			r.Errorf("returned %+v after %d requests", ret, len(r.offsets))
		}
	})
	test(t, "gives up on an origin that is wrong in a new way each time", func(r *rig) {
		doubt(r)
		var flips []mishap
		for i := range 1000 {
			flips = append(flips, flip(i))
		}
		if ret := r.run(r.Context(), audit, flips...); kind(ret) != errcode.Corrupt {
			r.Errorf("returned %+v", ret)
		}
	})
	test(t, "goes on by ranges after one is ignored", func(r *rig) {
		doubt(r)
		ret := r.run(r.Context(), audit, intact, refuse(errUnranged))
		if want := []int64{0, piece, piece, bad * piece, bad * piece}; ret.Problem != nil || !slices.Equal(r.offsets, want) {
			r.Errorf("returned %+v after asking from %v, want %v", ret, r.offsets, want)
		}
		r.wantSealed()
	})
	test(t, "reads the file in one response if ranges are always ignored", func(r *rig) {
		doubt(r)
		r.unranged = true
		if ret := r.run(r.Context(), audit); ret.Problem != nil || len(r.offsets) > 4 {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
		r.wantSealed()
	})
	test(t, "survives a second flip without ranges", func(r *rig) {
		doubt(r)
		r.unranged = true
		if ret := r.run(r.Context(), audit, flip(0)); ret.Problem != nil {
			r.Errorf("returned %+v", ret)
		}
		r.wantSealed()
	})
	test(t, "gives up on an origin that is always wrong, and ignores ranges", func(r *rig) {
		r.content[bad*piece] ^= 1
		r.run(r.Context(), whole)
		r.unranged = true
		if ret := r.run(r.Context(), audit); kind(ret) != errcode.Corrupt {
			r.Errorf("returned %+v", ret)
		}
	})
	test(t, "does not blame the origin for its own disk", func(r *rig) {
		doubt(r)
		if sound, err := r.file.Verify(r.Context()); !sound { // A node checks its disk before it doubts a file.
			r.Fatalf("the disk is not sound yet: %v", err)
		}
		r.rot(pieces - 1)
		if ret := r.run(r.Context(), audit); ret.Problem != nil || r.file.Held().Test(pieces-1) {
			r.Errorf("returned %+v, and holds %v", ret, r.file.Held())
		}
		r.run(r.Context(), wire.Lease{First: pieces - 1, Count: 1})
		r.wantSealed()
	})
	for name, why := range map[string]*errcode.Error{
		"its token is throttled":  {Kind: errcode.Throttled, RetryAfter: time.Hour},
		"it cannot reach the hub": errCut,
	} {
		test(t, "lets another member try if "+name, func(r *rig) {
			doubt(r)
			ret := r.run(r.Context(), audit, slices.Repeat([]mishap{refuse(why)}, 100)...)
			if kind(ret) != why.Kind || ret.Elapsed > 15*time.Second {
				r.Errorf("returned %+v", ret)
			}
		})
	}
}

func TestAResponseThatCannotBeAskedForAgainIsAwaited(t *testing.T) {
	const object = "https://store/model.bin"
	for name, c := range map[string]struct {
		probe mishap
		took  time.Duration
	}{
		"expired": {refuse(errcode.New(errcode.Denied, "expired")), 5 * time.Second},
		"valid":   {intact, 3 * time.Second}, // It is resumed at once.
	} {
		test(t, name, func(r *rig) {
			r.mishaps = []mishap{pauseAfter(piece/2, 5*time.Second), c.probe, c.probe}
			ret := r.fetcher.Run(r.Context(), fetch.Job{
				Lease: wire.Lease{Key: r.key, Count: pieces}, File: r.file, Fetched: func(int) {},
				Location: source.Location{URL: object}, Token: object + "?sig=1&sv=1",
			})
			if ret.Problem != nil || ret.Wasted > 0 || ret.Elapsed > c.took {
				r.Errorf("got %+v", ret)
			}
		})
	}
}

func TestAResponseThatCannotBeResumedOutlastsAShortSilence(t *testing.T) {
	for silence, want := range map[time.Duration]int{20 * time.Second: pieces, time.Hour: pieces / 2} {
		test(t, silence.String(), func(r *rig) {
			r.unranged, r.mishaps = true, []mishap{pauseAfter(pieces/2*piece, silence)}
			ret := r.fetcher.Run(r.Context(), fetch.Job{
				Lease: wire.Lease{Key: r.key, Count: pieces}, Location: source.Location{Entry: source.Entry{Unranged: true}},
				File: r.file, Fetched: func(p int) { r.fetched = append(r.fetched, p) },
			})
			if len(r.fetched) != want || ret.Elapsed > time.Minute {
				r.Errorf("returned %+v with pieces %v", ret, r.fetched)
			}
		})
	}
}

// beginAfter sends its headers after a silence.
func beginAfter(silence time.Duration) mishap {
	return func(ctx context.Context, body []byte) (io.Reader, error) {
		_, _ = pause{ctx, silence}.Read(nil)
		return bytes.NewReader(body), ctx.Err()
	}
}

func TestAnOriginMayTakeAnyTimeToBegin(t *testing.T) {
	test(t, "an hour", func(r *rig) {
		for attempts := 1; r.run(r.Context(), whole, beginAfter(time.Hour)).Problem != nil; attempts++ {
			if attempts == 10 {
				r.Fatal("the fetcher never waits long enough")
			}
		}
	})
}
