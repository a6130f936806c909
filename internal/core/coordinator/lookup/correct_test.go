package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestManyNamesAtOnceAreCorrectedAtABoundedRate(t *testing.T) {
	const crowd, names = 2000, 20
	s := newSite()
	for n := range crowd {
		s.links[wiretest.Addr(n)] = new(wiretest.Link)
		s.UsesHub(wiretest.Addr(n), branch.Hub, "")
	}
	lookUp := func(name int, version string) {
		q := branch
		q.Target.Repo = fmt.Sprint("org/model-", name)
		s.ask(q, 0)
		l := commit(version, 1)
		l.Repo = q.Target.Repo
		s.origin(q, l, nil)
	}
	for name := range names {
		lookUp(name, "old")
	}
	lookUp(names-1, "new")
	asker, other := s.links[wiretest.Addr(0)], s.links[wiretest.Addr(crowd-1)]
	got := wiretest.Take[wire.Correction](other)
	if own := len(wiretest.Take[wire.Correction](asker)); own != names+1 || len(got) > names/4 {
		t.Errorf("at once, the asker has %d corrections and another member %d", own, len(got))
	}
	for range 50 {
		s.now = s.now.Add(100 * time.Millisecond)
		s.Tick(s.now)
	}
	if got = append(got, wiretest.Take[wire.Correction](other)...); len(got) != names || got[names-1].Commit != commit("new", 1).Commit {
		t.Errorf("in the end, the other member has %+v", got)
	}
}
