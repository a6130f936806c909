package plan

import (
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member that lags, or asks late, goes to the edge of the trees, where nobody depends on it. Each holder's trees have one copy of
// upload to spare, so one such member is seated there, at no cost to the others. Any more are fed by the members of their racks in
// thin, equal shares, which slows the trees by one share for each. If that would cost more than the mesh does, the plan ends.

const (
	// A machine goes to the edge once its lag has cost the machines below it mostLost. Its first complaint stands for firstComplaint.
	mostLost       = 230 * time.Millisecond
	firstComplaint = 400 * time.Millisecond
	// Complaints follow each other closely if they come within complaintLife, or within the time of complaintPieces.
	complaintLife   = time.Second
	complaintPieces = 8
	// paroleTime is how far apart two lags must be to count as unrelated.
	paroleTime = 4 * time.Second
	// A member may lack one part in stragglerShare of the release, of what its top had some time ago. That is stragglerTime, or the
	// time of stragglerPieces, which covers the depth of the trees.
	stragglerShare  = 5
	stragglerTime   = 1500 * time.Millisecond
	stragglerPieces = 16
	// The mesh takes about meshLoss times the square root of the number of pieces longer than the trees do, counted in pieces.
	meshLoss = 1.7
	// leastFeeders is how many members of a rack must pass pieces on for each one that they feed.
	leastFeeders = 3
)

func (p *place) atEdge() bool { return p.rack.seated == p || slices.Contains(p.rack.fed, p) }

// complaints are those of one link, or uplink, that have followed each other closely.
type complaints struct {
	first, until time.Time
	from         *place
}

func (c *complaints) current(now time.Time) bool { return now.Before(c.until) }

// add returns for how long the complaints have gone on.
func (c *complaints) add(now time.Time, life time.Duration, from *place) time.Duration {
	if !c.current(now) {
		c.first = now
	}
	c.until, c.from = now.Add(life), from
	return now.Sub(c.first)
}

// judgeLag takes a parent's word that its uplink lags, or its link to one child. The parent knows only how fast it receives, which
// may be a burst. The milder the lag, and the less sure its cause, the longer it must last.
func (b *broadcast) judgeLag(now time.Time, p *place, complaint *wire.PlanFailing) {
	source := b.holderOf(p)
	if source == nil {
		return
	}
	share := float64(complaint.Rate) * (1 + p.rack.burden()) / source.meanPace()
	if !(share < wire.LagShare) {
		return
	}
	life := time.Duration(float64(complaintLife) * max(1, complaintPieces/b.piecesIn(source, complaintLife)))
	lost := func(lasted time.Duration) bool {
		return (1-share)*(lasted+firstComplaint).Seconds() > mostLost.Seconds()
	}
	if complaint.Laggard == p.Addr {
		if lost(p.uplink.add(now, life, p)) {
			b.convict(now, p)
		}
		return
	}
	children := slices.DeleteFunc(b.members(), func(c *place) bool { return c.atEdge() || !slices.Contains(c.parents[:], p) })
	i := slices.IndexFunc(children, func(c *place) bool { return c.Addr == complaint.Laggard })
	if i < 0 {
		return
	}
	child := children[i]
	stripe := slices.Index(child.parents[:], p)
	link, other := &child.inlinks[stripe], &child.inlinks[1-stripe]
	twice := (link.current(now) && link.from != p) || (other.current(now) && other.from != p)
	lasted := link.add(now, life, p)
	switch {
	case twice && lost(lasted): // Two parents agree.
		b.acquit(child.blamed)
		b.convict(now, child)
	case !lost(lasted - firstComplaint/2):
	case child.Rack == p.Rack && len(children) > 1:
		b.convict(now, child)
	case child.Rack != p.Rack && now.Sub(b.slowLink) < paroleTime: // A rack's own link is the limit.
		b.end("links between racks lagged", p.Addr)
	default:
		if child.Rack != p.Rack {
			b.slowLink = now
		}
		child.blamed = p
		b.convict(now, p)
	}
}

// convict moves a member that lags to the edge. A hiccup looks like lag, and a long release meets several. So a member that has long
// had the seat for its first lag gives it up.
func (b *broadcast) convict(now time.Time, p *place) {
	if p.atEdge() {
		return
	}
	for _, r := range b.racks {
		sharesSeat := r == p.rack || (b.fedBySource(r) && b.fedBySource(p.rack))
		if s := r.seated; s != nil && sharesSeat && s.convictions == 1 && now.Sub(s.convicted) > paroleTime {
			b.acquit(s)
		}
	}
	p.convictions, p.convicted = p.convictions+1, now
	b.moveToEdge(p, "too many machines lagged")
}

// acquit takes a member back into the trees, if it is seated. It may be nil.
func (b *broadcast) acquit(p *place) {
	if p != nil && p.rack.seated == p {
		p.rack.places, p.rack.seated = append(p.rack.places, p), nil
	}
}

// reviewStragglers ends the plan if a member is far behind its top, although no parent has said so. A parent that finished long ago
// watches its links no more. One member is looked at each time, since a laggard holds up many.
func (b *broadcast) reviewStragglers(now time.Time) {
	for _, h := range b.holders {
		if since := now.Sub(h.sample.marked); h.top != nil && since > stragglerTime && b.piecesIn(h, since) > stragglerPieces {
			h.sample.due, h.sample.mark, h.sample.marked = h.sample.mark, h.sample.held, now
		}
	}
	members := b.members()
	b.looked++
	p := members[b.looked%len(members)]
	h := b.holderOf(p)
	if h == nil || p.atEdge() {
		return
	}
	var size, lacked int64
	for _, f := range b.files {
		size, lacked = size+f.Key.Size, lacked+max(h.sample.due[f]-p.bytesOf(f), 0)
	}
	if lacked > max(size, h.sample.all)/stragglerShare {
		b.end("a machine was far behind the others", p.Addr)
	}
}

// holderOf returns the holder at which a member's trees start, or nil.
func (b *broadcast) holderOf(p *place) *holder {
	above := p.ancestors(0)
	if i := slices.IndexFunc(b.holders, func(h *holder) bool { return slices.Contains(above, &h.place) }); i >= 0 {
		return b.holders[i]
	}
	return nil
}

// moveToEdge has a member supply nobody. If it is seated, its rack goes to the bottom of the trees, where the spare copy is.
func (b *broadcast) moveToEdge(p *place, cause string) {
	r := p.rack
	r.places, b.changed = replaceWithLast(r.places, p), true
	if !b.hasSeat(r) {
		r.fed = append(r.fed, p)
	} else if r.seated = p; r.dependent() {
		b.racks = append(replaceWithLast(b.racks, r), r)
	}
	if b.phase != running || b.overfed(r) {
		b.end(cause, p.Addr)
	}
}

// hasSeat reports whether the trees that a rack is in still have their spare copy.
func (b *broadcast) hasSeat(r *rack) bool {
	return r.seated == nil && (!b.fedBySource(r) || !slices.ContainsFunc(b.racks, b.seatsAtSource))
}

func (b *broadcast) fedBySource(r *rack) bool { return r.dependent() || r.holder == b.source }

func (b *broadcast) seatsAtSource(r *rack) bool { return r.seated != nil && b.fedBySource(r) }

// unseatSurplus leaves one member seated in the source's trees, which take in the racks that lose their holders.
func (b *broadcast) unseatSurplus() {
	for i, r := range b.racks {
		if b.seatsAtSource(r) && slices.ContainsFunc(b.racks[:i], b.seatsAtSource) {
			r.fed, r.seated = append(r.fed, r.seated), nil
		}
	}
}

// feedersEach returns how many feeders each of the rack's fed members has, if there are any. No member feeds two.
func (r *rack) feedersEach() int { return min(len(r.places)/len(r.fed), wire.MaxFeeders) }

// burden returns how much more than one copy the rack's feeders send.
func (r *rack) burden() float64 {
	if len(r.fed) == 0 {
		return 0
	}
	return 1 / float64(max(r.feedersEach(), 1))
}

// overfed reports whether a rack has too many members to feed.
func (b *broadcast) overfed(r *rack) bool {
	if len(r.fed) == 0 {
		return false
	}
	pieces, _ := b.pieces(r.fed[0])
	return r.feedersEach() < leastFeeders || r.burden() > meshLoss/math.Sqrt(float64(pieces))
}

// feeders returns the members that feed this one. They come from the bottom of the trees.
func (p *place) feeders() []*place {
	r := p.rack
	i := slices.Index(r.fed, p)
	if i < 0 {
		return nil
	}
	end := len(r.places) - i*r.feedersEach()
	return r.places[end-r.feedersEach() : end]
}
