package wire

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestOrdersAndSummariesAreChecked(t *testing.T) {
	changed := func(change func(*Order)) *Order {
		o := order
		change(&o)
		return &o
	}
	for name, m := range map[string]Message{
		"an order for a URL":        changed(func(o *Order) { o.Target, o.Commit = source.Target{URL: "http://10.0.0.1/a"}, "" }),
		"an order for two targets":  changed(func(o *Order) { o.Target.URL = "http://10.0.0.1/a" }),
		"an unpinned order":         changed(func(o *Order) { o.Commit = "" }),
		"a commit that escapes":     changed(func(o *Order) { o.Commit = "../../x" }),
		"a repository that does":    changed(func(o *Order) { o.Target.Repo = "../x" }),
		"a misspelt selector":       changed(func(o *Order) { o.Selector = []string{"a=="} }),
		"a job poll of a bad order": &JobPoll{Orders: []Order{*changed(func(o *Order) { o.ID = 0 })}},
		"too many orders":           &JobPoll{Orders: slices.Repeat([]Order{order}, MaxOrders+1)},
		"more held than wanted":     &JobReport{Jobs: []Job{{Progress: Progress{Held: 1}}}},
		"a status that is silent":   &JobReport{Jobs: []Job{{Progress: Progress{Phase: Silent}}}},
		"a long name":               &Join{Description: Description{Name: strings.Repeat("n", MaxText+1)}},
		"a machine without a name":  &JobStatus{Machines: []Machine{{}}},
		"levels of nobody":          &Summary{Releases: []Release{{Levels: []byte{1}}}},
		"nobody silent":             &Summary{Machines: []string{"a"}, Silent: []int{1}},
	} {
		if _, err := roundTrip(m); !errors.Is(err, ErrGarbled) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTheSparsestJobStatusFits(t *testing.T) {
	if _, err := roundTrip(&JobStatus{Machines: slices.Repeat([]Machine{{Addr: addr}}, maxMachines)}); err != nil {
		t.Error(err)
	}
}

func TestEveryKindOfRepositoryFitsAnOrder(t *testing.T) {
	for _, repo := range []string{"org/model", "gpt2", "datasets/squad", "datasets/org/data", "kernels/org/kernel"} {
		o := order
		o.Target.Repo = repo
		if _, err := roundTrip(&o); err != nil {
			t.Errorf("%s: %v", repo, err)
		}
	}
}
