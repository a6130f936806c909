//go:build linux

package checker_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/checker"
	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/runner"
	"github.com/kettle-swarm/kettle/lab/scenario"
	"github.com/kettle-swarm/kettle/tests/web"
)

// Each site has one node, so an honest impostor needs no peers. It stops half
// way, and only the reboot moves it on: no outcome depends on timing.
const impostorScenario = `
timeout = "60s"
links = { origin = "100MiB" }
site = [{ name = "a", nodes = 1 }, { name = "b", nodes = 1 }]
repo = [{ name = "acme/model", size = "1MiB", shards = 1 }]
ask = [{ repo = "acme/model" }]
fault = [{ do = "reboot", role = "all", progress = 0.509 }]
`

// TestImpostors runs the whole lab, with real processes, on a small downloader
// that has one flaw at a time. It shows that each flaw reaches the checker.
func TestImpostors(t *testing.T) {
	for flaw, broken := range map[string][]checker.Rule{
		"none":      nil,
		"corrupts":  {checker.Identical},
		"misnames":  {checker.SameIdentifier},
		"stampedes": {checker.OriginBound},
		"forgets":   {checker.OriginBound, checker.Resumes},
		"litters":   {checker.NeverPartial},
		"quits":     {checker.Finishes},
	} {
		t.Run(flaw, func(t *testing.T) {
			s, err := scenario.Parse(flaw, []byte(impostorScenario))
			if err != nil {
				t.Fatal(err)
			}
			plan, err := s.Plan(1)
			if err != nil {
				t.Fatal(err)
			}
			h, err := runner.Run(t.Context(), plan, runner.Options{Client: impostor{flaw}, Force: true})
			if err != nil {
				t.Fatal(err)
			}
			result := checker.Check(h)
			_ = result.WriteText(t.Output())
			if !slices.Equal(result.Broken(), broken) {
				t.Errorf("broken: %v, want %v", result.Broken(), broken)
			}
		})
	}
}

// An impostor is a client that runs this test binary.
type impostor struct{ flaw string }

func (impostor) Prepare(context.Context, string, []client.File) error { return nil }
func (impostor) Add(client.Node, client.Request) []string             { return nil }
func (impostor) Serve(client.Node) []string                           { return []string{"sleep", "600"} }
func (impostor) FollowsLinks() bool                                   { return true }

func (impostor) Status(n client.Node) []string {
	return []string{"sh", "-c", `cat "$0/status" 2>/dev/null || echo '{"members": 1}'`, n.Data}
}

func (i impostor) Pull(n client.Node, r client.Request) []string {
	f := r.Files[0]
	return []string{os.Args[0], "impostor", i.flaw, n.Data, filepath.Join(r.To, f.Path), f.URL, f.SHA256, fmt.Sprint(f.Content.Size())}
}

func TestMain(m *testing.M) {
	if a := os.Args; len(a) == 8 && a[1] == "impostor" {
		d := download{flaw: a[2], data: a[3], final: a[4], url: a[5], key: source.Key{Kind: source.SHA256}}
		d.key.Digest, _ = manifest.ParseHash(a[6])
		d.key.Size, _ = strconv.ParseInt(a[7], 10, 64)
		if err := d.run(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
	os.Exit(m.Run())
}

// A download is an impostor's pull.
type download struct {
	flaw, data, final, url string
	key                    source.Key
	content                []byte
	received               int64
}

func (d *download) run() (err error) {
	if err := errors.Join(os.MkdirAll(d.data, 0o755), os.MkdirAll(filepath.Dir(d.final), 0o755)); err != nil {
		return err
	}
	partial := filepath.Join(d.data, "partial")
	if d.content, err = os.ReadFile(partial); err != nil {
		return d.firstHalf(partial)
	}
	id := d.key.Digest.String()
	switch d.flaw {
	case "corrupts":
		d.content[0]++
	case "misnames":
		id = d.data
	case "stampedes":
		_, _ = d.get(d.key.Size/2, d.key.Size)
	case "forgets":
		d.content = nil
	case "quits":
		return errors.New("gave up")
	}
	if err := errors.Join(d.fetch(d.key.Size), os.WriteFile(partial, d.content, 0o644), d.report(), os.Rename(partial, d.final)); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]string{"event": "file", "path": filepath.Base(d.final), "id": id})
}

func (d *download) firstHalf(partial string) error {
	err := errors.Join(d.fetch(d.key.Size/2), os.WriteFile(partial, d.content, 0o644))
	if d.flaw == "litters" {
		err = errors.Join(err, os.WriteFile(d.final, d.content, 0o644))
	}
	if err := errors.Join(err, d.report()); err != nil {
		return err
	}
	_, _ = d.get(0, d.key.Size/100) // this takes the run's progress to where the reboot strikes
	time.Sleep(time.Minute)
	return errors.New("the reboot never came")
}

// fetch extends the content to a length.
func (d *download) fetch(length int64) error {
	more, err := d.get(int64(len(d.content)), length)
	d.content = append(d.content, more...)
	d.received += int64(len(more))
	return err
}

func (d *download) get(from, to int64) ([]byte, error) {
	request, err := http.NewRequest(http.MethodGet, d.url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, to-1))
	response, err := web.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// report publishes the progress, as a status and as an event. A status outlives
// its process here, so the first half's must not claim to have received anything.
func (d *download) report() error {
	file := status.File{Key: d.key, Held: int64(len(d.content))}
	if file.Held == d.key.Size {
		file.Received.Origin = d.received
	}
	text, err := json.Marshal(status.Node{Members: 1, Files: []status.File{file}})
	path := filepath.Join(d.data, "status")
	return errors.Join(err, os.WriteFile(path+".new", text, 0o644), os.Rename(path+".new", path),
		json.NewEncoder(os.Stdout).Encode(map[string]any{"event": "progress", "held": file.Held, "size": d.key.Size}))
}
