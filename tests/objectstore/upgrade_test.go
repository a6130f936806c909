package objectstore

import (
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnUnfinishedObjectGoesOnAfterAnUpgrade(t *testing.T) {
	const size = 32 * mib
	s := startStore(cluster.New(t, 0))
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
	if again := s.sent.Load() - before; again >= size {
		t.Errorf("the store sent %d bytes after the upgrade, for an object of %d", again, size)
	}
}
