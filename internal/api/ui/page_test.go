package ui_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/kettle-swarm/kettle/internal/api/ui"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

var pictures = flag.String("pictures", "", "save screenshots in this folder")

const hostile = `<img src=x onerror="document.title='owned'">`

// fleet is a site of 1,000 machines, a small one, and one that does not answer.
type fleet struct{ down atomic.Bool }

func (f *fleet) Survey() (string, map[string]*wire.Summary, error) {
	if f.down.Load() {
		return "", nil, errors.New("stopping")
	}
	return "oslo", map[string]*wire.Summary{"oslo": site("oslo", 1000), "lima": site("lima", 40), "perth": nil}, nil
}

func (*fleet) SurveyOrders(context.Context) (orders.Report, error) {
	behind := wire.Machine{Addr: netip.MustParseAddrPort("10.0.0.9:7400"), Name: "lima-9", Progress: wire.Progress{Why: hostile}}
	return orders.Report{Orders: []orders.Standing{{
		StandingOrder: wire.StandingOrder{Target: "team/policy@main", Selector: wire.Selector{"role=rollout"}},
		Progress:      []wire.OrderTally{{Site: "lima", Versions: 2, Machines: 37, Done: 34, Behind: []wire.Machine{behind}}},
	}}}, nil
}

func site(name string, machines int) *wire.Summary {
	const size, shards = 140 << 30, 30
	addr, all := netip.MustParseAddrPort("10.0.0.1:7400"), int64(machines)
	s := &wire.Summary{
		Site: name, Coordinator: addr, Silent: []int{2},
		Rates:    status.Bytes{Origin: 240 << 20, Site: all * 200 << 20},
		Received: status.Bytes{Origin: size, Site: all * size, Saved: 40 << 30},
	}
	moving := wire.Release{ID: 1, Name: "org/model", Commit: "c0ffee0123", Size: size, Held: all * size / 2, Wanted: all * size, Rate: all * 200 << 20}
	moving.Received = status.Bytes{Origin: size / 5, Saved: 12 << 30}
	finished := wire.Release{ID: 2, Size: size, Held: all * size, Wanted: all * size, Longest: 10 * time.Minute, Rest: time.Minute}
	for i := range machines {
		s.Machines = append(s.Machines, fmt.Sprintf("%s-%04d (10.0.%d.%d:7400)", name, i, i/256, i%256))
		moving.Levels, finished.Levels = append(moving.Levels, byte(100-i*37%80)), append(finished.Levels, wire.LevelDone)
	}
	copy(moving.Levels[1:], []byte{wire.LevelFailed, wire.LevelSilent, wire.LevelStraggling + 5, wire.LevelUninvolved})
	for _, phase := range []wire.Phase{wire.Working, wire.Silent, wire.Failed} {
		moving.Stragglers = append(moving.Stragglers, wire.Machine{Addr: addr, Name: name, Progress: wire.Progress{Phase: phase, Size: size, Why: hostile}})
	}
	for i := range shards {
		f := wire.FileMap{Path: fmt.Sprint("shard-", i), Size: size / shards}
		for cell := range wire.MaxCells / shards {
			f.Cells = append(f.Cells, max(machines*(20-i)/20-cell, 0))
		}
		moving.Files = append(moving.Files, f)
	}
	copy(moving.Files[20].Cells, []int{1, 1, wire.CellFetching})
	s.Releases = []wire.Release{moving, finished}
	return s
}

// browser is a tab of Chromium. Its methods end the test if they fail.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// open also fails the test on any error in the page, and any request to elsewhere.
func open(t *testing.T, url string) browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("install chromium to run this test")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Errorf("the page threw %v", e.ExceptionDetails)
		case *log.EventEntryAdded:
			if e.Entry.Level == "error" && !strings.Contains(e.Entry.Text, "503") {
				t.Errorf("the page logged %s", e.Entry.Text)
			}
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(e.Request.URL, url) {
				t.Errorf("the page asked for %s", e.Request.URL)
			}
		}
	}))
	t.Cleanup(cancel)
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1320, 900), chromedp.Navigate(url))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluate[T any](b browser, expression string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

// await waits until an expression's text contains want.
func (b browser) await(expression, want string) {
	b.t.Helper()
	var got string
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if got = evaluate[string](b, "String("+expression+")"); strings.Contains(got, want) {
			return
		}
	}
	b.t.Fatalf("%s is %q, want %q in it", expression, got, want)
}

func (b browser) shows(selector, want string) {
	b.t.Helper()
	b.await(fmt.Sprintf("document.querySelector(%q)?.innerText", selector), want)
}

func (b browser) photograph(name string) {
	if *pictures == "" {
		return
	}
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err = errors.Join(err, os.WriteFile(filepath.Join(*pictures, name+".png"), picture, 0o644)); err != nil {
		b.t.Fatal(err)
	}
}

func TestAThousandMachinesInABrowser(t *testing.T) {
	f := new(fleet)
	server := httptest.NewServer(ui.Handler(f))
	t.Cleanup(server.Close)
	b := open(t, server.URL)

	b.shows("#figures", "1,038")
	b.shows(".release", "of 1,038 machines verified")
	b.shows("#figures", "80 GiB saved by coding")
	b.shows(".release", "24 GiB saved by coding")
	b.shows("#history", "Private release")
	b.shows(".stragglers tr", "failed: "+hostile)
	b.shows("#orders", "34 of 37")
	b.shows("#orders", "lima-9 (10.0.0.9:7400): "+hostile+"\nand 2 more")
	b.do(chromedp.Click(".stragglers button"))
	b.await("document.querySelectorAll('.stragglers tr').length", "6")
	if elements := evaluate[int](b, "document.querySelectorAll('*').length"); elements > 400 {
		t.Errorf("%d elements: the document grows with the fleet", elements)
	}

	// The second tile of the large site is its failed machine.
	const tiles = "document.querySelectorAll('canvas.machines')[1]"
	corner := evaluate[[]float64](b, "(r => [r.x, r.y])("+tiles+".getBoundingClientRect())")
	b.await(tiles+".getContext('2d').getImageData(10, 3, 1, 1).data", "214,60,53,255")
	b.do(chromedp.MouseEvent("mouseMoved", corner[0]+10, corner[1]+3))
	b.shows("#tip", "oslo-0001 (10.0.0.1:7400)\nfailed")
	b.photograph("wide")

	b.do(chromedp.SendKeys("#find", "OSLO-0003"))
	b.shows("#found", "org/model straggling, at 5%")

	b.do(chromedp.EmulateViewport(390, 800))
	b.await("document.documentElement.scrollWidth <= innerWidth", "true")
	b.shows(".site.absent", "Does not answer")
	b.photograph("narrow")

	f.down.Store(true)
	b.shows("#pulse", "does not answer")
	f.down.Store(false)
	b.shows("#pulse", "Live, from oslo")
}
