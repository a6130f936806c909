package trial

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// profiler is where each daemon serves its stacks, on its own machine's loopback.
const profiler = "127.0.0.1:6060"

// await fails the trial unless, within some time, each machine that is on has nothing wrong with it.
func (f *fleet) await(
	ctx context.Context, promise string, within time.Duration, wrong func(context.Context, int) string,
) {
	for i := range f.Machines {
		start := f.lab.Now() // The first look may itself put something right, so each machine gets the whole time.
		for pause := 50 * time.Millisecond; f.off[i] == nil; pause = min(2*pause, time.Second) {
			what := wrong(ctx, i)
			if what == "" || !sleep(ctx, pause) {
				break
			}
			f.mu.Lock()
			now := f.lab.Now()
			overloaded := f.happened(anyMachine, span{now - grace, now}, overload)
			late := now > start+within && !overloaded || now > start+5*within
			if late {
				f.fail(promise, "on machine %d at %.1f s, %s", i, now.Seconds(), what)
			}
			f.mu.Unlock()
			if late {
				return
			}
		}
	}
}

// starved watches for a second, and reports whether this process has had to queue for a core much of that time.
func starved(ctx context.Context) bool {
	const naps, nap = 50, 20 * time.Millisecond
	start := time.Now()
	for range naps {
		sleep(ctx, nap)
	}
	return time.Since(start) > naps*nap*5/4
}

// watchLoad records as a fault each time that the lab's own machine is overloaded. The daemons then hardly run, so
// that is no time to hold them to a deadline. Their answers must be right all the same.
func (f *fleet) watchLoad(ctx context.Context) {
	for ctx.Err() == nil {
		if from := f.lab.Now(); starved(ctx) {
			f.mu.Lock()
			f.events = append(f.events, &happening{Step{Do: overload}, span{from, f.lab.Now()}})
			f.mu.Unlock()
		}
	}
}

// unwell says why a daemon is not in order.
func (f *fleet) unwell(ctx context.Context, i int) string {
	status, err := f.lab.Machines[i].Status(ctx)
	if err != nil {
		return err.Error()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	now := span{f.lab.Now(), f.lab.Now()}
	if on := len(f.on(f.Machines[i].Site, now)); f.connected(i, i, now) && status.Members != on {
		return fmt.Sprintf("the daemon counts %d members, not %d", status.Members, on)
	}
	return ""
}

// unfounded runs `kettle init`, and says why that has failed.
func (f *fleet) unfounded(ctx context.Context, i int) string {
	m := f.lab.Machines[i]
	if _, err := m.Run(ctx, []string{f.kettle, "init", "--data", m.Node.Data}); err != nil {
		return err.Error()
	}
	return ""
}

// A store is what "kettle ls" says.
type store struct {
	Releases []listed
	Usage    struct{ Bytes int64 }
}

type listed struct {
	Name, Version     string
	Revisions         []string
	Listed, Sealed    struct{ Files int }
	Pinned, Published bool
	Adders            []int
	InUse             bool `json:"in_use"`
	Holds             []struct{ Running bool }
}

func (f *fleet) list(ctx context.Context, i int) (s store, err error) {
	m := f.lab.Machines[i]
	out, err := m.Run(ctx, []string{f.kettle, "ls", "--json", "--data", m.Node.Data})
	return s, errors.Join(err, json.Unmarshal(out, &s))
}

// overfull says by how much a store is over its quota.
func (f *fleet) overfull(ctx context.Context, i int) string {
	if f.Machines[i].Quota == 0 {
		return ""
	}
	if store, _ := f.list(ctx, i); store.Usage.Bytes > f.Machines[i].Quota*mib {
		return fmt.Sprintf("the store has %d bytes", store.Usage.Bytes)
	}
	return ""
}

// unkept names a published release that has fewer than two whole copies, although it has a source and there is room.
// It asks every machine, so only the first that is on has anything to say.
func (f *fleet) unkept(ctx context.Context, i int) string {
	var on, roomy []int
	var owed []string
	f.mu.Lock()
	now := span{f.lab.Now(), f.lab.Now()}
	for j := range f.Machines {
		if f.off[j] == nil {
			on = append(on, j)
		}
		if f.off[j] == nil && !f.crowded(j, span{0, now.to}) && !f.happened(j, span{0, now.to}, "retire") {
			roomy = append(roomy, j)
		}
	}
	for _, p := range f.publications(published, now.to) {
		probe := &call{Step: Step{Target: p.Target}, span: now, on: i}
		if i == on[0] && len(roomy) >= 2 && f.whole(i, now) && f.kept(probe, now) {
			owed = append(owed, p.Target)
		}
	}
	f.mu.Unlock()
	if owed == nil {
		return ""
	}
	keepers := map[string][]int{}
	for _, j := range on {
		store, err := f.list(ctx, j)
		if err != nil { // Its records are damaged.
			return ""
		}
		f.mu.Lock()
		garbled := f.happened(j, span{0, forever}, "damage-records") // A hold's list may then name a file too many.
		f.mu.Unlock()
		for _, r := range store.Releases {
			for _, tag := range r.Revisions {
				if r.Published && (r.Sealed == r.Listed || garbled) {
					keepers[r.Name+"@"+tag] = append(keepers[r.Name+"@"+tag], j)
				}
			}
		}
	}
	for _, name := range owed {
		if len(keepers[name]) < 2 {
			status, _ := f.lab.Machines[i].Status(ctx)
			return fmt.Sprintf("%s lacks a keeper; they are %v, and the warnings %q", name, keepers, status.Warnings)
		}
	}
	return ""
}

// collect empties a machine's cache. That rightly fails if the record of pins or of a published release is damaged.
func (f *fleet) collect(ctx context.Context, i int) {
	m := f.lab.Machines[i]
	_, _ = m.Run(ctx, []string{f.kettle, "gc", "--unused-for=1ms", "--data", m.Node.Data})
}

// overreach empties a machine's cache, and says what is gone that was pinned or added.
func (f *fleet) overreach(ctx context.Context, i int) string {
	before, _ := f.list(ctx, i)
	f.collect(ctx, i)
	after, err := f.list(ctx, i)
	for _, r := range before.Releases {
		if err == nil && after.sealed(r) < f.keptFiles(i, r) {
			return fmt.Sprintf("gc has left %d files of %+v", after.sealed(r), r)
		}
	}
	return ""
}

// sealed returns how many files of a release a store has.
func (s store) sealed(release listed) int {
	for _, r := range s.Releases {
		if r.Name == release.Name && r.Version == release.Version {
			return r.Sealed.Files
		}
	}
	return 0
}

// keptFiles returns how many of a release's files a machine must keep. A pin does not cover those that came after it.
func (f *fleet) keptFiles(machine int, r listed) int {
	switch {
	case len(r.Adders) > 0:
		return r.Sealed.Files
	case !r.Pinned:
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range slices.Backward(f.calls) {
		if files, pinned := c.pinnedFiles[r.Name+r.Version]; pinned && c.on == machine {
			return min(files, r.Sealed.Files)
		}
	}
	return r.Sealed.Files
}

// leftovers ends the additions and the holds that "path" made, and empties the cache. It says what a daemon then still
// keeps for callers who have all gone.
func (f *fleet) leftovers(ctx context.Context, i int) string {
	m := f.lab.Machines[i]
	before, _ := f.list(ctx, i)
	for _, r := range before.Releases {
		if len(r.Adders) > 0 {
			_, _ = m.Run(ctx, []string{f.kettle, "rm", r.Version, "--data", m.Node.Data}) // What it leaves is judged below.
		}
	}
	f.collect(ctx, i)
	store, err := f.list(ctx, i)
	// After damage, ls may refuse as gc does, and a keeper goes on wanting what has been lost of a published release.
	f.mu.Lock()
	damaged := f.happened(anyMachine, span{0, forever}, damage...)
	lasting := f.called(span{0, forever}, func(c *call) bool {
		// A disk that was copied during a job does not show that the job has ended.
		return c.on == i && (c.Do == "path" && !c.brief() || c.Do == "run" && f.happened(i, span{c.from, c.to + c.For + linger}, "old-disk"))
	})
	repairing := damaged && len(f.publications(published, forever)) > 0
	f.mu.Unlock()
	if err != nil && !damaged {
		return err.Error()
	}
	var left string
	if err == nil && store.Usage.Bytes > 0 && !slices.ContainsFunc(store.Releases, func(r listed) bool {
		return r.Pinned || r.Published || r.InUse || len(r.Holds) > 0
	}) {
		left = fmt.Sprintf("gc has left %d bytes. ", store.Usage.Bytes)
	}
	for _, r := range store.Releases {
		if len(r.Holds) > 0 && lasting {
			name := cmp.Or(r.Version, r.Name) // A damaged record may have no version.
			if _, err := m.Run(ctx, []string{f.kettle, "unhold", name, "--data", m.Node.Data}); err != nil {
				left += fmt.Sprintf("unhold says: %v. ", err)
			}
		}
		if len(r.Holds) > 0 || r.InUse && !repairing {
			left += fmt.Sprintf("%s@%s is in use, with the holds %+v. ", r.Name, r.Version, r.Holds)
		}
	}
	// A file that is pinned or published may stay open, with two descriptors and two goroutines. So may a connection to
	// the hub that waits for its next request, with two goroutines, and a few connections to each machine.
	descriptors, stacks := m.Daemon().Descriptors(), f.stacks(ctx, i)
	others := slices.DeleteFunc(slices.Clone(descriptors), regexp.MustCompile(`/store/content/\S*$`).MatchString)
	pooled := len(regexp.MustCompile(`Peek.*\n.*\nnet/http.\(\*persistConn\).readLoop`).FindAllString(stacks, -1))
	goroutines := strings.Count(stacks, "\ngoroutine ") - (len(descriptors) - len(others)) - 2*pooled
	switch {
	case left != "":
		return left
	case slices.ContainsFunc(others, regexp.MustCompile(`/home-|deleted`).MatchString),
		len(others)-pooled > 25+6*len(f.Machines):
		return fmt.Sprint("the daemon has too much open: ", others)
	case goroutines > 35+10*len(f.Machines):
		return fmt.Sprintf("the daemon has %d goroutines", goroutines)
	}
	return ""
}

// reread checks that what users were given, or hold, is as it was, whatever others have done since.
func (f *fleet) reread(ctx context.Context) {
	for _, d := range f.folders {
		c := &caller{call: d.by, fleet: f, machine: f.lab.Machines[d.by.on], ctx: ctx}
		f.mu.Lock()
		since := span{c.from, forever}
		excused := c.got == nil || f.spoiled(c.call, since) || c.Do == "path" && f.unheld(c.call, since)
		f.mu.Unlock()
		if !excused && !maps.Equal(c.got, c.hash(d.path)) {
			f.fail("a delivery stays as it was", "%v", d.by)
		}
	}
}

// readLogs checks that no daemon has written a caller's token to its disk or its log, or has reported a race.
func (f *fleet) readLogs() {
	args := []string{"-rsoF", "-m1", "-e", tokens[1], "-e", tokens[2], "-e", "DATA RACE"}
	for _, m := range f.lab.Machines {
		args = append(args, m.Log, m.Node.Data)
	}
	// It fails if it finds nothing, and names a binary file on standard error.
	if found, _ := exec.Command("grep", args...).CombinedOutput(); len(found) > 0 {
		f.fail("no token is written down, and no race reported", "%s", found)
	}
}

// stacks returns the stack of every goroutine of a daemon, or nothing if it is not running.
func (f *fleet) stacks(ctx context.Context, i int) string {
	ctx, cancel := context.WithTimeout(ctx, grace/2)
	defer cancel()
	const address = "http://" + profiler + "/debug/pprof/goroutine?debug=2"
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	response, err := f.browser(i).Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	stacks, _ := io.ReadAll(response.Body)
	return string(stacks)
}

func (f *fleet) saveStacks(ctx context.Context, i int, when string) {
	path := filepath.Join(f.out, f.lab.Machines[i].Name+"-"+when+".stacks")
	_ = os.WriteFile(path, []byte(f.stacks(ctx, i)), 0o644) // They only help to explain a failure.
}
