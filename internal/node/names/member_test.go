package names

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestEveryMemberLearnsOfANewNamespace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 8)
		for _, m := range site {
			m.config.Namespaces = nil
		}
		f.founded["here"] = true
		f.boot(site...)
		f.move(1, site[6])
		f.kill(site[7])
		site[7].config.Namespaces = []string{"team"}
		f.start(site[7])
		f.agree(site, site...)
		f.move(0, site[6])
		time.Sleep(callTimeout)
		for _, m := range site {
			if !m.Owns(target.Repo) {
				t.Errorf("%s does not know the namespace", m.config.Self)
			}
		}
	})
}

func TestOnlyKeepersCallOrAreCalledInASiteAtRest(t *testing.T) {
	t.Parallel()
	onSite(t, 20, func(f *fleet, site []*machine) {
		time.Sleep(time.Minute)
		var before []int64
		for _, m := range site {
			before = append(before, m.sent.Load())
		}
		time.Sleep(5 * time.Minute)
		for i, m := range site {
			if sent := m.sent.Load() - before[i]; sent > 0 && !slices.Contains(keepersOf(site), m) {
				f.t.Errorf("%s has sent %d messages", m.config.Self, sent)
			}
		}
	})
}

func TestANamespaceLastsWhileAnyMemberListsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[0].config.Namespaces, site[1].config.Namespaces = nil, nil
		f.boot(site...)
		if time.Sleep(namespaceLife + time.Minute); !site[1].Owns(target.Repo) {
			t.Error("the namespace has lapsed")
		}
	})
}

func TestAMomentWithoutTheCoordinatorCausesNoCalls(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		time.Sleep(time.Minute)
		m := site[slices.IndexFunc(site, func(m *machine) bool { return !m.copies.has(registry.Key(release)) })]
		before := m.sent.Load()
		m.Observe(Site{})
		f.agree(site, site...)
		if time.Sleep(time.Minute); m.sent.Load() != before {
			f.t.Error("it has called, or has been called")
		}
	})
}

func TestANewCoordinatorLearnsANamespaceFromAnyMember(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[0].config.Namespaces, site[1].config.Namespaces = nil, nil
		f.move(1, site[2])
		f.boot(site[:2]...)
		f.boot(site[2])
		f.move(0, site[2])
		if f.agree(site, site...); !site[1].Owns(target.Repo) {
			t.Error("the other side of the split has not heard of the namespace")
		}
	})
}

// A wiped machine can have the table from the voters before any member has told it of the namespace.
func TestACoordinatorThatKnowsANamespaceOnlyFromTheTableWarnsOfALostRelease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 2)
		site[0].config.Namespaces, site[1].config.Namespaces = nil, nil
		f.boot(site...)
		site[0].learn(release)
		time.Sleep(callTimeout)
		for _, m := range site {
			if !slices.Contains(m.warnings(), shortage(release, 0, false)) {
				t.Errorf("%s has the warnings %q", m.config.Self, m.warnings())
			}
		}
	})
}

func TestAMemberThatGetsTwoNoticesAtOnceEndsWithTheLatest(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		m := site[slices.IndexFunc(site, func(m *machine) bool { return !m.copies.has(registry.Key(release)) })]
		f.kill(m)
		older := wire.NameNotice{Version: 1, Warnings: []string{"this is over"}}
		set(m, &m.beforeSend, sync.OnceFunc(func() { m.takeNotice(older, nil) })) // It comes while the first report is on its way.
		f.start(m)
		if f.agree(site, site...); len(m.warnings()) > 0 {
			f.t.Errorf("it has the warnings %q", m.warnings())
		}
	})
}
