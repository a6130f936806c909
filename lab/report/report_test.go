package report_test

import (
	"encoding/json"
	"io"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/history/historytest"
	"github.com/kettle-swarm/kettle/lab/report"
)

// troubled returns a run of 200 nodes in which a0 is paused and so finishes at
// three times the floor, and site b fetches a tenth of the file again.
func troubled() *history.History {
	h := historytest.Flawless(2, 100)
	h.Scenario, h.WANRate = "<troubled>", 1
	h.Faults = []history.Fault{{Kind: history.Pause, At: time.Second, Until: 21 * time.Second, Victims: []string{"a0"}}}
	h.Pulls[0].End = 3 * historytest.Floor
	h.Pulls[1].PooledFloor = historytest.Floor / 2
	h.Hub.Responses = append(h.Hub.Responses,
		historytest.Response("b", 0, time.Second, historytest.Size/10),
		history.Response{Site: "b", Class: history.API, Status: 429})
	return h
}

func TestNumbers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.json")
	if err := troubled().Save(path); err != nil {
		t.Fatal(err)
	}
	h, err := history.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	r := report.New(h)
	for name, c := range map[string]struct{ got, want float64 }{
		"healthy pulls":     {float64(r.Healthy.Pulls), 199},
		"healthy worst":     {r.Healthy.OverFloor.Worst, 2},
		"healthy p50":       {r.Healthy.OverFloor.P50, 1.51},
		"worst of all":      {r.All.OverFloor.Worst, 3},
		"p99 of all":        {r.All.Seconds.P99, 20},
		"over pooled floor": {r.Healthy.OverPooled.Worst, 2.04},
		"origin of a":       {r.Sites[0].OverSize(), 1},
		"worst origin":      {r.WorstOrigin, 1.1},
		"worst file":        {r.WorstFile, 1.1},
		"from the site":     {float64(r.Total.Received.Site), 200 * historytest.Size},
		"lookups":           {float64(r.Total.Lookups()), 1},
		"refusals":          {float64(r.Sites[1].Refused), 1},
		"CPU per GiB":       {r.Costs.CPUPerGiB, 5.12},
		"memory together":   {float64(r.Costs.PeakTogether), 40 << 20},
		"control share":     {r.Costs.ControlShare, 0.005},
	} {
		if math.Abs(c.got-c.want) > 1e-6 {
			t.Errorf("%s is %v, want %v", name, c.got, c.want)
		}
	}
}

func TestAHungPullIsTheWorstWait(t *testing.T) {
	h := historytest.Flawless(1, 3)
	h.Pulls[1].Ending, h.Pulls[1].End = history.Outlived, historytest.End
	r := report.New(h)
	if r.OK || r.Healthy.Unfinished != 1 || r.Healthy.Worst.Node != "a1" || r.Healthy.OverFloor.Worst != 60 {
		t.Errorf("OK is %v, and the waits are %+v", r.OK, r.Healthy)
	}
}

func TestAPullThatTimedOutIsTheWorstWait(t *testing.T) {
	h := historytest.Flawless(1, 3)
	h.Pulls[1].Exit = 1
	h.Pulls[1].End = 4 * historytest.Floor
	h.Nodes[1].Up = 1 << 10
	r := report.New(h)
	if r.Healthy.OverFloor.Worst != 4 || r.Slowest[0].Node != "a1" {
		t.Errorf("the waits are %+v", r.Healthy)
	}
	render(t, r.WriteTable, "a1 (unfinished)", "1.0 KiB/s")
}

func TestAForcedWaitIsReportedAndLeftOut(t *testing.T) {
	h := historytest.Flawless(1, 2)
	h.Adds = []history.Add{{Node: "a0", File: historytest.Entry.SHA256}}
	h.Faults = []history.Fault{{Kind: history.Pause, At: time.Second, Until: 21 * time.Second, Victims: []string{"a0"}}}
	h.Pulls[1].End = 32 * time.Second
	if w := report.New(h).Healthy; w.Forced != 20 || w.Seconds.Worst != 32 || w.OverFloor.Worst != 1.2 {
		t.Errorf("the waits are %+v", w)
	}
}

func TestCopies(t *testing.T) {
	h := historytest.Flawless(1, 4)
	h.Adds = []history.Add{{Node: "a0", File: historytest.Entry.SHA256}}
	for i := range h.Nodes {
		h.Nodes[i].Received = int64(1+i) * historytest.Size
		h.Nodes[i].Sent = int64(2+i) * historytest.Size
	}
	if c := report.New(h).Copies; c.Intake.P50 != 3 || c.Intake.Worst != 4 || c.HolderSent != 2 || c.Holder != "a0" {
		t.Errorf("the copies are %+v", c)
	}
}

func TestOnlyAMachineWithAnOrdinaryUplinkCountsAsMute(t *testing.T) {
	h := historytest.Flawless(1, 4)
	for i, sent := range []int64{0, 0, historytest.Size / 50, historytest.Size / 20} {
		h.Nodes[i].Received, h.Nodes[i].Sent = historytest.Size, sent
	}
	h.Nodes[0].Up = 1000
	if mute := report.New(h).Copies.Mute; mute != 2 {
		t.Errorf("%d machines are mute, want 2", mute)
	}
}

func render(t *testing.T, write func(io.Writer) error, wants ...string) string {
	t.Helper()
	var out strings.Builder
	if err := write(&out); err != nil {
		t.Fatal(err)
	}
	for _, want := range wants {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the output lacks %q", want)
		}
	}
	for _, junk := range []string{"NaN", "Inf", "%!", "ZgotmplZ", "<script", "http"} {
		if strings.Contains(out.String(), junk) {
			t.Errorf("the output holds %q", junk)
		}
	}
	return out.String()
}

func TestOutputs(t *testing.T) {
	r := report.New(troubled())
	render(t, r.WriteTable, "healthy nodes", "2.000×", "pooled floor", "pause (a0) for 20.0 s", "promise 3", "result: worst/floor=2.000 origin/size=1.100 cpu/GiB=5.12")
	render(t, r.WriteHTML, "&lt;troubled&gt;", "<polyline", `class="mark"`, "2.000×", "No promise broken")
	var decoded report.Report
	if err := json.Unmarshal([]byte(render(t, r.WriteJSON)), &decoded); err != nil || decoded.All != r.All {
		t.Errorf("the JSON decodes to %+v, with error %v", decoded.All, err)
	}
}

func TestARunInWhichNothingHappened(t *testing.T) {
	r := report.New(&history.History{Sites: []history.Site{{Name: "a"}}})
	render(t, r.WriteTable, "not tested")
	render(t, r.WriteHTML)
	render(t, r.WriteJSON)
}

func TestARepeatedPullWaitsFromItsFirstRequest(t *testing.T) {
	h := historytest.Flawless(1, 1)
	again := h.Pulls[0]
	again.Start, again.Earlier, again.End = 8*time.Second, 8*time.Second, 15*time.Second
	h.Pulls[0].Ending, h.Pulls[0].End = history.Killed, 7*time.Second
	h.Pulls = append(h.Pulls, again)
	if w := report.New(h).Headline(); w.Pulls != 1 || w.Unfinished != 0 || w.OverFloor.Worst != 1.5 {
		t.Errorf("the waits are %+v", w)
	}
}
