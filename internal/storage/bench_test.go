package storage

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

var mibFlag = flag.Int("mib", 256, "the size of the benchmarks' file")

// receive writes every piece from eight peers at once.
func (s sample) receive(b *testing.B, f *File, order []int, starts bool) {
	var peers errgroup.Group
	peers.SetLimit(8)
	for _, piece := range order {
		peers.Go(func() error {
			claim := s.claims[piece]
			if !starts {
				claim.Start = unknown
			}
			w := f.Write(piece, &claim)
			for chunk := range slices.Chunk(s.piece(piece), spanLength) {
				_, _ = w.Write(chunk) // Commit reports the error
			}
			_, err := w.Commit()
			return err
		})
	}
	check(b, peers.Wait())
}

// BenchmarkLateJoiner measures the tail from the last piece to the seal, when
// pieces come in random order with and without their Starts.
func BenchmarkLateJoiner(b *testing.B) {
	s := newSample(*mibFlag << 20)
	for _, name := range []string{"streaming", "chained"} {
		b.Run(name, func(b *testing.B) {
			store := openStore(b, vfs.OS{}, b.TempDir())
			b.SetBytes(s.key.Size)
			var tail time.Duration
			for b.Loop() {
				f := openFile(b, store, s.key)
				s.receive(b, f, rand.Perm(s.layout.Pieces()), name == "chained")
				last := time.Now()
				_, err := f.Seal(b.Context())
				tail += time.Since(last)
				b.StopTimer()
				check(b, err)
				check(b, f.Close())
				check(b, store.Remove(s.key))
				b.StartTimer()
			}
			b.ReportMetric(tail.Seconds()*1000/float64(b.N), "tail-ms")
		})
	}
}

// BenchmarkReopen measures proving a sealed file again, as after a restart.
func BenchmarkReopen(b *testing.B) {
	s := newSample(*mibFlag << 20)
	store := openStore(b, vfs.OS{}, b.TempDir())
	f := openFile(b, store, s.key)
	s.receive(b, f, rand.Perm(s.layout.Pieces()), true)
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
