package fleet_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// relay joins an issuer and one machine, as the coordinators do. It keeps every command, to deliver it again later.
type relay struct {
	fleet.Host
	t         *testing.T
	loop      *loop.Loop
	issuer    *fleet.Issuer
	responder *fleet.Responder
	// busy is how long an action waits for its turn in the store, and deliver how many commands get through.
	busy    time.Duration
	deliver int
	// takes is how long the action then lasts.
	takes time.Duration
	// hung is set if the disk does nothing meanwhile.
	hung  bool
	acted atomic.Int64
	sent  []*wire.Command
}

func (*relay) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }

type idle struct{}

func (idle) Wake(time.Time)   {}
func (idle) Flush() time.Time { return time.Now().Add(time.Hour) }

func newRelay(t *testing.T) *relay {
	r := &relay{t: t, loop: loop.New(), deliver: 1 << 30}
	r.issuer = fleet.NewIssuer("a", func(m wire.Message) {
		switch m := m.(type) {
		case *wire.MachineQuery:
			r.issuer.Heard(m.ID, &wire.MachineList{ID: m.ID, Site: "a", Machines: []wire.MachineInfo{{Addr: wiretest.Addr(1), Name: "gpu"}}})
		case *wire.Command:
			if r.sent = append(r.sent, m); len(r.sent) <= r.deliver {
				r.loop.Post(func() { r.responder.Obey(m) })
			}
		}
	})
	r.restart()
	var running sync.WaitGroup
	running.Go(func() { r.loop.Run(t.Context(), idle{}, func(time.Time) {}) })
	t.Cleanup(func() { running.Wait(); r.loop.Stop(); r.loop.Wait() })
	return r
}

func (r *relay) restart() {
	r.loop.Post(func() {
		r.responder = fleet.NewResponder(r.loop.Queue, r, func(m wire.Message) {
			result := m.(*wire.CommandResult)
			r.issuer.Heard(result.ID, &wire.CommandResult{ID: result.ID, Site: "a", From: wiretest.Addr(1), Body: result.Body})
		})
	})
}

func (r *relay) Manage(_ context.Context, request inventory.Request, caller inventory.Caller) (report inventory.Report, err error) {
	if request.Action == inventory.List {
		return report, nil
	}
	time.Sleep(r.busy)
	if caller.Confirm != nil {
		err = caller.Confirm()
	}
	if err == nil {
		r.acted.Add(1)
		caller.Watch(func() bool { return !r.hung })
		time.Sleep(r.takes)
	}
	return report, err
}

// remove runs a command to its end, and returns whether the machine answered.
func (r *relay) remove(patience time.Duration) bool {
	report, err := r.issuer.Do(r.t.Context(), fleet.Request{
		Manage: &inventory.Request{Action: inventory.Remove, Names: []string{"org/model"}}, Patience: patience,
	})
	if err != nil {
		r.t.Fatal(err)
	}
	return report.Machines[0].Store != nil
}

func (r *relay) replay() {
	for _, m := range r.sent {
		r.loop.Post(func() { r.responder.Obey(m) })
	}
	time.Sleep(time.Hour)
}

func TestACommandThatHasEndedIsNeverCarriedOutLater(t *testing.T) {
	for name, c := range map[string]struct {
		busy, delay time.Duration
		deliver     int
		restart     bool
		want        int64
	}{
		"it comes again at once":         {deliver: 100, want: 1},
		"it comes again much later":      {deliver: 100, delay: 10 * time.Minute, want: 1},
		"it comes again after a restart": {deliver: 100, restart: true, want: 1},
		"it never got through":           {},
		"only its first copy did":        {deliver: 1},
		"it waited in a busy store":      {deliver: 100, busy: 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRelay(t)
				r.busy, r.deliver = c.busy, c.deliver
				r.remove(2 * time.Second)
				before := r.acted.Load()
				if time.Sleep(c.delay); c.restart {
					r.restart()
				}
				r.replay()
				if after := r.acted.Load(); after != before || c.want > 0 && after != c.want {
					t.Errorf("it was carried out %d times before its end, and %d in all", before, after)
				}
			})
		})
	}
}

func TestABusyMachineObeysAnIssuerThatIsStillWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay(t)
		r.busy = time.Minute
		if answered := r.remove(2 * time.Minute); !answered || r.acted.Load() != 1 {
			t.Errorf("answered is %v, and it was carried out %d times", answered, r.acted.Load())
		}
	})
}

func TestAMachineThatIsCarryingOutACommandIsWaitedFor(t *testing.T) {
	for deliver, want := range map[int]bool{1 << 30: true, 100: false} {
		synctest.Test(t, func(t *testing.T) {
			r := newRelay(t)
			r.takes, r.deliver = 10*time.Minute, deliver
			if answered := r.remove(15 * time.Second); answered != want {
				t.Errorf("with %d messages getting through, answered is %v", deliver, answered)
			}
			time.Sleep(r.takes)
		})
	}
}

func TestAMachineWhoseDiskHangsDuringACommandIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelay(t)
		r.takes, r.hung = time.Hour, true
		began := time.Now()
		if answered := r.remove(15 * time.Second); answered || time.Since(began) > 2*time.Minute {
			t.Errorf("after %v, answered is %v", time.Since(began), answered)
		}
		time.Sleep(r.takes)
	})
}
