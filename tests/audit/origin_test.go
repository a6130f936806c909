//go:build audit

package audit

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"
)

func outage(r *response) { r.drop = true }

func (s *site) ignoreRange(r *response) { r.from, r.to, r.whole = 0, len(s.files[r.file]), true }

var hubFaults = map[string]func(*site, *response){
	"429":          func(_ *site, r *response) { r.status = http.StatusTooManyRequests },
	"503":          func(_ *site, r *response) { r.status = http.StatusServiceUnavailable },
	"outage":       func(_ *site, r *response) { outage(r) },
	"error-page":   func(_ *site, r *response) { r.page = true },
	"cut":          func(_ *site, r *response) { r.cutAfter = 64 * kib },
	"stall":        func(_ *site, r *response) { r.stall = true },
	"crawl":        func(_ *site, r *response) { r.cutAfter, r.stall = 1, true },
	"hang":         func(_ *site, r *response) { r.hang = true },
	"ignore-range": (*site).ignoreRange,
	"expired": func(_ *site, r *response) {
		if r.file != "" && r.file != "config.json" {
			r.status = http.StatusForbidden
		}
	},
}

func TestTheHubFailsForAWhile(t *testing.T) {
	t.Parallel()
	for name, fault := range hubFaults {
		for when, share := range map[string]float64{"start": 0, "middle": 0.5} {
			t.Run(name+"-"+when, func(t *testing.T) {
				s := start(t, 4)
				pulls := s.pull(s.nodes...)
				s.reach(share)
				s.spoil(func(r *response) { fault(s, r) })
				time.Sleep(3 * time.Second)
				s.heal()
				s.finish(pulls)
			})
		}
	}
}

func TestTheHubFailsForGood(t *testing.T) {
	t.Parallel()
	for name, fault := range hubFaults {
		if name == "ignore-range" || name == "cut" {
			continue // These can be worked around; see below.
		}
		t.Run(name, func(t *testing.T) {
			s := start(t, 4)
			pulls := s.pullWith(s.nodes, repo, "--timeout", "12s")
			s.reach(0.4)
			s.spoil(func(r *response) { fault(s, r) })
			s.end(5, pulls)
			s.bound(1.3)
			s.say(pulls, "big.bin lacks")
			pulls = s.pull(s.nodes...)
			s.nodes[0].add()
			s.finish(pulls)
		})
	}
}

func TestAHubThatCrawlsIsBlamed(t *testing.T) {
	s := start(t, 4)
	s.spoil(func(r *response) { hubFaults["crawl"](s, r) })
	pulls := s.pullWith(s.nodes, repo, "--timeout", "30s")
	s.end(5, pulls)
	s.say(pulls, "no node that answers has them, and the origin")
}

func TestAHubThatNeverHonoursRanges(t *testing.T) {
	s := start(t, 4)
	s.spoil(s.ignoreRange)
	s.finish(s.pull(s.nodes...))
}

func TestAHubThatCutsEveryLongBody(t *testing.T) {
	s := start(t, 4)
	s.spoil(func(r *response) { r.cutAfter = 288 * kib })
	s.finish(s.pull(s.nodes...))
}

func TestAHubThatStartsToCutEveryPieceShort(t *testing.T) {
	s := start(t, 4)
	pulls := s.pullWith(s.nodes, repo, "--timeout", "12s")
	s.reach(0.4)
	s.spoil(func(r *response) { hubFaults["cut"](s, r) })
	s.finish(pulls)
}

func TestAFlippedBit(t *testing.T) {
	t.Parallel()
	for name, size := range uneven {
		t.Run(name, func(t *testing.T) {
			s := start(t, 5)
			var once sync.Once
			at := 1 + s.rng.IntN(size-1)
			s.spoil(func(r *response) {
				if r.file == name && r.from <= at && at < r.to {
					once.Do(func() { r.flip = at })
				}
			})
			s.succeed(s.pull(s.nodes...))
			for other := range s.files {
				if other != name {
					s.boundFile(other, 1.3)
				}
			}
			// The site repairs once, not each node: it reads the file again, and then
			// fetches the bad piece. A tiny file keeps the second reading instead.
			limit := 2.05
			if piece := 256 * kib; size >= 8*piece {
				limit = max(limit, 2+float64(piece)/float64(size)+0.001)
			}
			s.boundFile(name, limit)
		})
	}
}

func TestAHubThatAlwaysFlipsABit(t *testing.T) {
	s := start(t, 4)
	s.spoil(func(r *response) { r.flip = 5 * mib })
	s.end(8, s.pull(s.nodes...))
	s.bound(4.05)
	s.heal()
	s.succeed(s.pull(s.nodes...))
}

func TestADeadHubWhenAPeerHasEverything(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"outage", "503", "429", "error-page", "hang"} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 4)
			s.finish(s.pull(s.nodes[3]))
			s.spoil(func(r *response) { hubFaults[name](s, r) })
			time.Sleep(time.Second)
			outages["restarted"](s.nodes...)
			pulls := s.pull(s.nodes[:3]...)
			s.finish(pulls)
			s.say(pulls, s.commit[:7])
		})
	}
}

func TestABareURL(t *testing.T) {
	t.Parallel()
	s := plan(t, "main", 5, nil)
	s.files = release{"big.bin": s.files["big.bin"]}
	pulls := s.boot().pullWith(s.nodes, s.URL+"/cdn/big.bin")
	s.reach(0.5)
	outages["restarted"](s.fetcher())
	outages["paused"](s.coordinator())
	s.finish(pulls)
}

func TestAHubThatIsSlowToAnswer(t *testing.T) {
	s := start(t, 4)
	s.spoil(func(*response) { time.Sleep(4 * time.Second) })
	s.finish(s.pull(s.nodes...))
}

func TestAHubThatFailsAtRandom(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"503", "outage", "error-page", "expired", "stall", "crawl"} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 4)
			s.spoil(func(r *response) {
				if rand.IntN(3) == 0 {
					hubFaults[name](s, r)
				}
			})
			s.finish(s.pull(s.nodes...))
		})
	}
}
