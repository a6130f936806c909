package prefetch_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/prefetch"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const patience = time.Minute

// step is a job status, and then the verdict that must follow. Each letter of machines
// is a machine's phase, or a dot if it is not listed. No site means no job status.
type step struct {
	after                time.Duration
	site, machines, want string
	unsure               bool
}

func (s step) jobStatus() wire.JobStatus {
	phases := map[rune]wire.Phase{'w': wire.Working, 'd': wire.Done, 'f': wire.Failed, 's': wire.Silent, '?': wire.Unknown}
	t := wire.JobStatus{Order: 1, Site: s.site, Others: []string{"far"}}
	if s.unsure {
		t.Unsure = "syncing"
	}
	for i, letter := range s.machines {
		if phase, listed := phases[letter]; listed {
			addr := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i+1))
			t.Machines = append(t.Machines, wire.Machine{Addr: addr, Progress: wire.Progress{Phase: phase}})
		}
	}
	return t
}

func verdict(st prefetch.Status) string {
	switch {
	case !st.Over:
		return "wait"
	case st.Complete():
		return "complete"
	}
	return "fail"
}

func TestVerdicts(t *testing.T) {
	home, late := wire.Order{Sites: []string{"home"}}, patience+time.Second
	labelled := wire.Order{Sites: home.Sites, Selector: []string{"gpu"}}
	at := func(after time.Duration, machines, want string) step {
		return step{after: after, site: "home", machines: machines, want: want}
	}
	for name, test := range map[string]struct {
		order  wire.Order
		expect int
		steps  []step
	}{
		"all finish":                      {home, 0, []step{at(0, "ww", "wait"), at(late, "dw", "wait"), at(0, "dd", "complete")}},
		"a failure waits for the rest":    {home, 0, []step{at(0, "fw", "wait"), at(0, "fd", "fail")}},
		"a machine restarts":              {home, 0, []step{at(0, "ww", "wait"), at(0, "d.", "wait"), at(0, "dw", "wait"), at(0, "dd", "complete")}},
		"a machine never returns":         {home, 0, []step{at(0, "ww", "wait"), at(0, "ds", "wait"), at(late, "d.", "fail")}},
		"a machine finishes, then leaves": {home, 0, []step{at(0, "dw", "wait"), at(0, ".d", "wait"), at(late, ".d", "fail")}},
		"it finishes, and then restarts":  {home, 0, []step{at(0, "dw", "wait"), at(0, "sd", "wait"), at(0, "dd", "complete")}},
		"a machine loses its disk":        {home, 0, []step{at(0, "dw", "wait"), at(0, "wd", "wait")}},
		"a machine joins late":            {home, 0, []step{at(0, "w", "wait"), at(0, "dw", "wait")}},
		"a machine never answers":         {home, 0, []step{at(0, "d?", "wait"), at(late, "d.", "fail")}},
		"unknown labels are waited for":   {labelled, 0, []step{at(0, "d?", "wait"), at(late, "d?", "fail")}},
		"they turn out not to match":      {labelled, 0, []step{at(0, "d?", "wait"), at(0, "d.", "complete")}},
		"a failover forgets no machine":   {labelled, 0, []step{at(0, "ww", "wait"), at(0, "d?", "wait"), at(0, "d.", "wait"), at(late, "d.", "fail")}},
		"nothing is selected":             {labelled, 0, []step{at(0, "", "fail")}},
		"too few are there":               {home, 2, []step{at(0, "d", "wait"), at(late, "d", "fail")}},
		"the expected arrive":             {home, 2, []step{at(0, "d", "wait"), at(0, "dd", "complete")}},
		"the site is not gathered":        {home, 0, []step{{0, "home", "d", "wait", true}, at(0, "d", "complete")}},
		"no coordinator ever answers":     {wire.Order{}, 0, []step{{want: "wait"}, {after: late, want: "fail"}}},
		"the coordinator falls silent":    {home, 0, []step{at(0, "w", "wait"), {after: late, want: "fail"}}},
		"every site is waited for":        {wire.Order{}, 0, []step{at(0, "d", "wait"), {0, "far", "d", "complete", false}}},
		"a site never answers":            {wire.Order{}, 0, []step{at(0, "d", "wait"), at(late, "d", "fail")}},
	} {
		now := time.Unix(0, 0)
		test.order.ID = 1
		c := prefetch.New(now, test.order, prefetch.Terms{Size: 1, Expect: test.expect, Patience: patience})
		for i, s := range test.steps {
			now = now.Add(s.after)
			if err := c.Hear(now, "home", s.jobStatus()); err != nil {
				t.Fatal(err)
			}
			if st := c.Status(now); verdict(st) != s.want || len(st.Unfinished) != st.Machines-st.Done {
				t.Errorf("%s, step %d: %s, want %s: %+v", name, i, verdict(st), s.want, st)
			}
		}
	}
}

func TestAnUnknownSiteIsRefused(t *testing.T) {
	c := prefetch.New(time.Time{}, wire.Order{ID: 1, Sites: []string{"far", "atlantis"}}, prefetch.Terms{})
	if err := c.Hear(time.Time{}, "home", step{site: "home"}.jobStatus()); !errcode.Is(err, errcode.Invalid) {
		t.Errorf("got %v", err)
	}
}
