package loop

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/process"
)

var (
	kettle  = flag.String("kettle", "", "the `program` to time")
	polling = flag.Bool("polling", false, "use prefetch --follow and path, for a build without keep and watch")
	workers = flag.Int("workers", 20, "half of them are in the trainer's site")
	mib     = flag.Int("mib", 128, "the size of a step")
	steps   = flag.String("steps", "", "a `folder` of steps from train.py, in place of made-up ones")
	serve   = flag.String("serve", "", "more `flags` for every daemon, such as --upload-rate")
)

const name = "team/policy"

// machine is a daemon. The first is the trainer's.
type machine struct {
	*process.Process
	data string
	// lines are those of its watch.
	lines *bufio.Scanner
}

func (m *machine) command(args ...string) *exec.Cmd {
	cmd := exec.Command(*kettle, append(args, "--data", m.data)...)
	cmd.Env = []string{"KETTLE_CONFIG=" + os.DevNull, "HOME=" + m.data}
	return cmd
}

func (m *machine) run(args ...string) (string, error) {
	out, err := m.command(args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%q: %w\n%s", args, err, exit.Stderr)
	}
	return strings.TrimSpace(string(out)), err
}

func (m *machine) status() (s status.Node) {
	text, _ := m.run("status", "--json") // It is zero until the daemon answers.
	_ = json.Unmarshal([]byte(text), &s)
	return s
}

// await returns the folder of a step once the machine has it.
func (m *machine) await(step string) (string, error) {
	for deadline := time.Now().Add(5 * time.Minute); *polling; time.Sleep(200 * time.Millisecond) {
		if folder, err := m.run("path", step); err == nil || time.Now().After(deadline) {
			return folder, err
		}
	}
	if !m.lines.Scan() {
		return "", errors.New("the watch has ended")
	}
	_, folder, _ := strings.Cut(m.lines.Text(), "\t")
	return folder, nil
}

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func background(b *testing.B, cmd *exec.Cmd) *process.Process {
	p, err := process.Start(cmd)
	check(b, err)
	b.Cleanup(p.Kill)
	return p
}

func startFleet(b *testing.B) (fleet []*machine) {
	dir, network := b.TempDir(), 1+rand.N(254)
	key, err := exec.Command(*kettle, "keygen").Output()
	check(b, errors.Join(err, os.WriteFile(filepath.Join(dir, "key"), key, 0o600)))
	address := func(i int) string { return fmt.Sprintf("127.%d.%d.%d:7400", network, i/250, 1+i%250) }
	sites := []string{"a", "b"}
	for i := range *workers + 1 {
		m := &machine{data: filepath.Join(dir, strconv.Itoa(i))}
		args := []string{
			"serve", "--site", sites[i%2], "--listen", address(i), "--join", address(i % 2), "--remote", sites[1-i%2] + "=" + address(1-i%2),
			"--key-file", filepath.Join(dir, "key"), "--hub", "http://127.0.0.1:1", "--endpoint", strings.Replace(address(i), "7400", "7480", 1),
			"--namespace", "team", "--label", fmt.Sprint("worker=", i > 0),
		}
		m.Process = background(b, m.command(append(args, strings.Fields(*serve)...)...))
		fleet = append(fleet, m)
	}
	for deadline := time.Now().Add(time.Minute); fleet[0].status().Members+fleet[1].status().Members < len(fleet); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatal("the sites have not formed")
		}
	}
	for _, m := range fleet[:2] {
		_, err := m.run("init")
		check(b, err)
	}
	return fleet
}

// follow has the workers get each step from now on.
func follow(b *testing.B, fleet []*machine) {
	if *polling {
		background(b, fleet[0].command("prefetch", name, "--label", "worker=true", "--follow", "--interval", "200ms"))
		return
	}
	_, err := fleet[0].run("keep", name, "--label", "worker=true")
	check(b, err)
	for _, m := range fleet[1:] {
		watch := m.command("watch", name, "--linger", "0")
		pipe, err := watch.StdoutPipe()
		check(b, err)
		m.lines = bufio.NewScanner(pipe)
		background(b, watch)
	}
}

// totals adds up the daemons' processor time, and the bytes that they have got.
func totals(fleet []*machine) (cpu time.Duration, received status.Bytes) {
	for _, m := range fleet {
		cpu, received = cpu+m.CPU(), received.Plus(m.status().Received)
	}
	return cpu, received
}

// each calls do for some machines at once.
func each(machines []*machine, do func(i int, m *machine) error) *errgroup.Group {
	var group errgroup.Group
	for i, m := range machines {
		group.Go(func() error { return do(i, m) })
	}
	return &group
}

func tag(number int) string { return fmt.Sprint(name, "@step-", number) }

// spread publishes a folder as a step. It returns how long that took, and how long until the last worker had it.
func spread(b *testing.B, fleet []*machine, folder string, number int) (published, arrived time.Duration) {
	began, folders := time.Now(), make([]string, *workers)
	waiting := each(fleet[1:], func(i int, m *machine) (err error) {
		folders[i], err = m.await(tag(number))
		return err
	})
	_, err := fleet[0].run("publish", folder, tag(number))
	check(b, err)
	published = time.Since(began)
	check(b, waiting.Wait())
	arrived = time.Since(began)
	b.Logf("step %d was published after %.2f s, and had arrived after %.2f s", number, published.Seconds(), arrived.Seconds())

	want, err := checksums(folder)
	check(b, errors.Join(err, each(fleet[1:], func(i int, _ *machine) error {
		if got, err := checksums(folders[i]); err != nil || !maps.Equal(got, want) {
			return errors.Join(err, fmt.Errorf("%s is not step %d", folders[i], number))
		}
		return nil
	}).Wait()))
	return published, arrived
}

// discard removes a step from every machine, since all of them share one disk.
func discard(b *testing.B, fleet []*machine, number int) {
	text, err := fleet[0].run("unpublish", tag(number), "--json")
	var ended struct{ Bindings []struct{ ID string } }
	check(b, errors.Join(err, json.Unmarshal([]byte(text), &ended)))
	id := ended.Bindings[0].ID
	check(b, each(fleet, func(_ int, m *machine) error {
		for range 100 {
			_, _ = m.run("unhold", id) // Both fail once nothing is left.
			_, _ = m.run("rm", id)
			if _, err := m.run("ls", id); err != nil {
				return nil
			}
			time.Sleep(100 * time.Millisecond)
		}
		return fmt.Errorf("%s still has step %d", m.data, number)
	}).Wait())
}

func BenchmarkTrainingLoop(b *testing.B) {
	if *kettle == "" {
		b.Skip("give -kettle; see doc.go")
	}
	fleet, t := startFleet(b), &trainer{folder: b.TempDir()}
	folder, err := t.step(0)
	check(b, err)
	_, err = fleet[0].run("publish", folder, tag(0)) // A prefetch cannot start sooner.
	check(b, err)
	follow(b, fleet)
	spread(b, fleet, folder, 0)

	var publishes, arrivals []time.Duration
	cpuBefore, receivedBefore := totals(fleet)
	for number := 1; b.Loop(); number++ {
		folder, err := t.step(number)
		check(b, err)
		published, arrived := spread(b, fleet, folder, number)
		publishes, arrivals = append(publishes, published), append(arrivals, arrived)
		discard(b, fleet, number-1)
	}
	cpu, received := totals(fleet)
	received = received.Since(receivedBefore)
	median := func(times []time.Duration) float64 {
		return slices.Sorted(slices.Values(times))[len(times)/2].Seconds()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(median(arrivals), "s/step")
	b.ReportMetric(median(publishes), "s/publish")
	b.ReportMetric((cpu-cpuBefore).Seconds()/float64(len(arrivals)), "cpu-s/step")
	b.ReportMetric(1-float64(received.Saved)/float64(received.Total()), "share-sent")
}
