package ranges

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// The goroutines of a simulation run in any order, so these limits leave room. They still fail by far if the holders have to feed
// every machine, or if a row waits for one of its machines for good.
func TestStreamsFeedEachOther(t *testing.T) {
	for name, c := range map[string]struct {
		change              func(*scenario)
		wait, copies, taken float64
	}{
		"in two rows":        {func(s *scenario) { s.readers = 36 }, 2, 2, 1.2},
		"at different times": {func(s *scenario) { s.readers, s.spread = 12, 1 }, 4, 6, 1.6},
		"with a machine that falls silent": {func(s *scenario) {
			s.fault = func(m []*machine) { m[3].silent = time.Now() }
		}, 2, 2, 1.2},
		"with a sick port": {func(s *scenario) { s.fault = func(m []*machine) { m[3].rate /= 100 } }, 2.5, 2, 1.2},
		"with a holder that falls silent": {func(s *scenario) {
			s.holders, s.fault = 2, func(m []*machine) { m[0].silent = time.Now() }
		}, 2, 2, 1.2},
		"each with its own experts": {func(s *scenario) {
			s.holders, s.wants = 8, func(reader, _, piece int) bool { return piece/4%8 == reader }
		}, 2, 1.1, 1.1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := scenario{readers: 8, holders: 1, files: 2, fileSize: 48 << 20, memory: 64 << 20, rate: 4 << 20, spread: 0.01}
				c.change(&s)
				o := s.run()
				if t.Log(o); o.worst() > c.wait || o.fromHolders > c.copies || o.received > c.taken {
					t.Errorf("the limits are a wait of %v, %v copies from the holders, and %v received", c.wait, c.copies, c.taken)
				}
			})
		})
	}
}

func TestAPieceEntersARackOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := scenario{readers: 18, rackSize: 6, holders: 1, files: 2, fileSize: 48 << 20, memory: 64 << 20, rate: 4 << 20}.run()
		if t.Log(o); o.intoRacks > 1.5 {
			t.Error("that is not about once")
		}
	})
}

// TestManyStreams has no limits. It prints the figures of journal/streams-feed-each-other.md for the number of readers in STREAM_READERS.
// With 500, a row takes minutes.
func TestManyStreams(t *testing.T) {
	readers, err := strconv.Atoi(os.Getenv("STREAM_READERS"))
	if err != nil {
		t.Skip("set STREAM_READERS")
	}
	changes := map[string]func(*scenario){
		"racks":  func(s *scenario) { s.rackSize = 20 },
		"silent": func(s *scenario) { s.fault = func(m []*machine) { m[5].silent = time.Now() } },
		"sick":   func(s *scenario) { s.fault = func(m []*machine) { m[5].rate /= 100 } },
		"holder": func(s *scenario) { s.fault = func(m []*machine) { m[0].silent = time.Now() } },
	}
	for _, floors := range []float64{0, 0.1, 1, 5} {
		changes[fmt.Sprint("spread-", floors)] = func(s *scenario) { s.spread = floors }
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				// The floor is that of 140 GB at 100 Gbit/s, with an eighth of the pieces. Stripes take a quarter of the memory.
				s := scenario{readers: readers, holders: 3, files: 2, fileSize: 8 << 30, memory: 2 << 30, rate: 1.5e9}
				change(&s)
				t.Log(name, s.run())
			})
		})
	}
}
