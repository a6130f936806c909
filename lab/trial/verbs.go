package trial

import (
	"context"
	"net/netip"
	"slices"
	"syscall"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// A verb is a kind of step: either a call that a user makes on each of the step's machines, or an act of the world.
type verb struct {
	call func(*caller)
	act  func(*fleet, context.Context, Step)
	// gets is set for a call that asks for a target's files, and operator for one that only root may make.
	gets, operator bool
}

// power lists the verbs that switch machines off and on. A machine stays off across calms, unlike a fault's victim.
var power = []string{"shut-down", "crash", "unplug", "retire", "switch-on"}

var verbs map[string]verb

// The table is filled here because its functions refer to it.
func init() {
	verbs = map[string]verb{
		"pull":     {call: (*caller).pull, gets: true},
		"path":     {call: (*caller).path, gets: true},
		"run":      {call: (*caller).run, gets: true},
		"prefetch": {call: (*caller).prefetch, gets: true, operator: true},
		"get":      {call: (*caller).get, gets: true},
		"head":     {call: (*caller).head, gets: true},
		"ranges":   {call: (*caller).ranges, gets: true},
		"tree":     {call: (*caller).tree, gets: true},
		"webseed":  {call: (*caller).webseed, gets: true},

		"add":       {call: (*caller).add},
		"publish":   {call: (*caller).publish},
		"unpublish": {call: (*caller).unpublish},
		"drain":     {call: (*caller).drain, operator: true},
		"overwrite": {call: (*caller).overwrite},
		"meddle":    {call: (*caller).meddle},
		"unhold":    {call: (*caller).manage},
		"trespass":  {call: (*caller).trespass},
		"miss":      {call: (*caller).miss},
		"look":      {call: (*caller).look},
		"rm":        {call: (*caller).remove, operator: true},
		"pin":       {call: (*caller).pin, operator: true},
		"unpin":     {call: (*caller).manage, operator: true},
		"gc":        {call: (*caller).collect, operator: true},
		"verify":    {call: func(c *caller) { c.kettle("verify") }, operator: true},

		"calm":      {act: (*fleet).calm},
		"wait":      {act: func(f *fleet, ctx context.Context, s Step) { f.busy.Wait(); sleep(ctx, s.For) }},
		"commit":    {act: func(f *fleet, _ context.Context, s Step) { f.commit(s) }},
		"access":    {act: (*fleet).setAccess},
		"reload":    {act: (*fleet).reload},
		"shut-down": {act: (*fleet).switchOff},
		"crash":     {act: (*fleet).switchOff},
		"unplug":    {act: (*fleet).switchOff},
		"retire":    {act: (*fleet).switchOff},
		"switch-on": {act: (*fleet).switchOn},
	}
}

// commit moves a repository's branch, or changes the file behind the bare URL.
func (f *fleet) commit(s Step) {
	if s.Target != bareURL && !slices.Contains(repos, s.Target) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	next := head{readers: tokens}
	if earlier := f.heads[s.Target]; len(earlier) > 0 {
		next = earlier[len(earlier)-1]
	}
	next.from = f.lab.Now()
	files := f.Shapes[s.Target].files(s.Target, len(f.heads[s.Target]))
	if s.Target == bareURL {
		f.lab.Hub.PutBare(hub.BareFile{Path: shard, Size: files[0].Size, Content: files[0].Content})
		next.Release = f.lab.Hub.BareVersions(shard)[len(f.heads[s.Target])]
	} else {
		next.Release, _ = f.lab.Hub.Commit(s.Target, hub.DefaultBranch, files) // The hub has it, and the paths differ.
	}
	f.heads[s.Target] = append(f.heads[s.Target], next)
}

func (f *fleet) setAccess(_ context.Context, s Step) {
	if !slices.Contains(repos, s.Target) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.heads[s.Target][len(f.heads[s.Target])-1]
	next.from, next.readers, next.gated = f.lab.Now(), s.Readers, s.Access == hub.Gated
	if s.Access == hub.Public {
		next.readers = tokens
	}
	f.lab.Hub.SetAccess(s.Target, s.Access, s.Readers...)
	f.heads[s.Target] = append(f.heads[s.Target], next)
}

// reload sends SIGHUP to the daemons that answer. One that has only just started has no handler for it yet.
func (f *fleet) reload(ctx context.Context, s Step) {
	for _, i := range s.On {
		f.busy.Go(func() {
			daemon := f.lab.Machines[i].Daemon()
			if _, err := f.lab.Machines[i].Status(ctx); err == nil {
				daemon.Signal(syscall.SIGHUP)
			}
		})
	}
}

// switchOff ends daemons until the next "switch-on". A machine that is shut down says goodbye, one that has crashed
// refuses connections, and one that is unplugged is silent.
// One that is retired is drained, and shut down if that works.
func (f *fleet) switchOff(ctx context.Context, s Step) {
	if len(s.On) == 0 {
		return
	}
	if len(f.off)+len(s.On) >= len(f.Machines) { // Somebody has to be left to make calls.
		f.switchOn(ctx, s)
		s.On = s.On[:min(len(s.On), len(f.Machines)-1)]
	}
	s.On = slices.DeleteFunc(slices.Clone(s.On), func(i int) bool { return f.off[i] != nil })
	action := scenario.Kill
	if s.Do == "retire" {
		s.On = f.drain(ctx, s)
	}
	if s.Do == "shut-down" || s.Do == "retire" {
		action = scenario.Stop
	}
	var silent []netip.Prefix
	for _, i := range s.On {
		if s.Do == "unplug" {
			silent = append(silent, network.Only(f.lab.Machines[i].Node.Listen.Addr()))
		}
	}
	f.busy.Wait() // No other fault may have the machines.
	heal, err := f.lab.Network.Drop(silent, []netip.Prefix{f.lab.Network.Addresses().All()})
	if err != nil {
		panic(err)
	}
	boot := f.inflict(ctx, s, action, 0)
	for n, i := range s.On {
		f.off[i] = func() {
			if n == 0 {
				_ = heal()
				boot()
			}
			if s.Do == "retire" {
				f.busy.Go((&caller{call: &call{on: i, timeout: grace}, fleet: f, machine: f.lab.Machines[i], ctx: ctx}).undrain)
			}
		}
	}
}

// drain drains a step's machines all at once, and returns those that may go.
func (f *fleet) drain(ctx context.Context, s Step) []int {
	f.busy.Wait()
	start := f.lab.Now()
	f.start(ctx, s, verb{call: (*caller).retire})
	f.busy.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(s.On, func(i int) bool { return !f.retired(i, span{start, forever}) })
}

// switchOn starts every machine that is off.
func (f *fleet) switchOn(context.Context, Step) {
	for _, on := range f.off {
		on()
	}
	clear(f.off)
}
