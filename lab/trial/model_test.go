package trial

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

const s = time.Second

func release(name string) history.Release {
	return history.Release{Commit: name, Files: []history.Entry{{Path: shard, Size: 1, SHA256: name}}}
}

// A story is a record in which nothing is wrong. The branch moves and turns private at 10 s, a checkpoint is published
// at 20 s, and the last call is a pull at 100 s.
type story struct {
	record
	last *call
	hub  history.HubLog
}

func newStory() *story {
	made := func(at time.Duration, step Step) *call {
		return &call{Step: step, span: span{at, at + s}, timeout: 30 * s}
	}
	x := &story{record: record{
		trial: Trial{Silence: 4 * s, OriginRate: 1, Machines: []Machine{{Seed: true}, {}, {}}},
		heads: map[string][]head{
			repos[0]: {{0, release("old"), tokens, false}, {10 * s, release("new"), tokens[1:], false}},
		},
		checkpoints: []history.Release{release("first"), release("second")},
		ids:         map[string]string{},
	}}
	publish := made(20*s, Step{Do: "publish", Target: published + "@0"})
	publish.asked = release("first")
	x.add(publish)
	x.add(made(s, Step{Do: "pull", Target: repos[0]}))
	x.last = made(100*s, Step{Do: "pull", Target: repos[0], Token: tokens[1]})
	x.last.got, x.last.fresh = map[string]string{shard: "new"}, true
	return x
}

func (x *story) fault(do string, from, to time.Duration, on ...int) {
	x.events = append(x.events, &happening{Step{Do: do, On: on}, span{from, to}})
}

func (x *story) fails(code int) { x.last.code, x.last.said, x.last.got = code, "why", nil }

func (x *story) timesOut() {
	x.fails(timedOut)
	x.last.to += x.last.timeout
}

// oldTag has the last call give the first tag as the latest, after a second tag and a fault.
func (x *story) oldTag() {
	x.before(func(c *call) { c.Do, c.Target, c.got, c.asked = "publish", published+"@1", nil, release("second") })
	x.fault("pause", 60*s, 61*s, 1)
	x.last.Target, x.last.got[shard] = published, "first"
}

// publishWithout has the last call be a publish that times out, while a third machine has never been on.
func (x *story) publishWithout(seed bool) {
	x.trial.Machines[2].Seed, x.trial.Absent = seed, []int{2}
	x.fault("unplug", 0, forever, 2)
	x.last.Do, x.last.Target, x.last.asked = "publish", published+"@1", release("second")
	x.timesOut()
}

// publishAfter is publishWithout after an earlier fault on both other machines. The call says why it has waited.
func (x *story) publishAfter(fault, said string) {
	x.publishWithout(false)
	x.fault(fault, 40*s, 41*s, 0, 1)
	x.last.said = said
}

// refusedAdd makes the last call an add that is refused, after a private add on some machine.
func (x *story) refusedAdd(on int, private string) {
	large := func(name string) history.Release {
		r := release(name)
		r.Files[0].Size = mib
		return r
	}
	x.last.Do, x.last.Target, x.last.got, x.last.asked = "add", checkpoint, nil, large("second")
	x.before(func(c *call) { c.on, c.asked, c.Flags = on, large(private), []string{"--private"} })
	x.fails(denied)
}

// refusedPrivateAdd is refusedAdd with the two kinds of add swapped.
func (x *story) refusedPrivateAdd(on int, public string) {
	x.refusedAdd(on, public)
	earlier := x.calls[len(x.calls)-1]
	earlier.Flags, x.last.Flags = nil, earlier.Flags
	x.last.code, x.last.said = invalid, "it is public already"
}

// addAfterRetiring makes the last call an add that is refused on a machine that has been drained.
func (x *story) addAfterRetiring(said string) {
	x.last.Do, x.last.Target, x.last.got = "add", checkpoint, nil
	x.before(func(c *call) { c.Do = "retire" })
	x.last.code, x.last.said = invalid, said
}

func (x *story) addWithout(off ...int) {
	x.fault("unplug", 30*s, forever, off...)
	x.last.Do, x.last.Target, x.last.got = "add", checkpoint, nil
	x.last.code, x.last.said = timedOut, "it cannot reach most of its site"
}

// waitAfterWipe has the last call time out on a machine that was wiped while another was off.
func (x *story) waitAfterWipe(off int) {
	x.fault("shut-down", 30*s, forever, off)
	x.fault("wipe", 40*s, 41*s, 1)
	x.last.on = 1
	x.timesOut()
}

// unsureWebSeed has the last call ask a web seed for a private file, and get no refusal, while a machine is off from some moment on.
func (x *story) unsureWebSeed(off time.Duration) {
	x.fault("unplug", off, forever, 2)
	x.last.Do, x.last.Token = "webseed", ""
	x.fails(timedOut)
}

// addOverHalf has the last call be a user's add that is refused for its share, after another. Two such, but not one, are over half.
func (x *story) addOverHalf(earlier func(*call)) {
	x.trial.Machines[0].Quota = 3
	x.last.Do, x.last.Target, x.last.User, x.last.got = "add", checkpoint, bob, nil
	x.last.asked, x.last.size = release("second"), mib
	x.before(earlier)
	x.last.code, x.last.said = noRoom, "over half of the store"
}

// rememberedIntoCache has the last call pull a remembered commit into a cache whose branch names a later one.
func (x *story) rememberedIntoCache(earlier func(*call)) {
	x.last.Cache, x.last.commit, x.last.ref = true, "new", "new"
	x.before(earlier)
	x.last.got, x.last.commit, x.last.remembered = map[string]string{shard: "old"}, "old", true
	x.fault("restore", 60*s, 61*s, 0, 1, 2)
	x.fault("hub-outage", 90*s, 110*s)
}

// unorderedInCache has the last call fail in an outage, with the earlier commit in its cache, after a call that named a commit.
func (x *story) unorderedInCache(named string) {
	x.before(func(c *call) { c.Do, c.By, c.asked, c.got = "tree", "commit", release(named), nil })
	x.fault("hub-outage", 90*s, 110*s)
	x.fails(timedOut)
	x.last.Cache, x.last.said = true, "it still means old there, and nothing shows which is the later"
}

// sampled has the hub send two bytes of a private file that no call wants, for a request of the first byte or of more.
func (x *story) sampled(firstByte bool) {
	files := &x.heads[repos[0]][1].Files
	*files = append(*files, history.Entry{Path: "unwanted", Size: 2, SHA256: "other"})
	for _, c := range append(x.calls, x.last) {
		c.Only = shard
	}
	x.hub.Responses = []history.Response{{Site: "a", Start: 100 * s, File: "other", Sent: 2, FirstByte: firstByte}}
}

// before records an earlier call that is like the last.
func (x *story) before(change func(*call)) {
	earlier := *x.last
	earlier.span = span{50 * s, 51 * s}
	change(&earlier)
	x.add(&earlier)
}

func TestTheModelObjectsToEachFlawAndToNothingElse(t *testing.T) {
	for _, c := range []struct {
		name, broken string
		spoil        func(x *story)
	}{
		{"no flaw", "", func(*story) {}},
		{"wrong bytes", "exactly the files", func(x *story) { x.last.got[shard] = "other" }},
		{"a stray file", "exactly the files", func(x *story) { x.last.got[config] = "new" }},
		{"a stale commit", "a branch means", func(x *story) { x.last.got[shard] = "old" }},
		{"memory for a working hub", "memory stands in", func(x *story) { x.last.remembered = true }},
		{"access that had ended", "lately let it read", func(x *story) { x.last.Token = "" }},
		{"a wrong refusal", "is not refused", func(x *story) { x.fails(denied); x.fault("rot", 99*s, 100*s, 0) }},
		{"a failure", "source succeeds", func(x *story) { x.fails(1) }},
		{"a failure in an outage", "source succeeds", func(x *story) { x.fails(1); x.fault("hub-outage", 90*s, 125*s) }},
		{"a refusal that is not one", "is told so", func(x *story) { x.fails(1); x.last.Token = "" }},
		{"a private listing", "lately let it read", func(x *story) { x.last.Do, x.last.Token = "tree", "" }},
		{"a user's file removed", "told to prune", func(x *story) {
			x.last.before, x.last.Flags = map[string]string{"notes": "mine"}, []string{"--prune"}
		}},
		{"a small file that is shared", "user's own", func(x *story) { x.last.shared = []string{shard} }},
		{"private weights for all to read", "are hidden", func(x *story) {
			x.heads[repos[0]][0].readers, x.last.Do, x.last.exposed = nil, "path", true
		}},
		{"a pin that does not hold", "pinned release", func(x *story) {
			x.last.Do, x.last.got = "rm", nil
			x.before(func(c *call) { c.Do = "pin" })
		}},
		{"a silent failure", "says why", func(x *story) { x.fails(denied); x.last.said, x.last.Token = "", "" }},
		{"a late pull", "its floor", (*story).timesOut},
		{"a late pull in an outage", "", func(x *story) { x.timesOut(); x.fault("hub-outage", 90*s, 125*s) }},
		{"one after an outage", "its floor", func(x *story) { x.timesOut(); x.fault("hub-outage", 90*s, 110*s) }},
		{"half a file", "only whole files", func(x *story) {
			x.last.code, x.last.quit, x.last.got[shard] = killed, true, "half"
		}},
		{"two identifiers", "one identifier", func(x *story) {
			x.before(func(c *call) { c.gotID = "a" })
			x.last.gotID = "b"
		}},
		{"a refusal undone", "undo a refusal", func(x *story) {
			x.last.Token, x.last.remembered = "", true
			x.before(func(c *call) { c.code, c.said = denied, "why" })
			x.fault("hub-outage", 90*s, 110*s)
		}},
		{"a user who evicts", "only operators", func(x *story) { x.last.Do, x.last.User, x.last.got = "gc", bob, nil }},
		{"another tag's files", "a tag means", func(x *story) {
			x.last.Target, x.last.got[shard] = published+"@0", "second"
		}},
		{"an old tag as the latest after a fault", "a tag means", func(x *story) { x.oldTag() }},
		{"the same with a warning", "", func(x *story) { x.oldTag(); x.last.unsure = true }},
		{"the same after one wipe", "a tag means", func(x *story) { x.oldTag(); x.fault("wipe", 70*s, 71*s, 1) }},
		{"the same after the loss of every disk", "", func(x *story) { x.oldTag(); x.fault("wipe", 70*s, 71*s, 0, 1, 2) }},
		{"a tag bound twice after a fault", "a tag means", func(x *story) {
			x.last.Do, x.last.Target, x.last.on, x.last.got, x.last.asked = "publish", published+"@0", 1, nil, release("second")
			x.fault("cut", 90*s, 110*s, 1)
		}},
		{"a tag denied during a fault", "is not denied", func(x *story) {
			x.last.Target = published + "@0"
			x.fails(notFound)
			x.fault("crash", 90*s, forever, 1, 2)
		}},
		{"an identifier unknown while a site is cut off", "source succeeds", func(x *story) {
			x.before(func(c *call) { c.Do, c.Target, c.got, c.asked = "add", checkpoint, nil, release("first") })
			x.last.Target, x.last.By, x.last.asked = checkpoint, "id", release("first")
			x.fails(notFound)
			x.fault("cut-site", 90*s, 110*s, 1)
		}},
		{"a private file that cannot be added for all", "", func(x *story) { x.refusedAdd(0, "second") }},
		{"the same for another file", "source succeeds", func(x *story) { x.refusedAdd(0, "first") }},
		{"the same on another machine", "source succeeds", func(x *story) { x.refusedAdd(1, "second") }},
		{"a public file that cannot be added as private", "", func(x *story) { x.refusedPrivateAdd(0, "second") }},
		{"the same for another public file", "source succeeds", func(x *story) { x.refusedPrivateAdd(0, "first") }},
		{"the same for another machine's", "source succeeds", func(x *story) { x.refusedPrivateAdd(1, "second") }},
		{"an add on a drained machine", "", func(x *story) { x.addAfterRetiring("it is drained") }},
		{"one that fails for another reason", "source succeeds", func(x *story) { x.addAfterRetiring("why") }},
		{"one that is refused after an undo", "source succeeds", func(x *story) {
			x.addAfterRetiring("it is drained")
			x.undrains = []*call{{span: span{60 * s, 61 * s}}}
		}},
		{"an add that lacks most of its site", "", func(x *story) { x.addWithout(1, 2) }},
		{"one that lacks a third", "source succeeds", func(x *story) { x.addWithout(2) }},
		{"a wiped machine that waits for its seed", "", func(x *story) { x.waitAfterWipe(0) }},
		{"one that waits although that is on", "its floor", func(x *story) { x.waitAfterWipe(2) }},
		{"a refused add that opens its files", "served to nobody", func(x *story) {
			x.refusedAdd(0, "second")
			x.before(func(*call) {})
			x.last.Do, x.last.By, x.last.code, x.last.got = "pull", "id", 0, map[string]string{shard: "second"}
		}},
		{"a publish that waits for a seed", "its floor", func(x *story) { x.publishWithout(true) }},
		{"one that waits for it after the rest have restarted", "", func(x *story) { x.publishAfter("restart", "kettle recover") }},
		{"one that waits after they have restarted in turn, with all three on", "its floor", func(x *story) {
			x.publishAfter("throttle", "kettle recover")
			x.events = slices.DeleteFunc(x.events, func(e *happening) bool { return slices.Contains(power, e.Do) })
			x.fault("restart", 50*s, 51*s, 0)
			x.fault("restart", 60*s, 61*s, 1)
		}},
		{"one that waits for init after all were wiped", "", func(x *story) { x.publishAfter("wipe", "kettle init") }},
		{"one that waits for it after a restart", "its floor", func(x *story) { x.publishAfter("restart", "kettle init") }},
		{"one that waits for it after wipes in turn", "its floor", func(x *story) {
			x.publishAfter("throttle", "kettle init")
			x.fault("wipe", 50*s, 51*s, 1)
			x.fault("wipe", 60*s, 61*s, 0)
		}},
		{"one that does not say what to run", "its floor", func(x *story) { x.publishAfter("restart", "why") }},
		{"one that waits although they were only slow", "its floor", func(x *story) { x.publishAfter("throttle", "kettle recover") }},
		{"one that waits for another machine", "its floor", func(x *story) { x.publishWithout(false) }},
		{"a release lost with one machine", "its floor", func(x *story) {
			x.last.Target = published + "@0"
			x.timesOut()
			x.fault("crash", 30*s, forever, 1)
		}},
		{"a release lost with two", "", func(x *story) {
			x.last.Target = published + "@0"
			x.timesOut()
			x.fault("crash", 30*s, forever, 1, 2)
		}},
		{"no room on an empty machine", "source succeeds", func(x *story) {
			x.trial.Machines[0].Quota = 1
			x.fails(noRoom)
		}},
		{"no room for a large file", "", func(x *story) {
			x.trial.Machines[0].Quota, x.last.size = 1, 2*mib
			x.fails(noRoom)
		}},
		{"an eviction with room to spare", "want of room", func(x *story) {
			x.trial.Machines[0].Quota = 1
			x.lose(loss{at: 60 * s, how: evicted, file: "new"})
		}},
		{"an rm of another target's file", "by order", func(x *story) {
			x.before(func(c *call) { c.Do, c.got = "rm", nil })
			x.lose(loss{at: 50 * s, how: "rm", file: "first"})
		}},
		{"a held file collected", "held stays", func(x *story) {
			x.before(func(c *call) { c.Do = "path" })
			x.last.Do, x.last.got = "gc", nil
			x.add(x.last)
			x.lose(loss{at: 100 * s, how: "gc", file: "new", size: mib})
		}},
		{"a private name shown", "names are hidden", func(x *story) {
			x.heads[repos[0]][0].readers = nil
			x.last.Do, x.last.User, x.last.got, x.last.shown = "look", bob, nil, repos[0]
		}},
		{"a page that is served", "web page", func(x *story) { x.last.Do, x.last.got = "trespass", nil }},
		{"a stale branch in the cache", "cache's branch", func(x *story) {
			x.last.Cache, x.last.commit, x.last.ref = true, "new", "old"
		}},
		{"a branch that memory does not take back", "", func(x *story) { x.rememberedIntoCache(func(*call) {}) }},
		{"one that no pull has put there", "cache's branch", func(x *story) { x.rememberedIntoCache(func(c *call) { c.on = 1 }) }},
		{"a web seed that is unsure while a machine is off", "", func(x *story) { x.unsureWebSeed(30 * s) }},
		{"the same for one that was never on", "is told so", func(x *story) { x.unsureWebSeed(0); x.trial.Absent = []int{2} }},
		{"one that waits", "is told so", func(x *story) { x.unsureWebSeed(30 * s); x.timesOut() }},
		{"additions over a user's share", "", func(x *story) { x.addOverHalf(func(c *call) { c.asked = release("first") }) }},
		{"the same addition counted twice", "source succeeds", func(x *story) { x.addOverHalf(func(*call) {}) }},
		{"a refused addition counted", "source succeeds", func(x *story) {
			x.addOverHalf(func(c *call) {
				c.asked, c.size, c.code, c.said = release("first"), 2*mib, noRoom, "over half of the store"
			})
		}},
		{"a file that nobody wanted", "nobody asked", func(x *story) {
			x.hub.Responses = []history.Response{{Site: "a", File: "other", Sent: 2}}
		}},
		{"a sample of a private file", "", func(x *story) { x.sampled(true) }},
		{"a request for more of it", "nobody asked", func(x *story) { x.sampled(false) }},
		{"a sample from a hub with identifiers", "nobody asked", func(x *story) { x.sampled(true); x.trial.Identifiers = true }},
		{"two commits that the fleet cannot order", "", func(x *story) { x.unorderedInCache("old") }},
		{"two that it can", "source succeeds", func(x *story) { x.unorderedInCache("new") }},
		{"a second copy from the hub", "late joiner", func(x *story) {
			x.heads[repos[0]][1].readers = tokens
			x.hub.Responses = []history.Response{{Site: "a", Start: 120 * s, File: "new", Sent: 1}}
		}},
	} {
		x := newStory()
		c.spoil(x)
		x.add(x.last)
		x.judge(x.hub)
		if (c.broken == "") != (x.failures == nil) {
			t.Errorf("with %s, the model finds %v", c.name, x.failures)
		}
		for _, f := range x.failures {
			if !strings.Contains(f.Promise, c.broken) {
				t.Errorf("with %s, the model finds %v", c.name, f)
			}
		}
	}
}

func TestASecondFetchIsExcusedOnlyByALossOfThatFile(t *testing.T) {
	const size = 4 * mib
	for _, c := range []struct {
		name    string
		excused bool
		cause   func(x *story)
	}{
		{"a quota", false, func(x *story) { x.trial.Machines[0].Quota = 1 }},
		{"an eviction of it", true, func(x *story) { x.losses = []loss{{at: 110 * s, how: evicted, file: "new"}} }},
		{"the emptying of the caches at the end", true, func(x *story) { x.emptied = 110 * s }},
		{"a later emptying", false, func(x *story) { x.emptied = 130 * s }},
		{"another eviction", false, func(x *story) { x.losses = []loss{{at: 110 * s, how: evicted, file: "old"}} }},
		{"a gc that removed nothing", false, func(x *story) {
			x.before(func(c *call) { c.Do, c.got, c.span = "gc", nil, span{110 * s, 111 * s} })
		}},
		{"an overload", false, func(x *story) { x.last.got = nil; x.fault(overload, 99*s, 102*s) }},
		{"an overload that stalled it", true, func(x *story) {
			x.last.got, x.losses = nil, []loss{{at: 101 * s, how: stalled, file: "new"}}
			x.fault(overload, 99*s, 102*s)
		}},
		{"a caller who gave up during it", true, func(x *story) { x.fails(killed) }},
		{"a caller who was refused later", false, func(x *story) {
			x.last.got = nil
			x.before(func(c *call) { c.code, c.span = denied, span{110 * s, 111 * s} })
		}},
	} {
		x := newStory()
		c.cause(x)
		x.add(x.last)
		fetch := func(at time.Duration) history.Response {
			return history.Response{Site: "a", Client: "ip", Start: at, End: at + s, File: "new", Sent: size}
		}
		x.check(&history.History{
			End: 200 * s, Nodes: []history.Node{{Name: "a-0", Site: "a", IP: "ip"}},
			Files: []history.File{{SHA256: "new", Size: size}},
			Hub:   history.HubLog{Responses: []history.Response{fetch(100 * s), fetch(120 * s)}},
		})
		broken := slices.ContainsFunc(x.failures, func(f Failure) bool { return f.Promise == "promise 3" })
		if broken == c.excused {
			t.Errorf("after %s, the checker finds %v", c.name, x.failures)
		}
	}
}
