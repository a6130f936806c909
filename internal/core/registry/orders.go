package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Order is the record of a standing order, or of its end. It is a register.
type Order struct {
	wire.StandingOrder
	Generation uint64 `json:"generation"`
	// Began is the generation with which the order was given, before any change to its terms.
	Began uint64 `json:"began"`
	Ended bool   `json:"ended,omitempty"`
	// An organisation's repositories are left alone if they are in Skipped, or have not changed since Dormant.
	Skipped NameSet   `json:"skipped,omitempty"`
	Dormant time.Time `json:"dormant,omitzero"`
	// So are private ones from before Earliest, which the token that filled Skipped may not have seen.
	Earliest time.Time `json:"earliest,omitzero"`
}

// Key names an order by its target and its choice of machines. Orders that differ in those stand side by side.
func (o Order) Key() uint64 {
	sorted := func(words []string) []string { return slices.Sorted(slices.Values(words)) }
	return hash("order", o.subject(), sorted(o.Sites), sorted(o.Selector), sorted(o.Hosts))
}

// subject is the target with its repository in lower case, since that is no part of a repository's name.
func (o Order) subject() string {
	if repo, revision, _ := strings.Cut(o.Target, "@"); o.Single().URL == "" {
		return strings.ToLower(repo) + "@" + revision
	}
	return o.Target
}

// SameTarget reports whether two orders are for the same thing.
func (o Order) SameTarget(other Order) bool { return o.subject() == other.subject() }

// NameSet has a short hash of each of some names, so that thousands fit in a record.
type NameSet []byte

const nameHashSize = 4

func nameHash(name string) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(hash(strings.ToLower(name))))
}

// With returns the set with one more name.
func (s NameSet) With(name string) NameSet { return append(s, nameHash(name)...) }

// Has reports whether a name is in the set.
func (s NameSet) Has(name string) bool {
	wanted := nameHash(name)
	for member := range slices.Chunk(s, nameHashSize) {
		if bytes.Equal(member, wanted) {
			return true
		}
	}
	return false
}

// Head is the record of the versions that one site has seen of a branch, for one order. It is a register. Each site has its
// own, because sites may use mirrors that are not in step.
type Head struct {
	Site   string        `json:"site"`
	Target source.Target `json:"target"`
	// Order and Began are the order's Key and Began.
	Order      uint64 `json:"order"`
	Began      uint64 `json:"began"`
	Generation uint64 `json:"generation"`
	// Versions has the newest first.
	Versions []wire.Snapshot `json:"versions"`
}

func (h Head) key() uint64 { return hash("head", h.Site, h.Order, strings.ToLower(h.Target.Repo)) }

// NextGeneration returns the generation for a change to a register. It is above the last one that is known, and otherwise the
// time, which orders changes that did not know of each other.
func NextGeneration(last uint64, now time.Time) uint64 {
	return max(last+1, uint64(max(now.UnixMilli(), 0)))
}

// Order returns the order with a key, which may have ended.
func (t *Table) Order(key uint64) (_ Order, ok bool) {
	o, ok := t.orders[key]
	return o, ok
}

// Orders returns those that stand, the oldest first.
func (t *Table) Orders() []Order {
	orders := slices.DeleteFunc(slices.Collect(maps.Values(t.orders)), func(o Order) bool { return o.Ended })
	slices.SortFunc(orders, func(a, b Order) int { return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.Target, b.Target)) })
	return orders
}

// Give returns the record that makes an order stand, or changes the terms of the one with its key.
func (t *Table) Give(o Order, now time.Time) (Order, error) {
	old, known := t.orders[o.Key()]
	o.Generation = NextGeneration(old.Generation, now)
	o.Began = o.Generation
	switch {
	case len(encode(record{Order: &o})) > wire.MaxRecord-wire.MaxText: // Its end must fit too.
		return o, errcode.New(errcode.Invalid, "the order is too large to store; name fewer hosts, or fewer repositories as 'ORG/NAME-*'")
	case known && !old.Ended:
		o.Began = old.Began
	}
	return o, t.checkRoomFor(o)
}

// checkRoomFor fails if a record would take the standing orders past their limit.
func (t *Table) checkRoomFor(o Order) error {
	old, known := t.orders[o.Key()]
	if adds := !o.Ended && (!known || old.Ended && old.Generation < o.Generation); adds && len(t.Orders()) >= wire.MaxStanding {
		return errcode.New(errcode.Invalid, "the fleet has %d orders, which is the limit; `kettle unkeep` one", wire.MaxStanding)
	}
	return nil
}

// End returns the record that ends an order.
func (o Order) End(now time.Time) Order {
	o.Generation, o.Ended, o.Skipped = NextGeneration(o.Generation, now), true, nil
	return o
}

// head returns what a site has seen of a target since an order was given.
func (t *Table) head(site string, o Order, target source.Target) Head {
	h := Head{Site: site, Target: target, Order: o.Key(), Began: o.Began}
	old := t.heads[h.Order][h.key()]
	if h.Generation = old.Generation; old.Began == o.Began {
		h.Versions = old.Versions
	}
	return h
}

// IsHead reports whether a version is the newest that a site has seen for an order.
func (t *Table) IsHead(site string, o Order, v wire.Snapshot) bool {
	seen := t.head(site, o, v.Target).Versions
	return len(seen) > 0 && seen[0].Commit == v.Commit
}

// Sighted returns the records that make some versions the newest that a site has seen for an order. A branch that returns to
// an earlier commit makes that the newest again.
func (t *Table) Sighted(site string, o Order, versions []wire.Snapshot, now time.Time) (records [][]byte) {
	for _, v := range versions {
		h := t.head(site, o, v.Target)
		if t.IsHead(site, o, v) && h.Versions[0].Private == v.Private {
			continue
		}
		seen := []wire.Snapshot{v}
		for _, old := range h.Versions {
			if old.Private = v.Private; old.Commit != v.Commit && len(seen) < o.Newest {
				seen = append(seen, old)
			}
		}
		h.Generation, h.Versions = NextGeneration(h.Generation, now), seen
		records = append(records, encode(record{Head: &h}))
	}
	return records
}

// PublicCommits returns the newest commit of a public branch that a site has seen, for each order that covers it.
func (t *Table) PublicCommits(site string, target source.Target) (commits []string) {
	for _, o := range t.Orders() {
		h := t.heads[o.Key()][Head{Site: site, Target: target, Order: o.Key()}.key()]
		if h.Target.Revision == target.Revision && h.Target.URL == "" && len(h.Versions) > 0 && !h.Versions[0].Private {
			commits = append(commits, h.Versions[0].Commit)
		}
	}
	return commits
}

// Wanted is a version that an order asks for.
type Wanted struct {
	wire.Snapshot
	// Binding is set if it is published.
	Binding wire.Binding
	// Age counts the newer versions of the same target.
	Age int
}

// Wanted returns the versions that an order asks of a site's machines now, in the order in which to fetch them.
func (t *Table) Wanted(site string, o Order) (wanted []Wanted) {
	target := o.Single()
	org, many := o.Organisation()
	switch {
	case !target.ID.IsZero():
		return []Wanted{{Snapshot: wire.Snapshot{Target: target, Private: o.Private}}}
	case t.namespaces[source.Namespace(target.Repo)]:
		return t.wantedTags(target, o.Newest)
	case many && t.namespaces[strings.ToLower(org.Owner)]:
		for name := range t.byName {
			if org.Has(name) {
				wanted = append(wanted, t.wantedTags(source.Target{Repo: name, Revision: source.LatestTag}, o.Newest)...)
			}
		}
	default:
		for _, h := range t.heads[o.Key()] {
			for age, v := range h.Versions {
				if v.Target = h.Target; h.Site == site && h.Began == o.Began && age < o.Newest {
					wanted = append(wanted, Wanted{Snapshot: v, Age: age})
				}
			}
		}
	}
	slices.SortFunc(wanted, func(a, b Wanted) int {
		return cmp.Or(cmp.Compare(a.Age, b.Age), b.Taken.Compare(a.Taken), cmp.Compare(a.Target.Repo, b.Target.Repo))
	})
	return wanted
}

// meanings returns the live bindings that a tag or an alias may mean. If that is in doubt, as in a conflict, it also says why.
func (t *Table) meanings(target source.Target) (_ []wire.Binding, doubt error) {
	target.Revision = source.ShortRevision(target.Revision)
	b, err := t.Resolve(target)
	if err == nil {
		return []wire.Binding{b}, nil
	} else if !errcode.Is(err, errcode.Corrupt) && !errcode.Is(err, errcode.Unavailable) {
		return nil, nil
	}
	tags := append(t.movesOf(target.Repo, target.Revision).tags(), target.Revision)
	return slices.DeleteFunc(t.Live(target.Repo), func(b wire.Binding) bool { return !slices.Contains(tags, b.Tag) }), err
}

// Unclear returns why it is in doubt what an order's tag or alias means, or nil. Machines give up nothing for such an order.
func (t *Table) Unclear(o Order) (doubt error) {
	if target := o.Single(); t.namespaces[source.Namespace(target.Repo)] && !source.MeansLatest(target.Revision) {
		_, doubt = t.meanings(target)
	}
	return doubt
}

func (t *Table) wantedTags(target source.Target, newest int) (wanted []Wanted) {
	var bindings []wire.Binding
	if source.MeansLatest(target.Revision) {
		bindings, _ = t.Newest(target.Repo, newest)
	} else {
		bindings, _ = t.meanings(target)
	}
	for age, b := range bindings {
		version := wire.Snapshot{Target: source.Target{Repo: b.Name, Revision: b.Tag}, Commit: b.Commit()}
		wanted = append(wanted, Wanted{Snapshot: version, Binding: b, Age: age})
	}
	return wanted
}
