package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestOrdersThatAreGivenTogetherStayWithinTheLimit(t *testing.T) {
	var table Table
	for i := range wire.MaxStanding + 1 {
		asked := Order{StandingOrder: wire.StandingOrder{Target: fmt.Sprintf("org/model-%d@main", i), Newest: 1, Interval: time.Minute}}
		given, err := new(Table).Give(asked, time.Unix(1, 0)) // No command has seen another's order.
		if err != nil {
			t.Fatal(err)
		}
		records, answer := table.Decide(Change{Order: &given}.Encode(), time.Unix(1, 0))
		for _, record := range records {
			table.MergeRecord(record)
		}
		if _, err := ReadVerdict(answer); (err != nil) != (i == wire.MaxStanding) {
			t.Fatalf("the verdict on order %d is %v", i+1, err)
		}
	}
	if stored := len(table.Orders()); stored != wire.MaxStanding {
		t.Errorf("%d orders are stored", stored)
	}
}
