package helping

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/busy"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestIdleNodesFetchForAskersThatUploadBadly(t *testing.T) {
	c := cluster.New(t, 4*mib, public)
	idle := c.Serve(2)
	for range 3 {
		c.Me().Serve("--upload-rate", "256KiB")
	}
	c.Settle()
	var daemons []string
	for _, n := range c.Nodes {
		daemons = append(daemons, n.Data)
	}
	machine := busy.Start(t, daemons...)
	var pulls []func()
	for _, n := range c.Nodes[len(idle):] {
		pulls = append(pulls, pull(c, n))
	}
	for _, check := range pulls {
		check()
	}
	helped := statusOf(c, idle[0]).Received.Origin + statusOf(c, idle[1]).Received.Origin
	t.Logf("the idle nodes fetched %.2f of the file; the machine's longest delay was %v", float64(helped)/size, machine.Longest())
	if helped < size/4 && !machine.HeldUp() {
		t.Errorf("the idle nodes fetched only %d bytes of %d", helped, size)
	}
	checkBound(c, cluster.Site, 1.3)
}

// On a busy machine, a small file may be over before its askers find their uplinks slow. Here they find out on a file that
// does not end, so the same share of the next can be demanded on any machine.
func TestIdleNodesFetchForAskersThatAreKnownToUploadBadly(t *testing.T) {
	endless := hub.Repo{Name: "org/endless", Files: []hub.File{{Path: "model.safetensors", Size: 512 * mib}}}
	c := cluster.New(t, 4*mib, public, endless)
	idle := c.Serve(2)
	for range 3 {
		c.Me().Serve("--upload-rate", "256KiB")
	}
	c.Settle()
	askers := c.Nodes[len(idle):]
	helped := func() int64 { return statusOf(c, idle[0]).Received.Origin + statusOf(c, idle[1]).Received.Origin }

	var stops []func()
	for _, n := range askers {
		cmd := n.Command("kettle", "pull", "--data", n.Data, "--to", "endless", endless.Name)
		c.Must(cmd.Start())
		stops = append(stops, func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		t.Cleanup(stops[len(stops)-1])
	}
	c.Await("the idle nodes fetch for the askers", func() bool { return helped() >= size/4 })
	for _, stop := range stops {
		stop()
	}
	for _, n := range c.Nodes {
		c.Await("the first download has stopped", func() bool { s := statusOf(c, n); return len(s.Files)+s.Leases == 0 })
	}

	before := helped()
	var pulls []func()
	for _, n := range askers {
		pulls = append(pulls, pull(c, n))
	}
	for _, check := range pulls {
		check()
	}
	if helped := helped() - before; helped < size/4 {
		t.Errorf("the idle nodes fetched only %d bytes of %d", helped, size)
	}
	var sent int64
	for _, r := range c.Hub.Log().Responses {
		if r.File != c.Hub.Versions(endless.Name, hub.DefaultBranch)[0].Files[0].SHA256 {
			sent += r.Sent
		}
	}
	if ratio := float64(sent) / size; ratio < 1 || ratio > 1.3 {
		t.Errorf("the site took %.2f copies from the hub, and may take 1.30", ratio)
	}
}
