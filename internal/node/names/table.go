package names

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Voters is how a node takes part in its site's agreement on the table.
type Voters interface {
	// Start is called once the fleet has a namespace.
	Start()
	// HeardOtherSite is called once another site has answered.
	HeardOtherSite()
	// Propose returns once a command is committed. After an error, it may yet be.
	Propose(ctx context.Context, command []byte) error
	// Sync returns once this node has applied every command that was committed before the call.
	Sync(ctx context.Context) error
	Status() VoterStatus
}

// VoterStatus is temporary.
type VoterStatus struct{ Trouble string }

// Apply takes the next command that the voters have committed.
func (s *Service) Apply(command []byte) error {
	change, err := registry.DecodeChange(command)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.learnLocked(s.agreed.Apply(change)...)
	return nil
}

// Snapshot returns the state that the commands so far have led to.
func (s *Service) Snapshot() []byte {
	s.mu.Lock()
	all := s.agreed.Snapshot()
	s.mu.Unlock()
	return all.Encode()
}

// Restore replaces that state by a Snapshot. The node forgets nothing, and proposes whatever the new state lacks.
func (s *Service) Restore(snapshot []byte) error {
	all, err := registry.DecodeChange(snapshot)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.agreed = registry.Table{}
	s.learnLocked(s.agreed.Apply(all)...)
	signal(s.learnt)
	return nil
}

// Copy returns a command that merges all that this node knows into another table, or nil if it knows nothing.
func (s *Service) Copy() []byte {
	var all registry.Change
	s.read(func(t *registry.Table) { all = t.Snapshot() })
	if len(all.Merge) == 0 {
		return nil
	}
	return all.Encode()
}

// agree returns once this node has all that its site's voters had committed at the call, and they all that it knows.
func (s *Service) agree(ctx context.Context) error {
	if !s.inUse() {
		return nil
	}
	s.voters.Start()
	brief, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	if s.voters.Sync(brief) != nil {
		return s.errNoMajority()
	}
	for some := range slices.Chunk(s.uncommitted(), maxSynced) {
		if err := s.commit(ctx, registry.Change{Merge: some}); err != nil {
			return err
		}
	}
	return nil
}

// commit returns once the voters have committed a change, and this node has applied it.
func (s *Service) commit(ctx context.Context, change registry.Change) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if s.voters.Propose(ctx, change.Encode()) != nil || s.voters.Sync(ctx) != nil {
		return s.errNoMajority()
	}
	return nil
}

func (s *Service) errNoMajority() error {
	trouble := s.voters.Status().Trouble
	if trouble == "" {
		trouble = "see `kettle status`"
	}
	return errcode.New(errcode.Unavailable, "a change of names needs a majority of the voters of site %s; %s", s.cfg.Site, trouble)
}

// uncommitted returns what this node knows and the voters' table seems to lack.
func (s *Service) uncommitted() []wire.Binding {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Beyond(&s.agreed)
}

// tendTable saves the table, and has the voters commit what they lack, until the service stops.
func (s *Service) tendTable() {
	var offered time.Time
	for ok := true; ok; ok = pause(s.ctx, s.tick(beatPause), s.learnt) {
		if s.inUse() {
			s.voters.Start()
		}
		s.saveOrWarn()
		if time.Since(offered) >= beatPause && len(s.uncommitted()) > 0 {
			_ = s.agree(s.ctx) // The next tick tries again.
			offered = time.Now()
		}
	}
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

// learn merges bindings that the voters of some site have committed. They reach the disk a moment later.
func (s *Service) learn(bindings ...wire.Binding) (news bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.learnLocked(bindings...)
}

func (s *Service) learnLocked(bindings ...wire.Binding) (news bool) {
	changed := s.table.Apply(registry.Change{Merge: bindings})
	if len(changed) > 0 {
		s.unsaved = append(s.unsaved, changed...)
		signal(s.learnt)
		signal(s.copies.wake)
	}
	return len(changed) > 0
}

// saveOrWarn makes everything that the table has durable, if the disk takes it.
func (s *Service) saveOrWarn() {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	unsaved := s.unsaved
	s.mu.Unlock()
	if len(unsaved) == 0 {
		return
	}
	switch err := s.folder.Append(unsaved); {
	case errcode.Is(err, errcode.NoSpace): // A full disk is said often enough elsewhere.
	case err != nil:
		s.cfg.Log.Warn("cannot save published names; they are kept in memory until the disk takes them", "error", err)
	default:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unsaved = slices.Clone(s.unsaved[len(unsaved):])
	}
}
