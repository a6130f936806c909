package ranges

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// clientsElsewhere starts a second site, whose nodes have nothing.
func (s *site) clientsElsewhere(count int, flags ...string) (clients []client) {
	other := &site{Cluster: s.NewSite(), content: s.content, digest: s.digest}
	flags = append(flags, "--site", "other", "--remote", cluster.Site+"="+s.Nodes[0].Listen)
	for range count {
		clients = append(clients, other.newClient(flags...))
	}
	return clients
}

func TestARangeOfAFileThatAnotherSiteHasMovesLittleElse(t *testing.T) {
	c := newSite(t, 1).clientsElsewhere(1, "--wan-rate", "100MiB")[0]
	if c.read(mib, 2*mib); c.counts() != (status.Bytes{Remote: mib}) {
		t.Errorf("a range of 1 MiB moved %+v", c.counts())
	}
}

func TestASitesRangesTogetherKeepToTheRateBetweenSites(t *testing.T) {
	clients := newSite(t, 1).clientsElsewhere(2, "--wan-rate", "16MiB", "--quota", "4MiB")
	began := time.Now()
	var readers sync.WaitGroup
	for i, c := range clients {
		readers.Go(func() { c.read(i*16*mib, (i+1)*16*mib) })
	}
	if readers.Wait(); time.Since(began) < 1600*time.Millisecond { // The first fifth of a second is free, and the last 2 MiB.
		t.Errorf("32 MiB crossed in %v", time.Since(began))
	}
}

func TestASiteThatKeepsReadingFromAnotherFetchesTheFile(t *testing.T) {
	clients := newSite(t, 1).clientsElsewhere(2, "--wan-rate", "1GiB")
	for i, c := range clients {
		if c.readInSteps(size/4, size, mib); (c.stored(c.node) != "") != (i == 1) {
			t.Errorf("reader %d has the copy %q", i, c.stored(c.node))
		}
	}
}

func TestARangeOutlastsTheSiteThatItCameFrom(t *testing.T) {
	s := newSite(t, 1)
	c := s.clientsElsewhere(1, "--wan-rate", "4MiB")[0]
	resp, err := c.get(mib, 20*mib)
	s.Must(err)
	defer resp.Body.Close()
	s.Nodes[0].Kill()
	if body, err := io.ReadAll(resp.Body); err != nil || !bytes.Equal(body, s.content[mib:20*mib]) {
		t.Errorf("got %d bytes, %v", len(body), err)
	}
}

func TestARangeOfAReleaseThatAnotherSitePublishedNeedsNoRate(t *testing.T) {
	s := &site{Cluster: cluster.New(t, 0), content: bytes.Repeat([]byte("0123456"), mib)}
	s.Me().Serve("--namespace", "team")
	n := s.Me().Serve("--namespace", "team")
	s.Settle()
	dir := t.TempDir()
	s.Must(os.WriteFile(dir+"/"+shard, s.content, 0o644))
	n.Run(0, "kettle", "publish", "--data", n.Data, dir, "team/policy@one")
	c := s.clientsElsewhere(1, "--namespace", "team")[0]
	got := n.Run(0, "curl", "-sfL", "--retry", "30", "-r", "7000001-7000010", c.node.URL+"/team/policy/resolve/one/"+shard).Stdout
	if got != "1234560123" || c.received() > mib {
		t.Errorf("got %q for %d bytes", got, c.received())
	}
}

func TestARangeMovesLittleElseThoughSitesDoNotPoolTheirLinks(t *testing.T) {
	c := newSite(t, 1).clientsElsewhere(1)[0]
	var bug error
	if c.read(mib, 2*mib); c.received() > 2*mib {
		bug = fmt.Errorf("a range of 1 MiB moved %d bytes", c.received())
	}
	if crossed := c.counts().Remote; crossed > 0 {
		t.Errorf("%d bytes crossed between the sites", crossed)
	}
	knownissue.Expect(t, bug)
}
