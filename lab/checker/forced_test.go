package checker_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/checker"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/history/historytest"
)

func TestForcedWaits(t *testing.T) {
	const second = time.Second
	// took has a0 take a share of the file from the hub, in the second before the given time.
	took := func(h *history.History, share float64, at time.Duration) {
		r := historytest.Response("a", at-second, at, int64(share*historytest.Size))
		r.Client = h.Nodes[0].IP
		h.Hub.Responses = append(h.Hub.Responses, r)
	}
	holds := func(h *history.History, node string) {
		h.Adds = append(h.Adds, history.Add{Node: node, File: historytest.Entry.SHA256})
	}
	for name, c := range map[string]struct {
		change func(*history.History)
		want   time.Duration
	}{
		"the victim held less than the slack": {func(h *history.History) { took(h, 0.25, 5*second) }, 0},
		"the victim held more":                {func(h *history.History) { took(h, 0.5, 5*second) }, 15 * second},
		"it had had time to pass that on":     {func(h *history.History) { took(h, 0.5, 2*second) }, 0},
		"it was the only holder":              {func(h *history.History) { holds(h, "a0") }, 20 * second},
		"there was another holder":            {func(h *history.History) { holds(h, "a0"); holds(h, "a2") }, 0},
		"it counted as dead before it woke up": {func(h *history.History) {
			holds(h, "a0")
			h.DeadAfter = 8 * second
		}, 8 * second},
		"another pull did not wait": {func(h *history.History) {
			took(h, 0.5, 5*second)
			h.Pulls[2].End = 11 * second
		}, 0},
	} {
		h := historytest.Flawless(1, 3)
		h.Faults = []history.Fault{{Kind: history.Pause, At: 5 * second, Until: 25 * second, Victims: []string{"a0"}}}
		for i := range h.Pulls {
			h.Pulls[i].End = 40 * second
		}
		c.change(h)
		if got := checker.ForcedWaits(history.NewIndex(h))[&h.Pulls[1]]; got != c.want {
			t.Errorf("%s: the forced wait is %v, want %v", name, got, c.want)
		}
	}
}
