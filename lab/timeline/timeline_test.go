package timeline

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

// steady returns a pull that waits a second for its listing, and then receives 100 bytes a second on a tenth of its cores.
func steady(name string, seconds int) Record {
	r := Record{Name: name, Listed: 1, Ended: float64(1 + seconds), Samples: []Sample{{}}}
	for s := range int64(seconds + 1) {
		r.Samples = append(r.Samples, Sample{
			At: float64(s + 1), Arrived: float64(s) / float64(seconds),
			Counters: Counters{In: 100 * s, Busy: 10 * (s + 1), Idle: 90 * (s + 1)},
		})
	}
	return r
}

func wantLines(t *testing.T, table string, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if !strings.Contains(table, line) {
			t.Errorf("no %q in\n%s", line, table)
		}
	}
}

func TestATableSeparatesTheTailFromTheRest(t *testing.T) {
	records := []Record{steady("slow", 9)}
	for i := range 9 {
		records = append(records, steady(fmt.Sprint(i), 4))
	}
	wantLines(t, Table(records, 200, 2),
		"Worst wait 10.00 s, floor 2.00 s: 5.00 times the floor. Tail 5.00 s.",
		"| Verified and placed | 5.00 | 5.00 | 10.00 | 10.00 |",
		"| Link receiving | 40% | 45% |",
		"| Waiting for the listing | 20% | 10% |",
		"| Waiting for more pieces | 40% | 45% |",
		"| *Meanwhile, cores in use* | 10% | 10% |",
		"| slow | 0 | 10.00 | 2.00 | 6.00 | 10.00 | 10% |  |")
}

func TestAnIdleLinkIsChargedToFullCoresAndThenToTheDisk(t *testing.T) {
	r := Record{Listed: 0.1, Ended: 2, Samples: []Sample{
		{},
		{At: 1, Arrived: 0.5, Counters: Counters{In: 50, Busy: 95, Idle: 5}},
		{At: 2, Arrived: 1, Counters: Counters{In: 100, Busy: 95, Disk: 20, Idle: 85}},
	}}
	wantLines(t, Table([]Record{r}, 100, 1), "| Link receiving | 50% |", "| Computing | 25% |", "| On disk | 10% |", "| Waiting for more pieces | 15% |")
}

func TestAFailedPullNeverFinishes(t *testing.T) {
	pull := exec.Command("sh", "-c", `echo '{"event":"plan"}'; echo '{"event":"progress","size":8,"received":{"site":2},"waiting":"a holder"}'; exit 5`)
	r, err := Run(t.Context(), "broken", "lo", pull)
	if err != nil {
		t.Fatal(err)
	}
	if got := r.Samples[len(r.Samples)-1].Arrived; r.Exit != 5 || got != 0.25 {
		t.Errorf("exit %d with a share of %v, want 5 and 0.25", r.Exit, got)
	}
	wantLines(t, Table([]Record{steady("fine", 1), r}, 100, 1), "Worst wait never", "| broken | 5 |", "| a holder |")
}
