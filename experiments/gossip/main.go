//go:build linux

// Gossip measures hashicorp/memberlist as the membership of a large site: one
// process per node on loopback, with encryption and the LAN defaults.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/memberlist"
)

const port = 17946

var (
	nodes = flag.Int("nodes", 1000, "processes to start")
	limit = flag.Duration("limit", time.Minute, "longest wait for views to agree")
	index = flag.Int("node", -1, "be this node")
)

func address(i int) string { return fmt.Sprintf("127.77.%d.%d", i/250, i%250+1) }

func main() {
	flag.Parse()
	if *index >= 0 {
		runNode()
		return
	}
	start := time.Now()
	site := make([]*node, *nodes)
	for i := range site {
		site[i] = startNode(i)
	}
	fmt.Printf("started in %.1f s\n", time.Since(start).Seconds())
	await("join", site, start, func(n *node) bool { return n.members.Load() == int64(*nodes) })
	joined, _ := usage(site)
	fmt.Printf("join: %.0f CPU s\n", joined)

	for range 3 {
		const quiet = 10 * time.Second
		before, _ := usage(site)
		time.Sleep(quiet)
		after, rss := usage(site)
		fmt.Printf("idle: %.1f cores, mean RSS %.1f MiB\n", (after-before)/quiet.Seconds(), rss)
	}

	last := len(site) - 1
	site[last].cmd.Process.Signal(syscall.SIGSTOP)
	await("pause", site[:last], time.Now(), func(n *node) bool { return n.lostLast.Load() })
	for _, n := range site {
		n.cmd.Process.Kill()
	}
	for _, n := range site {
		n.cmd.Wait()
	}
}

// A node is a child process and its latest view.
type node struct {
	cmd      *exec.Cmd
	members  atomic.Int64
	lostLast atomic.Bool // it saw the last node leave
}

func startNode(i int) *node {
	n := &node{cmd: exec.Command(os.Args[0], "-node", strconv.Itoa(i), "-nodes", strconv.Itoa(*nodes))}
	n.cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	n.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	views := bufio.NewReader(must(n.cmd.StdoutPipe()))
	must(0, n.cmd.Start())
	go func() {
		var members int64
		var lostLast bool
		for {
			if _, err := fmt.Fscanln(views, &members, &lostLast); err != nil {
				return
			}
			n.members.Store(members)
			n.lostLast.Store(lostLast)
		}
	}()
	return n
}

// await reports when the first node, half, 99% and all of them are done.
func await(what string, site []*node, start time.Time, done func(*node) bool) {
	marks, count := []int{1, len(site) / 2, len(site) * 99 / 100, len(site)}, 0
	for ; len(marks) > 0 && time.Since(start) < *limit; time.Sleep(100 * time.Millisecond) {
		count = 0
		for _, n := range site {
			if done(n) {
				count++
			}
		}
		for ; len(marks) > 0 && count >= marks[0]; marks = marks[1:] {
			fmt.Printf("%s: %d views right after %.1f s\n", what, marks[0], time.Since(start).Seconds())
		}
	}
	if len(marks) > 0 {
		fmt.Printf("%s: gave up after %v with %d of %d views right\n", what, *limit, count, len(site))
	}
}

// usage returns the site's CPU seconds so far and its mean RSS in MiB.
func usage(site []*node) (cpu, rss float64) {
	const utime, stime, pages, ticksPerSecond = 13, 14, 23, 100
	for _, n := range site {
		stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.cmd.Process.Pid)))))
		field := func(i int) float64 { return must(strconv.ParseFloat(stat[i], 64)) }
		cpu += (field(utime) + field(stime)) / ticksPerSecond
		rss += field(pages) * float64(os.Getpagesize()) / (1 << 20)
	}
	return cpu, rss / float64(len(site))
}

// A view follows memberlist's events.
type view struct {
	members  atomic.Int64
	lostLast atomic.Bool
}

func (v *view) NotifyUpdate(*memberlist.Node) {}

func (v *view) NotifyJoin(n *memberlist.Node) {
	v.members.Add(1)
	if n.Name == address(*nodes-1) {
		v.lostLast.Store(false)
	}
}

func (v *view) NotifyLeave(n *memberlist.Node) {
	v.members.Add(-1)
	if n.Name == address(*nodes-1) {
		v.lostLast.Store(true)
	}
}

func runNode() {
	var v view
	config := memberlist.DefaultLANConfig()
	config.Name, config.BindAddr, config.BindPort = address(*index), address(*index), port
	config.AdvertisePort, config.SecretKey = port, make([]byte, 32)
	config.Events, config.LogOutput = &v, io.Discard
	list := must(memberlist.Create(config))
	for {
		if _, err := list.Join([]string{fmt.Sprintf("%s:%d", address(0), port)}); err == nil {
			break
		}
		time.Sleep(time.Second)
	}
	var shown string
	for range time.Tick(500 * time.Millisecond) {
		if line := fmt.Sprintln(v.members.Load(), v.lostLast.Load()); line != shown {
			shown = line
			fmt.Print(line)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
