// Package replica runs a [names.Replica] in the daemon: it gives it a clock, links and a disk, and lets callers wait for it.
package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/storage/birthmark"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// syncTime is how long Sync waits while nothing says why. It outlasts an election.
	syncTime = 4 * time.Second
	// leaveTime is how long a voter that is stopping waits to be relieved.
	leaveTime = 4 * time.Second
	// giveUpTime is how long GiveUp waits for a leader.
	giveUpTime = 20 * time.Second
	// roomPause follows a search for room that has failed.
	roomPause = 10 * time.Second
)

var (
	errStopped = errcode.New(errcode.Unavailable, "the daemon is stopping; try again when it is back")
	errSilent  = errcode.New(errcode.Unavailable, "the voters on published names do not answer; see `kettle status`")
)

// Config is a service's settings.
type Config struct {
	Data, Site, Rack string
	// Self is unset for a node without peers, which only reads its disk.
	Self wire.Addr
	Spot bool
	// Seeds returns this site's seeds, which may change.
	Seeds           func() []wire.Addr
	BootstrapExpect int
	Log             *slog.Logger
	// FS is the real filesystem unless it is set.
	FS vfs.FS
	// MakeRoom, if set, evicts cache until the disk has some bytes free.
	MakeRoom func(ctx context.Context, bytes int64) error
}

// Status describes the site's voters.
type Status = names.Status

// Service is one node's part in keeping its site's table. It is safe for concurrent use.
type Service struct {
	cfg     Config
	log     *tablelog.Log
	mark    *birthmark.Mark  // nil for a node without peers
	writes  chan names.Write // has room for the one that may be under way
	wake    chan struct{}    // ends the ticker's rest
	lacking chan int64       // has how many bytes a full disk needs
	stopped chan struct{}

	mu               sync.Mutex // guards what follows, and is never held during I/O
	replica          *names.Replica
	answers          map[uint64]chan []byte
	leaving, drained bool
	leavingSince     time.Time
	// busyAt is when the replica was last called, unless it was idle then. Otherwise ticks follow.
	busyAt time.Time
	// changed, unless it is nil, is closed after the next tick or write.
	changed chan struct{}
	said    Status
}

// host implements [names.Host]. It is called with mu held.
type host struct {
	wire.Dialer
	*Service
}

func (h host) Save(w names.Write)                { h.writes <- w }
func (h host) Answered(id uint64, answer []byte) { h.answers[id] <- answer }

// Open loads the disk's records into an empty table. Run must follow.
func Open(cfg Config, table names.Table, dialer wire.Dialer) (*Service, error) {
	if cfg.FS == nil {
		cfg.FS = vfs.OS{}
	}
	log, stored, err := tablelog.Open(cfg.FS, cfg.Data)
	if err != nil {
		return nil, err
	}
	s := &Service{
		cfg: cfg, log: log, writes: make(chan names.Write, 1), wake: make(chan struct{}, 1), stopped: make(chan struct{}),
		answers: map[uint64]chan []byte{}, lacking: make(chan int64, 1),
	}
	if cfg.Self.IsValid() {
		s.mark, stored.Provenance = birthmark.Open(cfg.Data)
	}
	s.replica = names.New(
		names.Config{Self: cfg.Self, Site: cfg.Site, Rack: cfg.Rack, Spot: cfg.Spot, BootstrapExpect: cfg.BootstrapExpect},
		table, stored, host{dialer, s}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	return s, nil
}

// do calls f with the replica, and has that act on it.
func (s *Service) do(f func(*names.Replica)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !s.busyAt.IsZero() { // Only the wall clock runs while the machine is suspended.
		s.replica.Paused(max(now.Sub(s.busyAt), now.Round(0).Sub(s.busyAt)))
	}
	f(s.replica)
	if !s.cfg.Self.IsValid() {
		return
	}
	s.replica.Flush()
	if s.busyAt = (time.Time{}); !s.replica.Idle() {
		s.busyAt = now
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer close(s.stopped)
	defer s.closeMark()
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { s.write(ctx) })
	writer.Go(func() { s.makeRoom(ctx) })
	s.do(func(*names.Replica) {})
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(names.TickTime):
		}
		s.do(func(r *names.Replica) {
			r.Tick()
			s.report(r.Status())
			s.announce()
		})
	}
}

func (s *Service) closeMark() {
	s.mu.Lock()
	left := s.leaving
	s.mu.Unlock()
	if left && s.mark != nil {
		s.mark.Close()
	}
}

// write saves until ctx has ended and nothing is left that can be saved.
func (s *Service) write(ctx context.Context) {
	for failing := false; ; {
		var w names.Write
		select {
		case w = <-s.writes:
		case <-ctx.Done():
			if len(s.writes) == 0 {
				return
			}
			w = <-s.writes
		}
		err := s.log.Save(w)
		if s.mark.Renew(); w.CaughtUp && w.SavedWhole(err) {
			s.mark.Adopt()
		} else if w.Settled {
			s.mark.Settle()
		}
		full := errcode.Is(err, errcode.NoSpace) || errors.Is(err, names.ErrFull)
		if err != nil && !failing && !full { // A full disk is said often enough elsewhere.
			s.cfg.Log.Warn("cannot save published names; they are kept in memory until the disk takes them", "error", err)
		}
		if failing = err != nil; full && len(s.lacking) == 0 {
			s.lacking <- tablelog.RoomFor(w)
		}
		s.do(func(r *names.Replica) {
			r.Saved(err)
			s.announce()
		})
	}
}

// makeRoom has cache evicted for the table until ctx ends. That may take long, and writes go into the reserve meanwhile.
func (s *Service) makeRoom(ctx context.Context) {
	for s.cfg.MakeRoom != nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case bytes := <-s.lacking:
			if s.cfg.MakeRoom(ctx, bytes) != nil {
				_ = loop.Sleep(ctx, roomPause) // The loop ends with ctx.
			}
		}
	}
}

// report logs a change of voters on the machine that leads them.
func (s *Service) report(status Status) {
	if status.Leader == s.cfg.Self && (s.said.Leader != status.Leader || !slices.Equal(s.said.Voters, status.Voters)) {
		s.cfg.Log.Info("leading the voters on published names", "voters", status.Voters)
	}
	s.said = status
}

func (s *Service) announce() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// await returns an answer, or else the first error of check or ctx. It returns nothing once check reports that it is done.
func (s *Service) await(ctx context.Context, answer <-chan []byte, check func(*names.Replica) (done bool, _ error)) ([]byte, error) {
	for {
		s.mu.Lock()
		done, err := check(s.replica)
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()
		if (done || err != nil) && len(answer) == 0 {
			return nil, err
		}
		select {
		case a := <-answer:
			return a, nil
		case <-changed:
		case <-s.stopped:
			return nil, errStopped
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// request makes a request, and waits for its answer. If impatient, it fails as soon as the site is known to be in trouble.
func (s *Service) request(ctx context.Context, impatient bool, ask func(*names.Replica) uint64) ([]byte, error) {
	if !s.cfg.Self.IsValid() {
		return nil, errcode.New(errcode.Unavailable,
			"no daemon answers, and published names need one that belongs to the fleet; start it with `kettle serve`")
	}
	var id uint64
	answer := make(chan []byte, 1)
	s.do(func(r *names.Replica) {
		id = ask(r)
		s.answers[id] = answer
	})
	defer s.do(func(r *names.Replica) {
		r.Cancel(id)
		delete(s.answers, id)
	})
	return s.await(ctx, answer, func(r *names.Replica) (bool, error) {
		if trouble := r.Status().Trouble; impatient && trouble != "" {
			return false, errcode.New(errcode.Unavailable, "%s", trouble)
		}
		return false, nil
	})
}

// Propose is [names.Replica.Propose]. It waits until ctx ends, and the command may take effect even then.
func (s *Service) Propose(ctx context.Context, subject string, command []byte) (answer []byte, _ error) {
	if len(command) == 0 || len(command) > wire.MaxTableCommand {
		return nil, errcode.New(errcode.Invalid, "a change of %d bytes to published names is out of range", len(command))
	}
	return s.request(ctx, false, func(r *names.Replica) uint64 { return r.Propose(subject, command) })
}

// Sync is [names.Replica.Read]. Without a leader it fails with Unavailable: at once if the reason is known.
func (s *Service) Sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, syncTime, errSilent)
	defer cancel()
	_, err := s.request(ctx, true, (*names.Replica).Read)
	return err
}

// GiveUp is [names.Replica.GiveUp], if names are in use. Status says if it has not helped.
func (s *Service) GiveUp(ctx context.Context) {
	var active bool
	if s.do(func(r *names.Replica) { active = r.Active() }); !active {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpTime)
	defer cancel()
	_, _ = s.request(ctx, false, (*names.Replica).GiveUp)
}

// Init is [names.Replica.Init]. It reports false at once if this machine knows that the site has been founded.
func (s *Service) Init(ctx context.Context, waiting func(reason string)) (founded bool, _ error) {
	if s.Status().Founded {
		return false, nil
	}
	return true, s.insist(ctx, waiting, (*names.Replica).Init)
}

// Retire returns once the site will never wait for the disk of this machine, which must be drained. If it is the site's last,
// nothing has taken its place.
func (s *Service) Retire(ctx context.Context, waiting func(reason string)) (last bool, _ error) {
	for ask := (*names.Replica).Resign; ; {
		if err := s.insist(ctx, waiting, ask); err != nil {
			return false, err
		}
		var ofVote, ofRegister, alone bool
		var why string
		s.do(func(r *names.Replica) {
			ofVote, ofRegister = r.Relieved()
			alone, why = r.Alone(), r.WhyUnrelieved()
		})
		if ofVote && ofRegister || alone {
			return alone, nil
		}
		if ask = (*names.Replica).Resign; ofRegister {
			ask = (*names.Replica).Read
		}
		waiting(why)
		select {
		case <-ctx.Done():
		case <-time.After(names.TickTime):
		}
	}
}

// insist makes a request until it is answered, and says meanwhile what the site waits for.
func (s *Service) insist(ctx context.Context, waiting func(reason string), ask func(*names.Replica) uint64) error {
	for {
		brief, cancel := context.WithTimeoutCause(ctx, syncTime, errSilent)
		_, err := s.request(brief, false, ask)
		if cancel(); !errors.Is(err, errSilent) {
			return err
		}
		waiting(cmp.Or(s.Status().Trouble, errSilent.Message))
	}
}

// Learn is [names.Replica.Learn].
func (s *Service) Learn(records ...[]byte) { s.do(func(r *names.Replica) { r.Learn(records...) }) }

// Save returns once all that the table has is on this machine's disk, or a write has failed.
func (s *Service) Save(ctx context.Context) error {
	if !s.cfg.Self.IsValid() {
		return nil
	}
	var wanted uint64
	s.do(func(r *names.Replica) { _, wanted, _ = r.Saving() })
	_, err := s.await(ctx, nil, func(r *names.Replica) (bool, error) {
		saved, _, err := r.Saving()
		if saved >= wanted {
			return true, nil
		}
		return false, err
	})
	return err
}

// BeginLeaving starts to look for another machine to take this one's vote. It returns when it first did.
func (s *Service) BeginLeaving() (since time.Time) {
	s.do(func(r *names.Replica) {
		if !s.leaving {
			s.leaving, s.leavingSince = true, time.Now()
		}
		since = s.leavingSince
		r.SetRetiring(true)
	})
	return since
}

// Leave has another machine take this one's vote. If none does in time, it stops as one that has crashed. Call it before Run ends.
func (s *Service) Leave() {
	ctx, cancel := context.WithDeadline(context.Background(), s.BeginLeaving().Add(leaveTime))
	defer cancel()
	_, _ = s.await(ctx, nil, func(r *names.Replica) (bool, error) { return !r.Needed(), nil })
}

// SetDrained says whether the machine is being retired, and so should not vote.
func (s *Service) SetDrained(drained bool) {
	s.do(func(r *names.Replica) {
		s.drained = drained
		r.SetRetiring(s.drained || s.leaving)
	})
}

// SetInUse says that the fleet has a namespace.
func (s *Service) SetInUse() { s.do((*names.Replica).Use) }

// HeardSites is [names.Replica.HeardSites].
func (s *Service) HeardSites(answered bool, recalled wire.Position) {
	s.do(func(r *names.Replica) { r.HeardSites(answered, recalled) })
}

// Observe is [names.Replica.Observe]. It fills in the seeds.
func (s *Service) Observe(site names.Site) {
	site.Seeds = s.cfg.Seeds()
	s.do(func(r *names.Replica) { r.Observe(site) })
}

// Status is [names.Replica.Status].
func (s *Service) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.replica.Status()
}

// Racks is [names.Replica.Racks].
func (s *Service) Racks() map[wire.Addr]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.replica.Racks()
}

// Rejoining is [names.Replica.Rejoining].
func (s *Service) Rejoining() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cfg.Self.IsValid() && s.replica.Rejoining()
}

// Position is [names.Replica.Position].
func (s *Service) Position() wire.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.replica.Position()
}

// Received takes a message from a ForTable link.
func (s *Service) Received(link wire.Link, m wire.Message) {
	s.do(func(r *names.Replica) { r.Receive(link, m) })
}

// Closed takes the end of a ForTable link.
func (s *Service) Closed(link wire.Link, cause wire.Cause) {
	s.do(func(r *names.Replica) { r.Closed(link, cause) })
}
