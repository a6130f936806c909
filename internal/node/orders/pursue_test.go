package orders

import (
	"fmt"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
)

// create gives the hub some new repositories, each at a commit of its own name.
func (s *testSite) create(names ...string) {
	s.do(func() {
		for _, name := range names {
			s.repos = append(s.repos, hf.Repository{Name: "org/" + name, Commit: name, Created: time.Now(), Modified: time.Now()})
		}
	})
}

func TestAMachineThatIsSlowerThanThePublisherFinishesSomeVersions(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		m := s.machines[0]
		s.keep(branch, 1, 0)
		for i := range 12 {
			s.locked(func() { m.seconds, s.repos[0].Commit = 45, fmt.Sprint(i) })
			time.Sleep(30 * time.Second)
		}
		s.do(func() {
			if len(m.stored) < 6 {
				t.Errorf("of 12 versions, it has finished %v", m.stored)
			}
		})
		m.wantKept("11")
	})
}

func TestAVersionStandsInOnlyForItsOwnRepository(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		m := s.machines[0]
		s.keep("org/*", 1, 0)
		s.create("x")
		s.create("y")
		s.do(func() { m.stuck["x2"], s.repos[1].Commit = true, "x2" })
		s.do(func() { s.repos[2].Commit = "y2" })
		m.wantKept("x", "y2")
	})
}

func TestTheLatestVersionStandsInAndNotTheLastToArrive(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		m := s.machines[0]
		s.Learn(registry.Records(step(1), step(2))...)
		s.keep(policy+"@main", 2, 0)
		s.locked(func() { m.stuck[step(3).Commit()] = true })
		s.Learn(registry.Records(step(3), step(4))...)
		s.do(func() {})
		m.wantKept(step(2).Commit(), step(4).Commit())
	})
}

func TestFailingRepositoriesHideNoOthers(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		s.keep("org/*", 1, 0)
		var names []string
		refusals := map[string]error{}
		for i := range 2 * maxLookups {
			names = append(names, fmt.Sprint(i))
			refusals["org/"+names[i]] = errcode.New(errcode.Unavailable, "status 500")
		}
		s.locked(func() { s.refusals = refusals })
		s.create(append(names, "later")...)
		s.machines[0].wantKept("later")
	})
}

func TestARefusalDoesNotShortenTheInterval(t *testing.T) {
	onSite(t, 2, func(s *testSite) {
		s.keep("org/*", 1, 0)
		s.locked(func() {
			s.lists, s.refusals = 0, map[string]error{"org/gated": errcode.New(errcode.Denied, "it is gated")}
		})
		s.create("gated")
		if s.tally().Trouble == "" {
			t.Error("the refusal is not reported")
		}
		s.locked(func() {
			if s.lists != 6 {
				t.Errorf("six intervals took %d lists", s.lists)
			}
		})
	})
}
