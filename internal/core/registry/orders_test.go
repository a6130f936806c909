package registry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestOrdersMergeAlikeInAnyOrderAndLeaveOneRecordEach(t *testing.T) {
	var first Table
	var records [][]byte
	learn := func(news ...[]byte) {
		for _, text := range news {
			first.MergeRecord(text)
			records = append(records, text)
		}
	}
	now := time.UnixMilli(1000)
	order := Order{StandingOrder: wire.StandingOrder{Target: "org/model@main", Newest: 2, Interval: time.Minute}}
	for _, commits := range []string{"abc", "d"} {
		now = now.Add(-time.Second) // No clock can keep a later change from taking effect.
		if old, ok := first.Order(order.Key()); ok {
			learn(encode(record{Order: new(old.End(now))}))
		}
		given, err := first.Give(order, now)
		if err != nil {
			t.Fatal(err)
		}
		learn(encode(record{Order: &given}))
		for _, commit := range commits {
			for _, site := range []string{"here", "there"} {
				learn(first.Sighted(site, given, []wire.Snapshot{{Target: order.Single(), Commit: site + string(commit)}}, now)...)
			}
		}
	}
	for seed := range uint64(50) {
		var other Table
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(records)) {
			other.MergeRecord(records[i])
		}
		wanted := other.Wanted("here", other.Orders()[0])
		if other.Digest() != first.Digest() || len(slices.Collect(other.Records())) != 3 || len(wanted) != 1 || wanted[0].Commit != "hered" {
			t.Fatalf("seed %d: the table wants %v, and has %s", seed, wanted, slices.Collect(other.Records()))
		}
	}
}
