//go:build linux

package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/fleet"
)

// startOtherSite starts a node that is a site of its own, and that knows of this one.
func (s *site) startOtherSite(n *node, flags ...string) {
	first := s.nodes[0]
	s.nodes[0] = n // It is its own seed.
	n.start(append(flags, "--site", "oslo", "--remote", siteName+"="+first.listen)...)
	s.nodes[0] = first
}

// machines runs a command with --json, and returns its machines by address.
func (n *node) machines(args ...string) map[string]fleet.Machine {
	var report fleet.Report
	p := n.site.launch(n.command(append(args, "--json")...))
	<-p.exited
	_ = json.NewDecoder(strings.NewReader(p.output.String())).Decode(&report) // After an error, there are none.
	machines := map[string]fleet.Machine{}
	for _, m := range report.Machines {
		machines[m.Addr.String()] = m
	}
	return machines
}

// newFleet returns three nodes of one site, of which the first two have a label, and one of another that has it too.
func newFleet(t *testing.T) (s *site, far *node) {
	s = newSite(t, 0, nil, repo("org/a", 2, 1000), repo("org/b", 1, 2000), private(repo("org/secret", 1, 3000)))
	for range 4 {
		s.addNode()
	}
	far = s.nodes[3]
	s.nodes = s.nodes[:3]
	remote := "--remote=oslo=" + far.listen
	s.nodes[0].start(remote, "--label", "gpu=h100")
	s.nodes[1].start(remote, "--label", "gpu=h100")
	s.nodes[2].start(remote, "--origin-rate", "2Gbit")
	s.startOtherSite(far, "--label", "gpu=h100")
	s.awaitWhole()
	s.await("both sites list their machines", func() bool {
		return len(far.machines("nodes")) == 4 && len(s.nodes[0].machines("nodes")) == 4
	})
	return s, far
}

func TestNodesNamesSilentMachines(t *testing.T) {
	s, far := newFleet(t)
	hostname, err := os.Hostname()
	s.check(err)
	for addr, m := range far.machines("nodes") {
		if m.State != fleet.Up || m.Name != hostname || m.Build == "" || m.Usage == nil || m.Usage.Free == 0 {
			t.Errorf("%s is listed as %+v", addr, m)
		}
	}
	s.contains(far.run(0, "nodes", "--label", "gpu", "--site", siteName), "2 machines: 2 ok", "gpu=h100")
	s.contains(far.run(2, "nodes", "--site", "lima"), `no site "lima"`)
	s.contains(s.nodes[0].run(0, "doctor"), "warn  alike", "--origin-rate is 250,000,000 B/s on "+s.nodes[2].listen)

	probe := filepath.Join(far.data(), "store", "probe")
	s.check(syscall.Mkfifo(probe, 0o600)) // Opening it blocks, as a write to a frozen disk does.
	s.contains(s.nodes[0].run(0, "nodes", "--patience", "1m"), "1 not ready", "disk of the data folder does not answer")

	// The coordinator's name is known only to itself and its successors.
	leader := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.status().Coordinator == n.listen })]
	other := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != leader })]
	listed := func(state fleet.State) func() bool {
		return func() bool {
			m := other.machines("nodes", "--site", siteName)[leader.listen]
			return m.State == state && m.Name == hostname && !m.Coordinator
		}
	}
	s.check(leader.daemon.cmd.Process.Signal(syscall.SIGSTOP))
	s.await("the coordinator is silent, and named", listed(fleet.Silent))
	s.contains(other.run(5, "ls", "--site", siteName), leader.listen+"): it does not answer")
	s.check(leader.daemon.cmd.Process.Kill())
	s.await("it is gone, and still named", listed(fleet.Gone))
	other.run(0, "ls", "--site", siteName)

	s.check(far.daemon.cmd.Process.Kill())
	s.contains(other.run(5, "nodes"), other.listen, "machines of site oslo may be missing")
}

func TestStoresAreManagedFromAnyNode(t *testing.T) {
	s, far := newFleet(t)
	first, second, plain := s.nodes[0], s.nodes[1], s.nodes[2]
	has := func(n *node, name string) bool { return strings.Contains(n.run(0, "ls"), name) }
	far.run(0, "prefetch", "org/a", "--all")
	far.run(0, "prefetch", "org/b", "--host", second.listen+","+far.listen)
	if has(first, "org/b") || has(plain, "org/b") || !has(second, "org/b") || !has(far, "org/b") {
		t.Fatal("prefetch --host chose the wrong machines")
	}
	s.contains(far.run(1, "prefetch", "org/b", "--host", second.listen+",typo"), "no selected machine is called typo")
	first.pull("org/secret")()
	if text := far.run(0, "ls", "--all", "--json"); strings.Contains(text, "secret") {
		t.Errorf("another machine is told a private name: %s", text)
	}

	s.contains(plain.run(5, "pin", "org/b", "--label", "gpu=h100"), "on 2 machines", first.listen+"): it has nothing of org/b")
	s.contains(far.run(0, "ls", "org/b"), "pinned")
	s.contains(plain.run(0, "unpin", "org/b", "--all"), "on 2 machines")

	// None of these may remove anything.
	s.contains(plain.run(2, "rm", "org/a", "--host", first.listen+",typo"), "no selected machine is called typo")
	s.contains(plain.run(2, "rm", "org/a", "--host", ""), "cannot be empty")
	s.contains(plain.run(0, "rm", "org/a", "--all", "--dry-run"), "Would remove 8 files")
	s.contains(plain.run(3, "rm", "org/typo", "--all"), "no selected machine has anything of org/typo")

	s.contains(plain.run(0, "rm", "org/a", "org/b", "org/secret", "--label", "gpu=h100"), "Found on 3 of 3", "Removed 9 files")
	if has(first, "org/") || has(second, "org/") || has(far, "org/") || !has(plain, "org/a") {
		t.Error("rm --label chose the wrong machines")
	}
}

func TestHoldsAreEndedAndGarbageCollectedFromAnyNode(t *testing.T) {
	s, far := newFleet(t)
	first := s.nodes[0]
	first.run(0, "path", "org/a")
	first.pull("org/secret")()
	s.contains(far.run(0, "ls", "org/a", "--all"), "is on:", first.listen)
	if text := far.run(0, "gc", "--all", "--json"); strings.Contains(text, "secret") {
		t.Errorf("another machine is told a private name: %s", text)
	}
	far.run(0, "gc", "--all", "--unused-for", "1ms")
	s.contains(first.run(0, "ls"), "org/a")
	s.contains(far.run(0, "unhold", "org/a", "--all"), "not held any more on 1 machine")
	far.run(0, "gc", "--all", "--unused-for", "1ms")
	if text := first.run(0, "ls"); strings.Contains(text, "org/") {
		t.Errorf("gc --all left:\n%s", text)
	}
}

func TestAMachineThatHoldsOthersUpIsNamed(t *testing.T) {
	for name, why := range map[string]string{"silent": "it is silent", "slow": "it uploads at only"} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 3, waitForEver, repo("org/model", 1, 64<<20))
			waiters := slices.Clone(s.nodes)
			holder := s.addNode()
			holder.startWithFile("upload-rate = '1MiB'")
			s.awaitWhole()
			holder.pull("org/model")()
			if name == "silent" {
				s.check(holder.daemon.cmd.Process.Signal(syscall.SIGSTOP))
			}
			var finishes []func()
			for _, n := range waiters {
				finishes = append(finishes, n.pull("org/model"))
			}
			for _, n := range waiters {
				s.await("status names the holder", func() bool {
					return strings.Contains(n.run(0, "status"), holder.listen+") is holding up 3 machines: "+why)
				})
				if holdups := n.status().Holdups; len(holdups) > 1 {
					t.Errorf("others are blamed too: %+v", holdups)
				}
			}
			s.await("the page names it", func() bool { return strings.Contains(s.get(waiters[0].http, "/-/page/fleet.json", 200), why) })

			s.check(holder.daemon.cmd.Process.Signal(syscall.SIGCONT))
			holder.writeSettings("")
			holder.reload("reloaded the settings")
			for _, finish := range finishes {
				finish()
			}
			s.await("nobody is named any more", func() bool { return len(waiters[0].status().Holdups) == 0 })
		})
	}
}
