// Package report turns the history of a run into the numbers that Kettle is
// judged by, as a table, as JSON, and as one self-contained page with charts.
package report

import (
	"encoding/json"
	"io"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/checker"
	"github.com/kettle-swarm/kettle/lab/history"
)

// Report is the measure of one run. Times are in seconds and sizes in bytes.
type Report struct {
	Scenario    string    `json:"scenario"`
	Description string    `json:"description,omitempty"`
	Seed        uint64    `json:"seed"`
	Start       time.Time `json:"start"`
	Notes       []string  `json:"notes,omitempty"`
	Nodes       int       `json:"nodes"`
	// Pooled is set if the sites pooled their origin links.
	Pooled bool `json:"pooled"`

	// Healthy covers the pulls whose nodes no fault touched, and All every pull.
	Healthy Waits `json:"healthy"`
	All     Waits `json:"all"`
	// Slowest lists the worst few of the pulls that the run is judged by.
	Slowest []Wait           `json:"slowest"`
	Copies  Copies           `json:"copies"`
	Load    history.HostLoad `json:"load"`

	// WorstOrigin is the highest ratio of origin bytes to wanted bytes in any
	// site, and WorstFile the highest for any one file in any site.
	WorstOrigin float64 `json:"worst_origin_over_size"`
	WorstFile   float64 `json:"worst_file_over_size"`
	// WorstRack is the most that entered any rack, over the bytes that its site wanted.
	WorstRack float64 `json:"worst_rack_over_size,omitempty"`
	Sites     []Site  `json:"sites"`
	// Releases gives each target's part of [Report.Headline], if there are several.
	Releases []Release `json:"releases,omitempty"`
	// Total sums the traffic of the sites.
	Total Traffic `json:"total"`
	Costs Costs   `json:"costs"`

	// OK is set if every promise held.
	OK     bool           `json:"ok"`
	Checks checker.Result `json:"checks"`

	x      *history.Index
	forced map[*history.Pull]time.Duration
}

// Site is one site's part of a report.
type Site struct {
	Name       string `json:"name"`
	Nodes      int    `json:"nodes"`
	OriginRate int64  `json:"origin_rate"`
	// Waits covers the site's part of [Report.Headline].
	Waits Waits `json:"waits"`
	Traffic
}

// Traffic says where bytes came from.
type Traffic struct {
	// Wanted is the size of the distinct files that were asked for.
	Wanted int64 `json:"wanted"`
	// Origin is what left the hub by its own count, abandoned responses included.
	Origin int64 `json:"origin"`
	// Requests counts what the hub was asked, and Refused the answers of 429.
	Requests map[history.Class]int `json:"requests"`
	Refused  int                   `json:"refused"`
	// FromSites is what came over the links from other sites, by the kernel's count. Coding and deltas make it less
	// than the nodes' own count of the pieces that it stood for.
	FromSites int64 `json:"from_sites,omitempty"`
	// Received is the nodes' own count of piece bytes.
	Received status.Bytes `json:"received"`
}

// OverSize returns the origin bytes over the bytes wanted.
func (t Traffic) OverSize() float64 { return divide(float64(t.Origin), float64(t.Wanted)) }

// Lookups returns the requests that count against the hub's quota.
func (t Traffic) Lookups() int { return t.Requests[history.API] + t.Requests[history.Resolve] }

// Downloads returns the requests for content.
func (t Traffic) Downloads() int { return t.Requests[history.CDN] + t.Requests[history.Bare] }

// New measures a history, and has the checker judge it.
func New(h *history.History) *Report {
	x := history.NewIndex(h)
	r := &Report{
		Scenario: h.Scenario, Description: h.Description, Seed: h.Seed, Start: h.Start, Notes: h.Notes,
		Nodes:  len(h.Nodes),
		Pooled: h.WANRate > 0,
		Copies: measureCopies(x),
		Load:   h.Load,
		Total:  measureTraffic(x, h.Sites...),
		Costs:  measureCosts(x),
		Checks: checker.Check(h),
		x:      x,
		forced: checker.ForcedWaits(x),
	}
	r.Healthy = r.measureWaits(x.Healthy)
	r.All = r.measureWaits(func(*history.Pull) bool { return true })
	r.Slowest = r.slowest()
	r.Releases = r.releases()
	r.OK = r.Checks.OK()
	for _, s := range h.Sites {
		site := Site{Name: s.Name, OriginRate: s.OriginRate, Traffic: measureTraffic(x, s)}
		site.Waits = r.measureWaits(func(p *history.Pull) bool {
			return x.Node(p.Node).Site == s.Name && r.headlines(p)
		})
		for _, n := range h.Nodes {
			if n.Site == s.Name {
				site.Nodes++
			}
		}
		r.Sites = append(r.Sites, site)
		r.WorstOrigin = max(r.WorstOrigin, site.OverSize())
		r.WorstRack = max(r.WorstRack, divide(float64(s.IntoRack), float64(site.Wanted)))
	}
	for _, b := range r.Checks.Budgets {
		r.WorstFile = max(r.WorstFile, b.Ratio())
	}
	return r
}

// Headline returns the waits that the run is judged by: those of the healthy
// pulls, or of all if the faults spared none.
func (r *Report) Headline() Waits {
	if r.Healthy.Pulls == 0 {
		return r.All
	}
	return r.Healthy
}

// Tail returns the seconds from the hub's last byte until the last pull of
// [Report.Headline] succeeded. That bounds the time to spread the last piece,
// finish hashing and deliver. It is zero if the hub sent nothing.
func (r *Report) Tail() float64 {
	var sent, done time.Duration
	for _, response := range r.x.Hub.Responses {
		if response.File != "" && response.End >= r.x.First {
			sent = max(sent, response.End)
		}
	}
	for i := range r.x.Pulls {
		if p := &r.x.Pulls[i]; sent > 0 && p.Complete() && r.headlines(p) {
			done = max(done, p.End)
		}
	}
	return max(0, done-sent).Seconds()
}

// headlines reports whether a pull is among those of [Report.Headline].
func (r *Report) headlines(p *history.Pull) bool { return r.Healthy.Pulls == 0 || r.x.Healthy(p) }

// WriteJSON writes the report for programs to read.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// divide returns zero for a quotient that has no meaning, which JSON could not hold.
func divide(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
