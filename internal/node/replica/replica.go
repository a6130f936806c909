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
	// syncTime is how long Sync waits while nothing says why. It outlasts a takeover.
	syncTime = 4 * time.Second
	// giveUpTime is how long GiveUp waits for a change of the register.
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
	Data, Site string
	// Self has no address for a node without peers, which only reads its disk.
	Self wire.Voter
	// GiveUpAfter is as in [names.Config].
	GiveUpAfter time.Duration
	Log         *slog.Logger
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

	mu      sync.Mutex // guards what follows, and is never held during I/O
	replica *names.Replica
	answers map[uint64]chan []byte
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
	if cfg.Self.Addr.IsValid() {
		s.mark, stored.Provenance = birthmark.Open(cfg.Data)
	}
	s.replica = names.New(
		names.Config{Self: cfg.Self, Site: cfg.Site, GiveUpAfter: cfg.GiveUpAfter},
		table, stored, host{dialer, s}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	return s, nil
}

// do calls f with the replica, and has that act on it.
func (s *Service) do(f func(*names.Replica)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(s.replica)
	if !s.cfg.Self.Addr.IsValid() {
		return
	}
	if s.replica.Flush(); !s.replica.Idle() {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer close(s.stopped)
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

// write saves until ctx has ended and nothing is left that can be saved.
func (s *Service) write(ctx context.Context) {
	for failing := false; ; {
		var w names.Write
		select {
		case w = <-s.writes:
		case <-ctx.Done():
			if len(s.writes) == 0 {
				if s.mark != nil {
					s.mark.Close()
				}
				return
			}
			w = <-s.writes
		}
		err := s.log.Save(w)
		if s.mark.Renew(); w.Adopts && (err == nil || errors.Is(err, names.ErrFull)) {
			s.mark.Adopt()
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
	if status.Leader == s.cfg.Self.Addr && (s.said.Leader != status.Leader || !slices.Equal(s.said.Voters, status.Voters)) {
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

// request makes a request, and waits for its answer. It fails as soon as the site's status is hopeless, unless that is nil.
func (s *Service) request(ctx context.Context, hopeless func(Status) bool, ask func(*names.Replica) uint64) ([]byte, error) {
	if !s.cfg.Self.Addr.IsValid() {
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
		if status := r.Status(); hopeless != nil && hopeless(status) {
			return false, errcode.New(errcode.Unavailable, "%s", status.Trouble)
		}
		return false, nil
	})
}

func cannotWrite(status Status) bool { return status.Trouble != "" }
func cannotRead(status Status) bool  { return cannotWrite(status) && !status.Leader.IsValid() }

// Propose is [names.Replica.Propose]. It waits until ctx ends, and the command may take effect even then.
func (s *Service) Propose(ctx context.Context, subject string, command []byte) (answer []byte, _ error) {
	if len(command) == 0 || len(command) > wire.MaxTableCommand {
		return nil, errcode.New(errcode.Invalid, "a change of %d bytes to published names is out of range", len(command))
	}
	return s.request(ctx, nil, func(r *names.Replica) uint64 { return r.Propose(subject, command) })
}

// Sync is [names.Replica.Read]. Without a leader it fails with Unavailable: at once if the reason is known.
func (s *Service) Sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, syncTime, errSilent)
	defer cancel()
	_, err := s.request(ctx, cannotRead, (*names.Replica).Read)
	return err
}

// GiveUp is [names.Replica.GiveUp], if the site has been founded and has a quorum. Otherwise Status says what it waits for.
func (s *Service) GiveUp(ctx context.Context) {
	if !s.Status().Founded {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpTime)
	defer cancel()
	_, _ = s.request(ctx, cannotWrite, (*names.Replica).GiveUp)
}

// Init is [names.Replica.Init]. It reports false if the site had been founded before, at once if this machine knows so.
func (s *Service) Init(ctx context.Context, waiting func(reason string)) (founded bool, _ error) {
	if s.Status().Founded {
		return false, nil
	}
	at := time.Now()
	_, err := s.insist(ctx, waiting, func(r *names.Replica) uint64 { return r.Init(at) })
	return s.Status().FoundedSince(at), err
}

// Recover is [names.Replica.Recover]. It reports false if the site had a quorum, and so needed no new founding.
func (s *Service) Recover(ctx context.Context, lost []wire.Addr, waiting func(reason string)) (founded bool, _ error) {
	at, before := time.Now(), s.Status().Founding
	refusal, err := s.insist(ctx, waiting, func(r *names.Replica) uint64 { return r.Recover(at, lost) })
	if len(refusal) > 0 {
		return false, errcode.New(errcode.Invalid, "%s", refusal)
	}
	status := s.Status()
	return status.Founding != before && status.FoundedSince(at), err
}

// Retire returns once this machine, which must be drained, is off the register. If it is the site's last, nothing has taken its place.
func (s *Service) Retire(ctx context.Context, waiting func(reason string)) (last bool, _ error) {
	for {
		if _, err := s.insist(ctx, waiting, (*names.Replica).Read); err != nil {
			return false, err
		}
		var votes, alone bool
		if s.do(func(r *names.Replica) { votes, alone = r.Votes(), r.Alone() }); !votes || alone {
			return alone, nil
		}
		waiting("this machine still votes on published names; " + cmp.Or(s.Status().Trouble,
			"if that lasts, start the voters that are off or another lasting machine, run `kettle give-up` if those are lost for good, "+
				"or to retire the whole site, stop all its other machines"))
		if err := loop.Sleep(ctx, names.TickTime); err != nil {
			return false, err
		}
	}
}

// insist makes a request, and says what the site waits for until it is answered.
func (s *Service) insist(ctx context.Context, waiting func(reason string), ask func(*names.Replica) uint64) (answer []byte, err error) {
	var asking sync.WaitGroup
	ctx, end := context.WithCancel(ctx)
	asking.Go(func() {
		defer end()
		answer, err = s.request(ctx, nil, ask)
	})
	for loop.Sleep(ctx, syncTime) == nil {
		waiting(cmp.Or(s.Status().Trouble, errSilent.Message))
	}
	asking.Wait()
	return answer, err
}

// Learn is [names.Replica.Learn].
func (s *Service) Learn(records ...[]byte) { s.do(func(r *names.Replica) { r.Learn(records...) }) }

// Save returns once all that the table has is on this machine's disk, or a write has failed.
func (s *Service) Save(ctx context.Context) error {
	if !s.cfg.Self.Addr.IsValid() {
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

// SetDrained is [names.Replica.SetDrained].
func (s *Service) SetDrained(drained bool) {
	s.do(func(r *names.Replica) { r.SetDrained(drained) })
}

// SetInUse says that the fleet has a namespace, or the site has voters.
func (s *Service) SetInUse() { s.do((*names.Replica).Use) }

// Greeted is [names.Replica.Greeted].
func (s *Service) Greeted() { s.do((*names.Replica).Greeted) }

// Observe is [names.Replica.Observe].
func (s *Service) Observe(site names.Site) {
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
	return s.cfg.Self.Addr.IsValid() && s.replica.Rejoining()
}

// Received takes a message from a ForTable link.
func (s *Service) Received(link wire.Link, m wire.Message) {
	s.do(func(r *names.Replica) { r.Receive(link, m) })
}

// Closed takes the end of a ForTable link.
func (s *Service) Closed(link wire.Link) {
	s.do(func(r *names.Replica) { r.Closed(link) })
}
