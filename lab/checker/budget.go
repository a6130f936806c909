package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/lab/history"
)

const (
	// Bound is the most origin bytes that a site may take for a byte of a file.
	Bound = 1.3
	// maxRepairs is how many flipped bits of a file may each cost a copy of it.
	maxRepairs = 3

	forever = time.Duration(math.MaxInt64)
)

// Budget is the origin bound for one file in one site.
type Budget struct {
	Site string `json:"site"`
	File string `json:"file"` // its SHA-256
	Name string `json:"name"`
	Size int64  `json:"size"`
	// Sent is what left the hub, abandoned responses included.
	Sent int64 `json:"sent"`
	// Excuses raise the bound, each by a limited amount.
	Excuses []Excuse `json:"excuses,omitempty"`
}

// Excuse is a reason, seen in the history, to fetch some bytes again.
type Excuse struct {
	Reason string `json:"reason"`
	Bytes  int64  `json:"bytes"`
}

// Allowed returns the most that may be sent.
func (b Budget) Allowed() int64 {
	allowed := int64(math.Round(Bound * float64(b.Size)))
	for _, e := range b.Excuses {
		allowed += e.Bytes
	}
	return allowed
}

// Ratio returns the bytes sent over the size of the file.
func (b Budget) Ratio() float64 { return float64(b.Sent) / float64(max(b.Size, 1)) }

// checkBudgets is promise 3.
func (r Result) checkBudgets(_ *history.Index, v *Verdict) {
	for _, b := range r.Budgets {
		excused := ""
		for _, e := range b.Excuses {
			excused += fmt.Sprintf(", with %s for %s", size(e.Bytes), e.Reason)
		}
		v.require(b.Sent <= b.Allowed(), "site %s took %s of %s from the origin, %.3f times its size; %s was allowed%s",
			b.Site, size(b.Sent), b.Name, b.Ratio(), size(b.Allowed()), excused)
	}
}

func budgets(x *history.Index) []Budget {
	cells := map[history.Cell]responses{}
	for _, r := range x.Hub.Responses {
		if r.Sent > 0 {
			cell := history.Cell{Site: r.Site, File: r.File}
			cells[cell] = append(cells[cell], r)
		}
	}
	flips := countFlips(x)
	var all []Budget
	for cell, sent := range cells {
		f := x.File(cell.File)
		b := Budget{Site: cell.Site, File: cell.File, Name: f.Name, Size: f.Size, Sent: sent.between(-forever, forever)}
		site := newHolders(x, cell, sent)
		b.Excuses = slices.DeleteFunc([]Excuse{
			{"responses that the hub spoiled", sent.spoiled(f)},
			{"repairing flipped bits", flips.repairs(cell) * f.Size},
			{"pieces that no live node held", site.lost()},
			{"a side of the site that was cut off for long", site.cutOff()},
			{"asking again with no validator", site.renewals() * f.Size},
		}, func(e Excuse) bool { return e.Bytes == 0 })
		all = append(all, b)
	}
	slices.SortFunc(all, func(a, b Budget) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name), cmp.Compare(a.File, b.File))
	})
	return all
}

// responses are those of one file to one site.
type responses []history.Response

// between returns the bytes sent in a span of time, taking each response to
// flow evenly.
func (rs responses) between(from, to time.Duration) (sent int64) {
	by := func(r history.Response, t time.Duration) int64 {
		switch {
		case t <= r.Start:
			return 0
		case t >= r.End:
			return r.Sent
		default:
			return int64(float64(r.Sent) * float64(t-r.Start) / float64(r.End-r.Start))
		}
	}
	for _, r := range rs {
		sent += by(r, to) - by(r, from)
	}
	return sent
}

// spoiled returns the bytes that were wasted because the hub broke a response.
//
// What a body sent before it was cut or stalled is good, all but the pieces then
// on their way, unless the download cannot be resumed. An ignored range may be
// read to its end once. A flipped bit is excused by its repair, and not here.
func (rs responses) spoiled(f history.File) (wasted int64) {
	inFlight := 2 * manifest.LayoutOf(f.Size).PieceLength
	var unasked int64
	for _, r := range rs {
		switch {
		case r.Spoiled == "" || r.Flipped:
		case f.Unranged:
			wasted += r.Sent
		case r.Spoiled == history.IgnoredRange:
			wasted += min(r.Sent, inFlight)
			unasked += max(0, r.Sent-inFlight)
		default:
			wasted += min(r.Sent, inFlight)
		}
	}
	return wasted + min(unasked, f.Size)
}

// flips counts the wrong bits that can have reached each site's copy of a file.
type flips map[history.Cell]int64

func countFlips(x *history.Index) flips {
	count := flips{}
	for _, r := range x.Hub.Responses {
		if !r.Flipped {
			continue
		}
		for _, site := range x.Sites {
			if site.Name == r.Site || x.WANRate > 0 {
				count[history.Cell{Site: site.Name, File: r.File}]++
			}
		}
	}
	return count
}

// repairs returns how many times a site may have to fetch a file again, because
// a wrong digest does not say which piece is bad.
func (f flips) repairs(cell history.Cell) int64 { return min(f[cell], maxRepairs) }
