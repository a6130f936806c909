package lease

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

// A fetched piece helps the site only once its fetcher has passed it on. Each member reports how fast it has lately
// sent pieces, which makes it a proven uploader or a weak one. A member that has sent nothing lately is unproven.
// Pieces that no proven uploader holds are at risk: if their holders turn out to be weak, they must be fetched again
// out of the file's slack.

// weakFactor is how many times slower than a good uplink a weak one is.
const weakFactor = 4

// uploaders judges the uplinks of the members that want one file.
type uploaders struct {
	// least is the slowest uplink that is not weak, in bytes a second.
	least int64
	// anyProven is set if one of the members is proven.
	anyProven bool
	// shared is set if several members want the file, and so wait for each other's pieces.
	shared bool
}

// judgeUploaders compares each uplink with the upper quartile. While some members are
// unproven, and so might do better, an uplink must also keep up with one lease.
func judgeUploaders(wanters []*availability.Holding, leaseRate int64) uploaders {
	var rates []int64
	for _, h := range wanters {
		if h.Member.Uplink > 0 {
			rates = append(rates, h.Member.Uplink)
		}
	}
	u := uploaders{shared: len(wanters) > 1}
	if len(rates) == 0 {
		return u
	}
	slices.Sort(rates)
	u.least = rates[len(rates)*3/4] / weakFactor
	// An uplink that is as fast as the whole origin link is good enough, however fast the others are.
	if leaseRate > 0 {
		u.least = min(u.least, leaseRate*uplink.MinSlots)
	}
	if len(rates) < len(wanters) {
		u.least = max(u.least, leaseRate)
	}
	u.anyProven = rates[len(rates)-1] >= u.least
	return u
}

func (u uploaders) proven(m *availability.Member) bool { return m.Uplink > 0 && m.Uplink >= u.least }

func (u uploaders) weak(m *availability.Member) bool { return m.Uplink > 0 && m.Uplink < u.least }

// uploadHandicap returns the handicap, in leases, that a member gets for its uplink when a fetcher is chosen. An
// unproven member gets little or none, unless the file's slack could not replace what it would fetch.
func (p *plan) uploadHandicap(m *availability.Member, n *need) int {
	switch u := n.uploaders; {
	case !u.shared || u.proven(m):
		return 0
	case u.weak(m):
		return 2 * uplink.MaxSlots
	case n.probing():
		return min(p.fetchers.granted(m), uplink.MinSlots) // If some turn out weak, each is left with little.
	case !u.anyProven:
		return 0
	case n.overexposed():
		return uplink.MinSlots / 2
	default:
		return 1
	}
}

// probing reports whether leases should go to members that have had none, to find a good uploader
// before more of the file is at risk than its slack could replace.
func (n *need) probing() bool {
	return !n.uploaders.anyProven && !n.budget.AffordsOptional(2*n.exposed)
}

// atRisk returns the pieces that are in the site, and that no proven uploader holds.
func (u uploaders) atRisk(f *availability.File) *bitset.BitSet {
	pieces := f.Tally().Once.Clone()
	for _, h := range f.Holdings {
		if u.proven(h.Member) && h.Usable() {
			pieces.InPlaceDifference(h.Held())
			if pieces.None() {
				break
			}
		}
	}
	return pieces
}

// overexposed reports whether the slack could not replace what is at risk of the file, and one more piece.
func (n *need) overexposed() bool { return !n.budget.AffordsOptional(n.exposed + n.Layout.PieceLength) }

// risk ranks a file by how much of it would be exposed after one more lease, in thousandths. It is zero while the slack
// could replace all of that. Lower is better.
func (p *plan) risk(n *need) int64 {
	const whole = 1000
	exposed := n.exposed
	if !n.uploaders.anyProven {
		exposed += n.Layout.PieceLength // So a small file waits for a proven uploader, while there is other work.
	}
	switch {
	case !n.overexposed() || p.cfg.Tracker.Size() == 1:
		return 0
	case !n.uploaders.shared && !n.Key.Tiny():
		return whole - 1 // The others may never ask, so a lone asker finishes its files one by one from here on.
	default:
		return whole * exposed / n.Key.Size
	}
}

// tooSoonForTinyFile reports whether an unproven member is still opening a larger file of the same release. Tiny files
// open first, and would otherwise be leased before there is other work for them to wait behind.
func (p *plan) tooSoonForTinyFile(n *need, m *availability.Member) bool {
	if !n.Key.Tiny() || n.uploaders.proven(m) || p.cfg.Tracker.Size() == 1 {
		return false
	}
	return slices.ContainsFunc(p.largeNeeds(), func(other *need) bool {
		h := m.Holding(other.Key)
		return other.release == n.release && h != nil && h.Opening
	})
}

// largeNeeds returns the wanted files that are not tiny.
func (p *plan) largeNeeds() []*need {
	if p.large == nil {
		p.large = slices.DeleteFunc(slices.Clone(p.needs), func(n *need) bool { return n.Key.Tiny() })
	}
	return p.large
}
