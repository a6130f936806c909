package jobs_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/jobs"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/loop/looptest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// testConsole is a console in oslo, with the test for its coordinator.
type testConsole struct {
	*jobs.Console
	loop *loop.Loop
	sent chan wire.Message
}

func startConsole(t *testing.T) *testConsole {
	d := &testConsole{loop: looptest.Start(t), sent: make(chan wire.Message, 100)}
	d.Console = jobs.NewConsole(d.loop, func(m wire.Message) { d.sent <- m }, "oslo", []string{"lima"})
	return d
}

func (d *testConsole) hear(m wire.Message) {
	d.loop.Post(func() { d.Heard(m) })
	synctest.Wait()
}

// consoleOrder keeps an order standing until stop is called.
func (d *testConsole) consoleOrder(t *testing.T, id uint64, heard chan<- wire.JobStatus) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		err := d.Order(ctx, consoleOrder(id), func(_ string, jobStatus wire.JobStatus) {
			select {
			case heard <- jobStatus:
			case <-ctx.Done():
			}
		})
		if !errors.Is(err, context.Canceled) {
			t.Errorf("the order ended with %v", err)
		}
	}()
	synctest.Wait()
	return func() {
		cancel()
		synctest.Wait()
	}
}

func consoleOrder(id uint64) wire.Order {
	return wire.Order{ID: id, Target: source.Target{ID: [32]byte{1}}}
}

func TestAnOrderIsRenewedUntilItsCommandEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startConsole(t)
		stop := d.consoleOrder(t, 1, nil)
		time.Sleep(2*time.Second + time.Millisecond)
		stop()
		time.Sleep(time.Minute)
		if len(d.sent) != 5 {
			t.Errorf("the order was sent %d times in two seconds", len(d.sent))
		}
	})
}

func TestAStatusThatWaitedInASocketCountsNoMachineAsDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startConsole(t)
		heard := make(chan wire.JobStatus, 1)
		defer d.consoleOrder(t, 1, heard)()
		time.Sleep(8 * time.Second)
		var renewals []time.Duration
		for len(d.sent) > 0 {
			renewals = append(renewals, (<-d.sent).(*wire.Order).Sent)
		}
		for asked, want := range map[time.Duration]wire.Phase{renewals[0]: wire.Working, renewals[len(renewals)-1]: wire.Done} {
			d.hear(&wire.JobStatus{Order: 1, Asked: asked, Machines: []wire.Machine{{Progress: wire.Progress{Phase: wire.Done}}}})
			if got := (<-heard).Machines[0].Phase; got != want {
				t.Errorf("a status that was asked for at %s gives phase %d", asked, got)
			}
		}
	})
}

func TestAWithdrawalIsSentOnceAndAMalformedOrderNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startConsole(t)
		if err := d.Order(t.Context(), consoleOrder(0), nil); !errcode.Is(err, errcode.Invalid) {
			t.Errorf("an order with no ID gave %v", err)
		}
		o := consoleOrder(1)
		o.Withdrawn = true
		if err := d.Order(t.Context(), o, nil); err != nil || len(d.sent) != 1 {
			t.Errorf("a withdrawal gave %v, after %d messages", err, len(d.sent))
		}
	})
}

func TestJobStatusesReachTheLatestCommandOfTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startConsole(t)
		other, resumed := make(chan wire.JobStatus, 2), make(chan wire.JobStatus, 2)
		d.consoleOrder(t, 2, other)
		stopBroken := d.consoleOrder(t, 1, nil)
		d.consoleOrder(t, 1, resumed) // The command is back before its old connection is seen to have ended.
		stopBroken()
		d.hear(&wire.JobStatus{Order: 1})
		d.hear(&wire.JobStatus{Order: 3})
		if len(resumed) != 1 || len(other) != 0 {
			t.Errorf("the command heard %d job statuses, and another order's %d", len(resumed), len(other))
		}
	})
}

func TestACommandThatStopsReadingDoesNotHoldUpTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startConsole(t)
		d.consoleOrder(t, 1, nil)
		for range 1000 {
			d.hear(&wire.JobStatus{Order: 1})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := d.loop.CallWithin(ctx, func() {}); err != nil {
			t.Errorf("the loop does not answer: %v", err)
		}
	})
}

func TestASurveyShowsEverySiteAndOnlyFreshSummaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startConsole(t)
		want := func(lima *wire.Summary) {
			t.Helper()
			home, sites, err := d.Survey()
			if err != nil || home != "oslo" || len(sites) != 2 || sites["oslo"] != nil || sites["lima"] != lima {
				t.Errorf("%s shows %v and %v, want %v for lima", home, sites, err, lima)
			}
		}
		older, newer := &wire.Summary{Site: "lima"}, &wire.Summary{Site: "lima"}
		d.hear(older) // Nobody has asked.
		want(nil)
		want(nil)
		if len(d.sent) != 1 {
			t.Errorf("two viewers cost %d surveys", len(d.sent))
		}

		d.hear(older)
		time.Sleep(4 * time.Second)
		want(older)
		d.hear(newer)
		time.Sleep(4 * time.Second)
		want(newer)
		time.Sleep(4 * time.Second)
		want(nil)
	})
}

func TestASiteThatTheCoordinatorDoesNotNameIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startConsole(t)
		heard := make(chan wire.JobStatus, 1)
		defer d.consoleOrder(t, 1, heard)()
		d.hear(&wire.JobStatus{Order: 1, Site: "oslo", Others: []string{"rome"}})
		if got := (<-heard).Others; !slices.Equal(got, []string{"lima", "rome"}) {
			t.Errorf("the other sites are %v", got)
		}
	})
}
