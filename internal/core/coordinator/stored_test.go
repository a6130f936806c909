package coordinator_test

import (
	"cmp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// store has a member that is yet to report store some sealed files.
func (m *member) store(files wire.Fingerprints) {
	m.unlisted = files
	m.inventory = &wire.Inventory{More: len(files) > 0}
}

// answer prepares the answer to a request. A model member lists its files only by the page.
func (m *member) answer(request *wire.InventoryRequest) {
	m.inventory = cmp.Or(m.inventory, &wire.Inventory{})
	m.asked = append(m.asked, request.Keys...)
	if request.NextPage {
		page := min(len(m.unlisted), 32<<10)
		m.inventory.Files = m.unlisted[:page]
		m.unlisted = m.unlisted[page:]
	}
	m.inventory.Answers = request.ID
	m.inventory.More = len(m.unlisted) > 0
}

func fingerprints(keys ...source.Key) (list wire.Fingerprints) {
	for _, key := range keys {
		list.Add(wire.FingerprintOf(key), true)
	}
	return list
}

// storingSite returns a settled site in which all but the first member store the files.
func storingSite(members int, files wire.Fingerprints) *testSite {
	o := joinedSite(members)
	o.members[0].store(nil)
	for _, m := range o.members[1:] {
		m.store(files)
	}
	o.pass(5 * time.Second)
	return o
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The heap includes the model members and their three copies of the budget.
func TestAYearsFilesOnAThousandMembers(t *testing.T) {
	var files wire.Fingerprints
	for n := range 60_000 {
		files.Add(wire.FingerprintOf(wiretest.Key(n+2, 1)), true)
	}
	before := liveHeap()
	o := storingSite(1000, files)
	unlisted := func(m *member) bool { return len(m.unlisted) > 0 }
	o.report(o.members[0], wanting)
	o.pass(time.Second)
	if len(o.members[0].leases) == 0 || !slices.ContainsFunc(o.members, unlisted) {
		t.Error("a new file was not leased while members were still listing theirs")
	}
	o.pass(time.Minute)
	if slices.ContainsFunc(o.members, unlisted) {
		t.Error("some members have not listed their files after a minute")
	}
	grown := liveHeap() - before
	t.Logf("the heap grew by %d MiB", grown>>20)
	if grown > 40<<20 {
		t.Error("that is more than 40 MiB")
	}
	runtime.KeepAlive(o)
}

func TestAStoredFileComesFromItsHoldersWhileAnyIsPresent(t *testing.T) {
	o := storingSite(40, fingerprints(key))
	wanter, lonely := o.members[0], wanting
	lonely.Lonely = true
	for range 3 {
		o.report(wanter, lonely)
		introduced := wiretest.Take[wire.Introduce](wanter.Link)
		if len(introduced) != 1 {
			t.Fatalf("the introductions are %+v", introduced)
		}
		for _, m := range o.members {
			if slices.Contains(introduced[0].Peers, m.Peer()) {
				if m.silent {
					t.Errorf("%s was introduced although it is silent", m.Peer())
				}
				m.silent = true
			}
		}
		o.pass(3 * time.Second)
	}
	if len(wanter.leases) > 0 {
		t.Error("the origin was asked")
	}
}

func TestAFileThatIsEvictedLeavesTheIndexAndItsCopies(t *testing.T) {
	o := storingSite(2, fingerprints(key))
	wanter, holder := o.members[0], o.members[1]
	if got := holder.copy.Stored().Added; !slices.Equal(got, fingerprints(key)) {
		t.Errorf("the successor's copy has the stored files %x", got)
	}
	o.report(holder, wire.Holding{Key: key, State: wire.Gone})
	o.report(wanter, wanting)
	o.pass(time.Second)
	if len(holder.copy.Stored().Added) > 0 || len(wanter.leases) == 0 || wanter.leases[0].Spent > 0 {
		t.Errorf("the copy has %x, and the leases are %+v", holder.copy.Stored().Added, wanter.leases)
	}
}

func TestAStoredFileHasOneKeeper(t *testing.T) {
	o, keepers := storingSite(20, fingerprints(key)), 0
	for _, m := range o.members[1:] {
		o.Receive(o.now, m.Link, wiretest.Call(&wire.Surplus{Keys: []source.Key{key}}))
		keepers += len(wiretest.TakeResults[wire.Keep](m.Link)[0].Keys)
	}
	if keepers != 1 {
		t.Errorf("%d keepers", keepers)
	}
}

func TestAnotherSiteIsToldOfAStoredFile(t *testing.T) {
	o, remote := storingSite(3, fingerprints(key)), wiretest.NewLink(wiretest.Addr(99), "b", wire.ForRemote)
	o.ReceiveRemote(o.now, remote, &wire.Poll{Keys: []source.Key{key, wiretest.Key(2, 1)}})
	if files := wiretest.Take[wire.SiteStatus](remote)[0].Files; len(files) != 1 || len(files[0].Suppliers) == 0 {
		t.Errorf("it was told %+v", files)
	}
}

func TestAStoredCopyOfAURLIsComparedByIdentifier(t *testing.T) {
	for storedID, conflict := range map[manifest.Hash]bool{{1}: false, {2}: true} {
		h := wanting
		h.Key.Kind = source.URL
		h.State = wire.Sealed
		h.ID = manifest.Hash{1}
		o := storingSite(2, fingerprints(h.Key))
		wanter, holder := o.members[0], o.members[1]
		o.report(wanter, h)
		o.pass(2 * tick)
		if told := wiretest.Take[wire.Notice](wanter.Link); len(told) > 0 || !slices.Contains(holder.asked, h.Key) {
			t.Fatalf("the holder was asked about %v, and the wanter told %+v", holder.asked, told)
		}
		o.report(holder, wire.Holding{Key: h.Key, State: wire.Sealed, ID: storedID})
		told := wiretest.Take[wire.Notice](wanter.Link)
		if len(told) != 1 || (told[0].Problem != nil && told[0].Problem.Kind == errcode.Corrupt) != conflict {
			t.Errorf("with a stored copy of %s, the wanter was told %+v", storedID, told)
		}
	}
}

func TestFewPagesAreAskedForWhileNoneArrives(t *testing.T) {
	o, asked := joinedSite(100), 0
	for _, m := range o.members {
		m.store(fingerprints(key))
		m.deaf = true
	}
	o.pass(time.Second)
	for _, m := range o.members {
		asked += len(wiretest.Take[wire.InventoryRequest](m.Link))
	}
	if asked == 0 || asked > 4 {
		t.Errorf("%d pages were asked for", asked)
	}
}

// The restart closes the file's account, so only the list of stored files can tell the next coordinator of it.
func TestSuccessorsStillKnowOfAFileWhoseHolderRestartedAndHasNotListedIt(t *testing.T) {
	o := storingSite(3, nil)
	successor, holder := o.members[1], o.members[2]
	inUse := wanting
	inUse.State = wire.Sealed
	o.report(holder, inUse)
	o.pass(time.Second)
	holder.Link = wiretest.NewLink(holder.Peer(), "a", wire.ForSite)
	holder.deaf = true
	holder.store(fingerprints(key))
	o.election.Receive(o.now, holder.Link, &wire.Join{Member: holder.Peer()})
	o.pass(time.Second)
	if got := successor.copy.Stored().Added; !slices.Equal(got, fingerprints(key)) {
		t.Errorf("the copy has %x, want %x", got, fingerprints(key))
	}
}
