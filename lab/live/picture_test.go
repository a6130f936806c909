package live

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kettle-swarm/kettle/lab/machine"
	"github.com/kettle-swarm/kettle/lab/runner"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

func TestOnlyAVerifiedCopyFillsItsTank(t *testing.T) {
	s, err := scenario.Parse("test", []byte(`
		site = [{ name = "oslo", nodes = 4, origin = "1MiB" }]
		repo = [{ name = "lab/model", size = "16MiB" }]
		ask = [{}]`))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := s.Plan(1)
	if err != nil {
		t.Fatal(err)
	}
	node := func(have int64, complete int) runner.NodeSnapshot {
		return runner.NodeSnapshot{Progress: machine.Progress{Have: have, Started: 1, Complete: complete}, Up: true}
	}
	lines := newPicture(plan).draw(runner.Snapshot{
		Elapsed:     8 * time.Second,
		OriginBytes: []int64{8 << 20},
		Nodes:       []runner.NodeSnapshot{node(0, 0), node(8<<20, 0), node(16<<20, 0), node(16<<20, 1)},
	}, 80)
	want := []string{
		"oslo     hub link 1.0 MiB/s ━━━━━━━━━───────── 0.50 copies",
		"        ▇▇ ██ ",
		"  ▁▁ ██ ██ ██ ",
	}
	if diff := cmp.Diff(want, lines[3:6]); diff != "" {
		t.Error(diff)
	}
	if last := lines[len(lines)-1]; !strings.Contains(last, "1 of 4 verified") {
		t.Errorf("the last line is %q", last)
	}
}
