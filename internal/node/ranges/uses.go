package ranges

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A stream asks little of most holders, and nothing of any while relays feed it. So each machine tells the holders which of their files its
// streams are using, and a holder spares those as it does the files that its neighbours download.

const (
	// usePause spaces the reports of a machine whose streams keep opening and closing files, and useRenewal those of any other.
	usePause   = 50 * time.Millisecond
	useRenewal = 2 * time.Second
	// UseLife is for how long a holder believes a report. It outlasts a restart of the reader.
	UseLife = 20 * time.Second
)

// Use is a file that a stream needs to stay where it is.
type Use struct {
	Key source.Key
	// Holders is nil for a file in this machine's store.
	Holders *File
}

// User is a stream. Its method must not block.
type User interface{ Uses() []Use }

// users has this machine's streams.
type users struct {
	all     sync.Map // of User
	changed chan struct{}
	start   sync.Once
}

// AddUser has the holders told of a stream's uses, until RemoveUser.
func (s *Service) AddUser(u User) {
	s.users.all.Store(u, nil)
	s.users.start.Do(func() { s.work(s.reportUses) })
}

// RemoveUser ends a stream's uses.
func (s *Service) RemoveUser(u User) {
	s.users.all.Delete(u)
	s.UsesChanged()
}

// UsesChanged has the holders told soon.
func (s *Service) UsesChanged() {
	select {
	case s.users.changed <- struct{}{}:
	default:
	}
}

// holder is a machine and its site, as in wire.Holders.
type holder struct {
	addr wire.Addr
	site string
}

func (s *Service) reportUses() {
	var told map[holder][]source.Key
	for renewals := time.Tick(useRenewal); s.ctx.Err() == nil; _ = loop.Sleep(s.ctx, usePause) {
		renew := false
		select {
		case <-s.users.changed:
		case <-renewals:
			renew = true
		case <-s.ctx.Done():
			return
		}
		now := s.gatherUses()
		for h := range told {
			if now[h] == nil {
				s.report(h, nil)
			}
		}
		for h, keys := range now {
			if renew || !slices.Equal(keys, told[h]) {
				s.report(h, keys)
			}
		}
		told = now
	}
}

func (s *Service) gatherUses() map[holder][]source.Key {
	keys := map[holder][]source.Key{}
	for user := range s.users.all.Range {
		for _, use := range user.(User).Uses() {
			found := wire.Holders{Addrs: []wire.Addr{s.cfg.Self}}
			if f := use.Holders; f != nil {
				f.mu.Lock()
				found = f.holders
				f.mu.Unlock()
			}
			for _, addr := range found.Addrs {
				h := holder{addr, found.Site}
				keys[h] = append(keys[h], use.Key)
			}
		}
	}
	for h, some := range keys {
		slices.SortFunc(some, source.Key.Compare)
		some = slices.Compact(some)
		keys[h] = some[:min(len(some), wire.MaxStreamed)]
	}
	return keys
}

func (s *Service) report(to holder, keys []source.Key) {
	if to.addr == s.cfg.Self {
		s.cfg.Readers.hear(to.addr, keys)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	p := s.peer(to.addr, to.site)
	if p.users == 0 {
		p.heard = time.Now()
	}
	s.linkOf(p, p.lanes[0]).Send(&wire.Streaming{Keys: keys})
}

// Readers knows which of this machine's files the streams of any machine are using. The zero value is ready, and its methods are
// safe for concurrent use.
type Readers struct {
	mu      sync.Mutex
	reports map[wire.Addr]report
	// counts says how many reports have each file.
	counts map[source.Key]int
}

type report struct {
	keys []source.Key
	at   time.Time
}

// Use reports whether some stream is using a file.
func (r *Readers) Use(key source.Key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.counts[key] > 0
}

// Machines returns those whose streams are using some file, in order.
func (r *Readers) Machines() (addrs []wire.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for addr, last := range r.reports {
		if len(last.keys) > 0 {
			addrs = append(addrs, addr)
		}
	}
	slices.SortFunc(addrs, wire.Addr.Compare)
	return addrs
}

// hear replaces a machine's report.
func (r *Readers) hear(from wire.Addr, keys []source.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reports == nil {
		r.reports, r.counts = map[wire.Addr]report{}, map[source.Key]int{}
	}
	r.count(keys, 1)
	r.count(r.reports[from].keys, -1)
	r.reports[from] = report{keys, time.Now()}
}

// expire drops the reports that have not been renewed.
func (r *Readers) expire() {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.reports, func(_ wire.Addr, last report) bool {
		old := time.Since(last.at) > UseLife
		if old {
			r.count(last.keys, -1)
		}
		return old
	})
}

func (r *Readers) count(keys []source.Key, change int) {
	for _, key := range keys {
		if r.counts[key] += change; r.counts[key] == 0 {
			delete(r.counts, key)
		}
	}
}
