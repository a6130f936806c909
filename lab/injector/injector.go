// Package injector carries out a scenario's fault schedule on a running lab.
package injector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/machine"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

const (
	progressPoll = 5 * time.Millisecond
	// victimPoll is how often a fault that found no victim looks again.
	victimPoll = 100 * time.Millisecond
	// forever is the end of a fault that has not been lifted.
	forever = time.Duration(1<<63 - 1)
)

// Target is the running lab.
type Target struct {
	*machine.Lab
	Plan *scenario.Plan
	Hub  *hub.Hub
	// Machines are in the order of the plan's nodes.
	Machines []*machine.Machine
	// Progress returns how far the pulls have come, from 0 to 1.
	Progress func() float64
	// HoldAt keeps the hub from taking the pulls past some progress, until it is released.
	HoldAt func(progress float64) (release func())
	// Say tells the user what is happening.
	Say func(format string, args ...any)
}

// Injector runs one schedule.
type Injector struct {
	Target
	// running counts the goroutines that wait to strike or to lift a fault.
	running sync.WaitGroup

	mu sync.Mutex // guards what follows
	// taken holds the machines that a fault is acting on, which others leave alone.
	taken   map[*machine.Machine]bool
	records []*history.Fault
	errs    []error
}

// New returns an injector that has done nothing yet.
func New(target Target) *Injector {
	return &Injector{Target: target, taken: map[*machine.Machine]bool{}}
}

// Before strikes the faults that come ahead of the first pull, in order. Those
// that last are lifted in the background, for as long as ctx does.
func (in *Injector) Before(ctx context.Context) {
	for i, f := range in.Plan.Faults {
		if f.Before && !in.strike(ctx, f, in.random(i)) {
			in.fail(fmt.Errorf("fault.%d found no victim", i))
		}
	}
}

// Start starts the clock of the other faults. They go on until ctx ends.
func (in *Injector) Start(ctx context.Context) {
	for i, f := range in.Plan.Faults {
		if !f.Before {
			in.running.Go(func() {
				if !in.schedule(ctx, f, in.random(i)) {
					in.fail(fmt.Errorf("fault.%d never struck: the pulls ended before its time came, or it found no victim", i))
				}
			})
		}
	}
}

// Wait returns, once the context has ended, what was done and what went wrong
// in doing it. A fault that never struck is an error: the run proved nothing.
func (in *Injector) Wait() ([]history.Fault, error) {
	in.running.Wait()
	var faults []history.Fault
	for _, record := range in.records {
		faults = append(faults, *record)
	}
	return faults, errors.Join(in.errs...)
}

// random gives each entry of the schedule its own stream, so that a seed draws
// the same numbers however the entries interleave.
func (in *Injector) random(entry int) *rand.Rand {
	return rand.New(rand.NewPCG(in.Plan.Seed, uint64(1+entry)))
}

// schedule strikes a fault when its time comes, and reports whether it ever did.
func (in *Injector) schedule(ctx context.Context, f scenario.Fault, random *rand.Rand) bool {
	start := time.Now()
	sleep(ctx, f.At)
	for struck := in.strikeWhenDue(ctx, f, random); !struck; struck = in.strike(ctx, f, random) {
		if !sleep(ctx, victimPoll) {
			return false
		}
	}
	for f.Every > 0 && sleep(ctx, f.Every/2+time.Duration(random.Int64N(int64(f.Every)))) {
		if f.Until > 0 && time.Since(start) > f.Until {
			break
		}
		in.strike(ctx, f, random)
	}
	return true
}

// strikeWhenDue waits for a fault's progress, and tries once to strike. On a busy machine, finding the victims can take longer
// than the rest of the pulls. So the hub waits for that, halfway to their end.
func (in *Injector) strikeWhenDue(ctx context.Context, f scenario.Fault, random *rand.Rand) bool {
	if f.Progress > 0 {
		defer in.HoldAt((f.Progress + 1) / 2)()
	}
	for in.Progress() < f.Progress && sleep(ctx, progressPoll) {
	}
	return ctx.Err() == nil && in.strike(ctx, f, random)
}

// Inflict does a fault now, outside the schedule, and returns the names of its victims and a function that lifts it.
// That is nil if the fault found nothing to strike.
func (in *Injector) Inflict(ctx context.Context, f scenario.Fault, random *rand.Rand) (victims []string, end func()) {
	b, lift := in.begin(ctx, f, random)
	if b == nil {
		return nil, nil
	}
	return b.record.Victims, func() { b.close(lift) }
}

// begin does a fault. It returns no blow if it found nothing to strike.
func (in *Injector) begin(ctx context.Context, f scenario.Fault, random *rand.Rand) (*blow, lift) {
	choices := f.Choices()
	f.Do = choices[random.IntN(len(choices))]
	// The blow outlasts this call, so it gets a stream of its own.
	b := &blow{Injector: in, Fault: f, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
	if !f.Do.OnSites() {
		if b.victims = in.choose(ctx, f, random); len(b.victims) == 0 {
			return nil, nil
		}
	}
	act := actions[f.Do]
	if act.sampled {
		statuses(ctx, b.victims)
	}
	b.open(act.kind)
	lift, err := act.do(b)
	if err != nil {
		in.fail(fmt.Errorf("%s: %w", f.Do, err))
		return b, nil
	}
	return b, lift
}

// strike does a fault once, and reports whether it found anything to strike.
func (in *Injector) strike(ctx context.Context, f scenario.Fault, random *rand.Rand) bool {
	b, lift := in.begin(ctx, f, random)
	switch {
	case b == nil:
		return false
	case lift == nil || f.For == 0 && actions[b.Do].passing:
		b.close(lift)
	case f.For == 0:
		for _, m := range b.victims {
			m.Excuse()
			if b.Do == scenario.FreezeDisk {
				m.Ignore() // its user cannot tell, and goes on asking
			} else {
				m.Abandon()
			}
		}
		if f.GiveUp > 0 {
			in.running.Go(func() { b.giveUp(ctx) })
		}
	default:
		in.running.Go(func() {
			if sleep(ctx, f.For) {
				b.close(lift)
				b.awaitUploads(ctx)
			}
		})
	}
	return true
}

// giveUp is the operator's step, on the first machine of the victims' site that is left.
func (b *blow) giveUp(ctx context.Context) {
	kettle, ok := b.Client.(*client.Kettle)
	i := slices.IndexFunc(b.Machines, func(m *machine.Machine) bool {
		return m.Node.Site == b.victims[0].Node.Site && !slices.Contains(b.victims, m)
	})
	if !ok || i < 0 || !sleep(ctx, b.GiveUp) {
		return
	}
	m := b.Machines[i]
	b.Say("operator: give-up on %s", m.Name)
	if _, err := m.Run(ctx, kettle.GiveUp(m.Node)); err != nil && ctx.Err() == nil {
		b.fail(err)
	}
}

// A blow is one strike of a fault.
type blow struct {
	*Injector
	scenario.Fault
	victims []*machine.Machine
	random  *rand.Rand
	record  *history.Fault
}

func (b *blow) open(kind history.FaultKind) {
	detail := strings.TrimSpace(fmt.Sprint(b.Do, " ", b.Role))
	if b.Fault.Progress > 0 && b.Every == 0 {
		detail += fmt.Sprintf(" at %.0f%%", 100*b.Fault.Progress)
	}
	b.record = &history.Fault{Kind: kind, At: b.Now(), Until: forever, Detail: detail}
	if b.Do == scenario.Rot {
		b.record.Bytes = 1
	}
	if kind == history.Throttle {
		b.record.Up = b.shape().Apply(scenario.NodeLink{}).Up
	}
	if b.Do.OnSites() {
		b.record.Site = b.Site
	}
	for _, m := range b.victims {
		b.record.Victims = append(b.record.Victims, m.Name)
	}
	b.mu.Lock()
	b.records = append(b.records, b.record)
	b.mu.Unlock()
	b.Say("fault: %s", describe(*b.record, b.For))
}

// close lifts the fault. Its end is recorded first, so that a pull which starts
// as its machine comes back counts as healthy.
func (b *blow) close(lift func() error) {
	b.record.Until = b.Now()
	if lift != nil {
		if err := lift(); err != nil {
			b.fail(fmt.Errorf("end %s: %w", b.Do, err))
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, m := range b.victims {
		delete(b.taken, m)
	}
}

// awaitUploads records when the victims of a throttle that has been lifted are uploading again.
func (b *blow) awaitUploads(ctx context.Context) {
	if b.record.Kind != history.Throttle {
		return
	}
	sent := func(m *machine.Machine) int64 {
		_, out := b.Network.Traffic(m.Host)
		return out.Payload()
	}
	goals := map[*machine.Machine]int64{}
	for _, m := range b.victims {
		goals[m] = sent(m) + int64(b.Plan.OriginRate(m.Host.Site))/2
	}
	b.record.Recovered = true
	for sleep(ctx, victimPoll) {
		if !slices.ContainsFunc(b.victims, func(m *machine.Machine) bool { return sent(m) < goals[m] }) {
			b.record.Resumed = b.Now()
			return
		}
	}
}

func describe(f history.Fault, lasts time.Duration) string {
	const named = 4
	who := slices.Clone(f.Victims)
	if len(who) > named {
		who = append(who[:named-1], fmt.Sprintf("%d more", len(who)-named+1))
	}
	text := f.Detail
	if list := strings.Join(who, ", ") + f.Site; list != "" {
		text += " (" + list + ")"
	}
	if lasts > 0 {
		text += fmt.Sprint(" for ", lasts)
	}
	return text
}

func (in *Injector) fail(err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.errs = append(in.errs, err)
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
