package streams

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// publish starts the two keepers of the model, as the first step of a run.
func (s *site) publish() (publisher *cluster.Node) {
	publisher = s.Me().Serve("--namespace", "team")
	s.join()
	s.target = "team/policy@one"
	s.on(publisher).Run(0, "kettle", "publish", s.folder, s.target)
	return publisher
}

func (s *site) joinAsWorker() *cluster.Node { return s.join(append([]string{"--spot"}, noDisk...)...) }

func TestARetiredStepStaysUntilItsStreamEnds(t *testing.T) {
	t.Parallel()
	for name, onKeeper := range map[string]bool{"on a worker": false, "on a keeper": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 0, nil)
			publisher := s.publish()
			n := publisher
			if !onKeeper {
				n = s.joinAsWorker()
			}
			l := s.begin(n, 20) // The first shards are closed by then.
			l.step()
			step := s.stored(publisher)
			isStored := func(path string) bool { return slices.Contains(s.stored(publisher), path) }
			s.retire(publisher)
			if gone := slices.DeleteFunc(slices.Clone(step), isStored); len(gone) > 0 {
				t.Errorf("the publisher has removed %s", gone)
			}
			finish(0, l)
			s.Await("the step has gone", func() bool { return !slices.ContainsFunc(step, isStored) })
		})
	}
}

func TestAHolderEvictsOnlyWhatNoStreamIsUsing(t *testing.T) {
	s := newSite(t, 1, nil)
	holder := s.Nodes[0]
	l := s.begin(s.join(noDisk...), 1)
	l.step()
	collect := func() int {
		s.on(holder).Run(0, "kettle", "gc", "--unused-for", "1ns")
		return len(s.stored(holder))
	}
	if collect() == 0 {
		t.Error("the holder has removed every shard")
	}
	finish(0, l)
	s.Await("the shards can go", func() bool { return collect() == 0 })
}

// remove has a machine lose the model at once, with no wait for its return.
func (s *site) remove(n *cluster.Node) { s.on(n).Run(0, "kettle", "rm", model) }

func TestAStreamGivesUpLaterShardsForOneThatLostItsHolder(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"on one daemon": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, nil)
			n := s.join("--quota", "40MiB", "--memory", "64MiB")
			s.on(n).Run(0, "kettle", "pull", model, "--include", "model-[67].safetensors", "--copy", "--to", t.TempDir())
			l := s.begin(n, 1)
			l.step()
			if s.remove(s.Nodes[0]); restart {
				n.Stop()
				n.Boot()
			}
			finish(0, l)
			sent := float64(s.Hub.Sent(cluster.Site)) / size
			if t.Logf("the hub sent %.2f copies for a pull and a stream", sent); sent > 2.5 {
				t.Error("that is too many")
			}
		})
	}
}

func TestAStreamStaysPatientAcrossARestart(t *testing.T) {
	s := newSite(t, 1, nil)
	holder, n := s.Nodes[0], s.join(noDisk...)
	l := s.begin(n, 1)
	l.step()
	n.Stop()
	s.remove(holder)
	n.Boot()
	s.Must(l.input.Close())
	time.Sleep(8 * time.Second) // A stream that has never had a holder gives up sooner.
	s.on(holder).Run(0, "kettle", "path", model)
	for l.await() {
	}
	s.Must(l.cmd.Wait())
}

func TestAStreamOfAnUnpublishedTagSaysSo(t *testing.T) {
	s := newSite(t, 0, nil)
	publisher := s.publish()
	l := s.begin(s.joinAsWorker(), 1000, "--pause-when-open")
	l.step()
	s.on(publisher).Run(0, "kettle", "unpublish", s.target)
	s.Await("the keepers have removed it", func() bool { return len(s.stored(s.Nodes[0]))+len(s.stored(s.Nodes[1])) == 0 })
	finish(3, l)
}

func TestAStoredCopyThatCannotBeOpenedIsPassedOver(t *testing.T) {
	t.Parallel()
	for holders := range 2 {
		t.Run(fmt.Sprint(holders, " holders"), func(t *testing.T) {
			s := newSite(t, holders, nil)
			n := s.User(61002).Serve()
			s.Settle()
			s.on(n).Run(0, "kettle", "pull", model, "--copy", "--to", t.TempDir())
			for _, path := range s.stored(n) {
				s.Must(os.Chown(path, 0, 0))
				s.Must(os.Chmod(path, 0o400))
			}
			s.load(s.on(n), 0, model, "--layers", "0:8")
		})
	}
}

// A write of a piece's start that fails leaves its slot in the ledger with a hash alone.
func TestAHolderWorksOutTheStartsThatItsLedgerLacks(t *testing.T) {
	const slotSize, startAt = 128, 32
	s := newSite(t, 1, nil)
	for _, sealed := range s.stored(s.Nodes[0]) {
		ledger, err := os.OpenFile(strings.TrimSuffix(sealed, ".sealed")+".ledger", os.O_RDWR, 0)
		s.Must(err)
		for _, piece := range []int64{0, 2, 3} {
			var slot [slotSize]byte
			_, err = ledger.ReadAt(slot[:], (piece+1)*slotSize)
			s.Must(err)
			clear(slot[startAt : 2*startAt])
			binary.BigEndian.PutUint32(slot[slotSize-4:], crc32.ChecksumIEEE(slot[:slotSize-4]))
			_, err = ledger.WriteAt(slot[:], (piece+1)*slotSize)
			s.Must(err)
		}
		s.Must(ledger.Close())
	}
	s.load(s.on(s.join(noDisk...)), 0, model, "--layers", "0:8")
}
