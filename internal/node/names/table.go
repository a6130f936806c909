package names

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/replica"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Replica keeps this node's table in step with its site's voters, and on the disk. It is a [replica.Service].
type Replica interface {
	Propose(ctx context.Context, subject string, command []byte) (answer []byte, _ error)
	Sync(ctx context.Context) error
	Learn(records ...[]byte)
	Save(ctx context.Context) error
	Status() replica.Status
	Racks() map[wire.Addr]string
	SetInUse()
	Greeted()
	SetDrained(drained bool)
	Retire(ctx context.Context, waiting func(reason string)) (last bool, _ error)
}

// Table is a node's [registry.Table], made safe for concurrent use. Only the node's Replica writes to it.
type Table struct {
	// changed has a value after any change.
	changed chan struct{}

	mu    sync.RWMutex // is taken after every other lock
	table registry.Table
	// next is closed at the next change.
	next chan struct{}
}

// NewTable returns an empty table.
func NewTable() *Table { return &Table{changed: make(chan struct{}, 1), next: make(chan struct{})} }

// Merge is [registry.Table.MergeRecord].
func (t *Table) Merge(record []byte) (changed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if changed = t.table.MergeRecord(record); changed {
		signal(t.changed)
		close(t.next)
		t.next = make(chan struct{})
	}
	return changed
}

// Records is [registry.Table.Records].
func (t *Table) Records() (records iter.Seq[[]byte]) {
	t.read(func(t *registry.Table) { records = t.Records() })
	return records
}

// Digest is [registry.Table.Digest].
func (t *Table) Digest() (digest uint64) {
	t.read(func(t *registry.Table) { digest = t.Digest() })
	return digest
}

// Decide is [registry.Table.Decide].
func (t *Table) Decide(command []byte) (records [][]byte, answer []byte) {
	t.read(func(t *registry.Table) { records, answer = t.Decide(command, time.Now()) })
	return records, answer
}

// read calls f with the table, which f must neither change nor keep.
func (t *Table) read(f func(t *registry.Table)) { t.watch(f) }

// watch is read. Its result is closed at the next change.
func (t *Table) watch(f func(t *registry.Table)) (changed <-chan struct{}) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	f(&t.table)
	return t.next
}

func (s *Service) read(f func(t *registry.Table)) { s.table.read(f) }

// binding returns the table's binding with a key.
func (s *Service) binding(key uint64) (b wire.Binding, ok bool) {
	s.read(func(t *registry.Table) { b, ok = t.Get(key) })
	return b, ok
}

// learn merges bindings that the voters of some site have committed.
func (s *Service) learn(bindings ...wire.Binding) { s.replica.Learn(registry.Records(bindings...)...) }

// save returns once the table is on this node's disk, or that has failed.
func (s *Service) save(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	return s.replica.Save(ctx)
}

// hasVoters reports whether the site is known to need its voters: for a namespace, or for a standing order.
func (s *Service) hasVoters() bool {
	var ordered bool
	s.read(func(t *registry.Table) { ordered = t.EverOrdered() })
	return ordered || s.inUse()
}

// trouble says why the site cannot answer for names, or cannot change them, if that is known.
func (s *Service) trouble() string { return s.replica.Status().Trouble }

// agree returns once this node has all that its site's voters had confirmed at the call. It fails in a site that needs voters and
// has not been founded.
func (s *Service) agree(ctx context.Context) error {
	if !s.hasVoters() && !s.replica.Status().Founded {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	return s.replica.Sync(ctx)
}

// WithTrouble adds to a command's reason for waiting what is wrong with the voters, if anything. So the user can mend that
// while the files are stored and copied, which may take hours.
func (s *Service) WithTrouble(reason string) string {
	if trouble := s.trouble(); trouble != "" {
		return reason + "; " + trouble
	}
	return reason
}

func (s *Service) errNoMajority() error {
	return errcode.New(errcode.Unavailable, "a change of names or orders needs a quorum of the voters of site %s; %s",
		s.cfg.Site, cmp.Or(s.trouble(), "see `kettle status`"))
}
