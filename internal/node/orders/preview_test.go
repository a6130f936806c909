package orders

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestMachinesStartOnWhatTheirOrdersWillChooseUntilItStopsComing(t *testing.T) {
	onSite(t, 3, func(s *testSite) {
		order := wire.StandingOrder{Target: "org/model@latest", Newest: 1, Interval: time.Minute, Exclude: []string{"optimizer"}}
		if _, err := s.machines[0].service.Change(s.t.Context(), Request{Order: order}, func(string) {}); err != nil {
			t.Fatal(err)
		}
		s.do(func() { s.machines[2].stuck["weights"] = true })
		files := []source.Entry{{Path: "weights"}, {Path: "optimizer"}}
		preview := func(name string) {
			call := wire.OrderCall{Reach: wire.ReachFleet, Preview: &wire.Preview{Name: name, Files: files}}
			if _, _, err := s.CallOrders(s.t.Context(), wire.Addr{}, call); err != nil {
				t.Fatal(err)
			}
		}
		wantCaching := func(after time.Duration, counts ...int) {
			t.Helper()
			time.Sleep(after)
			s.locked(func() {
				for i, m := range s.machines {
					if !slices.Equal(m.caching, files[:counts[i]]) {
						t.Errorf("machine %d gets %v, and not %v", i, m.caching, files[:counts[i]])
					}
				}
			})
		}
		preview("org/other")
		wantCaching(time.Second, 0, 0, 0)
		preview("org/Model")
		wantCaching(time.Second, 1, 1, 1)
		wantCaching(stallTime, 1, 1, 0)
	})
}
