package delivery

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// event has the fields of a pull's JSON events that these tests read.
type event struct{ Event, Path, Method, ID string }

// outcome returns how each file of a pull with --json was placed, and its last event.
func outcome(c *cluster.Cluster, r cluster.Result) (methods map[string]string, done event) {
	c.Helper()
	if r.Code != 0 {
		c.Fatalf("the pull failed: %+v", r)
	}
	methods = map[string]string{}
	for line := range strings.Lines(r.Stdout) {
		done = event{}
		c.Must(json.Unmarshal([]byte(line), &done))
		if done.Event == "file" {
			methods[done.Path] = done.Method
		}
	}
	return methods, done
}

// scribble changes a file's first byte, and puts its modification time back.
func scribble(c *cluster.Cluster, path string) {
	c.Helper()
	info, err := os.Stat(path)
	c.Must(err)
	content, err := os.ReadFile(path)
	c.Must(err)
	content[0]++
	c.Must(os.Chmod(path, 0o600))
	c.Must(os.WriteFile(path, content, 0))
	c.Must(os.Chmod(path, info.Mode()))
	c.Must(os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func hasReflinks(dir string) bool {
	const script = `echo >probe && cp --reflink=always probe clone`
	probe := exec.Command("sh", "-c", script)
	probe.Dir = dir
	return probe.Run() == nil
}

// elsewhere returns a folder on another filesystem than the nodes'.
func elsewhere(c *cluster.Cluster) string {
	dir, err := os.MkdirTemp("/dev/shm", "kettle-test-")
	if err != nil || strings.HasPrefix(os.TempDir(), "/dev/shm") {
		cluster.Missing(c.T, "/dev/shm, as a second filesystem")
	}
	c.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func TestAPullLeavesAloneWhatIsRightAndReplacesWhatIsNot(t *testing.T) {
	for _, place := range []string{"--to", "--cache-dir"} {
		for _, far := range []bool{false, true} {
			t.Run(fmt.Sprint(place, " on another filesystem: ", far), func(t *testing.T) {
				c := cluster.New(t, 0, public)
				me := c.Me().With("KETTLE_DATA=" + c.Serve(1)[0].Data)
				dir := filepath.Join(me.Home, "got")
				if far {
					dir = elsewhere(c)
				}
				pull := func(flags ...string) (map[string]string, event) {
					return outcome(c, me.Start("kettle", append(flags, "pull", "--json", public.Name, place, dir)...)())
				}
				_, first := pull()
				// With the weights' hub stalled, only a pull that needs no copy of them to compare with can end.
				if far {
					me.Run(0, "kettle", "rm", public.Name)
				}
				lift := c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
				links := machine{Cluster: c}.stat(first.Path, shard).Ctim
				methods, second := pull()
				if methods[shard] != "present" || methods["config.json"] != "present" || second != first {
					t.Errorf("the second pull placed %v, and ended with %v after %v", methods, second, first)
				}
				if (machine{Cluster: c}).stat(first.Path, shard).Ctim != links {
					t.Error("the weights were written or linked again")
				}
				lift()

				for _, f := range public.Files {
					scribble(c, filepath.Join(first.Path, f.Path))
				}
				pull()
				c.Holds(first.Path, public.Name)
			})
		}
	}
}

func TestACopyMadeByHandIsComparedAndKept(t *testing.T) {
	c := cluster.New(t, 0, public)
	me, dir := c.Me().With("KETTLE_DATA="+c.Serve(1)[0].Data), elsewhere(c)
	me.Run(0, "kettle", "pull", public.Name, "--copy", "--to", "got")
	me.Run(0, "sh", "-c", "cp got/* "+dir)
	methods, _ := outcome(c, me.Start("kettle", "pull", "--json", public.Name, "--to", dir)())
	if methods[shard] != "present" {
		t.Errorf("placed %v", methods)
	}
}

func TestPeersCanPullAnIdentifierWhoseFilesWereAlreadyThere(t *testing.T) {
	weights := hub.File{Path: shard, Size: 2 << 20, Content: "unchanged"}
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{weights}})
	nodes, me := c.Serve(2), c.Me()
	me.Run(0, "kettle", "pull", "--data", nodes[0].Data, "org/model", "--to", "got")
	_, err := c.Hub.Commit("org/model", "v2", []hub.File{weights, {Path: "config.json", Size: 10, Plain: true}})
	c.Must(err)
	_, done := outcome(c, me.Start("kettle", "pull", "--json", "--data", nodes[0].Data, "org/model@v2", "--to", "got")())
	me.Run(0, "kettle", "pull", "--data", nodes[1].Data, done.ID, "--to", "theirs", "--timeout", "1m")
}

// pullTogether has every node pull at once, checks what each gets, and returns how many files they wrote between them.
func pullTogether(c *cluster.Cluster, repo hub.Repo, flags ...string) (written int) {
	var pulls []func() cluster.Result
	for _, n := range c.Nodes {
		pulls = append(pulls, n.Start("kettle", append([]string{"pull", "--json", "--data", n.Data, repo.Name}, flags...)...))
	}
	for _, wait := range pulls {
		methods, done := outcome(c, wait())
		c.Holds(done.Path, repo.Name)
		for _, method := range methods {
			if method != "present" {
				written++
			}
		}
	}
	return written
}

func TestMachinesThatShareAFolderWriteEachFileOnce(t *testing.T) {
	repo := hub.Repo{Name: "org/model", Files: []hub.File{{Path: "config.json", Size: 100, Plain: true}}}
	for i := range 4 {
		repo.Files = append(repo.Files, hub.File{Path: fmt.Sprintf("shards/%d.bin", i), Size: 8 << 20})
	}
	for _, place := range []string{"--to", "--cache-dir"} {
		t.Run(place, func(t *testing.T) {
			c := cluster.New(t, 0, repo)
			dir := elsewhere(c)
			c.Serve(5)
			if copies := pullTogether(c, repo, place, dir); copies != len(repo.Files) {
				t.Errorf("%d files were written", copies)
			}
			if left := c.Me().Run(0, "find", dir, "-name", ".kettle*").Stdout; left != "" {
				t.Errorf("left behind: %s", left)
			}
		})
	}
}
