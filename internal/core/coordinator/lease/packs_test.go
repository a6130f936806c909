package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func smallFiles(count int, size int64) (files pack.Table) {
	for i := range count {
		files = append(files, source.Key{Kind: source.SHA256, Digest: manifest.Hash{1, byte(i), byte(i >> 8)}, Size: size})
	}
	return files
}

func (s *site) enlist(files pack.Table) *wire.Enlisted {
	return s.Enlist(s.now, &wire.Enlist{Pack: files.Key(), Files: files})
}

// packSite returns a site whose first member wants a pack, and works no leases.
func packSite() (*site, pack.Table) {
	s, files := newSite(2), smallFiles(100, 9000)
	s.members[0].hung = true
	s.Tracker.StartSession(s.members[0].Member, nil, 0)
	s.enlist(files)
	s.want(files.Key(), s.members[0])
	return s, files
}

func TestAFileWaitsForThePackThatIsBringingIt(t *testing.T) {
	for name, trouble := range map[string]func(*site){
		"a slow fetcher":   func(*site) {},
		"a silent fetcher": func(s *site) { s.silence(s.members[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			s, files := packSite()
			s.pass(time.Second)
			if leases := s.members[0].leases; len(leases) != 1 || !leases[0].Whole() {
				t.Fatalf("the pack has the leases %v", leases)
			}
			trouble(s)
			s.want(files[7], s.members[1])
			if s.pass(20 * time.Second); s.sent[files[7]] > 0 {
				t.Fatal("the file has come by itself too")
			}
			s.markDead(s.members[0])
			if s.pass(10 * time.Second); s.sent[files[7]] != 1 {
				t.Error("the file has not come")
			}
		})
	}
}

func TestAPackIsDissolvedIfOneOfItsFilesIsWantedFirst(t *testing.T) {
	s, files := packSite()
	s.want(files[7], s.members[1])
	s.pass(time.Second)
	if m := s.members[0]; len(m.leases) > 0 || m.notice.Problem == nil || s.sent[files[7]] != 1 || !s.enlist(files).Dissolved {
		t.Errorf("the pack has the leases %v, and the notice %+v", m.leases, m.notice)
	}
}

func TestAPackIsDissolvedIfItWouldPassTheOriginRate(t *testing.T) {
	s, files := configure(lease.Config{Site: "a", OriginRate: 100_000}, 1), smallFiles(100, 9000)
	s.enlist(files)
	s.want(files.Key(), s.members[0])
	if s.pass(time.Second); s.asked > 0 || s.members[0].notice.Problem == nil {
		t.Errorf("there are %d leases, and the notice %+v", s.asked, s.members[0].notice)
	}
}

func TestAPackThatFailsHalfWayIsDissolved(t *testing.T) {
	s, files := packSite()
	s.pass(time.Second)
	m := s.members[0]
	s.want(files[0], s.members[1])
	s.want(files[1], s.members[1])
	if s.pass(2 * time.Second); s.sent[files[0]]+s.sent[files[1]] > 0 {
		t.Fatalf("the origin has sent %v beside the pack", s.sent)
	}
	s.hold(m, files[0], 0, 1) // It is in the same report as the return.
	s.Return(s.now, m.Member, wire.Return{ID: m.leases[0].ID, Bytes: 9000, Problem: errcode.New(errcode.Unavailable, "cut")})
	if s.pass(2 * time.Second); len(m.leases) > 1 || m.failed == nil && m.notice.Problem == nil {
		t.Errorf("the pack has the leases %v, and the notice %+v", m.leases, m.notice)
	}
	s.pass(2 * time.Second)
	if s.sent[files[0]] != 0 || s.sent[files[1]] != 1 {
		t.Errorf("the origin has sent %v, where the fetcher had salvaged only the first file", s.sent)
	}
}

func TestANewCoordinatorLeasesNoSmallFileUntilItKnowsThePacksUnderWay(t *testing.T) {
	s, files := newSite(2), smallFiles(101, 9000)
	packed, fetcher := files[:100], s.members[0]
	fetcher.hung = true
	s.want(packed.Key(), fetcher)
	s.Adopt(s.now, fetcher.Member, []wire.Lease{{ID: 1, Key: packed.Key(), Count: packed.Key().Layout().Pieces()}})
	s.want(files[0], s.members[1])
	s.want(files[100], s.members[1])
	if s.pass(2 * time.Second); s.asked > 0 || fetcher.notice.Waiting == "" || !s.Enlist(s.now, &wire.Enlist{Pack: packed.Key()}).Unknown {
		t.Fatalf("there are %d leases, and the notice %+v", s.asked, fetcher.notice)
	}
	s.enlist(packed)
	if s.pass(time.Second); s.sent[files[0]] != 0 || s.sent[files[100]] != 1 {
		t.Errorf("the origin has sent %v", s.sent)
	}
}

func TestOneLateSmallFileDoesNotSlowTheRest(t *testing.T) {
	s, files := newSite(2), smallFiles(301, 1000)
	slow := s.members[0]
	slow.hung = true
	s.want(files[0], slow)
	s.pass(time.Second)
	s.want(files[0], s.members[1])
	for range 900 {
		if s.revoked == 0 {
			s.pass(tick)
		}
	}
	s.hold(slow, files[0], 0, 1)
	s.Return(s.now, slow.Member, wire.Return{ID: slow.leases[0].ID, Bytes: 1000, Elapsed: 4 * time.Second})
	for _, file := range files[1:] {
		s.want(file, s.members[1])
	}
	if s.pass(time.Second); s.revoked == 0 || len(s.sent) < 300 {
		t.Errorf("after %d revocations, %d files have come in a second", s.revoked, len(s.sent))
	}
}
