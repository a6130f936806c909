package prefetch

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Status is how an order is going. It is the JSON of `kettle prefetch`.
type Status struct {
	Count
	Sites []Site `json:"sites"`
	// Stragglers hold the order up, worst first. Unfinished are all that are not done.
	Stragglers []Straggler `json:"stragglers"`
	Unfinished []Straggler `json:"-"`
	// UnknownHosts are the order's hosts that name no selected machine.
	UnknownHosts []string `json:"unknown_hosts,omitempty"`
	// Waiting says why no site has been heard from.
	Waiting string        `json:"waiting,omitempty"`
	Elapsed time.Duration `json:"-"`
	Expect  int           `json:"-"`
	// Over is set when waiting any longer is against the terms, or needless.
	Over bool `json:"-"`
}

// Count sums up some machines.
type Count struct {
	Machines int   `json:"machines"`
	Done     int   `json:"done"`
	Failed   int   `json:"failed"`
	Held     int64 `json:"held"`
	Size     int64 `json:"size"`
	Rate     int64 `json:"rate"`
}

// Site is one site's part of a CoordinatorInfo.
type Site struct {
	Name string `json:"name"`
	Count
	// Waiting says why the site's machines are not all known.
	Waiting  string `json:"waiting,omitempty"`
	machines []wire.Machine
}

// Straggler is a machine that is not done.
type Straggler struct {
	Site string    `json:"site"`
	Addr wire.Addr `json:"addr"`
	Name string    `json:"name,omitempty"`
	// State is "working", "failed" or "silent".
	State string `json:"state"`
	Held  int64  `json:"held"`
	Size  int64  `json:"size"`
	Rate  int64  `json:"rate"`
	Why   string `json:"why,omitempty"`
}

// Counted reports whether every site has listed its machines.
func (st Status) Counted() bool {
	return st.Waiting == "" && !slices.ContainsFunc(st.Sites, func(s Site) bool { return s.Waiting != "" })
}

// Complete reports whether the machines are counted, enough, and all done.
func (st Status) Complete() bool {
	return st.Counted() && st.Machines >= st.Expect && st.Done == st.Machines && len(st.UnknownHosts) == 0
}

// has reports whether a host names any of the selected machines.
func (st *Status) has(host string) bool {
	named := func(m wire.Machine) bool { return wire.Hosts{host}.Match(m.Addr, m.Name) }
	return slices.ContainsFunc(st.Sites, func(s Site) bool { return slices.ContainsFunc(s.machines, named) })
}

func (st *Status) sum() {
	st.Stragglers = []Straggler{}
	for i := range st.Sites {
		s := &st.Sites[i]
		for _, m := range s.machines {
			s.add(m)
			if st.add(m); m.Phase != wire.Done {
				st.Unfinished = append(st.Unfinished, straggler(s.Name, m))
			}
		}
		// Sites differ in their links, so each machine is compared with its own.
		for _, index := range jobs.Stragglers(s.machines) {
			st.Stragglers = append(st.Stragglers, straggler(s.Name, s.machines[index]))
		}
	}
}

func (c *Count) add(m wire.Machine) {
	c.Machines, c.Held, c.Size, c.Rate = c.Machines+1, c.Held+m.Held, c.Size+m.Size, c.Rate+m.Rate
	if m.Phase == wire.Done {
		c.Done++
	}
	if m.Phase == wire.Failed {
		c.Failed++
	}
}

func straggler(site string, m wire.Machine) Straggler {
	s := Straggler{Site: site, Addr: m.Addr, Name: m.Name, State: "working", Held: m.Held, Size: m.Size, Rate: m.Rate, Why: m.Why}
	switch m.Phase {
	case wire.Failed:
		s.State = "failed"
	case wire.Silent:
		s.State = "silent"
	case wire.Unknown:
		s.State, s.Why = "silent", "it has not answered; it may be down"
	default:
	}
	return s
}
