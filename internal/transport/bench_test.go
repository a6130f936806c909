package transport

import (
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// mill answers each request with a piece that costs nothing to read, and drops the pieces that it gets.
type mill struct{ arrived sync.WaitGroup }

func (*mill) Received(link wire.Link, m wire.Message) {
	Upload(link, &wire.Piece{ID: m.(*wire.Request).ID, Key: key}, filler(func([]byte, int64) bool { return true }), Coder{})
}

func (m *mill) Sink(wire.Link, *wire.Piece) Sink { return m }
func (m *mill) Commit()                          { m.arrived.Done() }
func (*mill) Write(chunk.Buffer)                 {}
func (*mill) Decode(_, _ []byte, _ int64)        {}
func (*mill) Abort()                             {}
func (*mill) Drain()                             {}
func (*mill) Closed(wire.Link, wire.Cause)       {}

// BenchmarkLinks moves a GiB over loopback, and reports the CPU time of both ends.
func BenchmarkLinks(b *testing.B) {
	cpu := func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
	}
	credentials, _ := auth.TLS(auth.Key{})
	var m mill
	var ends [2]*Transport
	for i := range ends {
		var err error
		if ends[i], err = Listen(Config{Self: freeAddr(b), Site: "a", TLS: credentials, Handler: &m}); err != nil {
			b.Fatal(err)
		}
		defer ends[i].Close()
	}
	for _, count := range []int{1, 4, 24} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			links := make([]wire.Link, count)
			for i := range links {
				links[i] = ends[0].Dial(ends[1].cfg.Self, "a", wire.ForPieces)
			}
			b.SetBytes(1 << 30)
			start := cpu()
			for b.Loop() {
				for id := range lastPiece + 1 {
					m.arrived.Add(1)
					links[id%count].Send(&wire.Request{ID: uint32(id), Key: key})
				}
				m.arrived.Wait()
			}
			b.ReportMetric((cpu()-start)/float64(b.N), "cpu-s/GiB")
		})
	}
}
