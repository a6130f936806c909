package trial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/injector"
	"github.com/kettle-swarm/kettle/lab/runner"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// restartGrace is the daemons' --restart-grace.
const restartGrace = 2 * time.Second

// library is the hub's repository for the checkpoints. It gives them content and digests, and nobody may read it.
const library = "lab/checkpoints"

// A fleet is a trial that is under way.
type fleet struct {
	Trial
	lab      injector.Target
	injector *injector.Injector
	kettle   string
	// out is the folder for logs and stacks.
	out string
	// busy counts the calls and faults that the next calm waits for. Frozen callers wait for that calm's end, thaw.
	busy, frozen sync.WaitGroup
	thaw         chan struct{}
	// off holds, for each machine that is switched off, what switches it on. Only the steps' goroutine uses it.
	off map[int]func()

	mu sync.Mutex // guards what follows
	record
	folders []*folder
	// lossesRead counts the lines about losses that have been read from each machine's log.
	lossesRead map[int]int
}

// Run carries out a trial with a kettle binary that every user can run, and returns the promises that were broken.
// It leaves the trial, the record of its calls and the daemons' logs in out. It needs root.
func Run(ctx context.Context, t Trial, kettle, out string) ([]Failure, error) {
	plan, err := t.scenario().Plan(t.Seed)
	if err := errors.Join(err, os.MkdirAll(out, 0o755), t.Save(filepath.Join(out, "trial.toml"))); err != nil {
		return nil, err
	}
	f := &fleet{Trial: t, kettle: kettle, out: out, thaw: make(chan struct{}), off: map[int]func(){}}
	f.lossesRead = map[int]int{}
	f.record = record{trial: t, heads: map[string][]head{}, ids: map[string]string{}}
	options := runner.Options{Client: &client.Kettle{Binary: kettle}, Logs: out, Force: true}
	h, err := runner.Drive(ctx, plan, options, func(lab injector.Target) error {
		f.lab, f.injector = lab, injector.New(lab)
		if err := f.boot(ctx); err != nil {
			return err
		}
		f.play(ctx)
		return nil
	})
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	if h.Faults, err = f.injector.Wait(); err == nil && len(f.failures) == 0 {
		h.Hub = f.hubLog()
		f.check(h)
	}
	if len(f.failures) > 0 {
		err = errors.Join(err, h.Save(filepath.Join(out, "history.json")))
	}
	return f.failures, errors.Join(err, os.WriteFile(filepath.Join(out, "record.txt"), []byte(f.story()), 0o644))
}

// scenario describes the fleet to the lab. Its one fault never strikes: it asks for links and disks that can fail.
func (t Trial) scenario() *scenario.Scenario {
	s := &scenario.Scenario{
		Name: fmt.Sprint("trial ", t.Seed), Remote: true, DeadAfter: t.Silence,
		WANRate: scenario.Bytes(t.WANRate * mib), Links: scenario.Links{Origin: scenario.Bytes(t.OriginRate * mib)},
		Hub:    scenario.Hub{Latency: t.Latency, LinkLife: t.LinkLife, Identifiers: t.Identifiers},
		Faults: []scenario.Fault{{OneOf: []scenario.Action{scenario.Cut, scenario.FillDisk}}},
	}
	for site := 0; len(t.site(site)) > 0; site++ {
		s.Sites = append(s.Sites, scenario.Site{Name: siteName(site), Nodes: len(t.site(site))})
	}
	for _, name := range append([]string{library}, repos...) {
		s.Repos = append(s.Repos, scenario.Repo{Name: name})
	}
	return s
}

// site returns the machines of a site.
func (t Trial) site(site int) (machines []int) {
	for i, m := range t.Machines {
		if m.Site == site {
			machines = append(machines, i)
		}
	}
	return machines
}

// boot gives the hub its first releases, and starts the daemons.
func (f *fleet) boot(ctx context.Context) error {
	f.lab.Hub.SetAccess(library, hub.Private)
	for version := range checkpoints {
		release, err := f.lab.Hub.Commit(library, hub.DefaultBranch, f.Shapes[checkpoint].files(checkpoint, version))
		if err != nil {
			return err
		}
		f.checkpoints = append(f.checkpoints, release)
	}
	for _, target := range append([]string{bareURL}, repos...) {
		f.commit(Step{Target: target})
	}
	errs := []error{os.Chmod(filepath.Dir(string(f.lab.Machines[0].Disk)), 0o755)}
	f.switchOff(ctx, Step{Do: "unplug", On: f.Absent})
	for i, m := range f.lab.Machines {
		f.configure(i, &m.Node)
		if size := f.Machines[i].Disk; size > 0 {
			errs = append(errs, m.Disk.Resize(size*mib))
		}
		if f.off[i] == nil {
			errs = append(errs, m.Boot())
		}
	}
	return errors.Join(errs...)
}

func (f *fleet) configure(i int, node *client.Node) {
	m := f.Machines[i]
	seeds := map[string][]string{}
	for j, other := range f.lab.Machines {
		if f.Machines[j].Seed {
			seeds[other.Node.Site] = append(seeds[other.Node.Site], other.Node.Listen.String())
		}
	}
	node.Join, node.Remotes = seeds[node.Site], seeds
	node.Flags = slices.Concat(node.Flags, f.Flags, m.Flags, []string{
		fmt.Sprint("--split-wait=", f.Silence), fmt.Sprint("--restart-grace=", restartGrace),
		fmt.Sprint("--label=machine=", i),
		fmt.Sprint("--publisher=", alice), "--namespace=team", "--pprof=" + profiler, "--log-level=debug",
	})
	if !f.Confined {
		node.Flags = append(node.Flags, "--allow-origin=*")
	}
	if f.Expect {
		node.Flags = append(node.Flags, fmt.Sprint("--bootstrap-expect=", len(f.site(m.Site))))
	}
	for flag, limit := range map[string]int64{"upload-rate": m.Upload, "download-rate": m.Download, "quota": m.Quota} {
		if limit > 0 {
			node.Flags = append(node.Flags, fmt.Sprintf("--%s=%dMiB", flag, limit))
		}
	}
}

// play takes the steps, until they end or a calm finds a promise broken.
func (f *fleet) play(ctx context.Context) {
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { f.watchLoad(watching) })
	defer watcher.Wait()
	defer stop()
	f.calm(ctx, Step{})
	f.await(ctx, "a running site can be founded", grace+f.Silence, f.unfounded)
	for i, s := range f.Steps {
		if f.failed() || !sleep(ctx, s.After) {
			break
		}
		if verb, ok := verbs[s.Do]; !ok {
			f.busy.Go(func() { f.suffer(ctx, s, uint64(i)) })
		} else if verb.call == nil {
			verb.act(f, ctx, s)
		} else {
			f.start(ctx, s, verb)
		}
	}
	f.switchOn(ctx, Step{})
	f.calm(ctx, Step{})
	if !f.failed() {
		f.emptied = f.lab.Now()
		for i := range f.Machines {
			if lost := f.overreach(ctx, i); lost != "" {
				f.fail("what is pinned is not evicted", "on machine %d, %s", i, lost)
			}
		}
		f.reread(ctx)
		f.readLogs()
		// A prefetch whose command was killed goes on for a minute.
		f.await(ctx, "nothing is left over", time.Minute+2*grace, f.leftovers)
	}
	if f.failed() {
		for i := range f.Machines {
			f.saveStacks(ctx, i, "end")
		}
	}
}

// calm waits until every call and fault has ended and the fleet has got over them, and judges the record so far.
func (f *fleet) calm(ctx context.Context, s Step) {
	f.busy.Wait()
	close(f.thaw)
	f.frozen.Wait()
	f.thaw = make(chan struct{})
	f.mu.Lock()
	f.readLosses()
	f.judge(f.hubLog())
	rest := max(s.For, f.settled()-f.lab.Now())
	f.mu.Unlock()
	if !f.failed() && sleep(ctx, rest) {
		f.await(ctx, "every daemon answers, and knows its site", grace+f.Silence, f.unwell)
		f.await(ctx, "a store keeps to its quota", 4*grace, f.overfull)
		f.await(ctx, "a lost copy of a published release is replaced", time.Minute+f.Silence, f.unkept)
	}
}

// hubLog charges each response to its caller's site. The hub goes by the address that was called, but a site that
// fetches a private file for another follows that one's signed link.
func (f *fleet) hubLog() history.HubLog {
	log := f.lab.Hub.Log()
	for i, response := range log.Responses {
		for _, m := range f.lab.Machines {
			if m.Node.Listen.Addr().String() == response.Client {
				log.Responses[i].Site = m.Node.Site
			}
		}
	}
	return log
}

// suffer has the injector do a fault, and lifts it after its time.
func (f *fleet) suffer(ctx context.Context, s Step, stream uint64) {
	if s.Do == string(scenario.OldDisk) { // A small disk has no room for the copy, and one just wiped nothing to copy.
		s.On = slices.DeleteFunc(slices.Clone(s.On), func(i int) bool {
			_, err := os.Stat(f.lab.Machines[i].Node.Data)
			return f.Machines[i].Disk > 0 || err != nil
		})
	}
	if lift := f.inflict(ctx, s, scenario.Action(s.Do), stream); lift != nil {
		sleep(ctx, s.For)
		lift()
	}
}

// inflict starts a fault and records it. It returns nil if other faults have taken all the victims.
func (f *fleet) inflict(ctx context.Context, s Step, action scenario.Action, stream uint64) (lift func()) {
	if len(s.On) == 0 {
		return nil
	}
	blow := scenario.Fault{Do: action, For: s.For, Shape: scenario.Shape{Rate: mib / 4}}
	if action.OnSites() {
		blow.Site = f.lab.Machines[s.On[0]].Node.Site
	}
	for _, i := range s.On {
		blow.Nodes = append(blow.Nodes, f.lab.Machines[i].Name)
	}
	event := f.begin(s)
	victims, end := f.injector.Inflict(ctx, blow, rand.New(rand.NewPCG(f.Seed, stream)))
	f.mu.Lock()
	defer f.mu.Unlock()
	if end == nil {
		f.events = slices.DeleteFunc(f.events, func(e *happening) bool { return e == event })
		return nil
	}
	event.On = slices.DeleteFunc(slices.Clone(s.On), func(i int) bool {
		return !slices.Contains(victims, f.lab.Machines[i].Name)
	})
	return func() {
		end()
		f.end(event)
	}
}

// begin records that something other than a call is happening.
func (f *fleet) begin(s Step) *happening {
	f.mu.Lock()
	defer f.mu.Unlock()
	event := &happening{s, span{f.lab.Now(), forever}}
	f.events = append(f.events, event)
	return event
}

func (f *fleet) end(event *happening) {
	f.mu.Lock()
	defer f.mu.Unlock()
	event.to = f.lab.Now()
}

func (f *fleet) failed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.failures) > 0
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func siteName(site int) string { return string(rune('a' + site)) }
