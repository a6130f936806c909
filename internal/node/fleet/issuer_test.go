package fleet_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// The site has 1,000 machines, and loses a tenth of all messages. The first hundred never answer.
func TestALargeSiteIsAskedAFewMachinesAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const machines, deaf = 1000, 100
		random := rand.New(rand.NewPCG(1, 2))
		lost := func() bool { return random.IntN(10) == 0 }
		var infos []wire.MachineInfo
		for n := range machines {
			infos = append(infos, wire.MachineInfo{Addr: wiretest.Addr(n), Name: "gpu", Build: "v1"})
		}
		answers := func(addr wire.Addr) bool { return addr.Compare(wiretest.Addr(deaf)) >= 0 }
		unanswered := map[wire.Addr]time.Time{}
		var issuer *fleet.Issuer
		issuer = fleet.NewIssuer("a", func(m wire.Message) {
			switch m := m.(type) {
			case *wire.MachineQuery:
				if !lost() {
					issuer.Heard(m.ID, &wire.MachineList{ID: m.ID, Site: "a", Machines: infos})
				}
			case *wire.Command:
				for _, addr := range m.To {
					if answers(addr) && !lost() {
						delete(unanswered, addr)
						issuer.Heard(m.ID, &wire.CommandResult{ID: m.ID, Site: "a", From: addr, Body: []byte("{}")})
					} else {
						unanswered[addr] = time.Now()
					}
				}
				outstanding := 0
				for _, asked := range unanswered {
					if time.Since(asked) < time.Second {
						outstanding++
					}
				}
				if outstanding > wire.MaxRecipients || len(m.To) > wire.MaxRecipients {
					t.Fatalf("%d machines are asked at once, and %d have yet to answer", len(m.To), outstanding)
				}
			}
		})
		report, err := issuer.Do(t.Context(), fleet.Request{Patience: 15 * time.Second})
		if err != nil || len(report.Machines) != machines {
			t.Fatalf("got %d machines, %v", len(report.Machines), err)
		}
		for _, m := range report.Machines {
			if (m.State == fleet.Up) != answers(m.Addr) {
				t.Errorf("%s is %s", m.Addr, m.State)
			}
		}
	})
}

// BenchmarkACommandToTenThousand is the issuer's own work, since every machine answers at once.
func BenchmarkACommandToTenThousand(b *testing.B) {
	var infos []wire.MachineInfo
	for n := range 10_000 {
		infos = append(infos, wire.MachineInfo{Addr: wiretest.Addr(n), Name: "gpu", Build: "v1"})
	}
	var issuer *fleet.Issuer
	issuer = fleet.NewIssuer("a", func(m wire.Message) {
		switch m := m.(type) {
		case *wire.MachineQuery:
			issuer.Heard(m.ID, &wire.MachineList{ID: m.ID, Site: "a", Machines: infos})
		case *wire.Command:
			for _, addr := range m.To {
				issuer.Heard(m.ID, &wire.CommandResult{ID: m.ID, Site: "a", From: addr, Body: []byte("{}")})
			}
		}
	})
	for b.Loop() {
		report, err := issuer.Do(b.Context(), fleet.Request{Patience: time.Minute})
		if err != nil || len(report.Machines) != len(infos) {
			b.Fatalf("got %d machines, %v", len(report.Machines), err)
		}
	}
}

func TestALongActionRunsOnAllOfALargeSiteAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const machines, action = 3000, 5 * time.Second
		var infos []wire.MachineInfo
		for n := range machines {
			infos = append(infos, wire.MachineInfo{Addr: wiretest.Addr(n), Name: "gpu", Build: "v1"})
		}
		stamped, begun := map[wire.Addr]bool{}, map[wire.Addr]time.Time{}
		var issuer *fleet.Issuer
		issuer = fleet.NewIssuer("a", func(m wire.Message) {
			switch m := m.(type) {
			case *wire.MachineQuery:
				issuer.Heard(m.ID, &wire.MachineList{ID: m.ID, Site: "a", Machines: infos})
			case *wire.Command:
				for _, addr := range m.To {
					body := `{"stamp": {}, "running": true, "acting": true}`
					switch {
					case !stamped[addr]:
						stamped[addr], body = true, `{"stamp": {}}`
					case begun[addr].IsZero():
						begun[addr] = time.Now()
					case time.Since(begun[addr]) >= action:
						body = `{}`
					}
					issuer.Heard(m.ID, &wire.CommandResult{ID: m.ID, Site: "a", From: addr, Body: []byte(body)})
				}
			}
		})
		began := time.Now()
		report, err := issuer.Do(t.Context(), fleet.Request{Patience: 15 * time.Second})
		silent := func(m fleet.Machine) bool { return m.State != fleet.Up }
		if err != nil || len(report.Machines) != machines || slices.ContainsFunc(report.Machines, silent) {
			t.Fatalf("not every machine has answered: %v", err)
		}
		if took := time.Since(began); took > action+2*time.Second {
			t.Errorf("an action of %v took the site %v", action, took)
		}
	})
}

func TestASiteThatTheCoordinatorDoesNotKnowIsNotPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var issuer *fleet.Issuer
		issuer = fleet.NewIssuer("a", func(m wire.Message) {
			id := m.(*wire.MachineQuery).ID
			issuer.Heard(id, &wire.MachineList{ID: id, Site: "a"})
		})
		report, err := issuer.Do(t.Context(), fleet.Request{Patience: 15 * time.Second, Remotes: []string{"a", "b"}})
		if err != nil || len(report.Unlisted) != 1 || report.Unlisted["b"] == "" {
			t.Errorf("got %+v and %v", report, err)
		}
	})
}
