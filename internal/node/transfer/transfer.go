// Package transfer moves the bytes of files: from the origin and from peers into the store, and from the store to peers. The core
// decides which piece goes where, and this package carries that out. It knows files by their keys, and nothing of published
// names, standing orders or prefetch jobs.
//
// A want is one caller's request for one file. Sealing a file verifies it against the origin's digest, and makes it read-only.
// A wanted file goes through these parts in order:
//
//	openFiles  makes room for the file, and opens it
//	wants      tell the core what is wanted
//	leases     fetch pieces from the origin, while sinks receive pieces from peers
//	uploads    send pieces to peers
//	openFiles  seals the complete file, and each want gets its grant
//
// The node's loop owns all state that is not marked otherwise. Slow work runs on other goroutines, and posts its result to the
// loop. Any goroutine may call an exported method, unless the method says that it runs on the loop or waits for the loop.
package transfer

import (
	"log/slog"
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/node/coding"
	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is what a Service is built from.
type Config struct {
	Loop *loop.Loop
	// Inbox is how the links' goroutines post to the loop.
	Inbox  *loop.Bounded
	Store  *storage.Store
	Origin *origin.Client
	// Ledger records which files are private.
	Ledger *access.Ledger
	Site   string
	// WANRate limits the traffic to each other site, in bytes a second. Zero means no limit.
	WANRate int64
	// Streamed reports whether some machine's stream is using a stored file. It must not block, and may be nil.
	Streamed func(source.Key) bool
	// DiskFailed is called when the disk first fails to read a stored file. It must not block.
	DiskFailed func()
	Log        *slog.Logger
}

// Service transfers the files of one node.
type Service struct {
	cfg      Config
	loop     *coreLoop
	files    *openFiles
	wants    *wants
	leases   *leases
	coded    *codedLinks
	counters counters
}

// coreLoop is what the parts that run on the loop know of it: its queue, which cannot make them wait, and the core.
type coreLoop struct {
	*loop.Queue
	core *core.Node // set by Connect
}

// New returns a service that has yet to be connected.
func New(cfg Config) *Service {
	t := &Service{cfg: cfg, loop: &coreLoop{Queue: cfg.Loop.Queue}}
	bases := coding.NewLibrary(cfg.Store, cfg.Ledger)
	t.wants = newWants(t.loop, &t.counters, bases)
	t.wants.streamed = cfg.Streamed
	t.files = newOpenFiles(t.loop, t.wants, cfg)
	t.coded = newCodedLinks(bases, t.wants, cfg.Site, cfg.WANRate)
	t.leases = newLeases(t.loop, t.files, t.wants, &t.counters, cfg.Log)
	return t
}

// CoreHost supplies the methods of core.Host that concern files and pieces. They run on the loop.
type CoreHost struct {
	*openFiles
	uploads
	*codedLinks
	*wants
	*leases
	*locator
}

// ForCore returns the service's part of core.Host.
func (t *Service) ForCore() CoreHost {
	sources := &locator{loop: t.loop, origin: t.cfg.Origin, openFiles: t.files, log: t.cfg.Log, locating: map[source.Key]bool{}}
	return CoreHost{t.files, uploads{t.files, t.coded}, t.coded, t.wants, t.leases, sources}
}

// ForCollector returns the service's part of gc.Host.
func (t *Service) ForCollector() CollectorHost { return CollectorHost{t.cfg.Loop, t.files} }

// Connect supplies the parts that are built after the service, and tells the core what is stored. Call it once, before the loop runs.
func (t *Service) Connect(c *core.Node, collector *gc.Collector, fetcher *fetch.Fetcher) {
	t.loop.core, t.files.collector, t.leases.fetcher = c, collector, fetcher
	t.wants.claimed = func(key source.Key) bool { return collector.Holds().Has(key) || t.cfg.Store.Reserved(key) }
	t.files.rescueStashed()
	t.cfg.Store.PackHooks.After = t.files.unpacked
	t.files.reportStored()
}

// Observe must run on the loop, after each batch of events.
func (t *Service) Observe(now time.Time) {
	t.leases.fetcher.SetCutOff(t.loop.core.CutOff())
	t.counters.gauge.observe(now, t.counters.received.Total(), len(t.wants.byKey) == 0)
}

// AbortLeases ends every fetch from the origin. Call it once the loop has returned.
func (t *Service) AbortLeases() { t.leases.abortAll() }

// SetWANRate changes [Config.WANRate]. It runs on the loop.
func (t *Service) SetWANRate(rate int64) { t.coded.wanRate = rate }

// HearCoding notes which compressed and delta-coded frames a peer accepts. It runs on the loop.
func (t *Service) HearCoding(link wire.Link, terms *wire.Coding) { t.coded.hear(link, terms) }

// HearRequest must precede the core's handling of a request for a piece. It runs on the loop.
func (t *Service) HearRequest(link wire.Link, request *wire.Request) {
	if request.Planned {
		t.coded.planned[link] = request.ID
	}
}

// HearReception notes what a peer says of its port and its decoding. It runs on the loop.
func (t *Service) HearReception(link wire.Link, reception wire.Reception) {
	t.coded.hearReception(link, reception)
}

// ForgetLink drops what is known of a link that has closed. It runs on the loop.
func (t *Service) ForgetLink(link wire.Link) { t.coded.forget(link) }
