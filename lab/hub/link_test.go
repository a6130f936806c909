package hub

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/tests/web"
)

const mebibyte = 1 << 20

// A flow is a response on virtual time.
type flow struct {
	connectionRate int64
	// Every 50 chunks the hub wakes late, or the caller stops reading.
	hubLate, callerLate time.Duration
}

func (f flow) run(ctx context.Context, l *link, rate int64) (sent int64) {
	p := pacer{link: l, connectionRate: f.connectionRate}
	p.restart()
	for i := 1; p.wait(ctx, p.chunk(rate), rate); i++ {
		sent += p.chunk(rate)
		if i%50 == 0 {
			time.Sleep(f.hubLate + f.callerLate)
			p.blocked(f.callerLate)
		}
	}
	return sent
}

func TestPacing(t *testing.T) {
	const rate, span = 25 * mebibyte, 20 * time.Second
	for name, c := range map[string]struct {
		flows  []flow
		shares []float64
	}{
		"one response fills the link":    {[]flow{{}}, []float64{1}},
		"responses share it evenly":      {[]flow{{}, {}, {}, {}}, []float64{0.25, 0.25, 0.25, 0.25}},
		"a late hub catches up":          {[]flow{{hubLate: 30 * time.Millisecond}}, []float64{1}},
		"a late caller loses its time":   {[]flow{{callerLate: 100*time.Millisecond + credit}}, []float64{0.5}},
		"a connection keeps to its cap":  {[]flow{{connectionRate: rate / 5}}, []float64{0.2}},
		"capped connections add up":      {[]flow{{connectionRate: rate / 4}, {connectionRate: rate / 4}}, []float64{0.25, 0.25}},
		"enough of them fill the link":   {[]flow{{connectionRate: rate * 0.6}, {connectionRate: rate * 0.6}}, []float64{0.5, 0.5}},
		"a late hub catches up to a cap": {[]flow{{connectionRate: rate / 2, hubLate: 30 * time.Millisecond}}, []float64{0.5}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var l link
				time.Sleep(time.Minute) // an idle link saves nothing up
				ctx, cancel := context.WithTimeout(t.Context(), span)
				defer cancel()
				var flows sync.WaitGroup
				for i, f := range c.flows {
					flows.Go(func() {
						if share := float64(f.run(ctx, &l, rate)) / span.Seconds() / rate; math.Abs(share-c.shares[i]) > 0.002 {
							t.Errorf("flow %d had %.4f of the link, want %.4f", i, share, c.shares[i])
						}
					})
				}
				flows.Wait()
			})
		})
	}
}

// BenchmarkCap reports how far the rate over real sockets departs from the cap.
func BenchmarkCap(b *testing.B) {
	const span = 20
	for _, rate := range []int64{1.5 * mebibyte, 25 * mebibyte, 250 * mebibyte} {
		for _, callers := range []int64{1, 8} {
			b.Run(fmt.Sprintf("%.1fMiB/%d", float64(rate)/mebibyte, callers), func(b *testing.B) {
				h := start(b, Config{Sites: []Site{{Rate: rate}}, Bare: []BareFile{{Path: "f", Size: rate * span / callers}}})
				for b.Loop() {
					var all sync.WaitGroup
					for range callers {
						all.Go(func() { download(b, h.BareURL("", "f")) })
					}
					all.Wait()
				}
				b.ReportMetric(100*(b.Elapsed().Seconds()/float64(b.N)/span-1), "%slow")
			})
		}
	}
}

func download(b *testing.B, url string) {
	request, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, url, nil)
	response, err := web.Client.Do(request)
	if err == nil {
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
	}
	if err != nil {
		b.Error(err)
	}
}

func BenchmarkGenerate(b *testing.B) {
	content, chunk := newBlob(1, "x", 0, 0, false), make([]byte, maxChunk)
	b.SetBytes(maxChunk)
	for b.Loop() {
		content.fill(chunk, 140<<30+1)
	}
}
