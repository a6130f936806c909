package progress

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

var (
	big   = source.Key{Kind: source.SHA256, Size: 100 << 20}
	small = source.Key{Kind: source.SHA256, Size: 1 << 10}
	plan  = pull.Plan{Files: []source.Entry{{Path: "big", Key: big}, {Path: "a", Key: small}, {Path: "same as a", Key: small}}}
)

func TestRateAndSharesSurviveARestart(t *testing.T) {
	var m meter
	m.start(plan)
	now := time.Unix(0, 0)
	m.frame(now)
	// The first 40 MiB were held before this pull, and say nothing about its rate.
	m.update(status.File{Key: big, Held: 50 << 20, Received: status.Bytes{Site: 10 << 20}})
	m.update(status.File{Key: big, Held: 70 << 20, Received: status.Bytes{Site: 30 << 20}})
	m.update(status.File{Key: big, Held: 80 << 20, Received: status.Bytes{Origin: 10 << 20}})
	f := m.frame(now.Add(4 * time.Second))
	if got, want := list(f.amount(), f.speed(), f.eta(), Sources(f.Received)),
		"80 MiB of 100 MiB, 10 MiB/s, ETA 3s, 75% from peers, 25% from the origin"; got != want {
		t.Errorf("got %s\nwant %s", got, want)
	}
	m.frame(now.Add(5 * time.Second))
	if f := m.frame(now.Add(10 * time.Second)); f.Rate != 0 {
		t.Errorf("a stalled pull has the rate %d", f.Rate)
	}
}

func TestCloseSaysWhatIsLacking(t *testing.T) {
	d := ForPeople(new(strings.Builder))
	d.Planned(plan)
	d.Progress(status.File{Key: big, Held: 99 << 20, Waiting: "nobody holds pieces 396-399"})
	d.Progress(status.File{Key: small, Held: small.Size})
	d.Placed(pull.File{Path: "a"})
	d.Placed(pull.File{Path: "same as a"})
	want := "1.0 MiB in 1 file still missing: nobody holds pieces 396-399\n  big lacks 1.0 MiB of 100 MiB"
	if got := d.Close(); got != want {
		t.Errorf("got %s\nwant %s", got, want)
	}
}

func TestLinesAreSparseAndHarmless(t *testing.T) {
	var out strings.Builder
	l := lines{w: &out}
	l.draw(frame{Waiting: "the node"})
	for i := range drawsPerLine {
		l.draw(frame{Waiting: fmt.Sprintf("\x1b[2Jthe hub, try %d", i)})
	}
	for range drawsPerLine + 1 {
		l.draw(frame{Held: 1, Size: 2, Pending: make([]pending, 1)})
	}
	if want := "Waiting: the node\nWaiting:  [2Jthe hub, try 0\n 50%  1 B of 2 B\n 50%  1 B of 2 B\n"; out.String() != want {
		t.Errorf("got %q", out.String())
	}
}
