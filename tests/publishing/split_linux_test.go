package publishing

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// isolate runs the test again in a network namespace of its own. It returns true in that second run.
func isolate(t *testing.T) bool {
	const marker = "KETTLE_TEST_ISOLATED"
	if os.Getenv(marker) != "" {
		command(t, "ip", "link", "set", "lo", "up")
		command(t, "nft", "add table ip split; add chain ip split in { type filter hook input priority 0; }")
		return true
	}
	if _, err := exec.LookPath("nft"); err != nil || os.Geteuid() != 0 {
		cluster.Missing(t, "root and the nft command, to split a network namespace")
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), marker+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := child.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
	return false
}

func command(t *testing.T, name string, args ...string) {
	t.Helper()
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %s: %v\n%s", name, args, err, out)
	}
}

// split drops every packet between some nodes and all the others.
func (f *fleet) split(side []*cluster.Node) (heal func()) {
	set := func(nodes []*cluster.Node) string {
		var ips []string
		for _, n := range nodes {
			ips = append(ips, netip.MustParseAddrPort(n.Listen).Addr().String())
		}
		return "{ " + strings.Join(ips, ", ") + " }"
	}
	command(f.T, "nft", fmt.Sprintf("add rule ip split in ip saddr %[1]s ip daddr %[2]s drop; "+
		"add rule ip split in ip saddr %[2]s ip daddr %[1]s drop", set(side), set(without(f.all(), side...))))
	return func() { command(f.T, "nft", "flush chain ip split in") }
}

func TestPublishingGoesOnUnderACoordinatorThatCannotDial(t *testing.T) {
	if !isolate(t) {
		return
	}
	f := start(t, 4, 0, "--namespace", "team")
	f.publish(f.here[1], "one", "team/policy@v1")
	mute, rest := f.here[0], f.here[1:]
	cutPower(rest)
	for _, n := range rest {
		addr := netip.MustParseAddrPort(n.Listen)
		command(t, "nft", fmt.Sprintf("add rule ip split in ip saddr %s ip daddr %s tcp dport %d drop",
			netip.MustParseAddrPort(mute.Listen).Addr(), addr.Addr(), addr.Port()))
	}
	each(rest, (*cluster.Node).Boot)
	f.Settle()
	f.publish(rest[0], "two", "team/policy@v2")
	f.expect(rest[1], "team/policy", "two")
}

func TestACoordinatorThatCannotDialHasALostCopyReplaced(t *testing.T) {
	if !isolate(t) {
		return
	}
	f := start(t, 4, 0, "--namespace", "team")
	mute, rest := f.here[0], f.here[1:]
	f.kettle(0, mute, "drain") // So it is no keeper itself.
	ip := netip.MustParseAddrPort(mute.Listen).Addr()
	command(t, "nft", fmt.Sprintf("add rule ip split in ip saddr %[1]s ip daddr != %[1]s tcp flags == syn drop", ip))
	id := f.publish(rest[0], "one", "team/policy@v1")
	rest[0].Kill()
	f.awaitTwo(id, rest[1:])
}

func TestBothSidesOfASplitPublishOneTag(t *testing.T) {
	if !isolate(t) {
		return
	}
	f := start(t, 2, 2)
	f.publish(f.here[0], "before", "team/policy@v1")
	f.expect(f.there[0], "team/policy", "before")

	heal := f.split(f.there)
	ours := f.publish(f.here[0], "ours", "team/policy@v2")
	if said := f.expect(f.there[1], "team/policy", "before"); !strings.Contains(said, "Site here did not answer") {
		t.Errorf("the pull does not name the silent site:\n%s", said)
	}
	theirs := f.kettle(0, f.there[1], "publish", f.write(checkpoint("theirs")), "team/policy@v2")
	if !strings.Contains(theirs.Stderr, "Site here did not answer") {
		t.Errorf("publish does not name the silent site:\n%s", theirs.Stderr)
	}
	heal()
	f.Await("the sites are in touch", func() bool {
		return f.there[0].Start("kettle", "pull", "--data", f.there[0].Data, "team/policy@v2", "--dry-run")().Code == corrupt
	})
	for _, n := range f.all() {
		f.refused(corrupt, n, "pull team/policy@v2", ours, theirs.Stdout)
		f.refused(corrupt, n, "pull team/policy", ours, theirs.Stdout)
	}
	response, body := f.request("GET", f.here[1].URL+"/team/policy/resolve/v2/config.json")
	if response.StatusCode == http.StatusOK || !strings.Contains(string(body), ours) {
		t.Errorf("the endpoint gave %d: %s", response.StatusCode, body)
	}
	// Nothing is lost, and the advice works.
	f.awaitTwo(ours, f.all())
	f.awaitTwo(theirs.Stdout, f.all())
	f.expect(f.there[0], ours[:12], "ours")
	f.expect(f.here[0], theirs.Stdout, "theirs")
	f.publish(f.here[0], "theirs", "team/policy@v3")
	f.expect(f.there[0], "team/policy", "theirs")
}
