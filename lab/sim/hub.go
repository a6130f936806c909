package sim

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// The hub may be silent for minPatience, and twice as long after each stall.
	minPatience = 1500 * time.Millisecond
	maxPatience = time.Minute
	// lookupPatience is how long it may be silent on a lookup.
	lookupPatience = 10 * time.Second
	// dialTimeout ends the request of a machine that has never had a connection to the hub.
	dialTimeout = 10 * time.Second
)

// hub is the origin as one site sees it.
type hub struct {
	link     pipe
	faults   map[Kind]int // how many of each kind are in force
	flaws    uint8        // the wrong pieces that it has sent
	unranged bool         // it has ignored a range
	// throttled says until when downloads are refused, by credential.
	throttled map[uint64]time.Duration
}

// hubSilent reports whether nothing from the hub reaches the machine.
func (m *machine) hubSilent() bool {
	return m.site.hub.faults[HubStalls] > 0 || m.hubCuts > 0 || m.firewalled
}

// hubFailures are the faults that can keep a listing from a whole site.
var hubFailures = []Kind{HubErrors, HubThrottles, HubStalls, HubDown}

// hasFault reports whether the scenario has a fault of some kinds for a site.
func (w *world) hasFault(s *place, kinds ...Kind) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Site == s.index && slices.Contains(kinds, f.Kind) })
}

// hubAlwaysWell reports whether nothing in the scenario can come between the machine and the hub.
func (m *machine) hubAlwaysWell() bool {
	return !m.firewalled && !m.world.hasFault(m.site, hubFailures...) && !m.world.hasFault(m.site, CutFromHub)
}

// refusal returns the hub's answer to a request, if that is an error.
func (w *world) refusal(h *hub) *errcode.Error {
	switch {
	case h.faults[HubDown] > 0, h.faults[HubErrors] > 0 && w.rand.IntN(2) == 0:
		return errcode.New(errcode.Unavailable, "the hub is failing")
	case h.faults[HubThrottles] > 0:
		return &errcode.Error{Kind: errcode.Throttled, Message: "the hub asks for a pause", RetryAfter: time.Second}
	default:
		return nil
	}
}

func stalled() *errcode.Error { return errcode.New(errcode.Unavailable, "the hub sends nothing") }

// response is one request for a run of pieces.
type response struct {
	*fetch
	piece, end int
	left       int64 // of piece
	connection pipe
	moved      time.Duration
	// each takes a piece, and done the end. Both run on the process's turn.
	each func(piece int, c content)
	done func(*errcode.Error)
}

func (f *fetch) request(first, count int, each func(int, content), done func(*errcode.Error)) {
	w, site := f.world, f.site
	r := &response{fetch: f, piece: first, end: first + count, each: each, done: done, moved: w.now}
	r.connection.rate = site.Connection
	w.after(site.HubDelay, r.begin)
}

func (r *response) begin() {
	w, h := r.world, &r.site.hub
	if r.over() || r.stalls(r.begin) {
		return
	}
	switch why := w.refusal(h); {
	case why != nil:
		r.finish(why)
	case w.now < h.throttled[r.credential]:
		wait := h.throttled[r.credential] - w.now
		r.finish(&errcode.Error{Kind: errcode.Throttled, Message: "the hub asks this token for a pause", RetryAfter: wait})
	case h.faults[IgnoreRange] > 0 && r.end-r.piece < r.Key.Layout().Pieces():
		h.unranged = true
		r.abandoned += min(r.Key.Size, wire.MaxData)
		r.site.bill(r.Key).ignoredRange(min(r.Key.Size, wire.MaxData))
		r.finish(errcode.New(errcode.Unranged, "the hub ignores Range"))
	default:
		r.streaming, r.latency = true, w.now-r.began
		r.stream()
	}
}

// stalls reports whether the hub is silent, and if so tries again or gives up.
func (r *response) stalls(again func()) bool {
	switch w := r.world; {
	case !r.hubSilent():
		return false
	case w.now-r.moved > r.patience, r.firewalled && w.now-r.moved > dialTimeout:
		r.patience = min(max(r.patience, 2*(w.now-r.moved-pollPause)), maxPatience)
		r.finish(stalled())
	default:
		w.after(pollPause, again)
	}
	return true
}

// stream sends the next burst. A frozen process's kernel goes on taking them for a while.
func (r *response) stream() {
	w, h := r.world, &r.site.hub
	switch {
	case r.over() || r.stalls(r.stream):
		return
	case h.faults[HubDown] > 0:
		r.finish(w.refusal(h))
		return
	case !r.running() && r.sent-r.received >= wire.InFlight:
		r.moved = w.now
		w.after(pollPause, r.stream)
		return
	}
	if r.left == 0 {
		r.left = r.Key.Layout().Length(r.piece)
		r.beginPiece(r.piece)
	}
	sent, through := w.burst(r.left, crossing(nil, r.machine, &h.link, &r.down, &r.connection)...)
	r.countEntry(nil, sent)
	r.left, r.sent, r.moved = r.left-sent, r.sent+sent, through
	r.charge(r.piece, sent)
	w.at(through, r.arrive)
}

func (r *response) arrive() {
	if r.over() {
		return
	}
	if r.left == 0 {
		piece, c := r.piece, content{flaw: r.world.flaw(r.site, r.Key)}
		r.piece++
		r.post(func() {
			if !r.over() {
				r.received += r.Key.Layout().Length(piece)
				r.each(piece, c)
			}
		})
	}
	if r.piece < r.end {
		r.stream()
		return
	}
	r.patience = minPatience
	r.finish(nil)
}

func (r *response) finish(why *errcode.Error) {
	r.streaming = false
	r.post(func() {
		if !r.over() {
			r.done(why)
		}
	})
}
