package cli_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/kettle-swarm/kettle/internal/cli"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/process"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"kettle": func() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) },
		"get":    get,
	})
}

// get prints the body of the URL that is its argument.
func get() {
	response, err := web.Client.Get(os.Args[1])
	if err != nil {
		os.Exit(1)
	}
	io.Copy(os.Stdout, response.Body)
}

// TestScripts runs real kettle processes against a hub of each script's own.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:   "testdata",
		Setup: setUp,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits":  exits,
			"await":  await,
			"start":  start,
			"signal": sendSignal,
			"reap":   reap,
			"fault":  fault,
			"lift":   lift,
			"same":   same,
		},
	})
}

// world is what one script has around it.
type world struct {
	hub       *hub.Hub
	lifts     []func()
	processes map[string]*exec.Cmd
}

func worldOf(ts *testscript.TestScript) *world { return ts.Value(worldKey{}).(*world) }

type worldKey struct{}

const site = "here"

func setUp(env *testscript.Env) error {
	files := []hub.File{
		{Path: "config.json", Size: 100, Plain: true},
		{Path: "empty", Plain: true},
		{Path: "model.safetensors", Size: 1<<20 + 1},
		{Path: "onnx/model.onnx", Size: 300 << 10},
	}
	h, err := hub.Start(hub.Config{
		Sites: []hub.Site{{Name: site}},
		Repos: []hub.Repo{
			{Name: "org/model", Files: files},
			{Name: "org/one", Files: []hub.File{{Path: "one.bin", Size: 1 << 20}}},
			{Name: "org/two", Files: []hub.File{{Path: "two.bin", Size: 1 << 20}}},
			{Name: "org/three", Files: []hub.File{{Path: "three.bin", Size: 1 << 20}}},
			{Name: "datasets/org/data", Files: []hub.File{{Path: "rows.parquet", Size: 1 << 10}}},
			{Name: "org/private", Files: files, Access: hub.Private, Tokens: []string{"good"}},
			{Name: "org/gated", Files: files, Access: hub.Gated, Tokens: []string{"good"}},
		},
		Bare: []hub.BareFile{{Path: "weights.bin", Size: 600 << 10}},
	})
	if err != nil {
		return err
	}
	env.Defer(h.Close)
	huge := httptest.NewServer(http.HandlerFunc(serveHuge))
	env.Defer(huge.Close)
	env.Values[worldKey{}] = &world{hub: h, processes: map[string]*exec.Cmd{}}

	// An empty file keeps the machine's own settings out.
	settings := filepath.Join(env.WorkDir, "empty.toml")
	env.Setenv("KETTLE_CONFIG", settings)
	env.Setenv("KETTLE_DATA", filepath.Join(env.WorkDir, "data"))
	env.Setenv("HF_HOME", filepath.Join(env.WorkDir, "hf"))
	env.Setenv("HF_ENDPOINT", h.URL(site))
	env.Setenv("GORACE", "atexit_sleep_ms=0")
	env.Setenv("COMMIT", h.Versions("org/model", hub.DefaultBranch)[0].Commit)
	env.Setenv("BARE", h.BareURL(site, "weights.bin"))
	env.Setenv("HUGE", huge.URL+"/huge.bin")
	// A script's daemons have an IP of their own. On 127.0.0.1 any other test's socket could take a port while its daemon
	// is down, or before it has started. The ports are not tried, or a process that is starting could inherit the socket.
	random := sha256.Sum256([]byte(env.WorkDir))
	ip := net.IPv4(127, random[0]|128, random[1], random[2]%254+1)
	for i, name := range []string{"A", "B", "C", "D"} {
		env.Setenv(name, fmt.Sprintf("%s:%d", ip, 22000+2*i))
	}
	return os.WriteFile(settings, nil, 0o644)
}

// serveHuge offers a file that fits no disk.
func serveHuge(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", `"huge"`)
	http.ServeContent(w, r, "huge.bin", time.Time{}, io.NewSectionReader(zeros{}, 0, source.MaxSize))
}

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	return len(p), nil
}

// exits CODE COMMAND... runs a command that must exit with that code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	wantExit(ts, args[0], ts.Exec(args[1], args[2:]...))
}

func wantExit(ts *testscript.TestScript, want string, err error) {
	got := 0
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		got = exit.ExitCode()
	} else {
		ts.Check(err)
	}
	if strconv.Itoa(got) != want {
		ts.Fatalf("exit code %d, want %s", got, want)
	}
}

// await PATTERN FILE waits until a file matches.
// await PATTERN kettle ARGS... runs a command until its output does.
func await(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile(args[0])
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if len(args) == 2 && pattern.MatchString(ts.ReadFile(args[1])) ||
			len(args) > 2 && ts.Exec(args[1], args[2:]...) == nil && pattern.MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("no match for %s", args[0])
}

// start NAME COMMAND... starts a process that writes to NAME.log.
func start(ts *testscript.TestScript, _ bool, args []string) {
	log, err := os.Create(ts.MkAbs(args[0] + ".log"))
	ts.Check(err)
	defer log.Close()
	cmd := exec.Command(args[1], args[2:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = ts.MkAbs("."), log, log
	for _, name := range []string{"KETTLE_CONFIG", "KETTLE_DATA", "HF_HOME", "HF_ENDPOINT", "HF_TOKEN", "GORACE", "GOCOVERDIR"} {
		cmd.Env = append(cmd.Env, name+"="+ts.Getenv(name))
	}
	ts.Check(cmd.Start())
	worldOf(ts).processes[args[0]] = cmd
	ts.Defer(func() {
		cmd.Process.Kill()
		cmd.Wait()
		text, _ := os.ReadFile(log.Name())
		ts.Logf("[%s.log]\n%s", args[0], text)
	})
}

// signal NAME SIGNAL signals a started process. After STOP it waits until the process has stopped.
func sendSignal(ts *testscript.TestScript, _ bool, args []string) {
	signals := map[string]syscall.Signal{
		"INT": syscall.SIGINT, "TERM": syscall.SIGTERM, "KILL": syscall.SIGKILL, "STOP": syscall.SIGSTOP, "CONT": syscall.SIGCONT,
	}
	ts.Check(process.Send(worldOf(ts).processes[args[0]].Process, signals[args[1]]))
}

// reap NAME CODE waits for a started process, which must exit with that code.
func reap(ts *testscript.TestScript, _ bool, args []string) {
	cmd := worldOf(ts).processes[args[0]]
	defer time.AfterFunc(time.Minute, func() { cmd.Process.Kill() }).Stop()
	wantExit(ts, args[1], cmd.Wait())
}

// fault KIND [PATH] makes the hub misbehave.
func fault(ts *testscript.TestScript, _ bool, args []string) {
	w := worldOf(ts)
	lift, err := w.hub.Inject(hub.Fault{Kind: hub.FaultKind(args[0]), Path: append(args, "")[1]})
	ts.Check(err)
	w.lifts = append(w.lifts, lift)
}

// lift ends every fault.
func lift(ts *testscript.TestScript, _ bool, _ []string) {
	w := worldOf(ts)
	for _, lift := range w.lifts {
		lift()
	}
	w.lifts = nil
}

// same DIR checks that a folder holds the first commit of org/model.
func same(ts *testscript.TestScript, _ bool, args []string) {
	for _, f := range worldOf(ts).hub.Versions("org/model", hub.DefaultBranch)[0].Files {
		got := sha256.Sum256([]byte(ts.ReadFile(filepath.Join(args[0], f.Path))))
		if fmt.Sprintf("%x", got) != f.SHA256 {
			ts.Fatalf("%s differs from the hub's", f.Path)
		}
	}
}
