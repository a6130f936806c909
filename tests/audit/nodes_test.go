//go:build audit

package audit

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

func TestHealthySitesAndLateJoiners(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2, 3, 12} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := start(t, size)
			s.finish(s.pull(s.nodes...))
			late := s.addNode()
			late.boot()
			s.succeed(s.pull(late))
			s.bound(1.05)
		})
	}
}

// outages are the ways for nodes to be away for a while without counting as dead.
var outages = map[string]func(nodes ...*node){
	"paused":    func(n ...*node) { each(n, (*node).pause); time.Sleep(8 * time.Second); each(n, (*node).resume) },
	"restarted": func(n ...*node) { each(n, (*node).kill); each(n, (*node).boot) },
	"down":      func(n ...*node) { each(n, (*node).kill); time.Sleep(5 * time.Second); each(n, (*node).boot) },
}

func TestRolesAway(t *testing.T) {
	t.Parallel()
	roles := map[string]func(*site) []*node{
		"coordinator": func(s *site) []*node { return []*node{s.coordinator()} },
		"joins":       func(s *site) []*node { return s.nodes[:min(3, len(s.nodes))] },
		"others":      func(s *site) []*node { return s.except(s.coordinator()) },
	}
	for role, choose := range roles {
		for outage, strike := range outages {
			for _, size := range []int{2, 5} {
				t.Run(fmt.Sprint(role, "-", outage, "-of-", size), func(t *testing.T) {
					s := start(t, size)
					victims, pulls := choose(s), s.pull(s.nodes...)
					s.reach([]float64{0.01, 0.5, 0.97}[s.rng.IntN(3)])
					strike(victims...)
					s.finish(pulls)
				})
			}
		}
	}
}

func TestTheOnlyHolderIsAway(t *testing.T) {
	t.Parallel()
	for outage, strike := range outages {
		for _, along := range []string{"alone", "with-coordinator", "as-coordinator"} {
			t.Run(outage+"-"+along, func(t *testing.T) {
				s := start(t, 6)
				coordinator := s.coordinator()
				holder := s.except(coordinator)[4]
				if along == "as-coordinator" {
					holder = coordinator
				}
				s.finish(s.pull(holder))
				holder.pause()
				if along == "with-coordinator" {
					coordinator.kill()
				}
				pulls := s.pull(s.except(holder, coordinator)...)
				strike(holder)
				s.finish(pulls)
			})
		}
	}
}

func TestTheOnlyHolderDies(t *testing.T) {
	s := start(t, 5)
	s.nodes[4].add()
	time.Sleep(time.Second)
	s.nodes[4].kill()
	s.finish(s.pull(s.nodes[:4]...))
}

func TestAOnePieceFileWithAFrozenFetcher(t *testing.T) {
	t.Parallel()
	s := plan(t, "main", 5, release{"one.bin": make([]byte, 250*kib)})
	s.rate = 100 * kib
	pulls := s.boot().pull(s.nodes...)
	s.reach(0.4)
	outages["paused"](s.fetcher())
	s.finish(pulls)
}

func TestJoinNodesComeBackEmpty(t *testing.T) {
	t.Parallel()
	for _, joins := range []int{1, 3} {
		for _, gap := range []time.Duration{0, 15 * time.Second} {
			t.Run(fmt.Sprint(joins, "-after-", gap), func(t *testing.T) {
				t.Parallel()
				s := plan(t, "main", 6, nil)
				if joins == 1 {
					s.join = s.nodes[0].listen
				}
				s.boot().finish(s.pull(s.nodes[5]))
				each(s.nodes[:joins], (*node).wipe)
				time.Sleep(gap)
				each(s.nodes[:joins], (*node).boot)
				s.finish(s.pull(s.nodes[:joins]...))
			})
		}
	}
}

func TestAnEmptyJoinNodeIsBackBeforeTheOthers(t *testing.T) {
	s := start(t, 3)
	s.finish(s.pull(s.nodes[2]))
	each(s.nodes, (*node).kill)
	s.nodes[0].wipe()
	s.nodes[0].boot()
	pulls := s.pull(s.nodes[0])
	time.Sleep(6 * time.Second)
	each(s.nodes[1:], (*node).boot)
	s.finish(pulls)
}

func TestAnEmptyJoinNodeThatNobodyFindsWaitsForTheExpectedNodes(t *testing.T) {
	t.Parallel()
	s := plan(t, "main", 3, nil)
	s.join = s.nodes[0].listen
	s.env = []string{"KETTLE_BOOTSTRAP_EXPECT=2"}
	s.boot().finish(s.pull(s.nodes[2]))
	each(s.nodes[1:], (*node).pause)
	s.nodes[0].wipe()
	s.nodes[0].boot()
	pulls := s.pull(s.nodes[0])
	time.Sleep(6 * time.Second)
	each(s.nodes[1:], (*node).resume)
	s.finish(pulls)
}

func TestANewcomerWithNoJoinNodeWaits(t *testing.T) {
	s := start(t, 5)
	s.finish(s.pull(s.nodes[4]))
	each(s.nodes[:3], (*node).kill)
	newcomer := s.addNode()
	newcomer.boot()
	s.end(5, s.pullWith([]*node{newcomer}, repo, "--timeout", "4s"))
	pulls := s.pull(newcomer, s.nodes[3])
	s.nodes[1].boot()
	s.finish(pulls)
}

func TestTheSiteRestartsAndItsHolderIsLast(t *testing.T) {
	s := start(t, 7)
	s.finish(s.pull(s.nodes[6]))
	each(s.nodes, (*node).kill)
	each(s.nodes[:6], (*node).boot)
	pulls := s.pull(s.nodes[:6]...)
	time.Sleep(5 * time.Second)
	s.nodes[6].boot()
	s.finish(pulls)
}

func TestTheSiteIsStoppedAndStartedInMidPull(t *testing.T) {
	s := start(t, 7)
	pulls := s.pull(s.nodes...)
	s.reach(0.7)
	each(s.nodes, (*node).stop)
	each(s.nodes, (*node).boot)
	s.finish(pulls)
}

func TestAKilledNodeKeepsWhatItHeld(t *testing.T) {
	s := start(t, 1)
	n, pulls := s.nodes[0], s.pull(s.nodes...)
	s.reach(0.7)
	held := 0
	for _, f := range n.status().Files {
		held += f.Held
	}
	n.kill()
	before := s.bytes("")
	n.boot()
	s.finish(pulls)
	if after := s.bytes("") - before; held == 0 || after > s.files.size()-held {
		t.Errorf("it held %d of %d bytes, and then fetched %d", held, s.files.size(), after)
	}
}

func TestCancelledPulls(t *testing.T) {
	s := start(t, 6)
	for i, share := range []float64{0.2, 0.4, 0.6} {
		pulls := s.pull(s.nodes[i], s.nodes[i+1])
		s.reach(share)
		for _, p := range pulls {
			s.must(p.Process.Signal(os.Interrupt))
		}
		s.end(130, pulls)
	}
	s.finish(s.pull(s.nodes[4:]...))
}

func TestRandomFaults(t *testing.T) {
	s := start(t, 14)
	s.mu.Lock()
	s.rate = mib
	s.mu.Unlock()
	pulls := s.pull(s.nodes...)
	for range 12 {
		victims := slices.Clone(s.nodes)
		s.rng.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		each(victims[:2], (*node).pause)
		each(victims[2:4], (*node).kill)
		time.Sleep(time.Duration(s.rng.IntN(2000)) * time.Millisecond)
		each(victims[:2], (*node).resume)
		each(victims[2:4], (*node).boot)
	}
	s.finish(pulls)
}

// Its machine still accepts connections, so it is alive also after --dead-after.
func TestAPausedHolderIsWaitedForUntilItIsGivenUp(t *testing.T) {
	s := start(t, 4)
	holder := s.nodes[3]
	s.finish(s.pull(holder))
	holder.pause()
	pulls := s.pullWith(s.except(holder), repo, "--timeout", "110s")
	time.Sleep(55 * time.Second)
	s.bound(1.3)
	time.Sleep(20 * time.Second) // The files with no slack are now fetched again, so that they cause no tail.
	s.boundFile("big.bin", 1.3)
	s.boundFile("small.bin", 1.3)
	s.must(s.command("give-up", "--data", s.nodes[0].data, "--timeout", "10s").Run())
	s.succeed(pulls)
	s.say(pulls, "--dead-after")
	s.say(pulls, "kettle give-up")
	s.bound(2.05)
	holder.resume()
	s.await("the holder is back", func() bool { return holder.status().Members == len(s.nodes) })
}

// Whatever the rest of the site forgets, it may not spend the slack twice.
func TestTheSlackIsSpentOnce(t *testing.T) {
	t.Parallel()
	forgettings := map[string]func(s *site, rest []*node){
		"coordinator": func(s *site, rest []*node) {
			each(rest, func(n *node) {
				if n.status().Coordinator == n.listen {
					outages["restarted"](n)
				}
			})
		},
		"all-killed":  func(_ *site, rest []*node) { outages["restarted"](rest...) },
		"all-stopped": func(_ *site, rest []*node) { each(rest, (*node).stop); each(rest, (*node).boot) },
		"timed-out":   func(*site, []*node) {},
	}
	for name, forget := range forgettings {
		t.Run(name, func(t *testing.T) {
			s := start(t, 6)
			holder := s.except(s.coordinator())[4]
			s.finish(s.pull(holder))
			holder.pause()
			for range 5 {
				s.end(5, s.pullWith(s.except(holder), repo, "--timeout", "4s"))
				forget(s, s.except(holder))
			}
			holder.resume()
			s.finish(s.pull(s.nodes...))
		})
	}
}

// When the holder restarts too, every member reports, and still nobody knows what was spent.
func TestTheWholeSiteForgetsTheSlack(t *testing.T) {
	s := start(t, 6)
	holder := s.except(s.coordinator())[4]
	s.finish(s.pull(holder))
	for range 2 {
		holder.pause()
		s.end(5, s.pullWith(s.except(holder), repo, "--timeout", "8s"))
		each(s.nodes, (*node).kill)
		s.boot()
	}
	s.finish(s.pull(s.nodes...))
}

// Nor does it help to forget again and again, whether or not the holder's copy is still trusted.
func TestTheWholeSiteForgetsTheSlackOverAndOver(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*node){"killed": (*node).kill, "stopped": (*node).stop} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 6)
			holder := s.except(s.coordinator())[4]
			s.finish(s.pull(holder))
			for range 5 {
				holder.pause()
				s.end(5, s.pullWith(s.except(holder), repo, "--timeout", "6s"))
				each(s.except(holder), (*node).kill)
				holder.resume()
				end(holder)
				s.boot()
			}
			s.finish(s.pull(s.nodes...))
		})
	}
}

func TestAMinorityLeavesTheOriginAlone(t *testing.T) {
	s := start(t, 5)
	coordinator := s.coordinator()
	rest := s.except(coordinator)
	each(rest[1:], (*node).pause)
	time.Sleep(2 * time.Second)
	pulls := s.pullWith([]*node{coordinator, rest[0]}, repo, "--timeout", "8s")
	s.end(5, pulls)
	s.say(pulls, "--give-up-after")
	s.bound(0)
	each(rest[1:], (*node).resume)
	s.finish(s.pull(s.nodes...))
}

func TestAnEmbeddedNodeIsKilled(t *testing.T) {
	t.Parallel()
	s := plan(t, "none", 1, nil)
	s.env = []string{"KETTLE_HUB=" + s.URL}
	pulls := s.pull(s.nodes[0], s.nodes[0])
	s.reach(0.6)
	s.must(pulls[0].Process.Kill())
	s.end(-1, pulls[:1])
	s.finish(pulls[1:])
}
