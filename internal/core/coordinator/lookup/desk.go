// Package lookup lets a site ask the origin each question once. One of the
// members that ask puts the question, with its own token, and all get the answer.
// When the origin cannot answer, the listings that nodes remember stand in.
//
// The package does no I/O and reads no clock.
package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// An answer is reused for minFresh. While a crowd keeps asking, that doubles
	// with each lookup up to maxFresh, which bounds both the requests that the hub
	// sees and how far behind a branch can be.
	minFresh = 250 * time.Millisecond
	maxFresh = 5 * time.Second
	// forgetAfter is how long a question is kept after its last asker.
	forgetAfter = time.Minute

	// hedgeAfter is how long one member may take before another tries too.
	hedgeAfter = 2 * time.Second
	// recallAfter is how long the origin may fail before memory stands in.
	recallAfter = 3 * time.Second
	// lastChance is how long a hub that is out of reach has, in case it has just come back.
	lastChance = 250 * time.Millisecond
	maxBackoff = 2 * time.Second
	// These bound what members can make the coordinator remember: questions in
	// all, those that one member waits on, and the memory of the answers kept.
	maxQuestions = 1 << 12
	maxEach      = maxQuestions / 8
	maxKept      = 64 << 20
)

// Site is how a desk reaches the members and the other sites.
type Site interface {
	Send(to wire.Addr, m wire.Message)
	// Canvass sends a recall to every member present and, if abroad is set, to
	// the other sites. It returns how many will reply, and whether that is everyone.
	Canvass(recall *wire.Recall, remote bool) (asked int, everyone bool)
}

// Desk is the coordinator's open questions.
type Desk struct {
	site      Site
	hub       *uplink.Contact
	inquiries []*inquiry
	recalls   []*recall
}

// inquiry is one question, and the members that wait for its answer.
type inquiry struct {
	wire.Question
	waiting []wire.Addr
	began   time.Time // when waiting last became non-empty
	touched time.Time

	agents  []wire.Addr // those who are asking the origin
	turn    int
	nextTry time.Time
	backoff time.Duration
	problem *errcode.Error // the origin's last, until it answers

	recalling  bool
	nextRecall time.Time

	answer   *wire.Answer
	weight   int // of answer
	answered time.Time
	fresh    time.Duration
	told     map[wire.Addr]bool
}

// New returns an empty desk, which shares what it learns of the hub.
func New(site Site, hub *uplink.Contact) *Desk { return &Desk{site: site, hub: hub} }

func (d *Desk) find(q wire.Question) *inquiry {
	for _, in := range d.inquiries {
		if in.Question == q {
			return in
		}
	}
	return nil
}

// Ask takes a member's question.
func (d *Desk) Ask(now time.Time, from wire.Addr, q wire.Question) {
	in := d.find(q)
	if in == nil {
		if !d.makeRoom(from) {
			d.site.Send(from, &wire.Answer{Question: q, Problem: errcode.New(errcode.Invalid,
				"the site has too many different lookups under way; try again in a minute")})
			return
		}
		in = &inquiry{Question: q}
		d.inquiries = append(d.inquiries, in)
	}
	in.touched = now
	// A member that asks again wants to know whether the branch has moved.
	if in.answer != nil && now.Sub(in.answered) < in.fresh && !in.told[from] {
		d.tell(in, from)
		return
	}
	if len(in.waiting) == 0 {
		in.began = now
	}
	if !slices.Contains(in.waiting, from) {
		in.waiting = append(in.waiting, from)
	}
	if in.problem != nil {
		d.site.Send(from, &wire.Answer{Question: q, Problem: in.problem})
	}
	d.pursue(now, in)
}

// makeRoom reports whether a member may open another question, and if need be
// forgets one that nobody waits on.
func (d *Desk) makeRoom(from wire.Addr) bool {
	own, idle := 0, -1
	for i, in := range slices.Backward(d.inquiries) {
		if len(in.waiting) == 0 {
			idle = i
		} else if in.waiting[0] == from {
			own++
		}
	}
	if len(d.inquiries) == maxQuestions && idle >= 0 {
		d.inquiries = slices.Delete(d.inquiries, idle, idle+1)
	}
	return own < maxEach && len(d.inquiries) < maxQuestions
}

// Withdraw takes a member off one question.
func (d *Desk) Withdraw(from wire.Addr, q wire.Question) {
	if in := d.find(q); in != nil {
		in.drop(from)
	}
}

// Forget takes a member off every question, when its session has ended.
func (d *Desk) Forget(addr wire.Addr) {
	for _, in := range d.inquiries {
		in.drop(addr)
	}
}

// Silent stops counting on a member to put questions to the origin.
func (d *Desk) Silent(addr wire.Addr) {
	for _, in := range d.inquiries {
		in.dismiss(addr)
	}
}

func (in *inquiry) drop(addr wire.Addr) {
	in.waiting = slices.DeleteFunc(in.waiting, func(a wire.Addr) bool { return a == addr })
	in.dismiss(addr)
}

func (in *inquiry) dismiss(addr wire.Addr) {
	if i := slices.Index(in.agents, addr); i >= 0 {
		in.agents, in.nextTry = slices.Delete(in.agents, i, i+1), time.Time{}
	}
}

// Tick lets time pass.
func (d *Desk) Tick(now time.Time) {
	d.tickRecalls(now)
	d.inquiries = slices.DeleteFunc(d.inquiries, func(in *inquiry) bool {
		d.pursue(now, in)
		return len(in.waiting) == 0 && now.Sub(in.touched) > forgetAfter
	})
}

// pursue does whatever is due for a question that members wait on.
func (d *Desk) pursue(now time.Time, in *inquiry) {
	if len(in.waiting) == 0 {
		return
	}
	byID := in.OfMemory()
	// A URL's lookup may be its whole download, so it is neither hedged nor timed.
	slow := in.ofHub() && now.Sub(in.began) > d.patience(now)
	failed := in.problem != nil && (now.Sub(in.began) > recallAfter || in.wasRemembered())
	if (byID || slow || failed) && !in.recalling && !now.Before(in.nextRecall) && !in.throttledBriefly(now) {
		d.recallFor(now, in, nil)
	}
	if byID || len(in.waiting) == 0 || now.Before(in.nextTry) || (len(in.agents) > 0 && in.Target.URL != "") {
		return
	}
	in.turn++
	agent := in.waiting[in.turn%len(in.waiting)]
	if slices.Contains(in.agents, agent) {
		return
	}
	in.agents = append(in.agents, agent)
	in.nextTry = now.Add(hedgeAfter << min(len(in.agents)-1, 5))
	request := &wire.Lookup{Question: in.Question}
	if in.answer != nil && !in.answer.Remembered {
		request.Known = in.answer.Listing
	}
	d.site.Send(agent, request)
	if in.ofHub() {
		d.hub.Expect(now)
	}
}

// patience is how long the hub may take over a question before memory stands in.
func (d *Desk) patience(now time.Time) time.Duration {
	if d.hub.Lost(now) {
		return lastChance
	}
	return uplink.LostAfter
}

func (in *inquiry) ofHub() bool { return in.Target.Repo != "" }

func (in *inquiry) wasRemembered() bool { return in.answer != nil && in.answer.Remembered }

// throttledBriefly reports whether the origin has promised a real answer soon.
func (in *inquiry) throttledBriefly(now time.Time) bool {
	const brief = 10 * time.Second
	return in.problem != nil && in.problem.Kind == errcode.Throttled && in.nextTry.Sub(in.began) < brief &&
		now.Sub(in.began) < brief
}

// Answered takes what the origin told a member.
func (d *Desk) Answered(now time.Time, from wire.Addr, answer *wire.Answer) {
	in := d.find(answer.Question)
	if in == nil || !slices.Contains(in.agents, from) {
		return
	}
	in.dismiss(from)
	why := answer.Problem
	if in.ofHub() && (why == nil || why.Kind != errcode.Unavailable) {
		d.hub.Heard()
	}
	switch {
	case why == nil:
		in.problem, in.backoff = nil, 0
		d.conclude(now, in, answer)
	case why.Passing():
		in.backoff = min(max(2*in.backoff, 100*time.Millisecond), maxBackoff)
		in.nextTry = now.Add(max(in.backoff, why.RetryAfter))
		if in.problem == nil || in.problem.Kind != why.Kind {
			for _, addr := range in.waiting {
				d.site.Send(addr, answer)
			}
		}
		in.problem = why
	case !in.ofHub() && why.Kind == errcode.FileNotFound:
		in.nextTry = now.Add(2 * recallTimeout)
		d.recallFor(now, in, why)
	default:
		d.conclude(now, in, answer)
	}
}

// recallFor has memory stand in for the origin. If a bare server has said that the
// URL is gone, that is the answer unless a listing turns up.
func (d *Desk) recallFor(now time.Time, in *inquiry, gone *errcode.Error) {
	if len(d.recalls) >= 2*maxQuestions {
		return
	}
	in.recalling = true
	d.recall(now, in.Question, true, func(now time.Time, l *source.Listing, everyone bool) {
		in.recalling, in.nextRecall = false, now.Add(recallTimeout)
		answer := &wire.Answer{Question: in.Question}
		byID := in.OfMemory()
		switch {
		case len(in.waiting) == 0:
			return
		case l != nil && (gone == nil || !l.Private):
			answer.Listing, answer.Remembered = l, !byID
		case gone != nil:
			answer.Problem = gone
		case byID && everyone:
			answer.Problem = errcode.New(errcode.FileNotFound,
				"no node knows %s; pull it by name or run `kettle add` on a machine that has it", in.Target.ID)
		case byID:
			answer.Problem = errcode.New(errcode.Unavailable, "no node that answers knows %s, and some do not answer", in.Target.ID)
			for _, addr := range in.waiting {
				d.site.Send(addr, answer)
			}
			return
		default:
			return
		}
		d.conclude(now, in, answer)
	})
}

func (d *Desk) conclude(now time.Time, in *inquiry, answer *wire.Answer) {
	in.fresh = min(max(2*in.fresh, minFresh), maxFresh)
	if in.Refusal != 0 && answer.Listing == nil {
		in.fresh = 0 // An operator who reads the refusal may pin the release at once.
	}
	in.answer, in.answered, in.told = answer, now, map[wire.Addr]bool{}
	for _, addr := range in.waiting {
		d.tell(in, addr)
	}
	in.waiting, in.agents, in.nextRecall = nil, nil, time.Time{}
	if in.problem == nil {
		in.nextTry = time.Time{}
	}
	d.keep(in)
}

// keep makes room for a question's answer by forgetting older ones.
func (d *Desk) keep(latest *inquiry) {
	latest.weight = wire.Weight(latest.answer)
	kept := latest.weight
	for _, in := range slices.Backward(d.inquiries) {
		if in == latest {
			continue
		}
		if kept += in.weight; kept > maxKept {
			in.answer, in.weight = nil, 0
		}
	}
}

func (d *Desk) tell(in *inquiry, addr wire.Addr) {
	in.told[addr] = true
	d.site.Send(addr, in.answer)
}
