package objectstore

import (
	"net/http"
	"net/http/httputil"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

const upgradedSize = 32 * mib

func TestAnUnfinishedObjectGoesOnAfterAnUpgrade(t *testing.T) {
	if again := sentAfterAnUpgrade(t, false); again >= upgradedSize {
		t.Errorf("the store sent %d bytes after the upgrade, for an object of %d", again, upgradedSize)
	}
}

// Older releases left the date out of an object's key, so nothing shows that their pieces are of the present version.
func TestAnUnfinishedObjectWithADateIsFetchedOnceMoreAfterAnUpgrade(t *testing.T) {
	if again := sentAfterAnUpgrade(t, true); again < upgradedSize || again > upgradedSize*11/10 {
		t.Errorf("the store sent %d bytes after the upgrade, for an object of %d", again, upgradedSize)
	}
}

func sentAfterAnUpgrade(t *testing.T, dated bool) int64 {
	const size = upgradedSize
	s := startStore(cluster.New(t, 0))
	if !dated {
		s.relay.(*httputil.ReverseProxy).ModifyResponse = func(resp *http.Response) error {
			resp.Header.Del("Last-Modified")
			return nil
		}
	}
	want := files{"weights.bin": s.put("run/step-1/weights.bin", size, plain)}
	s.limit.SetLimit(size / 2)
	n := s.Me().Running(cluster.Format2).Serve()
	first := s.as(n.User, "root").Command("kettle", "pull", "--data", n.Data, checkpoint, "--to", "first")
	s.Must(first.Start())
	s.Await("three quarters have been sent", func() bool { return s.sent.Load() > size*3/4 })
	_ = first.Process.Kill()
	_ = first.Wait()
	n.Stop()

	n.Upgrade()
	before := s.sent.Load()
	s.pull(s.as(n.User, "root"), n, checkpoint).ends(0, want)
	return s.sent.Load() - before
}
