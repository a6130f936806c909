package fetch_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// shrink makes the rig's file one piece long, and returns the lease on it.
func (r *rig) shrink() wire.Lease {
	r.content = r.content[:piece]
	r.key.Digest, r.key.Size = sha256.Sum256(r.content), piece
	s, err := storage.Open(vfs.OS{}, r.TempDir())
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { s.Close() })
	if r.file, err = s.Open(r.Context(), r.key); err != nil {
		r.Fatal(err)
	}
	return wire.Lease{Count: 1}
}

func TestASmallFileIsNotSentTwice(t *testing.T) {
	test(t, "a node that is cut off waits for its link", func(r *rig) {
		r.fetcher.SetCutOff(true)
		if ret := r.run(r.Context(), r.shrink(), pauseAfter(100, 8*time.Second)); ret.Problem != nil || len(r.offsets) != 1 {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
	})
	test(t, "and for TCP, after a cut that it was slow to notice", func(r *rig) {
		time.AfterFunc(2500*time.Millisecond, func() {
			r.fetcher.SetCutOff(true)
			r.fetcher.SetCutOff(false)
		})
		if ret := r.run(r.Context(), r.shrink(), pauseAfter(100, 8*time.Second)); ret.Problem != nil || len(r.offsets) != 1 {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
	})
	test(t, "so does one that has lost only the hub", func(r *rig) {
		r.linkDown = true
		if ret := r.run(r.Context(), r.shrink(), pauseAfter(100, 12*time.Second)); ret.Problem != nil || len(r.offsets) != 1 {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
	})
	test(t, "and one whose origin is slow to begin", func(r *rig) {
		if ret := r.run(r.Context(), r.shrink(), beginAfter(9*time.Second)); ret.Problem != nil || len(r.offsets) != 1 {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
	})
	test(t, "but a response that hangs by itself is given up", func(r *rig) {
		if ret := r.run(r.Context(), r.shrink(), pauseAfter(100, time.Hour)); ret.Problem != nil || ret.Elapsed > 5*time.Second {
			r.Errorf("returned %+v", ret)
		}
	})
	test(t, "a piece that has begun outlasts several failures", func(r *rig) {
		mishaps := append([]mishap{cutAfter(100)}, slices.Repeat([]mishap{refuse(errCut)}, 3)...)
		if ret := r.run(r.Context(), r.shrink(), mishaps...); ret.Problem != nil || ret.Wasted != 0 {
			r.Errorf("returned %+v", ret)
		}
	})
	test(t, "a repair reads it once", func(r *rig) {
		l := r.shrink()
		r.run(r.Context(), l, flip(9))
		l.Audit = true
		if ret := r.run(r.Context(), l); ret.Problem != nil || len(r.offsets) != 1 {
			r.Errorf("returned %+v after asking from %v", ret, r.offsets)
		}
		r.wantSealed()
	})
}
