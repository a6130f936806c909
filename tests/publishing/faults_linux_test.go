package publishing

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// call is one command that a client ran, and what it got.
type call struct {
	Verb, Node, Target string
	// Word stands for the content that was published, or pulled. It is empty after a pull that failed.
	Word         string
	Began, Ended time.Time
	cluster.Result
}

// partial reports whether the command said that it had not heard from the whole fleet.
func (c call) partial() bool { return strings.Contains(c.Stderr, "did not answer") }

// record is every call of a run.
type record struct {
	*fleet
	mu    sync.Mutex
	calls []call
}

func (r *record) run(n *cluster.Node, verb, target, word string) call {
	args := []string{verb, "--data", n.Data, "--timeout", "10s"}
	var dir string
	switch verb {
	case "publish":
		dir = r.write(checkpoint(word))
		args = append(args, dir)
	case "pull":
		dir = r.Me().Home
		args = append(args, "--to", dir)
	}
	c := call{Verb: verb, Node: n.Listen, Target: target, Word: word, Began: time.Now()}
	c.Result = n.Start("kettle", append(args, target)...)()
	c.Ended = time.Now()
	if verb == "pull" && c.Code == 0 {
		c.Word = wordIn(dir)
	}
	r.Must(os.RemoveAll(dir))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls = append(r.calls, c)
	return c
}

func (r *record) matching(match func(call) bool) []call {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.calls), func(c call) bool { return !match(c) })
}

// confirmed returns the publishes that exited with 0, of the tags that nobody has tried to unpublish.
func (r *record) confirmed() []call {
	return r.matching(func(c call) bool {
		return c.Verb == "publish" && c.Code == 0 && !strings.HasPrefix(c.Target, "team/brief")
	})
}

func (r *record) anyNode() *cluster.Node { return r.all()[rand.IntN(len(r.all()))] }

// clients are called again and again, each with a count of its calls.
func (r *record) clients() []func(i int) {
	contend := func(int) {
		r.run(r.anyNode(), "publish", fmt.Sprint("team/contested@", time.Now().Unix()/2), fmt.Sprint(rand.Int()))
	}
	return []func(int){
		contend, contend,
		func(i int) { r.run(r.anyNode(), "publish", fmt.Sprint("team/policy@step-", i), strconv.Itoa(i)) },
		// Nobody pulls these until the end, so that no cached copy can hide a loss.
		func(i int) { r.run(r.anyNode(), "publish", fmt.Sprint("team/cold@", i), fmt.Sprint("cold ", i)) },
		func(int) { r.run(r.anyNode(), "pull", "team/policy", "") },
		func(int) { r.run(r.anyNode(), "pull", fmt.Sprint("team/contested@", time.Now().Unix()/2-1), "") },
		func(i int) {
			for _, verb := range []string{"publish", "unpublish", "pull"} {
				r.run(r.anyNode(), verb, fmt.Sprint("team/brief@", i), fmt.Sprint("brief ", i))
			}
		},
		func(int) {
			n := r.anyNode()
			n.Start("kettle", "gc", "--data", n.Data, "--unused-for", "1ms")()
		},
	}
}

// awaitCopies waits until every confirmed release has at least two keepers.
func (r *record) awaitCopies() {
	confirmed := r.confirmed()
	defer func() {
		for _, c := range confirmed {
			r.Logf("short of copies: %+v", c)
			for _, n := range r.all() {
				others := func(s inventory.Summary) bool { return s.Version != c.Stdout[:40] }
				r.Logf("on %s: %+v", n.Listen, slices.DeleteFunc(r.releases(n), others))
			}
		}
	}()
	r.Await("every confirmed release has two copies", func() bool {
		keepers := r.keepers(r.all())
		confirmed = slices.DeleteFunc(confirmed, func(c call) bool { return len(keepers[c.Stdout[:40]]) >= 2 })
		return len(confirmed) == 0
	})
}

// faults each last a few seconds. Only one disk is lost at a time, which is what two copies promise to outlast.
func (r *record) faults() []func() {
	hold := func() { time.Sleep(time.Second + rand.N(4*time.Second)) }
	cut := func(side ...*cluster.Node) {
		defer r.split(side)()
		hold()
		hold()
	}
	return []func(){
		func() { cut(r.there...) },
		func() { cut(r.anyNode()) },
		func() {
			n := r.anyNode()
			r.wipe(n)
			hold()
			n.Boot()
			r.awaitCopies()
		},
		func() {
			n := r.anyNode()
			n.Signal(syscall.SIGSTOP)
			hold()
			n.Signal(syscall.SIGCONT)
		},
		func() {
			for _, n := range r.all() {
				n.Kill()
			}
			for _, n := range r.all() {
				n.Boot()
			}
		},
		func() {
			for range 5 {
				r.anyNode().Restart()
				time.Sleep(rand.N(time.Second))
			}
		},
	}
}

// TestClientsUnderFaults has clients publish, pull and unpublish on random machines of two sites while those fail, and
// then checks the record. KETTLE_TEST_ROUNDS repeats the faults, and KETTLE_TEST_RECORD names a file for the record.
func TestClientsUnderFaults(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := &record{fleet: start(t, 3, 3, "--namespace", "team")}
	stop := make(chan struct{})
	var clients sync.WaitGroup
	for _, client := range r.clients() {
		clients.Go(func() {
			for i := 1; ; i++ {
				select {
				case <-stop:
					return
				case <-time.After(rand.N(time.Second)):
					client(i)
				}
			}
		})
	}
	finish := sync.OnceFunc(func() {
		close(stop)
		clients.Wait()
	})
	defer finish()
	defer r.save()
	rounds, _ := strconv.Atoi(os.Getenv("KETTLE_TEST_ROUNDS"))
	for range max(rounds, 1) {
		faults := r.faults()
		for _, i := range rand.Perm(len(faults)) {
			time.Sleep(time.Second)
			faults[i]()
		}
	}
	finish()
	r.awaitCopies()
	r.checkNothingLost()
	r.checkPulls()
}

func (r *record) save() {
	outcomes := map[string]int{}
	calls := r.matching(func(call) bool { return true })
	for _, c := range calls {
		outcomes[fmt.Sprint(c.Verb, " exit ", c.Code)]++
	}
	r.Log(outcomes)
	if path := os.Getenv("KETTLE_TEST_RECORD"); path != "" {
		text, err := json.MarshalIndent(calls, "", " ")
		r.Must(err)
		r.Must(os.WriteFile(path, text, 0o644))
	}
}

// checkNothingLost pulls everything that was confirmed. A tag may have a conflict only if some publisher was cut off.
func (r *record) checkNothingLost() {
	confirmed := r.confirmed()
	if len(confirmed) < 10 {
		r.Errorf("only %d publishes succeeded", len(confirmed))
	}
	for _, c := range confirmed {
		got := r.run(r.anyNode(), "pull", c.Target, "")
		if got.Code == corrupt && strings.HasPrefix(c.Target, "team/contested") && strings.Contains(got.Stderr, c.Stdout) {
			got = r.run(r.anyNode(), "pull", c.Stdout, "")
		}
		if got.Code != 0 || got.Word != c.Word {
			r.Errorf("confirmed: %+v\nbut at the end: %+v", c, got)
		}
		for _, other := range confirmed {
			if other.Target == c.Target && other.Word != c.Word && !c.partial() && !other.partial() {
				r.Errorf("one tag was bound twice, with no word of a split:\n%+v\n%+v", c, other)
			}
		}
	}
}

// checkPulls holds every pull to what had been published, and to what had been confirmed before it began.
func (r *record) checkPulls() {
	for _, got := range r.matching(func(c call) bool { return c.Verb == "pull" && strings.HasPrefix(c.Target, "team/") }) {
		earlier := r.matching(func(c call) bool {
			return c.Verb != "pull" && (c.Target == got.Target || strings.HasPrefix(c.Target, got.Target+"@")) &&
				c.Began.Before(got.Ended)
		})
		if got.Code == 0 && !slices.ContainsFunc(earlier, func(c call) bool { return c.Word == got.Word }) {
			r.Errorf("nobody had published this: %+v", got)
		}
		for _, c := range earlier {
			if c.Code != 0 || c.Ended.After(got.Began) || c.partial() || got.partial() {
				continue
			}
			published, _ := strconv.Atoi(c.Word)
			pulled, _ := strconv.Atoi(got.Word)
			switch {
			case c.Verb == "unpublish" && got.Code == 0,
				got.Code == notFound && !strings.HasPrefix(c.Target, "team/brief"),
				got.Code == 0 && c.Target == got.Target && c.Word != got.Word,
				got.Code == 0 && c.Target != got.Target && pulled < published:
				r.Errorf("after %+v\na pull got %+v", c, got)
			}
		}
	}
}
