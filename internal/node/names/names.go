// Package names manages the releases that are published in the fleet's own namespaces, and keeps two copies of each.
//
// A binding ties a name and a tag to an identifier. Every node has the table of all bindings, which only grows
// ([registry.Table]). In each site, the first node in the line of succession that answers is the registrar. It polls
// the members and the other sites, which spreads the table, and it has lost copies replaced. It can rebuild all of its
// state from the other nodes, and two registrars at once do no harm. Only the nodes that keep a release have its files,
// which travel through the ordinary swarm.
//
//	calls.go      requests and replies over links
//	sync.go       making two tables equal, and finding the registrar
//	registrar.go  polling members and sites
//	callback.go   polling members that the registrar cannot dial
//	count.go      deciding whether the registrar may speak for its site
//	seeds.go      keeping machines with empty disks from passing for the site
//	votes.go      who may vote, and leaving
//	repair.go     replacing lost copies, and trimming spare ones
//	search.go     finding a list of files, or the rest of a short identifier
//	copies.go     a keeper's own copies
//	cached.go     finding the releases without a keeper in this node's cache
//	resolve.go    what a name means
//	publish.go    publish and unpublish
//	recruit.go    getting other nodes to keep a release, for a publish or a drain
//	drain.go      retiring a node
//
// In a fleet without namespaces, a member makes one call as it starts, and no more. Only the sites go on polling.
package names

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is a service's settings.
type Config struct {
	Data, Site, Rack string
	// Self is unset for a node without peers.
	Self wire.Addr
	// Seeds returns this site's seeds, and Remotes those of the other sites. Both may change.
	Seeds   func() []wire.Addr
	Remotes func() map[string][]wire.Addr
	// Roster has the members that the disk listed as the node started, and Former the node's own address then.
	Roster []wire.Addr
	Former wire.Addr
	// Copied is set if the data folder is a copy, and Cloned if it is one of a folder that was in use.
	Copied, Cloned bool
	// Namespaces are those that the operator has listed on this node.
	Namespaces []string
	// BootstrapExpect is the fewest nodes with which the site may start.
	BootstrapExpect int
	// Grace is how long a release may lack a keeper before another is found.
	Grace time.Duration
	Log   *slog.Logger
}

// Site is what the membership knows of a node's site.
type Site struct {
	// Coordinator is unset while there is none.
	Coordinator wire.Addr
	// Isolated is set while the coordinator lacks the quorum to use the origin. Majority is set only while it has most of
	// the last roster that was agreed, however long it has waited for the rest.
	Isolated, Majority bool
	Roster             []wire.Addr
	// Voteless counts the members that are not in Roster, such as those that have long been paused.
	Voteless int
	// Peak is the most members that the site has had.
	Peak int
	Away wire.Away
	// LostVoter is known only on the coordinator. It was the roster's only voter, and has started without its original disk.
	LostVoter wire.Addr
}

// Host is the node that a service belongs to. Its methods are safe for concurrent use.
type Host interface {
	wire.Dialer
	// Secure returns once the files are verified and durable, share no inode with a user's file, and are safe from any
	// eviction that began before the call. It calls moved whenever they get further. Intact reports whether they still
	// seem to be as they were then.
	Secure(ctx context.Context, files []source.Entry, moved func()) (intact func() bool, err error)
	// Has reports whether the store has all of some files.
	Has(files []source.Entry) bool
	// Files returns a binding's list of files if the node has come across it, and otherwise nil.
	Files(b wire.Binding) []source.Entry
	// Discard removes a release's files, unless something else needs them.
	Discard(ctx context.Context, b wire.Binding)
	// Capacity returns how many bytes the store could hold.
	Capacity() int64
	// CouldKeep fails with NoSpace if no eviction could make the room for some files.
	CouldKeep(ctx context.Context, keys []source.Key) error
	// Complete returns the identifiers that start with a prefix, of what the holder of a credential may pull.
	Complete(prefix string, credential [16]byte) []manifest.Hash
}

// Service is one node's part in published names. It is safe for concurrent use.
type Service struct {
	cfg    Config
	host   Host
	folder *published.Folder
	calls  *caller
	copies *copies
	finds  finds

	reservations reservations

	ctx     context.Context // It is the service's lifetime.
	stop    context.CancelFunc
	workers sync.WaitGroup
	// wake has the service look at its state before the next tick.
	wake chan struct{}
	// greeted is closed once the fleet has told this node its namespaces.
	greeted  chan struct{}
	greet    func() // closes it, once
	searches singleflight.Group
	// challenge is the last that a registrar has sent.
	challenge atomic.Uint64
	saving    sync.Mutex // is held while the log is written, and taken before mu

	mu      sync.Mutex // guards what follows, and is never held during I/O
	table   registry.Table
	unsaved []wire.Binding
	votes   votes
	// listed has when a node that lists each namespace was last heard to.
	listed map[string]time.Time
	// line is the site's line of succession, with the coordinator first. It is empty while there is no coordinator.
	line []wire.Addr
	site Site
	// lostMajority is when site.Majority last became false.
	lostMajority time.Time
	// term ends when the coordinator changes.
	term    context.Context
	endTerm context.CancelFunc
	// skipped has when each member last failed to answer as the registrar.
	skipped   map[wire.Addr]time.Time
	registrar *registrar // nil unless this node has that role
	// polled is when a registrar last polled this node, and warnings is what it said.
	polled   time.Time
	warnings []string
}

// Open reads what the disk says. From then on Kept protects the node's copies. Run must follow.
func Open(cfg Config, host Host) (*Service, error) {
	s := &Service{
		cfg: cfg, host: host, folder: published.In(cfg.Data), wake: make(chan struct{}, 1), greeted: make(chan struct{}),
		listed: map[string]time.Time{}, skipped: map[wire.Addr]time.Time{},
		finds: finds{wake: make(chan struct{}, 1), byKey: map[uint64]find{}},
	}
	bindings, err := s.folder.Bindings()
	if err != nil {
		return nil, err
	}
	promises, err := s.folder.Promises()
	if err != nil {
		return nil, err
	}
	saved, err := s.folder.Votes()
	if err != nil {
		return nil, err
	}
	drained, err := s.folder.Drained()
	if err != nil {
		return nil, err
	}
	if (cfg.Copied || cfg.Cloned) && saved.Disk != 0 { // The original may have voted since.
		if saved.Disk = registry.CopyOf(saved.Disk); cfg.Cloned { // It must not even pass for that at a new address.
			saved.Disk = 0
		}
		if err := s.folder.SetVotes(saved); err != nil {
			cfg.Log.Warn("cannot save that this data folder is a copy", "error", err)
		}
	}
	s.votes = newVotes(cfg.Self, saved)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.term, s.endTerm = context.WithCancel(s.ctx)
	s.greet = sync.OnceFunc(func() { close(s.greeted) })
	s.calls = newCaller(host)
	s.copies = newCopies(s, promises, drained)
	for _, b := range bindings {
		s.table.Merge(b)
	}
	for _, p := range promises {
		if p.Files != nil {
			s.learn(p.Binding)
		}
	}
	if s.inUse() && len(cfg.Roster) > 1 && s.votes.of(cfg.Site).Epoch == 0 {
		s.votes.set(registry.Presume(cfg.Site, cfg.Roster, cfg.Former, cfg.Self))
	}
	if !cfg.Self.IsValid() {
		s.greet()
	}
	return s, nil
}

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer context.AfterFunc(ctx, s.stop)()
	if s.cfg.Self.IsValid() {
		s.spawn(s.follow)
		s.spawn(s.copies.maintain)
		s.spawn(s.searchCache)
	}
	<-s.ctx.Done()
	s.mu.Lock() // No worker starts after this.
	s.endTerm()
	s.mu.Unlock()
	s.workers.Wait()
	s.calls.close()
	s.saveOrWarn()
}

// spawn starts a worker, unless the service has stopped.
func (s *Service) spawn(work func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.workers.Go(work)
	}
}

// Observe tells the service of a change in its site. It does not block.
func (s *Service) Observe(site Site) {
	coordinator := site.Coordinator
	var line []wire.Addr
	if coordinator.IsValid() {
		others := slices.DeleteFunc(slices.Clone(site.Roster), func(a wire.Addr) bool { return a == coordinator })
		line = slices.Insert(others, 0, coordinator)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.line) == 0 || s.line[0] != coordinator {
		s.endTerm()
		s.term, s.endTerm = context.WithCancel(s.ctx)
		clear(s.skipped)
	}
	if s.site.Majority && !site.Majority {
		s.lostMajority = time.Now()
	}
	s.line = line
	s.site = site
	signal(s.wake)
}

// Warnings names the published releases that are short of copies.
func (s *Service) Warnings() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.warnings
}

// read calls f with the table, which f must not keep.
func (s *Service) read(f func(t *registry.Table)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(&s.table)
}

// binding returns the table's binding with a key.
func (s *Service) binding(key uint64) (b wire.Binding, ok bool) {
	s.read(func(t *registry.Table) { b, ok = t.Get(key) })
	return b, ok
}

// learn merges bindings into the table. They reach the disk a moment later, or with save.
func (s *Service) learn(bindings ...wire.Binding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range bindings {
		s.learnLocked(b)
	}
}

func (s *Service) learnLocked(b wire.Binding) {
	if merged, changed := s.table.Merge(b); changed {
		s.unsaved = append(s.unsaved, merged)
		signal(s.copies.wake)
	}
}

// save returns once everything that the table has is durable.
func (s *Service) save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	unsaved, votes := s.unsaved, s.takeVotesLocked()
	s.mu.Unlock()
	if len(unsaved) > 0 {
		if err := s.folder.Append(unsaved); err != nil {
			return err
		}
	}
	s.saveVotes(votes) // It comes second, because it vouches for the bindings.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved = slices.Clone(s.unsaved[len(unsaved):])
	return nil
}

func (s *Service) saveOrWarn() {
	err := s.save()
	if err != nil && !errcode.Is(err, errcode.NoSpace) { // A full disk is said often enough elsewhere.
		s.cfg.Log.Warn("cannot save published names; they are kept in memory until the disk takes them", "error", err)
	}
}

// namespacesLocked returns the namespaces that some node is known to list.
func (s *Service) namespacesLocked() (namespaces []wire.Namespace) {
	now := time.Now()
	for _, name := range s.cfg.Namespaces {
		s.listed[strings.ToLower(name)] = now
	}
	maps.DeleteFunc(s.listed, func(_ string, heard time.Time) bool { return now.Sub(heard) > namespaceLife })
	for _, name := range slices.Sorted(maps.Keys(s.listed)) {
		// Each step adds more than it can take, so that a namespace which only echoes between nodes does grow old.
		namespaces = append(namespaces, wire.Namespace{Name: name, Age: now.Sub(s.listed[name]) + callTimeout})
	}
	return namespaces
}

// inUse reports whether the fleet is known to have any namespace.
func (s *Service) inUse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.table.Empty() || len(s.namespacesLocked()) > 0
}

// signal wakes the goroutine that waits on a channel with room for one value.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// pause waits for d, or until wake is signalled, and reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
