package names

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// fleet is any number of services, joined in memory. Its tests run on a simulated clock, and play the part of the
// membership themselves.
type fleet struct {
	t *testing.T

	mu       sync.Mutex // guards what follows, and each machine's Service, zone and links
	machines []*machine
}

// machine is a service and its host. Files are at hand at once, unless secure says otherwise.
type machine struct {
	*Service // nil while it is off
	fleet    *fleet
	config   Config
	room     int64
	secure   func(ctx context.Context, files []source.Entry, moved func()) error
	// cache has the files that it has pulled, if any.
	cache []source.Entry
	// searchTime is how long it takes to look for a list of files.
	searchTime time.Duration
	// onSearch, if set, is called as it begins to.
	onSearch func()
	// zone is the part of the network that it is in. Nothing passes between two zones.
	zone int
	// closed is set if it cannot be called, and can only call.
	closed bool
	// mute is set if it cannot call, and can only be called.
	mute bool
	// met are the members of every roster that its present run has had.
	met []wire.Addr
	// beforeSend, if set, is called before it sends anything.
	beforeSend func()
	// forwarded has where its connections to some addresses really lead.
	forwarded map[wire.Addr]*machine
	links     []*wireEnd
	off       func()
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{t: t}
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
		m := &machine{fleet: f, room: 1 << 30, config: Config{
			Data: f.t.TempDir(), Site: name, Self: wiretest.Addr(len(f.machines) + 1), Namespaces: []string{"team"},
			Seeds: func() []wire.Addr { return nil }, Remotes: remotes, Grace: 10 * time.Second, Log: slog.New(slog.DiscardHandler),
		}}
		f.machines, site = append(f.machines, m), append(site, m)
	}
	return site
}

// start switches machines on. They have no coordinator yet.
func (f *fleet) start(machines ...*machine) {
	for _, m := range machines {
		s, err := Open(m.config, m)
		if err != nil {
			f.t.Fatal(err)
		}
		m.met = slices.Clone(m.config.Roster)
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { s.Run(ctx) })
		f.mu.Lock()
		m.Service, m.off = s, func() { cancel(); running.Wait() }
		f.mu.Unlock()
	}
}

// boot starts machines as one site, and lets them settle.
func (f *fleet) boot(site ...*machine) {
	f.start(site...)
	f.agree(site, site...)
}

// agree tells some machines that the first of them coordinates a majority of a roster, and lets them settle.
func (f *fleet) agree(roster []*machine, side ...*machine) {
	var addrs []wire.Addr
	for _, m := range roster {
		addrs = append(addrs, m.config.Self)
	}
	var away wire.Away
	for _, m := range side {
		m.met = append(m.met, addrs...)
		for _, addr := range m.met {
			moved := slices.ContainsFunc(roster, func(other *machine) bool { return other.config.Former == addr })
			if !slices.Contains(addrs, addr) && !moved {
				away.Add(wire.Absentee{Addr: addr, Vanished: true})
			}
		}
	}
	for _, m := range side {
		m.Observe(Site{Coordinator: side[0].config.Self, Majority: true, Roster: addrs, Peak: f.size(m.config.Site), Away: away})
	}
	time.Sleep(callTimeout)
}

func (f *fleet) size(site string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.config.Site != site }))
}

func (f *fleet) kill(machines ...*machine) {
	for _, m := range machines {
		f.mu.Lock()
		links, off := m.links, m.off
		m.Service, m.links, m.off = nil, nil, nil
		f.mu.Unlock()
		for _, link := range links {
			link.Close()
		}
		if off != nil {
			off()
		}
	}
}

// stop switches machines off in good order, all at once.
func (f *fleet) stop(machines ...*machine) {
	var leaving sync.WaitGroup
	for _, m := range machines {
		leaving.Go(func() { m.Leave(); f.kill(m) })
	}
	leaving.Wait()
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

func (m *machine) Secure(ctx context.Context, files []source.Entry, moved func()) (_ func() bool, err error) {
	if m.secure != nil {
		err = m.secure(ctx, files, moved)
	}
	if err != nil {
		return nil, err
	}
	return func() bool { return true }, nil
}
func (m *machine) Has([]source.Entry) bool { return m.cache != nil }
func (m *machine) Files(wire.Binding) []source.Entry {
	if m.onSearch != nil {
		m.onSearch()
	}
	time.Sleep(m.searchTime)
	return m.cache
}
func (*machine) Discard(context.Context, wire.Binding)     {}
func (*machine) Complete(string, [16]byte) []manifest.Hash { return nil }
func (m *machine) Capacity() int64                         { return m.room }

func (m *machine) Dial(to wire.Addr, _ string, _ wire.Purpose) wire.Link {
	f := m.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	other := f.machines[slices.IndexFunc(f.machines, func(m *machine) bool { return m.config.Self == to })]
	other = cmp.Or(m.forwarded[to], other)
	near, far := &wireEnd{at: m, service: m.Service}, &wireEnd{at: other, service: other.Service}
	near.other, far.other = far, near
	if other.closed || m.mute {
		far.service = nil
	}
	m.links, other.links = append(m.links, near), append(other.links, far)
	return near
}

// wireEnd is one end of a link, which belongs to one run of a machine's service.
type wireEnd struct {
	wire.Link
	at      *machine
	service *Service
	other   *wireEnd
}

func (e *wireEnd) Peer() wire.Addr { return e.other.at.config.Self }
func (e *wireEnd) Site() string    { return e.other.at.config.Site }

func (e *wireEnd) Send(m wire.Message) {
	if e.at.beforeSend != nil {
		e.at.beforeSend()
	}
	switch connected, running := e.state(); {
	case connected && running:
		go e.other.service.Received(e.other, m)
	case connected && e.service != nil:
		cause := wire.Refused
		if e.other.at.closed || e.at.mute {
			cause = wire.Broken
		}
		go e.service.Closed(e, cause)
	}
}

func (e *wireEnd) Close() {
	if connected, running := e.state(); connected && running {
		go e.other.service.Closed(e.other, wire.Broken)
	}
}

// state says whether anything reaches the other machine, and whether the service that was dialled still runs there.
func (e *wireEnd) state() (connected, running bool) {
	e.at.fleet.mu.Lock()
	defer e.at.fleet.mu.Unlock()
	far := e.other
	return e.at.zone == far.at.zone, far.service != nil && far.service == far.at.Service
}

func (*machine) CouldKeep(context.Context, []source.Key) error { return nil }
