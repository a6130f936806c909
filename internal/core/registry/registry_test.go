package registry

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const name = "team/policy"

func publish(t *Table, tag string, content byte) (wire.Binding, error) {
	proposal := t.Propose(wire.Binding{Name: name, Tag: tag, ID: manifest.Hash{content}, Sum: manifest.Hash{content}})
	return decide(t, Change{Bind: &proposal}.Encode(), time.UnixMilli(0))
}

// decide does what the voters do with a command.
func decide(t *Table, command []byte, now time.Time) (wire.Binding, error) {
	records, answer := t.Decide(command, now)
	for _, record := range records {
		t.MergeRecord(record)
	}
	return ReadVerdict(answer)
}

// exchange makes two tables equal as nodes do, a few bindings at a time.
func exchange(a, b *Table) {
	for a.Digest() != b.Digest() {
		for _, record := range a.Differing(b.Buckets(), 2) {
			b.MergeRecord(record)
		}
		a, b = b, a
	}
}

func TestTablesAgreeAndATagNeverChangesItsContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tables := []*Table{{}, {}, {}}
		tags := []string{"a", "b", "c", "d"}
		pick := func() *Table { return tables[rapid.IntRange(0, 2).Draw(t, "table")] }
		meant := map[*Table]map[string]manifest.Hash{tables[0]: {}, tables[1]: {}, tables[2]: {}}
		for range rapid.IntRange(1, 40).Draw(t, "steps") {
			table, tag := pick(), rapid.SampledFrom(tags).Draw(t, "tag")
			switch rapid.IntRange(0, 2).Draw(t, "action") {
			case 0:
				_, _ = publish(table, tag, rapid.ByteRange(1, 3).Draw(t, "content"))
			case 1:
				for _, b := range table.Tagged(name, tag) {
					table.Merge(Unpublished(b))
				}
			default:
				exchange(table, pick())
			}
			for _, tag := range tags {
				b, err := table.Resolve(source.Target{Repo: name, Revision: tag})
				if earlier := meant[table][tag]; err == nil && !earlier.IsZero() && earlier != b.ID {
					t.Fatalf("%s meant %s, and now means %s", tag, earlier, b.ID)
				} else if err == nil {
					meant[table][tag] = b.ID
				}
			}
		}
		exchange(tables[0], tables[1])
		exchange(tables[1], tables[2])
		exchange(tables[0], tables[1])
		if !slices.Equal(tables[0].Named(name), tables[2].Named(name)) {
			t.Fatalf("%v differs from %v", tables[0].Named(name), tables[2].Named(name))
		}
	})
}

func TestAPublishOutranksAnUnpublishFromTheOtherSideOfASplit(t *testing.T) {
	var here, there Table
	b, _ := publish(&here, "a", 1)
	exchange(&here, &there)
	here.Merge(Unpublished(b))
	_, _ = publish(&there, "a", 1)
	exchange(&here, &there)
	if _, err := here.Resolve(source.Target{Repo: name, Revision: "a"}); err != nil {
		t.Error(err)
	}
}

func TestADelayedRequestToBindDoesNotUndoAnUnpublish(t *testing.T) {
	var table Table
	proposal := table.Propose(wire.Binding{Name: name, Tag: "a", ID: manifest.Hash{1}})
	first, _ := table.Bind(proposal)
	table.Merge(Unpublished(first))
	delayed, _ := table.Bind(proposal)
	if b, _ := table.Merge(delayed); b.Live() {
		t.Errorf("the tag is published again, with generation %d", b.Generation)
	}
}

func TestLatestAfterASplit(t *testing.T) {
	var here, there Table
	latest := source.Target{Repo: name, Revision: source.DefaultRevision}
	_, _ = publish(&here, "step-900", 1)
	_, _ = publish(&there, "step-1000", 2)
	exchange(&here, &there)
	if b, _ := here.Resolve(latest); b.Tag != "step-1000" {
		t.Errorf("the latest is %s", b)
	}
	ours, _ := publish(&here, "next", 3)
	theirs, _ := publish(&there, "next", 4)
	exchange(&here, &there)
	_, err := here.Resolve(latest)
	if !errcode.Is(err, errcode.Corrupt) || !strings.Contains(err.Error(), ours.ID.String()) ||
		!strings.Contains(err.Error(), theirs.ID.String()) {
		t.Errorf("a conflict gave %v", err)
	}
	if b, err := here.Resolve(source.Target{Repo: name, Revision: ours.Commit()}); b != ours {
		t.Errorf("a commit gave %v, %v", b, err)
	}
}

func TestAClockThatGoesBackDoesNotKeepATagFromBeingTheLatest(t *testing.T) {
	var table Table
	for tag, year := range []int{2030, 2020} {
		now := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		proposal := wire.Binding{Name: name, Tag: strconv.Itoa(tag), ID: manifest.Hash{1}}
		if _, err := decide(&table, Change{Bind: &proposal}.Encode(), now); err != nil {
			t.Fatal(err)
		}
	}
	if b, err := table.Resolve(source.Target{Repo: name, Revision: source.DefaultRevision}); b.Tag != "1" {
		t.Errorf("the latest is %s: %v", b, err)
	}
}

func TestWhatALaterReleaseAddsIsKeptAndPassedOnAndNeverDecided(t *testing.T) {
	var here, there Table
	later := []byte(`{"alias":{"target":"org/model"}}`)
	if _, err := decide(&here, later, time.Time{}); !errcode.Is(err, errcode.Invalid) || here.Digest() != 0 {
		t.Errorf("an unknown command gives %v", err)
	}
	if !here.MergeRecord(later) || here.MergeRecord(later) {
		t.Error("an unknown record is not news exactly once")
	}
	exchange(&here, &there)
	if got := slices.Collect(there.Records()); len(got) != 1 || string(got[0]) != string(later) {
		t.Errorf("the other table has %q", got)
	}
}

func TestAPublishThatAnUpgradeCutShortDoesNotSpoilAConfirmedTag(t *testing.T) {
	var table Table
	confirmed, _ := publish(&table, "a", 1)
	table.Merge(wire.Binding{Name: name, Tag: "a", ID: manifest.Hash{2}, Sequence: 9, Generation: 2, Tentative: true})
	if b, err := table.Resolve(source.Target{Repo: name, Revision: "a"}); b != confirmed {
		t.Errorf("the tag is %s: %v", b.ID, err)
	}
}

const key = 7

func node(n int, site, rack string, state wire.CopyState) wire.Keeper {
	k := wire.Keeper{Addr: wiretest.Addr(n), Site: site, Rack: rack, Bytes: int64(n)}
	if state != wire.CopyNone {
		k.Copies = []wire.Copy{{Key: key, State: state}}
	}
	return k
}

func spot(k wire.Keeper) wire.Keeper {
	k.Spot = true
	return k
}

func TestRecruit(t *testing.T) {
	whole := node(1, "a", "r1", wire.CopyWhole)
	near, apart, far := node(2, "a", "r1", 0), node(3, "a", "r2", 0), node(4, "b", "r3", 0)
	for name, c := range map[string]struct {
		nodes []wire.Keeper
		want  int // for site a, or zero for nobody
	}{
		"another rack":               {[]wire.Keeper{whole, near, apart, far}, 3},
		"the same site":              {[]wire.Keeper{whole, near, far}, 2},
		"another site at need":       {[]wire.Keeper{whole, far}, 4},
		"one report counted once":    {[]wire.Keeper{whole, whole, near}, 2},
		"one is on its way":          {[]wire.Keeper{whole, near, node(3, "a", "", wire.CopyFilling)}, 0},
		"one has stalled":            {[]wire.Keeper{whole, near, node(3, "a", "", wire.CopyStalled)}, 2},
		"one has refused":            {[]wire.Keeper{whole, node(3, "a", "", wire.CopyRefused)}, 0},
		"another site's business":    {[]wire.Keeper{near, node(4, "b", "", wire.CopyWhole)}, 0},
		"a cached copy is left":      {[]wire.Keeper{near, node(3, "a", "", wire.CopyCached)}, 3},
		"no spot machine":            {[]wire.Keeper{whole, near, spot(apart)}, 2},
		"a spot copy does not count": {[]wire.Keeper{whole, near, spot(node(3, "a", "r2", wire.CopyWhole))}, 2},
		"only a spot copy is left":   {[]wire.Keeper{spot(whole), near}, 2},
		"nothing is left":            {[]wire.Keeper{near, far}, 0},
	} {
		if got, ok := NewCopyIndex(c.nodes).Recruit(key, "a", nil); ok != (c.want != 0) || ok && got.Addr != wiretest.Addr(c.want) {
			t.Errorf("%s: got %v, %v", name, got.Addr, ok)
		}
	}
}

func TestCoordinatorsWithDifferentViewsCannotTrimBelowTwo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes []wire.Keeper
		for n := range rapid.IntRange(2, 6).Draw(t, "keepers") {
			nodes = append(nodes, node(n+1, "a", rapid.SampledFrom([]string{"", "r1", "r2"}).Draw(t, "rack"), wire.CopyWhole))
		}
		trimmed := map[wire.Addr]bool{}
		for range 8 {
			view := rapid.Permutation(nodes).Draw(t, "order")[:rapid.IntRange(0, len(nodes)).Draw(t, "seen")]
			surplus, enough := NewCopyIndex(view).Surplus(key, "a", nil)
			for _, k := range view { // A keeper judges whatever pair it is given.
				if others := slices.DeleteFunc(slices.Clone(view), func(o wire.Keeper) bool { return o.Addr == k.Addr }); Spare(key, k, others, nil) {
					trimmed[k.Addr] = true
				}
			}
			for _, k := range surplus {
				if !Spare(key, k, enough, nil) {
					t.Fatalf("%s would refuse the order", k.Addr)
				}
				trimmed[k.Addr] = true
			}
		}
		if len(nodes)-len(trimmed) < Copies {
			t.Fatalf("%d of %d keepers were trimmed", len(trimmed), len(nodes))
		}
	})
}

func TestATagThatCannotBePulledIsNotOneOfTheNewest(t *testing.T) {
	var table Table
	for i, tag := range []string{"old", "sound", "conflict", "conflict", "tentative"} {
		table.Merge(wire.Binding{Name: "team/policy", Tag: tag, ID: manifest.Hash{byte(i)}, Sequence: uint64(i + 1), Tentative: tag == "tentative"})
	}
	if _, rest := table.Newest("team/policy", 1); len(rest) != 1 || rest[0].Tag != "old" {
		t.Errorf("keeping one tag would retire %v", rest)
	}
}
