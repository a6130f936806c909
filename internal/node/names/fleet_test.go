package names

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	corenames "github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/replica"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/identity"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// fleet is any number of services, joined in memory. Its tests run on a simulated clock, and play the part of the
// membership themselves.
type fleet struct {
	t *testing.T

	mu       sync.Mutex // guards what follows, and each machine's Service, zone and links
	machines []*machine
	// founded has the sites on which the operator has run init, or never will.
	founded map[string]bool
}

// machine is a service and its host. Files are at hand at once, unless secure says otherwise.
type machine struct {
	*Service // nil while it is off
	fleet    *fleet
	config   Config
	voter    *replica.Service
	// hidden keeps it out of the coordinator's list of lasting machines.
	hidden bool
	// stated is that part of its status.
	stated wire.CopyStatus
	// roster and side are what it was last told: the members, and those of them that are present.
	roster, side []*machine
	// sent counts its messages on ForCalls links.
	sent atomic.Int64
	// held is how many bytes it has of the copy that is under way.
	held atomic.Int64
	// onKeep, if set, sees each request of its to keep a copy.
	onKeep func(wire.KeepCopy)
	secure func(ctx context.Context, files []source.Entry, moved func()) error
	// probed, if set, is the disk that its keeper probes.
	probed vfs.FS
	// cache has the files that it has pulled, if any.
	cache []source.Entry
	// stocked is set if it has other files, which no list of a release names.
	stocked bool
	// traded has the files that its neighbours are downloading.
	traded []source.Key
	// discardTime is how long it takes to remove any number of releases, and discarded counts those.
	discardTime time.Duration
	discarded   atomic.Int64
	// searchTime is how long it takes to look for a list of files.
	searchTime time.Duration
	// onSearch, if set, is called as it begins to.
	onSearch func()
	// zone is the part of the network that it is in. Nothing passes between two zones.
	zone int
	// closed is set if it cannot be called, and can only call.
	closed atomic.Bool
	// mute is set if it cannot call, and can only be called.
	mute atomic.Bool
	// lag is how long a request of its to bind a tag is on the way.
	lag time.Duration
	// aroundVotes, if set, gets each command of its for the voters, and may send that.
	aroundVotes func(command []byte, send func() ([]byte, error)) ([]byte, error)
	// longMessage is how long a list of files or some records take to reach it from another site.
	longMessage time.Duration
	// longList is how long a list of files takes to reach it from any machine, for a copy or a meeting of parts.
	longList time.Duration
	// tunnelled is set if its links show no progress, as those inside a session do.
	tunnelled bool
	// disk, if set, is where it saves its table.
	disk vfs.FS
	// makeRoom is as in [replica.Config].
	makeRoom func(ctx context.Context, bytes int64) error
	// skew is how far ahead its clock is when it decides a change.
	skew time.Duration
	// met are the members of every roster that its present run has had.
	met []*machine
	// beforeSend, if set, is called before it sends anything.
	beforeSend func()
	// forwarded has where its connections to some addresses really lead.
	forwarded map[wire.Addr]*machine
	links     []*wireEnd
	off       func()
}

// get and set are for a machine's fields that a test changes while services run.
func get[T any](m *machine, field *T) T {
	m.fleet.mu.Lock()
	defer m.fleet.mu.Unlock()
	return *field
}

func set[T any](m *machine, field *T, value T) {
	m.fleet.mu.Lock()
	defer m.fleet.mu.Unlock()
	*field = value
}

// skewedTable is the table of a machine whose clock is wrong.
type skewedTable struct {
	*Table
	skew time.Duration
}

func (s skewedTable) Decide(command []byte) (records [][]byte, answer []byte) {
	s.read(func(t *registry.Table) { records, answer = t.Decide(command, time.Now().Add(s.skew)) })
	return records, answer
}

const giveUpAfter = 10 * time.Minute

// missing is the path of a file that no cache has.
const missing = "missing"

func newFleet(t *testing.T) *fleet {
	f := &fleet{t: t, founded: map[string]bool{}}
	t.TempDir() // The first call arranges for all such folders to be removed, which must come after the services have stopped.
	t.Cleanup(func() { f.kill(f.machines...) })
	return f
}

// addSite returns new machines, which are off. They name every other site as a remote one.
func (f *fleet) addSite(name string, size int) (site []*machine) {
	remotes := func() map[string][]wire.Addr {
		f.mu.Lock()
		defer f.mu.Unlock()
		seeds := map[string][]wire.Addr{}
		for _, m := range f.machines {
			if m.config.Site != name {
				seeds[m.config.Site] = append(seeds[m.config.Site], m.config.Self)
			}
		}
		return seeds
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for range size {
		m := &machine{fleet: f, config: Config{
			Data: f.t.TempDir(), Site: name, Self: wiretest.Addr(len(f.machines) + 1), Namespaces: []string{"team"},
			Remotes: remotes, Grace: 10 * time.Second, Log: slog.New(slog.DiscardHandler),
		}}
		f.machines, site = append(f.machines, m), append(site, m)
	}
	return site
}

// start switches machines on. They have no coordinator yet.
func (f *fleet) start(machines ...*machine) {
	for _, m := range machines {
		c, table := m.config, NewTable()
		id, err := identity.Open(vfs.OS{}, c.Data, c.Log)
		if err != nil {
			f.t.Fatal(err)
		}
		voter, err := replica.Open(replica.Config{
			Data: c.Data, Site: c.Site, Self: wire.Voter{Machine: id, Addr: c.Self, Rack: c.Rack, Spot: c.Spot}, Log: c.Log,
			GiveUpAfter: giveUpAfter, FS: m.disk, MakeRoom: m.makeRoom,
		}, skewedTable{table, m.skew}, m)
		if err != nil {
			f.t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(context.Background())
		calls := call.New(ctx, call.Config{Self: c.Self, Site: c.Site, Dialer: m, Contacts: m.siteContacts})
		s, err := Open(m.withKeeper(c), m, calls, table, watchedReplica{voter, m})
		if err != nil {
			f.t.Fatal(err)
		}
		var running sync.WaitGroup
		f.mu.Lock()
		m.Service, m.voter, m.met, m.off = s, voter, nil, func() { cancel(); running.Wait() }
		f.mu.Unlock()
		running.Go(calls.Wait)
		running.Go(func() { s.Run(ctx) })
		running.Go(func() { voter.Run(ctx) })
	}
}

// boot starts machines as one site, and lets them settle.
func (f *fleet) boot(site ...*machine) {
	f.start(site...)
	f.agree(site, site...)
}

// agree tells some machines that the first of them coordinates a majority of a roster, and lets them settle.
// The first time in a fleet with a namespace, it also founds their site.
func (f *fleet) agree(roster []*machine, side ...*machine) {
	away := false
	for _, m := range side {
		m.met = append(m.met, roster...)
		away = away || slices.ContainsFunc(m.met, func(other *machine) bool { return !slices.Contains(roster, other) })
	}
	f.observe(roster, side, away)
	settled := time.After(callTimeout)
	if !f.founded[side[0].config.Site] && slices.ContainsFunc(f.machines, func(m *machine) bool { return len(m.config.Namespaces) > 0 }) {
		f.found(side[0])
	}
	<-settled
}

func (f *fleet) found(m *machine) {
	f.t.Helper()
	f.founded[m.config.Site] = true
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	if _, err := m.voter.Init(ctx, func(string) {}); err != nil {
		f.t.Fatalf("init ended with %v, and the warnings are %q", err, m.warnings())
	}
}

// observe plays the membership. Away says that a machine which is not in the roster has yet to be given up.
func (f *fleet) observe(roster, side []*machine, away bool) {
	for _, m := range side {
		f.mu.Lock()
		m.roster, m.side = slices.Clone(roster), slices.Clone(side)
		f.mu.Unlock()
		coordinator := side[0].config.Self
		m.Observe(Site{Coordinator: coordinator, Majority: true, Members: addrsOf(roster), Away: away})
		m.voter.Observe(corenames.Site{Coordinator: coordinator, Members: addrsOf(side), Majority: true})
	}
}

// forget has a machine forget those that have left its roster.
func (f *fleet) forget(m *machine) { m.met = nil }

// recover runs `kettle recover` on a machine, or gives up after a minute.
func (f *fleet) recover(m *machine, lost ...*machine) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := m.voter.Recover(ctx, addrsOf(lost), func(string) {})
	return err
}

func (m *machine) giveUp() { m.voter.GiveUp(m.fleet.t.Context()) }

func (f *fleet) kill(machines ...*machine) {
	for _, m := range machines {
		f.mu.Lock()
		links, off := m.links, m.off
		m.Service, m.voter, m.links, m.off = nil, nil, nil, nil
		f.mu.Unlock()
		defer m.SetCopies(wire.CopyStatus{})
		for _, link := range links {
			link.Close()
		}
		if off != nil {
			off()
		}
	}
}

// wipe switches machines off, and gives them empty disks.
func (f *fleet) wipe(machines ...*machine) {
	f.kill(machines...)
	for _, m := range machines {
		m.config.Data = f.t.TempDir()
	}
}

// move puts machines into a zone of the network.
func (f *fleet) move(zone int, machines ...*machine) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range machines {
		m.zone = zone
	}
}

// publish publishes the release under a tag, or gives up after a minute.
func (f *fleet) publish(m *machine, tag string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := m.Publish(ctx, source.Target{Repo: target.Repo, Revision: tag}, release.ID, files, func(string) {})
	return err
}

func (f *fleet) mustPublish(m *machine, tag string) {
	f.t.Helper()
	if err := f.publish(m, tag); err != nil {
		f.t.Fatalf("publishing %s: %v", tag, err)
	}
}

// publishTo is mustPublish with a given second keeper.
func (f *fleet) publishTo(m, keeper *machine, tag string) {
	f.t.Helper()
	hide := func(hidden bool) {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, other := range f.machines {
			other.hidden = hidden && other != m && other != keeper
		}
	}
	hide(true)
	defer hide(false)
	f.mustPublish(m, tag)
}

func (m *machine) Lasting(context.Context) (machines []wire.Keeper, absent bool, _ error) {
	m.fleet.mu.Lock()
	defer m.fleet.mu.Unlock()
	allSpot := !slices.ContainsFunc(m.roster, func(other *machine) bool { return !other.config.Spot })
	for _, other := range m.side {
		present := other.Service != nil && other.zone == m.zone
		if absent = absent || !present; present && !other.hidden && (allSpot || !other.config.Spot) {
			machines = append(machines, wire.Keeper{Addr: other.config.Self, Rack: other.config.Rack, Spot: other.config.Spot})
		}
	}
	return machines, absent || len(m.side) < len(m.roster), nil
}

func (m *machine) Racks(context.Context) (map[wire.Addr]string, error) {
	racks := map[wire.Addr]string{}
	for _, other := range get(m, &m.roster) {
		if s := get(other, &other.Service); !other.config.Spot && (s == nil || !s.Drained()) {
			racks[other.config.Self] = other.config.Rack
		}
	}
	return racks, nil
}

func (m *machine) Present(context.Context) ([]wire.Addr, error) { return addrsOf(get(m, &m.side)), nil }

func (m *machine) Has(some []source.Entry) bool {
	return get(m, &m.cache) != nil && !slices.ContainsFunc(some, func(e source.Entry) bool { return e.Path == missing })
}

func (m *machine) Empty() bool { return get(m, &m.cache) == nil && !get(m, &m.stocked) }

func (m *machine) CatalogFiles(b wire.Binding) []source.Entry { return m.Files(b) }

func (m *machine) Files(wire.Binding) []source.Entry {
	if m.onSearch != nil {
		m.onSearch()
	}
	time.Sleep(m.searchTime)
	return get(m, &m.cache)
}
func (*machine) KeptChanged()                                    {}
func (*machine) Promised(_ context.Context, _, _ []source.Entry) {}
func (*machine) AwaitDrafts(context.Context, string, string)     {}
func (m *machine) Held([]source.Entry) int64                     { return m.held.Load() }
func (m *machine) Traded([]source.Key) []source.Key              { return get(m, &m.traded) }
func (*machine) Complete(string, [16]byte) []manifest.Hash       { return nil }

func (m *machine) Discard(ctx context.Context, ended []wire.Binding) {
	pause(ctx, get(m, &m.discardTime), nil)
	m.discarded.Add(int64(len(ended)))
}

func (m *machine) Dial(to wire.Addr, _ string, purpose wire.Purpose) wire.Link {
	f := m.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	other := f.machines[slices.IndexFunc(f.machines, func(m *machine) bool { return m.config.Self == to })]
	other = cmp.Or(m.forwarded[to], other)
	near := &wireEnd{at: m, peer: to, purpose: purpose, service: m.Service, voter: m.voter}
	far := &wireEnd{at: other, peer: m.config.Self, purpose: purpose, service: other.Service, voter: other.voter}
	near.other, far.other = far, near
	if other.closed.Load() || m.mute.Load() {
		far.service = nil
	}
	m.links, other.links = append(m.links, near), append(other.links, far)
	return near
}

// wireEnd is one end of a link, which belongs to one run of a machine. A message that cannot arrive is lost, as are all after it.
type wireEnd struct {
	wire.Link
	at      *machine
	peer    wire.Addr
	purpose wire.Purpose
	service *Service
	voter   *replica.Service
	other   *wireEnd
	arrived atomic.Int64

	// These are guarded by the fleet's mu. Done is closed once the last event for this end has been handled.
	done          chan struct{}
	broken, ended bool
}

func (e *wireEnd) Peer() wire.Addr { return e.peer }
func (e *wireEnd) Site() string    { return e.other.at.config.Site }

func (e *wireEnd) Send(m wire.Message) {
	if e.purpose == wire.ForCalls {
		e.at.sent.Add(1)
		beforeSend, onKeep := get(e.at, &e.at.beforeSend), get(e.at, &e.at.onKeep)
		if beforeSend != nil {
			beforeSend()
		}
		if keep, ok := bodyOf(m).(*wire.KeepCopy); ok && onKeep != nil {
			onKeep(*keep)
		}
	}
	e.at.fleet.mu.Lock()
	defer e.at.fleet.mu.Unlock()
	switch far := e.other; {
	case e.ended:
	case e.broken || e.at.zone != far.at.zone:
		e.breakOff()
	case far.service != nil && far.service == far.at.Service && e.purpose == wire.ForCalls:
		if _, ok := bodyOf(m).(*wire.BindTag); ok {
			far.post(func() { time.Sleep(e.at.lag) })
		}
		far.deliver(m)
	case far.service != nil && far.service == far.at.Service:
		far.post(func() { far.voter.Received(far, m) })
	case far.at.closed.Load() || e.at.mute.Load():
		e.end()
	default:
		e.end()
	}
}

// breakOff ends a link that has lost a message, after as long as TCP might take to notice.
func (e *wireEnd) breakOff() {
	if !e.broken {
		e.broken = true
		time.AfterFunc(callTimeout, e.Close)
	}
}

func (e *wireEnd) Close() {
	e.at.fleet.mu.Lock()
	defer e.at.fleet.mu.Unlock()
	if e.end(); e.at.zone == e.other.at.zone {
		e.other.end()
	}
}

func (e *wireEnd) end() {
	switch {
	case e.ended || e.service == nil:
	case e.purpose == wire.ForCalls:
		e.post(func() { e.service.calls.Closed(e) })
	default:
		e.post(func() { e.voter.Closed(e) })
	}
	e.ended = true
}

// post has an event handled after those before it, on another goroutine.
func (e *wireEnd) post(event func()) {
	last, done := e.done, make(chan struct{})
	e.done = done
	go func() {
		defer close(done)
		if last != nil {
			<-last
		}
		event()
	}()
}
