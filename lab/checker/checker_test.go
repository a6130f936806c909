package checker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/checker"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/history/historytest"
)

const (
	s    = time.Second
	size = historytest.Size
)

// A run is a flawless history of the nodes a0, a1, a2, b0, b1 and b2, for a test
// to spoil. Its first pull and first life are those of a0.
type run struct{ *history.History }

// expect spoils a run in each way, and demands that just the named rules break.
func expect(t *testing.T, ways map[string]func(run), broken ...checker.Rule) {
	t.Helper()
	for name, spoil := range ways {
		t.Run(name, func(t *testing.T) {
			r := run{historytest.Flawless(2, 3)}
			spoil(r)
			result := checker.Check(r.History)
			var text strings.Builder
			if err := result.WriteText(&text); err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(result.Broken(), broken) || result.OK() != (len(broken) == 0) {
				t.Errorf("broken: %v, want %v\n%s", result.Broken(), broken, &text)
			}
		})
	}
}

func (r run) fault(kind history.FaultKind, at, until time.Duration, victims ...string) run {
	r.Faults = append(r.Faults, history.Fault{Kind: kind, At: at, Until: until, Victims: victims})
	return r
}

// end ends the daemons of some nodes, which report nothing afterwards.
func (r run) end(ending history.Ending, at time.Duration, nodes ...string) run {
	for i, life := range r.Lives {
		if slices.Contains(nodes, life.Node) {
			r.Lives[i].End, r.Lives[i].Ending = at, ending
		}
	}
	r.Samples = slices.DeleteFunc(r.Samples, func(s history.Sample) bool { return slices.Contains(nodes, s.Node) && s.At > at })
	return r.fault(history.Kill, at, at, nodes...)
}

func (r run) restart(at time.Duration, nodes ...string) run {
	for _, node := range nodes {
		r.Lives = append(r.Lives, history.Life{Node: node, Start: at, End: historytest.End, Ending: history.Outlived})
	}
	return r
}

func (r run) report(node string, at time.Duration, held, received int64) run {
	r.Samples = append(r.Samples, historytest.Sample(node, at, held, received))
	return r
}

// refetch has the hub send site a more bytes, and returns the response.
func (r run) refetch(at time.Duration, bytes int64) *history.Response {
	r.Hub.Responses = append(r.Hub.Responses, historytest.Response("a", at, at+s, bytes))
	return &r.Hub.Responses[len(r.Hub.Responses)-1]
}

// fail makes the first pull fail in good order.
func (r run) fail() *history.Pull {
	p := &r.Pulls[0]
	p.Exit, p.Output, p.Expect, p.Delivered, p.Sightings = 1, "no source has pieces 3 to 7", history.Failure, nil, nil
	return p
}

var siteA = []string{"a0", "a1", "a2"}

func TestIdentical(t *testing.T) {
	corrupt := func(r run) {
		r.Pulls[0].Delivered[0].SHA256, r.Pulls[0].Delivered[0].ID, r.Pulls[0].ID = "wrong", "", ""
	}
	second := func(sha256 string) history.Entry { return history.Entry{Path: "second", Size: 1, SHA256: sha256} }
	moved := func(r run, delivered ...history.Entry) {
		changed := history.Entry{Path: "model.bin", Size: size, SHA256: "new"}
		r.Pulls[0].Wanted = []history.Release{{Files: []history.Entry{historytest.Entry, second("old")}}, {Files: []history.Entry{changed, second("new")}}}
		r.Pulls[0].Delivered, r.Pulls[0].ID = append(r.Pulls[0].Delivered, delivered...), ""
	}
	expect(t, map[string]func(run){
		"a wrong byte":                       corrupt,
		"a missing file":                     func(r run) { r.Pulls[0].Delivered, r.Pulls[0].ID = nil, "" },
		"a stray file":                       func(r run) { r.Pulls[0].Delivered, r.Pulls[0].ID = []history.Entry{historytest.Entry, second("x")}, "" },
		"a mixture of two commits":           func(r run) { moved(r, second("new")) },
		"a flipped bit that a digest shows":  func(r run) { corrupt(r); r.Hub.Responses[0].Flipped = true },
		"rot before the file was delivered":  func(r run) { corrupt(r.fault(history.Rot, 5*s, 5*s, "a0")) },
		"tampering after the lab had hashed": func(r run) { corrupt(r.fault(history.Tamper, 20*s, 20*s, "a0")) },
	}, checker.Identical)
	expect(t, map[string]func(run){
		"a flawless run": func(run) {},
		"a file that was there before": func(r run) {
			r.Adds = []history.Add{{Node: "a0", File: "x"}}
			r.Pulls[0].Delivered = append(r.Pulls[0].Delivered, second("x"))
		},
		"one of two commits":              func(r run) { moved(r, second("old")) },
		"a flipped bit with no digest":    func(r run) { corrupt(r); r.Hub.Responses[0].Flipped, r.Hub.Responses[0].Class = true, history.Bare },
		"tampering before the lab hashed": func(r run) { corrupt(r.fault(history.Tamper, 20*s, 20*s, "a0")); r.Pulls[0].Hashed = 30 * s },
	})
}

func TestSameIdentifier(t *testing.T) {
	expect(t, map[string]func(run){
		"of a delivered file": func(r run) { r.Pulls[4].Delivered[0].ID = "other" },
		"of a release":        func(r run) { r.Pulls[4].ID = "other" },
		"in a status":         func(r run) { r.Samples[len(r.Samples)-1].Status.Files[0].ID[0]++ },
		"of an added file":    func(r run) { r.Adds = []history.Add{{Node: "a0", File: historytest.Entry.SHA256, ID: "other"}} },
		"one for two files":   func(r run) { r.Adds = []history.Add{{Node: "a0", File: "other", ID: historytest.Entry.ID}} },
	}, checker.SameIdentifier)
	expect(t, map[string]func(run){
		"a lone file goes by its own identifier": func(r run) { r.Pulls[4].ID = historytest.Entry.ID },
	})
}

func TestOriginBound(t *testing.T) {
	const bound = size * 3 / 10
	expect(t, map[string]func(run){
		"one byte too many":              func(r run) { r.refetch(5*s, bound+1) },
		"one holder is left":             func(r run) { r.end(history.Killed, 20*s, "a0", "a1").refetch(100*s, size) },
		"holders died just now":          func(r run) { r.end(history.Killed, 20*s, siteA...).refetch(28*s, size) },
		"holders were restarted in time": func(r run) { r.end(history.Killed, 20*s, siteA...).restart(25*s, siteA...).refetch(40*s, size) },
		"holders are paused":             func(r run) { r.fault(history.Pause, 20*s, 200*s, siteA...).refetch(150*s, size) },
		"holders were cut off just now":  func(r run) { r.fault(history.Cut, 20*s, 200*s, siteA...).refetch(78*s, size) },
		"holders left just now":          func(r run) { r.end(history.Stopped, 20*s, siteA...).refetch(28*s, size) },
		"a minority must wait for ever":  func(r run) { r.fault(history.Split, 2*s, 500*s, "a0").refetch(400*s, size) },
		"holders are slow":               func(r run) { r.fault(history.Throttle, 20*s, 200*s, siteA...).refetch(100*s, size) },
		"another site died":              func(r run) { r.end(history.Killed, 20*s, "b0", "b1", "b2").refetch(100*s, size) },
		"three deaths excuse one copy":   func(r run) { r.end(history.Killed, 20*s, siteA...).refetch(100*s, size+bound+1) },
		"a crash loses little":           func(r run) { r.end(history.Killed, 7*s, siteA...).restart(8*s, siteA...).refetch(9*s, size/2) },
		"a short split":                  func(r run) { r.SplitWait = 60 * s; r.fault(history.Split, 2*s, 50*s, "a0").refetch(30*s, size) },
		"a flip excuses one repair":      func(r run) { r.refetch(20*s, size+bound+1); r.Hub.Responses[0].Flipped = true },
		"a flip in another site":         func(r run) { r.refetch(20*s, size); r.Hub.Responses[1].Flipped = true },
		"a cut wastes little":            func(r run) { r.refetch(3*s, size/2); r.Hub.Responses[0].Spoiled = "cut-body" },
		"ignored ranges excuse one copy": func(r run) {
			r.refetch(s, size).Spoiled = history.IgnoredRange
			r.refetch(s, size).Spoiled = history.IgnoredRange
		},
		"a crash, with only the pulls' word for what was held": func(r run) {
			r.end(history.Killed, 7*s, siteA...).restart(8*s, siteA...).refetch(9*s, size/2)
			r.Samples, r.Pulls[0].Held = nil, []history.Held{{At: 7 * s, Bytes: size * 6 / 10}}
		},
		"endless flips": func(r run) {
			for range 4 {
				r.refetch(20*s, size).Flipped = true
			}
		},
		"a longer silence was configured": func(r run) {
			r.fault(history.Cut, 20*s, 200*s, siteA...).refetch(100*s, size)
			r.DeadAfter = 120 * s
		},
	}, checker.OriginBound)
	expect(t, map[string]func(run){
		"exactly the bound":            func(r run) { r.refetch(5*s, bound) },
		"every holder is dead":         func(r run) { r.end(history.Killed, 20*s, siteA...).refetch(30*s, size) },
		"every holder has left":        func(r run) { r.end(history.Stopped, 20*s, siteA...).refetch(30*s, size) },
		"every holder is silent":       func(r run) { r.fault(history.Cut, 20*s, 200*s, siteA...).refetch(80*s, size) },
		"every disk is wiped":          func(r run) { r.fault(history.Wipe, 20*s, 20*s, siteA...).refetch(21*s, size) },
		"a long split":                 func(r run) { r.SplitWait = 60 * s; r.fault(history.Split, 2*s, 500*s, "a0").refetch(400*s, size) },
		"a repair":                     func(r run) { r.refetch(20*s, size); r.Hub.Responses[0].Flipped = true },
		"an ignored range":             func(r run) { r.refetch(s, size).Spoiled = history.IgnoredRange },
		"a cut piece":                  func(r run) { r.refetch(3*s, bound+256<<10); r.Hub.Responses[0].Spoiled = "cut-body" },
		"a cut that cannot be resumed": func(r run) { r.refetch(s, size/2).Spoiled = "cut-body"; r.Files[0].Unranged = true },
		"a late pull with no validator": func(r run) {
			r.refetch(20*s, size)
			r.Files[0].Unvalidated, r.Pulls[0].Start, r.Pulls[0].End = true, 20*s, 30*s
		},
	})
}

// A spot machine has the site's only copy.
func TestASpotHolderIsDeadAfterThreeSecondsOfTotalSilence(t *testing.T) {
	lone := func(r run) run {
		r.Nodes[0].Spot = true
		return r.fault(history.Wipe, 15*s, 15*s, "a1", "a2")
	}
	expect(t, map[string]func(run){
		"cut off briefly":           func(r run) { lone(r).fault(history.Cut, 20*s, 23*s, "a0").refetch(23*s, size) },
		"fetched too soon":          func(r run) { lone(r).fault(history.Cut, 20*s, 40*s, "a0").refetch(21*s, size) },
		"paused":                    func(r run) { lone(r).fault(history.Pause, 20*s, 40*s, "a0").refetch(24*s, size) },
		"every machine is cut off":  func(r run) { lone(r).fault(history.Cut, 20*s, 40*s, siteA...).refetch(24*s, size) },
		"a lasting machine is gone": func(r run) { lone(r).fault(history.Cut, 20*s, 40*s, "a0").refetch(24*s, size); r.Nodes[0].Spot = false },
	}, checker.OriginBound)
	expect(t, map[string]func(run){
		"cut off":             func(r run) { lone(r).fault(history.Cut, 20*s, 40*s, "a0").refetch(24*s, size) },
		"on the smaller side": func(r run) { lone(r).fault(history.Split, 20*s, 40*s, "a0").refetch(24*s, size) },
	})
}

// A daemon leaves its site as soon as it is told to stop, and its process may end seconds later. Its grace runs from the signal.
func TestAStoppedHolderIsGoneFromItsGraceUntilItIsBack(t *testing.T) {
	stop := func(r run, nodes ...string) run {
		return r.fault(history.Stop, 20*s, 40*s, nodes...).end(history.Stopped, 25*s, nodes...).restart(40*s, nodes...)
	}
	expect(t, map[string]func(run){
		"within its grace":   func(r run) { stop(r, siteA...).refetch(28*s, size) },
		"one holder is left": func(r run) { stop(r, "a0", "a1").refetch(31*s, size) },
		"one copy for the signal, and another for the end": func(r run) {
			stop(r, siteA...).refetch(31*s, size)
			r.refetch(36*s, size)
		},
		"the others are back": func(r run) {
			stop(r, "a0", "a1").fault(history.Stop, 50*s, 60*s, "a2").end(history.Stopped, 55*s, "a2").refetch(61*s, size)
		},
	}, checker.OriginBound)
	expect(t, map[string]func(run){
		"a grace after the signal": func(r run) { stop(r, siteA...).refetch(31*s, size) },
	})
}

func TestARemovalExcusesOnlyItsOwnFile(t *testing.T) {
	remove := func(file string) func(run) {
		return func(r run) {
			r.Faults = append(r.Faults,
				history.Fault{Kind: history.Remove, At: 20 * s, Until: 40 * s, Victims: siteA, File: file})
			r.refetch(21*s, size)
		}
	}
	expect(t, map[string]func(run){"another file": remove("other")}, checker.OriginBound)
	expect(t, map[string]func(run){"this file": remove(historytest.Entry.SHA256)})
}

func TestResumes(t *testing.T) {
	// a0 crashes holding half of the file, and is back a second later.
	crash := func(r run) run {
		return r.end(history.Killed, 5*s, "a0").report("a0", 5*s, size/2, size/2).restart(6*s, "a0")
	}
	// a0 takes in so many bytes of pieces in full packets, and so many heartbeats, each with an acknowledgement.
	takes := func(pieces, beats int64) func(run) {
		return func(r run) {
			life := &crash(r).report("a0", 11*s, size, size/2).Lives[6]
			life.LinkIn, life.LinkPackets = pieces/1448*1514+beats*(90+66), pieces/1448+2*beats
		}
	}
	expect(t, map[string]func(run){
		"with its headers":     takes(size, 0),
		"among heartbeats":     takes(size, 2e5),
		"by its own account":   func(r run) { crash(r).report("a0", 11*s, size, size/2+1) },
		"by the hub's account": func(r run) { crash(r).refetch(7*s, size/2+1).Client = "10.0.0.0"; r.Hub.Responses[0].Sent = size / 2 },
		"by the link's count":  func(r run) { crash(r).report("a0", 11*s, size, size/2).Lives[6].LinkIn = size },
		"against the pull's word": func(r run) {
			crash(r).report("a0", 11*s, size, size/2).Pulls[0].Held = []history.Held{{At: 5 * s, Bytes: size * 6 / 10}}
		},
		"after a second crash": func(r run) {
			crash(r).restart(8*s, "a0").report("a0", 11*s, size, size)
			r.Lives[6].End, r.Lives[6].Ending = 7*s, history.Killed
		},
		"for a little rot": func(r run) {
			crash(r).report("a0", 11*s, size, size).fault(history.Rot, 5*s, 5*s, "a0").Faults[1].Bytes = 1
		},
		"more held than was ever sent": func(r run) { r.Hub.Responses[0].Start, r.Hub.Responses[1].Start = 3*s, 3*s },
	}, checker.Resumes)
	expect(t, map[string]func(run){
		"a coordinator's heartbeats": takes(size/2, 2e5),
		"just the rest":              func(r run) { crash(r).report("a0", 11*s, size, size/2).Lives[6].LinkIn = size * 55 / 100 },
		"a wiped disk":               func(r run) { crash(r).report("a0", 11*s, size, size).fault(history.Wipe, 5*s, 5*s, "a0") },
		"a rotted piece": func(r run) {
			crash(r).report("a0", 11*s, size, size/2+256<<10).fault(history.Rot, 5*s, 5*s, "a0").Faults[1].Bytes = 1
		},
	})
}

func TestNeverPartial(t *testing.T) {
	expect(t, map[string]func(run){
		"a short file at its final path": func(r run) { r.Pulls[0].Sightings[0].Size = size / 2 },
		"a file with holes":              func(r run) { r.Pulls[0].Sightings[0].SHA256 = "holes" },
		"a failure that leaves a part":   func(r run) { r.fail().Delivered = []history.Entry{{Path: "model.bin", Size: 5, SHA256: "part"}} },
		"a silent failure":               func(r run) { r.fail().Output = "\n" },
		"success with no source":         func(r run) { r.Pulls[0].Expect = history.Failure },
	}, checker.NeverPartial)
	expect(t, map[string]func(run){
		"a file that its user had spoiled": func(r run) {
			r.fault(history.Tamper, -s, -s, "a0").fail().Delivered = []history.Entry{{Path: "model.bin", Size: size, SHA256: "edited"}}
		},
		"a loud failure":   func(r run) { r.fail() },
		"waiting":          func(r run) { r.fail().Ending = history.Outlived },
		"a temporary name": func(r run) { r.Pulls[0].Sightings[0].Entry = history.Entry{Path: ".model.bin.tmp", Size: 5} },
	})
}

func TestFinishes(t *testing.T) {
	hang := func(r run) {
		p := r.fail()
		p.Expect, p.Ending, p.End = history.Success, history.Outlived, historytest.End
	}
	fail := func(r run) { r.fail().Expect = history.Success }
	expect(t, map[string]func(run){
		"a failure":                   fail,
		"a hang":                      hang,
		"a hang where it may fail":    func(r run) { hang(r); r.Pulls[0].Expect = history.Either },
		"a hang after another's end":  func(r run) { hang(r.end(history.Killed, 5*s, "a1")) },
		"a hang after a pause":        func(r run) { hang(r.fault(history.Pause, 2*s, 9*s, "a0")) },
		"a failure after a restart":   func(r run) { fail(r.end(history.Killed, 5*s, "a0").restart(6*s, "a0")) },
		"a daemon that dies unbidden": func(r run) { r.Lives[0].Ending = history.Exited },
	}, checker.Finishes)
	expect(t, map[string]func(run){
		"a dead node":      func(r run) { hang(r.end(history.Killed, 5*s, "a0")) },
		"a frozen node":    func(r run) { hang(r.fault(history.Pause, 2*s, historytest.End, "a0")) },
		"a full disk":      func(r run) { fail(r.fault(history.FillDisk, 2*s, 3*s, "a0")) },
		"a cancelled pull": func(r run) { fail(r.fault(history.Cancel, 2*s, 2*s, "a0")) },
	})
}
