// Package listings turns names into lists of files, and gathers the evidence by which package [access] decides who may have them.
//
// [Service.Resolve] gives a caller a listing (access.go), by way of the site's coordinator (resolve.go, resolver.go), which has
// some node ask the origin (lookup.go). Whatever then gives out the files' bytes needs a [Permit], which keeps the caller's access
// current (renewal.go), and keeps a file that is private elsewhere from the caller (private.go). The gate is what the node
// remembers of the origin's answers and refusals (refusals.go), for an outage.
//
// The package knows the rest of the daemon only through [Core], [Names] and [Host].
package listings

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// progressPause is how often a caller who waits is told why.
const progressPause = 500 * time.Millisecond

// Config is what a Service works with.
type Config struct {
	Data, Hub string
	// HubName is as in [wire.Question].
	HubName string
	// Listen is unset for an embedded node.
	Listen wire.Addr
	// Site is the node's own, and Sites returns the names of the others.
	Site  string
	Sites func() []string
	// Origins are the servers whose URLs any user may pull.
	Origins source.Origins
	// AccessGrace is how long the origin's last yes to a caller lasts in an outage.
	AccessGrace time.Duration
	// Pace holds a body from the origin to the rates of the node and of its site.
	Pace    func(context.Context, io.Reader) io.Reader
	Origin  *origin.Client
	Store   *storage.Store
	Catalog *catalog.Catalog
	Calls   *call.Calls
	Loop    *loop.Loop
	Log     *slog.Logger
	// FS is the filesystem of Data. Nil means the machine's own.
	FS vfs.FS
}

// Core is the part of core.Node that lookups use. Its methods are called on the loop.
type Core interface {
	Ask(wire.Question)
	Withdraw(wire.Question)
	Send(wire.Message)
	WatchPauses() (paused func() bool)
	WhyNoCoordinator() string
	View() core.View
	Present() []wire.Addr
}

// Names are the fleet's published releases, about which the hub is never asked.
type Names interface {
	Owns(repo string) bool
	Resolve(ctx context.Context, target source.Target, waiting func(reason string)) (source.Listing, error)
	Identified(ctx context.Context, id manifest.Hash, waiting func(reason string)) ([]source.Entry, error)
	Titles(sum manifest.Hash) []inventory.Title
}

// Kept are the releases that have been pinned or added on this node.
type Kept interface {
	Additions() ([]inventory.Release, error)
	Pins() ([]inventory.Release, error)
}

// Host is the rest of the daemon.
type Host interface {
	// OwnsName is [Names.Owns], once the node has had a chance to learn the fleet's namespaces.
	OwnsName(ctx context.Context, repo string, waiting func(reason string)) (bool, error)
	// HoldsCommit reports whether a user's hold on this node has a commit.
	HoldsCommit(commit source.Target) bool
	// Served reports whether a file is open and sealed, and a source's origin has served every piece of it.
	Served(by ledger.Owner, key source.Key) bool
	// Download stores a file whose key cannot be known until all of it has been read.
	Download(ctx context.Context, target source.Target, token string, listed httpfile.UnversionedError,
	) (_ storage.Record, asked time.Time, _ error)
	// Downloaded takes in such files, and Compared counts other bytes from the origin. Both are called on the loop.
	Downloaded([]storage.Record)
	Compared(bytes int64)
}

// Service is one node's listings. Its methods are safe for concurrent use, unless they say that they run on the loop.
type Service struct {
	cfg   Config
	loop  *loop.Loop
	core  Core
	names Names
	host  Host

	gate     *gate
	resolver *resolver
	saves    *saveQueue
	// passwordKey never leaves the machine; see credential.go.
	passwordKey func() []byte
	samples     *ttlcache.Cache[sample, struct{}]
	// announcing has the revisions whose pins are being announced; see noteSaved.
	announcing sync.Map
	// comparisons has the coordinator's replies to each that is under way, by its ID.
	comparisons call.Inboxes[*wire.CompareReply]
	// helping has the subjects of those that are made for others, and witnessed the latest that it has been told of. The loop owns both.
	helping   [][16]byte
	witnessed []wire.Compare
	rounds    rounds
}

// Open reads what the node remembers of access. The caller must call Connect before the loop runs.
func Open(cfg Config, host Host) (*Service, error) {
	gate, err := openGate(cfg)
	if err != nil {
		return nil, err
	}
	gate.served = host.Served
	s := &Service{cfg: cfg, loop: cfg.Loop, host: host, gate: gate, samples: newSamples(), passwordKey: passwordKeyOf(cfg)}
	s.resolver = &resolver{
		loop: cfg.Loop.Queue, origin: cfg.Origin, catalog: cfg.Catalog, gate: gate, host: host, log: cfg.Log,
		lookUp: s.lookUpAtOrigin, unheard: s.noteUnheard, saved: s.noteSaved, questions: map[wire.Question]*question{},
	}
	s.saves = newSaveQueue(s.resolver)
	return s, nil
}

// Connect gives the service the parts that are built after it.
func (s *Service) Connect(c Core, names Names, kept Kept) {
	s.core, s.resolver.core = c, c
	s.names, s.saves.titles = names, names.Titles
	s.gate.pins = kept.Pins
	s.loop.Post(func() { s.InTurn(func() { s.gate.closeAdditions(kept) }) })
	call.Handle(s.cfg.Calls, s.findClosed)
	s.watchForMissed()
}

// Lookups is the part of core.Host that is about listings.
type Lookups interface {
	Lookup(*wire.Lookup)
	Answered(*wire.Answer)
	Recall(wire.Question)
	Refused(wire.Refusal)
	Probe()
}

// ForCore returns the service's part of core.Host.
func (s *Service) ForCore() Lookups { return s.resolver }

// Correct updates or drops the remembered listings that disagree with what the hub has just said. It runs on the loop.
func (s *Service) Correct(c *wire.Correction) { s.resolver.correct(c) }

// Ledger returns the record of which files are private.
func (s *Service) Ledger() *ledger.Ledger { return s.gate.ledger }

// Memory returns what this node would tell a coordinator that asked it a question.
func (s *Service) Memory(q wire.Question) *wire.Memory { return s.gate.recall(q) }

// Standing returns the origin's last known word on a token and a target's name.
func (s *Service) Standing(target source.Target, token string) ledger.Standing {
	return s.gate.ledger.Standing(ledger.Caller(target, s.question(target, token).Credential))
}

// HasHad reports whether a listing is public, or this node knows a caller to have been let into it at some time.
func (s *Service) HasHad(l source.Listing, credential Credential) bool {
	return s.gate.hasHad(l, credential)
}

// Closed reports whether a listing's name is known not to be public, and no pin keeps it so.
func (s *Service) Closed(item catalog.Item) bool { return s.gate.closed(item) }

// HeardOfPin reports whether the node knows that a release of a target's name has been pinned somewhere.
func (s *Service) HeardOfPin(target source.Target) bool { return s.gate.heardOfPin(target) }

// InTurn runs a job on a worker, after the catalog's operations so far and before any later one. It is called on the loop.
func (s *Service) InTurn(job func()) (done <-chan struct{}) {
	return s.resolver.turns.Take(s.loop.Queue, job)
}

// Crowd counts as many lookups under way as may outlast their callers, for good. It is for tests, and runs on the loop.
func (s *Service) Crowd() { s.resolver.lookups += maxOvertaken }

// Work counts what is under way.
type Work struct {
	// Questions wait for the coordinator, Lookups for the origin, and Saves for the catalog.
	Questions, Lookups, Saves int
	// Comparisons have yet to be settled.
	Comparisons int
}

// Busy returns what is under way. It runs on the loop.
func (s *Service) Busy() Work {
	return Work{Questions: len(s.resolver.questions), Lookups: s.resolver.lookups, Saves: len(s.saves.slots), Comparisons: s.comparisons.Len()}
}
