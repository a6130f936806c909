// Package names manages the releases that are published in the fleet's own namespaces, and keeps two copies of each.
//
// A binding ties a name and a tag to an identifier. A site's voters agree on the table of bindings, and every node follows
// it. Sites merge their tables. The table does not say where a release's files are, because a lost copy must be replaced
// even while the voters cannot agree on anything. Keepers report to the site's coordinator instead, which places copies.
//
//	table.go        this node's table, and asking the voters
//	sync.go         making two nodes' tables equal
//	calls.go        the handlers of calls
//	member.go       namespaces, and what a member tells its coordinator
//	coordinator.go  the site's keepers, and placing a copy
//	notice.go       what a coordinator tells its members
//	sites.go        keeping in touch with other sites
//	repair.go       replacing lost copies, and trimming spare ones
//	search.go       finding a list of files, or the rest of a short identifier
//	copies.go       which releases this node keeps, by way of package keep
//	records.go      remembering those across restarts
//	misordered.go   mending the shares of which an earlier release has kept the wrong files
//	trim.go         giving up a spare copy
//	proposals.go    those that it keeps for a tag that is not bound yet
//	discard.go      removing those whose tags have ended
//	cached.go       finding the releases without a keeper in this node's cache
//	resolve.go      what a name means
//	commit.go       having the voters of this site, or of all, save a change
//	publish.go      publishing
//	pending.go      confirming the tag of a publisher that has died, or freeing its copies
//	unpublish.go    ending tags
//	parts.go        publishing one part of a release
//	meeting.go      where the parts wait for each other
//	tags.go         listing tags
//	recruit.go      getting other nodes to keep a release, for a publish or a drain
//	lists.go        telling those nodes a long list of files
//	shares.go       doing that for each share of a large release in parts
//	challenge.go    replacing a slow keeper in the middle of a publish
//	likely.go       which machines would keep a release that is still being hashed
//	drain.go        retiring a node
//	unkept.go       what a drain does about releases that have no keeper
//	orders.go       what standing orders need of the table and the links
//
// In a fleet without namespaces, a member makes one call as it starts, and no more. Only the sites go on polling.
package names

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Config is a service's settings.
type Config struct {
	Data, Site, Rack string
	// Self is unset for a node without peers.
	Self wire.Addr
	// Remotes returns the seeds of the other sites, which may change.
	Remotes func() map[string][]wire.Addr
	// Spot is set on a machine that is marked with --spot.
	Spot bool
	// Namespaces are those that the operator has listed on this node.
	Namespaces []string
	// Grace is how long a release may lack a keeper before another is found.
	Grace time.Duration
	// DeadAfter is how long a majority lets a member be silent.
	DeadAfter time.Duration
	Log       *slog.Logger
	// Keeper keeps the copies of published releases.
	Keeper *keep.Keeper
}

// Site is what the membership knows of a node's site.
type Site struct {
	// Coordinator is unset while there is none.
	Coordinator wire.Addr
	// Isolated is set while the coordinator lacks the quorum to use the origin. Majority is set only while it has most of
	// the last roster that was agreed, however long it has waited for the rest.
	Isolated, Majority bool
	// Members are those that are not dead, and Size is how many there are. In a large site the list is sure to be whole only on a
	// coordinator with a majority. The service does not change it.
	Members []wire.Addr
	Size    int
	// Away is set if a machine that has left may know an identifier that no member does.
	Away bool
}

// Host is the node that a service belongs to. Its methods are safe for concurrent use.
type Host interface {
	// Lasting returns the addresses and racks of the lasting members that are present, and whether any member is absent.
	// Only a coordinator knows them.
	Lasting(ctx context.Context) (machines []wire.Keeper, absent bool, _ error)
	// Racks returns those of the lasting members that are not drained, present or not. Only a coordinator knows them.
	Racks(ctx context.Context) (map[wire.Addr]string, error)
	// Present returns all the members that are. Only a coordinator knows them.
	Present(ctx context.Context) ([]wire.Addr, error)
	// Keepers returns the present members that have copies, by their statuses. Only a coordinator knows them.
	Keepers(ctx context.Context) ([]wire.Keeper, error)
	// SetCopies replaces that part of this node's status. It does not block.
	SetCopies(wire.CopyStatus)
	// FetchCopy is a [keep.Fetch] of some of a published release's listed files from other machines.
	FetchCopy(ctx context.Context, listed, files []source.Entry, progress func(status.File), sealed keep.Sealed) error
	// AwaitDrafts returns once what has come of a tag during its publish is stored under the files' real keys.
	AwaitDrafts(ctx context.Context, name, tag string)
	// Has reports whether the store has all of some files.
	Has(files []source.Entry) bool
	// Empty reports whether the store has no file at all.
	Empty() bool
	// Held returns how many bytes of some files the store has.
	Held(files []source.Entry) int64
	// Files returns a binding's list of files if the node has come across it, and otherwise nil.
	Files(b wire.Binding) []source.Entry
	// CatalogFiles is Files for a list that the catalog has as it is. It may be called before the node runs.
	CatalogFiles(b wire.Binding) []source.Entry
	// Promised says that the node has promised to keep some of the listed files of a tag that is bound.
	Promised(ctx context.Context, listed, files []source.Entry)
	// KeptChanged says that the node has promised or given up a copy, or has begun or ceased to be drained.
	KeptChanged()
	// Traded returns those of some files that neighbours are downloading.
	Traded(files []source.Key) []source.Key
	// Discard removes the files of some releases, unless something else needs them.
	Discard(ctx context.Context, ended []wire.Binding)
	// Complete returns the identifiers that start with a prefix, of what the holder of a credential may pull.
	Complete(prefix string, credential [16]byte) []manifest.Hash
}

// Service is one node's part in published names. It is safe for concurrent use.
type Service struct {
	cfg     Config
	host    Host
	table   *Table
	replica Replica
	folder  *published.Folder
	calls   *call.Calls
	copies  *copies
	finds   finds
	paces   paces
	orders  OrderHandler

	ctx     context.Context // It is the service's lifetime.
	stop    context.CancelFunc
	workers sync.WaitGroup
	// wake has the service see whether its copies have changed, and whether to greet its coordinator.
	wake chan struct{}
	// greeted is closed once the fleet has told this node its namespaces.
	greeted  chan struct{}
	greet    func() // closes it, once
	searches singleflight.Group
	// lists has the lists of files that have just been found and checked, by their sums. A coordinator is asked by every member.
	lists sync.Map
	// confirming has the names whose pending bindings are being confirmed.
	confirming sync.Map

	mu sync.Mutex // guards what follows, and is never held during I/O or a call of replica
	// listed has when a node that lists each namespace was last heard to.
	listed map[string]time.Time
	site   Site
	// outnumbered is when this node last had a majority, or its start.
	outnumbered time.Time
	// term ends when another machine coordinates than termOf, or when this one begins or ceases to. It outlasts a moment
	// without a coordinator, since members that all dialled again would make a busy one busier.
	term    context.Context
	termOf  wire.Addr
	endTerm context.CancelFunc
	own     *coordinator // nil unless this node has that role
	notice  wire.NameNotice
	// noticedIn is the term in which that was last confirmed.
	noticedIn context.Context
	// short and lost count the releases with too few keepers, and with none. Only a coordinator knows them.
	short, lost int
	// troubled is when lookups began to lack the voters or the coordinator, and lastTroubled when one last did.
	troubled, lastTroubled time.Time
}

// Open reads what the disk says. The replica must have loaded the table. From then on Kept protects the node's copies. Run must follow.
func Open(cfg Config, host Host, calls *call.Calls, table *Table, replica Replica) (*Service, error) {
	s := &Service{
		cfg: cfg, host: host, calls: calls, folder: published.In(cfg.Data), wake: make(chan struct{}, 1), greeted: make(chan struct{}),
		table: table, replica: replica, listed: map[string]time.Time{},
		finds: finds{wake: make(chan struct{}, 1)},
	}
	drained, err := s.folder.Drained()
	if err != nil {
		return nil, err
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.term, s.endTerm = context.WithCancel(s.ctx)
	s.greet = sync.OnceFunc(func() {
		replica.Greeted()
		close(s.greeted)
	})
	if s.copies, err = openCopies(s, drained); err != nil {
		s.stop()
		return nil, err
	}
	replica.SetDrained(drained)
	if s.inUse() {
		replica.SetInUse()
	}
	if !cfg.Self.IsValid() {
		s.greet()
	}
	s.handleCalls()
	return s, nil
}

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer context.AfterFunc(ctx, s.stop)()
	if s.cfg.Self.IsValid() {
		s.spawn(s.follow)
		s.spawn(s.copies.maintain)
		s.spawn(s.copies.watchProposals)
		s.spawn(func() { s.copies.kept.Run(s.ctx) })
		s.searchCache()
	}
	<-s.ctx.Done()
	s.mu.Lock() // No worker starts after this.
	s.endTerm()
	s.mu.Unlock()
	s.workers.Wait()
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
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.site
	if s.site = site; was.Majority || s.outnumbered.IsZero() {
		s.outnumbered = time.Now()
	}
	if was.Coordinator == site.Coordinator {
		return
	}
	defer signal(s.wake)
	if s.own == nil && (!site.Coordinator.IsValid() || site.Coordinator == s.termOf) {
		return
	}
	s.endTerm()
	s.term, s.endTerm = context.WithCancel(s.ctx)
	s.termOf = wire.Addr{}
	s.own, s.short, s.lost = nil, 0, 0
	if site.Coordinator.IsValid() && site.Coordinator == s.cfg.Self && s.ctx.Err() == nil {
		s.own = newCoordinator(s)
		s.workers.Go(s.own.run)
		s.workers.Go(s.own.inform)
		s.workers.Go(s.own.announce)
	} else {
		s.termOf = site.Coordinator
	}
}

// observed returns the last that Observe was told.
func (s *Service) observed() Site {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.site
}

// findCoordinator returns no address while the site has none, and own if it is this node.
func (s *Service) findCoordinator() (addr wire.Addr, own *coordinator, term context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.site.Coordinator, s.own, s.term
}

// Status describes the site's voters, and what is wrong with its names. It is nil in a fleet without namespaces or orders.
func (s *Service) Status() (_ *status.Names, warnings []string) {
	if !s.hasVoters() || !s.cfg.Self.IsValid() {
		return nil, nil
	}
	voters := s.replica.Status()
	if trouble := s.trouble(); trouble != "" {
		warnings = []string{trouble}
	}
	if err := s.copies.kept.DiskProblem(); err != nil {
		warnings = append(warnings, err.Error())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return &status.Names{Voters: voters.Voters, Leader: voters.Leader, Short: s.short, Lost: s.lost}, append(warnings, s.notice.Warnings...)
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
	if d <= 0 { // Under the race detector, a timer that is due already can crash testing/synctest.
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
