package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

var mibFlag = flag.Int("mib", 256, "the size of the benchmarks' file")

// midstates returns the true midstates of each piece.
func (s sample) midstates() (all [][]byte) {
	for piece, claim := range s.claims {
		l := manifest.NewLinker(s.layout, claim.Start)
		_, _ = l.Write(s.piece(piece))
		all = append(all, l.Midstates())
	}
	return all
}

// receive writes every piece, in random order, from sixteen peers at once.
func (s sample) receive(b *testing.B, f *File, hints [][]byte) {
	var peers errgroup.Group
	peers.SetLimit(16)
	for _, piece := range rand.Perm(s.layout.Pieces()) {
		peers.Go(func() error {
			w := f.Write(piece, &s.claims[piece])
			w.Hints = hints[piece]
			for data := range slices.Chunk(s.piece(piece), int(s.layout.ChunkLength())) {
				buffer := chunk.Get(len(data))
				copy(buffer.Bytes, data)
				_ = w.WriteChunk(buffer) // Commit reports the error
				buffer.Release()
			}
			_, err := w.Commit()
			return err
		})
	}
	check(b, peers.Wait())
}

// BenchmarkLateJoiner measures a download up to its delivery. The tail is the part after the last piece.
func BenchmarkLateJoiner(b *testing.B) {
	s, store := newSample(*mibFlag<<20), openStore(b, vfs.OS{}, b.TempDir())
	hints := s.midstates()
	b.SetBytes(s.key.Size)
	var tail time.Duration
	for b.Loop() {
		f := openFile(b, store, s.key)
		s.receive(b, f, hints)
		last := time.Now()
		f.Distrust(last)
		_, err := f.Seal(b.Context())
		tail += time.Since(last)
		b.StopTimer()
		check(b, err)
		check(b, f.Close())
		check(b, store.Remove(s.key))
		b.StartTimer()
	}
	b.ReportMetric(tail.Seconds()*1000/float64(b.N), "tail-ms")
}

// BenchmarkReopen measures checking a sealed file again, as for a job.
func BenchmarkReopen(b *testing.B) {
	s, store := newSample(*mibFlag<<20), openStore(b, vfs.OS{}, b.TempDir())
	f := openFile(b, store, s.key)
	s.receive(b, f, s.midstates())
	_, err := f.Seal(b.Context())
	check(b, err)
	b.SetBytes(s.key.Size)
	for b.Loop() {
		check(b, f.Close())
		f = openFile(b, store, s.key)
		_, err := f.Seal(b.Context())
		check(b, err)
	}
}

// BenchmarkSmallFiles measures the life of a file of 4 KiB, with many under way at once, and then its second delivery.
func BenchmarkSmallFiles(b *testing.B) {
	store := openStore(b, vfs.OS{}, b.TempDir())
	pull := func(number int) error {
		data := binary.AppendUvarint(make([]byte, 4090), uint64(number))
		asked := time.Now()
		f, err := store.Open(b.Context(), contentKey(sha256.Sum256(data), int64(len(data))))
		if err != nil {
			return err
		}
		_ = put(f, 0, nil, data) // Seal reports what matters.
		f.Distrust(asked)
		_, err = f.Seal(b.Context())
		return errors.Join(err, f.Touch(), f.Close())
	}
	for _, unit := range []string{"first-µs", "again-µs"} {
		var pulls errgroup.Group
		pulls.SetLimit(128)
		began := time.Now()
		for number := range b.N {
			pulls.Go(func() error { return pull(number) })
		}
		check(b, pulls.Wait())
		b.ReportMetric(time.Since(began).Seconds()*1e6/float64(b.N), unit)
	}
}
