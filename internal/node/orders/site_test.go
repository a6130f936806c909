package orders

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/node/keep/keeptest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// testSite is some services that share one table and one hub. The first coordinates. Its tests run on a simulated clock.
type testSite struct {
	// deposed is set while the coordinator has been replaced, and does not know it.
	deposed bool

	t        *testing.T
	machines []*machine
	// committed has the records that the voters have, and give unless the site is cutOff.
	committed [][]byte
	cutOff    bool

	mu      sync.Mutex // guards what follows, and the machines' fields
	table   registry.Table
	changed chan struct{}
	repos   []hf.Repository
	// remembered, if set, is the commit that stands in for the hub's answer.
	remembered     string
	lookups, calls int
	// refusals has the errors of some repositories. A lookup waits for as long as it has a passing one.
	refusals map[string]error
	lists    int
}

// machine implements Fleet, Host and keep.Store. Each version has one file, which is named after its commit.
type machine struct {
	*testSite
	keeptest.Store
	service *Service
	// data is the data folder, and yielding has the releases that the last fetch was allowed to evict.
	data     string
	yielding []inventory.Release
	stored   map[string]bool
	// stuck has the commits that never arrive, and failures the errors of those that fail.
	stuck    map[string]bool
	failures map[string]error
	silent   bool
	status   wire.MemberStatus
	// room, if set, is how many versions fit.
	room int
	// seconds is how long a version takes to arrive.
	seconds int64
}

// onSite runs a test on a site whose hub has org/model at the commit "a".
func onSite(t *testing.T, size int, test func(*testSite)) {
	synctest.Test(t, func(t *testing.T) {
		s := &testSite{t: t, changed: make(chan struct{}), repos: []hf.Repository{{Name: "org/model", Commit: "a"}}}
		for i := range size {
			m := &machine{testSite: s, stored: map[string]bool{}, stuck: map[string]bool{}, failures: map[string]error{}}
			self := wire.MachineInfo{Addr: wiretest.Addr(i + 1)}
			m.open(t.TempDir(), Config{Site: "here", Self: self, Log: slog.New(slog.DiscardHandler)})
			m.service.Observe(wiretest.Addr(1), size)
			s.machines = append(s.machines, m)
		}
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for _, m := range s.machines {
			running.Go(func() { m.service.Run(t.Context()) })
		}
		test(s)
	})
}

// open gives the machine a new service.
func (m *machine) open(data string, cfg Config) {
	cfg.Keeper = keep.New(keep.Config{Data: data, Store: m, Log: cfg.Log})
	m.data, m.service = data, Open(cfg, m, m)
}

func (m *machine) kept() []inventory.Release {
	releases, _ := m.service.cfg.Keeper.Kept()
	return releases
}

// do changes the site, and lets a few minutes pass.
func (s *testSite) do(change func()) {
	s.locked(change)
	time.Sleep(3 * time.Minute)
}

func (s *testSite) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *testSite) push(commit string) { s.do(func() { s.repos[0].Commit = commit }) }

func (s *testSite) keep(target string, newest int, since time.Duration) {
	s.t.Helper()
	r := Request{Order: wire.StandingOrder{Target: target, Newest: newest, Interval: 30 * time.Second}, Since: since}
	if _, err := s.machines[0].service.Change(s.t.Context(), r, func(string) {}); err != nil {
		s.t.Fatal(err)
	}
	s.do(func() {})
}

func (s *testSite) tally() wire.OrderTally {
	s.t.Helper()
	report, err := s.machines[0].service.Survey(s.t.Context(), true)
	if err != nil {
		s.t.Fatal(err)
	}
	return report.Orders[0].Progress[0]
}

// wantKept checks which whole versions the machine protects.
func (m *machine) wantKept(want ...string) {
	m.t.Helper()
	var got []string
	for _, r := range m.kept() {
		if m.Has([]source.Entry{{Path: r.Version}}) {
			got = append(got, r.Version)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		m.t.Fatalf("%s keeps %q, not %q", m.service.cfg.Self.Addr, got, want)
	}
}

func (s *testSite) Read(f func(*registry.Table)) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(&s.table)
	return s.changed
}

func (s *testSite) Learn(records ...[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, record := range records {
		if s.table.MergeRecord(record) {
			close(s.changed)
			s.changed = make(chan struct{})
		}
	}
}

func (s *testSite) CatchUp(context.Context, func(string)) ([]string, string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.deposed {
		return []string{"here"}, "", nil
	}
	return nil, "", nil
}

func (s *testSite) Refresh(context.Context, string) ([]string, string) {
	if s.cutOff {
		return []string{"here"}, ""
	}
	s.Learn(s.committed...)
	return nil, ""
}

func (s *testSite) ChangeOrders(_ context.Context, _ func(string), choose func(*registry.Table) ([]registry.Order, error),
) (_ []string, err error) {
	var orders []registry.Order
	s.Read(func(t *registry.Table) { orders, err = choose(t) })
	for _, o := range orders {
		records, _ := new(registry.Table).Decide(registry.Change{Order: &o}.Encode(), time.Now())
		s.Learn(records...)
	}
	return nil, err
}

func (s *testSite) CallOrders(ctx context.Context, member wire.Addr, call wire.OrderCall) (wire.OrderReply, []string, error) {
	to := s.machines[0]
	if call.Reach == wire.ReachNode {
		to = s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.service.cfg.Self.Addr == member })]
	}
	var silent bool
	if s.locked(func() { s.calls, silent = s.calls+1, to.silent }); silent {
		return wire.OrderReply{}, nil, errors.New("it does not answer")
	}
	reply, err := to.service.Serve(ctx, call)
	return reply, nil, err
}

func (*testSite) OwnsName(_ context.Context, repo string, _ func(string)) (bool, error) {
	return source.Namespace(repo) == "team", nil
}

func (s *testSite) ResolveOrder(ctx context.Context, target source.Target, _ string, waiting func(string)) (source.Listing, bool, error) {
	var err error
	if s.locked(func() { err = s.refusals[target.Repo] }); err != nil {
		if errcode.From(err).Passing() {
			waiting(err.Error())
			<-ctx.Done()
		}
		return source.Listing{}, false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lookups++
	repo := s.repos[slices.IndexFunc(s.repos, func(r hf.Repository) bool { return r.Name == target.Repo })]
	return listingOf(repo.Name, cmp.Or(s.remembered, repo.Commit)), s.remembered != "", nil
}

func listingOf(repo, commit string) source.Listing {
	return source.Listing{Repo: repo, Commit: commit, Files: []source.Entry{{Path: commit, Key: keyOf(commit)}}}
}

func keyOf(commit string) source.Key {
	return source.Key{Kind: source.SHA256, Digest: sha256.Sum256([]byte(commit)), Size: 1}
}

func (s *testSite) Repositories(context.Context, source.Organisation, string) (repos []hf.Repository, _ error) {
	s.locked(func() { repos, s.lists = slices.Clone(s.repos), s.lists+1 })
	return repos, nil
}

func (s *testSite) Members(context.Context) (members []wire.Member, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.machines {
		info := m.service.cfg.Self
		info.Silent, info.Labelled = m.silent, true
		members = append(members, wire.Member{MachineInfo: info, Status: m.status})
	}
	return members, nil
}

func (m *machine) SetOrders(orders wire.OrderStatus) {
	m.locked(func() { m.status.Orders, m.calls = &orders, m.calls+1 })
}

func (m *machine) Get(ctx context.Context, task Task, _ func(string), secure Secure) error {
	listing := listingOf(task.Target.Repo, task.Commit)
	time.Sleep(time.Second) // The lookup takes time, and the search for room does not.
	return secure(listing, listing.Files, func(ctx context.Context, progress func(status.File), _ keep.Sealed) error {
		return m.fetch(ctx, task, progress)
	})
}

func (m *machine) Reserve(_ context.Context, _ []source.Key, yielding []inventory.Release, _ func(string)) (func(), error) {
	m.locked(func() { m.yielding = yielding })
	return func() {}, nil
}

func (m *machine) fetch(ctx context.Context, task Task, progress func(status.File)) (err error) {
	var seconds int64
	var yielding []inventory.Release
	m.locked(func() { seconds, yielding = m.seconds, m.yielding })
	for second := range seconds {
		if err := loop.Sleep(ctx, time.Second); err != nil {
			return err
		}
		progress(status.File{Path: "part", Held: second + 1})
	}
	var stuck bool
	kept := m.kept()
	for _, old := range yielding {
		if !slices.ContainsFunc(kept, old.Same) {
			m.t.Errorf("%s is cache for everybody, while only its successor may evict it", old.Version)
		}
		kept = slices.DeleteFunc(kept, old.Same)
	}
	m.locked(func() {
		stuck, err = m.stuck[task.Commit], m.failures[task.Commit]
		if m.room > 0 && len(kept) > m.room {
			err = errcode.New(errcode.NoSpace, "it is full")
		} else if len(kept) == m.room {
			maps.DeleteFunc(m.stored, func(commit string, _ bool) bool {
				return !slices.ContainsFunc(kept, func(r inventory.Release) bool { return r.Version == commit })
			})
		}
		m.stored[task.Commit] = !stuck && err == nil
	})
	if stuck {
		progress(status.File{Path: task.Commit, Waiting: "nobody has it"})
		<-ctx.Done()
	}
	return cmp.Or(err, ctx.Err())
}

func (m *machine) Verify(_ context.Context, key source.Key) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for commit, stored := range m.stored {
		if stored && keyOf(commit) == key {
			return nil
		}
	}
	return errors.New("the file is missing")
}

func (*machine) Drained() bool { return false }

func (*machine) Lasting(context.Context) ([]wire.Addr, error) { return nil, nil }

func (m *machine) Has(files []source.Entry) (has bool) {
	m.locked(func() { has = m.stored[files[0].Path] })
	return has
}
