// Package lookup finds out which files a name stands for, with one request to the origin for the whole site. Members
// send their questions to the coordinator's [Broker]. It picks one of them as the agent, which asks the origin with its
// own token, and sends the answer, a listing, to all of them (broker.go). If none of them can reach the hub, another
// member asks instead (helper.go).
//
// Different hubs may give different listings, so a question names its hub, and only members of that hub share an answer
// (hubs.go, sites.go). While that hub is failing, the broker searches the listings that nodes have saved (recall.go), and answers
// with the best (memory.go, offers.go) that package access allows the caller (access.go). The real lookup goes on meanwhile, and
// its answer corrects the saved listings (history.go, correct.go). One machine's failure is not the hub's (outage.go, turn.go, store.go), and
// nor is its refusal or its listing (doubt.go, blocked.go, second.go). Every answer says how old it is (age.go),
// and every node is told of a refusal (refusal.go).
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
	maxFresh = wire.MaxAnswerAge
	// forgetAfter is how long a question is kept after its last asker.
	forgetAfter = time.Minute

	// hedgeAfter is how long one agent may take before a second is sent as well.
	hedgeAfter = 2 * time.Second
	// recallAfter is how long the origin may fail before a saved listing is used instead.
	recallAfter = 3 * time.Second
	// lastChance is how long to wait for a hub that is known to be unreachable, in case it has just come back.
	lastChance = 250 * time.Millisecond
	maxBackoff = 2 * time.Second
	// maxLate is how many members may go on with a lookup after its askers have had an answer.
	maxLate = 8
	// These bound what members can make the coordinator remember: questions in
	// all, those that one member waits on, and the memory of the answers kept.
	maxQuestions = 1 << 12
	maxEach      = maxQuestions / 8
	maxKept      = 64 << 20
)

// Site is how a broker reaches the members and the other sites.
type Site interface {
	Send(to wire.Addr, m wire.Message)
	// Broadcast sends a recall to every member that is present and, if remote is set, to the other sites. It returns
	// how many will reply, and whether that is everyone.
	Broadcast(recall *wire.Recall, remote bool) (asked int, everyone bool)
	// Announce sends a refusal to the same members and sites. None replies.
	Announce(refusal *wire.Refusal, remote bool)
	// Unreached names the sites and members that a recall cannot reach.
	Unreached() []string
	// Split reports whether the only machines that may know more are not worth waiting for: they have left, or kept nothing of their own.
	Split() bool
	// Founded reports whether the site descends from `kettle init`. If not, its members may be wiped machines that are cut off from the rest.
	Founded() bool
	// Attendance reports whether the members that are present are a majority of the site, and whether they are all of it.
	Attendance() (quorum, all bool)
	// WallTime converts the broker's time, which stops while the process is paused, to the time of day.
	WallTime(now time.Time) time.Time
}

// Broker holds the questions that members have asked the coordinator, and their recent answers.
type Broker struct {
	site      Site
	hub       *uplink.Contact
	hubs      hubs
	history   history
	corrector corrector
	siteHubs  map[string]siteHub // by the name of a --remote site
	queries   []*query
	recalls   []*recall
	silent    map[wire.Addr]bool // the members that are not heard from
	// served is when the hub last gave any member a listing or a refusal.
	served   time.Time
	servedTo []wire.Addr // the last few such members

	// storeUsers are the last few members that each object store has let in, by realm.
	storeUsers map[string][]wire.Addr

	// announced has the refusals that were announced from announcedSince on. The origin has given no listing since any of them.
	announced      map[announcement]bool
	announcedSince time.Time

	// shared is when an answer last went to a member that was not the first to get it.
	shared time.Time

	regrouping bool
	turn       int // of the members that ask for others
	ticked     time.Time
}

// query is one question to one hub, and the members that wait for its answer.
type query struct {
	wire.Question
	route   string // as in user: the askers' own, if the question is for the hub
	waiting []wire.Addr
	askings map[wire.Addr]asking // of those who are waiting
	touched time.Time
	// moved is when waiting last became non-empty, or an agent last got further.
	moved time.Time

	agents  []wire.Addr // those who are asking the origin for the members that wait
	late    []wire.Addr // those who are still asking it, although the askers have had an answer
	helpers []wire.Addr // those agents, late or not, who are asking only for others
	errands []errand
	turn    int
	hedgeAt time.Time // when another agent joins those that are asking

	// downloader is the agent that is known to be reading a URL's file.
	downloader wire.Addr
	// consulted is set, until the wait ends, once an earlier downloader has been asked for its answer.
	consulted bool

	// attempts are how each agent has fared since the askers began to wait.
	attempts map[wire.Addr]attempt
	stated   int // of those that have failed, how many the server told so
	opinions opinions
	// store is the address of the object store that the question is for, once an agent has failed there.
	store         string
	failedAtStore wire.Addr
	// problem is why the origin is failing now. It is cleared when the origin sends anything, and when a new wait
	// begins that will get an attempt of its own, since an old failure says nothing about the present.
	problem      *errcode.Error
	failingSince time.Time
	retryAt      time.Time
	backoff      time.Duration
	// needsToken is set, until the wait ends, once the hub has hidden the answer from a helper.
	needsToken *errcode.Error
	// helped is set, until the wait ends, once a helper has come back.
	helped bool

	recalling  bool
	nextRecall time.Time
	// pastGrace is when memory would last have answered a URL's question, had it named a grace. The origin's answer clears it.
	pastGrace time.Time

	answer   *wire.Answer
	weight   int // the memory that answer takes
	answered time.Time
	fresh    time.Duration
	told     map[wire.Addr]bool

	// sighting is the origin's last answer to an asker, and unseconded is set if that is the answer, and no other has had it.
	sighting   sighting
	unseconded bool
	// owed are the members that would have been given that answer, had it been seconded.
	owed map[wire.Addr]bool

	witnesses witnesses
	// doubts are the refusals that wait for other members' word.
	doubts []*doubt
	// blocked is the first member that has had a blanket refusal.
	blocked wire.Addr
	// refused has when each member lately got a refusal that may have been for its machine alone.
	refused map[wire.Addr]time.Time
}

// New returns an empty broker. It records in hub which members the hub answers.
func New(site Site, hub *uplink.Contact) *Broker {
	b := &Broker{site: site, hub: hub, hubs: newHubs(), siteHubs: map[string]siteHub{}}
	b.silent, b.storeUsers = map[wire.Addr]bool{}, map[string][]wire.Addr{}
	hub.Foreign = b.hubs.foreign
	return b
}

// UsesHub takes the name of a member's hub, and the member's route to the hub, as [wire.UsesHub] has them.
func (b *Broker) UsesHub(member wire.Addr, name, route string) { b.hubs.set(member, name, route) }

// Warnings names the members and sites whose hub may give different answers from that of the others.
func (b *Broker) Warnings(now time.Time) []string {
	return slices.Concat(b.hubs.warnings(), b.siteWarnings(now), b.history.warnings(now))
}

// routeFor returns the route by which a member would put a question to the hub, or nothing if the question is not for a hub.
func (b *Broker) routeFor(member wire.Addr, question wire.Question) string {
	if question.Target.Origin() != source.HubOrigin {
		return ""
	}
	return b.hubs.of[member].route
}

func (b *Broker) find(member wire.Addr, question wire.Question) *query {
	route := b.routeFor(member, question)
	for _, q := range b.queries {
		if q.Question == question && q.route == route {
			return q
		}
	}
	return nil
}

// Ask takes a member's question.
func (b *Broker) Ask(now time.Time, from wire.Addr, m *wire.Lookup) {
	question := m.Question
	q := b.find(from, question)
	if q == nil {
		if !b.makeRoom(now, from, m) {
			b.turnAway(from, question)
			return
		}
		q = &query{Question: question, route: b.routeFor(from, question), askings: map[wire.Addr]asking{}}
		b.queries = append(b.queries, q)
	}
	q.touched = now
	waits := q.waits(from)
	q.askings[from] = asking{m.Stamp, b.site.WallTime(now)}
	if reusable := !waits && b.reusable(now, q, from); reusable && !b.mayHave(now, q, from) {
		q.owed[from] = true
	} else if reusable {
		if q.answer.Remembered && q.problem != nil {
			// Tell the member why a saved listing is used.
			b.site.Send(from, &wire.Answer{Question: question, Problem: q.problem})
		}
		b.tell(now, q, from)
		return
	}
	if len(q.waiting) == 0 {
		q.moved = now
		q.needsToken, q.helped = nil, false
		if !now.Before(q.retryAt) {
			q.problem = nil
			q.failingSince = time.Time{}
			q.attempts, q.stated, q.opinions = map[wire.Addr]attempt{}, 0, opinions{}
		}
	}
	if !waits {
		b.carryFailure(now, q, from)
		q.waiting = append(q.waiting, from)
	}
	if q.problem != nil {
		b.site.Send(from, &wire.Answer{Question: question, Problem: q.problem})
	}
	if m.Begun {
		b.adopt(now, q, from)
	}
	b.pursue(now, q)
}

// Askers returns the members that wait for an answer, once for each question.
func (b *Broker) Askers() (members []wire.Addr) {
	for _, q := range b.queries {
		members = append(members, q.waiting...)
	}
	return members
}

// Withdraw takes a member off one question.
func (b *Broker) Withdraw(from wire.Addr, question wire.Question) {
	if q := b.find(from, question); q != nil {
		q.drop(from)
	}
}

// Forget takes a member off every question, when its session has ended.
func (b *Broker) Forget(addr wire.Addr) {
	for _, q := range b.queries {
		downloading := q.downloader == addr
		if q.drop(addr); downloading {
			q.hedgeAt = b.ticked.Add(sessionPatience)
		}
	}
	b.hubs.forget(addr)
	delete(b.silent, addr)
}

// Silent stops counting on a member to put questions to the origin.
func (b *Broker) Silent(addr wire.Addr) {
	b.silent[addr] = true
	for _, q := range b.queries {
		if q.downloader != addr {
			q.dismiss(addr)
			delete(q.attempts, addr)
		}
	}
}

// Returned says that a member is heard from again. What it was sent meanwhile may only now be reaching it.
func (b *Broker) Returned(now time.Time, addr wire.Addr) {
	delete(b.silent, addr)
	for _, q := range b.queries {
		if _, sent := q.attempts[addr]; sent {
			q.attempts[addr] = attempt{began: now}
		}
	}
}

func (q *query) waits(member wire.Addr) bool {
	_, waits := q.askings[member]
	return waits
}

// drop takes a member off the question. If it is an agent its lookup goes on, and the answer is still welcome.
func (q *query) drop(addr wire.Addr) {
	if q.waits(addr) {
		q.waiting = without(q.waiting, addr)
		delete(q.askings, addr)
	}
	if slices.Contains(q.agents, addr) {
		q.dismiss(addr)
		q.makeLate(addr)
	}
}

func (q *query) dismiss(addr wire.Addr) {
	if slices.Contains(q.agents, addr) {
		q.agents = without(q.agents, addr)
		q.hedgeAt = time.Time{}
	}
	if q.downloader == addr {
		q.downloader = wire.Addr{}
	}
}

func (q *query) makeLate(agents ...wire.Addr) {
	q.late = append(q.late, agents...)
	q.late = q.late[max(len(q.late)-maxLate, 0):]
}

// sent reports whether a member was sent to ask the origin, and has not answered yet.
func (q *query) sent(addr wire.Addr) bool {
	return slices.Contains(q.agents, addr) || slices.Contains(q.late, addr)
}

// without removes the first occurrence of an address.
func without(addrs []wire.Addr, addr wire.Addr) []wire.Addr {
	if i := slices.Index(addrs, addr); i >= 0 {
		return slices.Delete(addrs, i, i+1)
	}
	return addrs
}

// Tick does whatever is due for each question, and forgets those that nobody has asked lately.
func (b *Broker) Tick(now time.Time) {
	b.ticked = now
	b.sendCorrections(now)
	b.tickRecalls(now)
	b.queries = slices.DeleteFunc(b.queries, func(q *query) bool {
		b.pursue(now, q)
		return len(q.waiting) == 0 && now.Sub(q.touched) > forgetAfter
	})
}

// pursue does whatever is due for a question that members wait on. It starts a search of the saved listings if the
// origin is slow or failing, and sends another agent to the origin if it is time to.
func (b *Broker) pursue(now time.Time, q *query) {
	b.settleDoubts(now, q)
	if b.spare(now, q); len(q.waiting) == 0 || len(q.doubts) > 0 {
		return
	}
	b.seekOpinions(now, q)
	b.probeStore(now, q)
	byID := q.OfMemory()
	// Looking up a URL may mean downloading the whole file, so it gets neither a deadline nor a second agent.
	slow := q.ofHub() && now.Sub(q.moved) > b.progressTimeout(now)
	failed := q.problem != nil && (now.Sub(q.failingSince) > recallAfter || q.wasRemembered()) && !b.awaitsHelper(q)
	if slow && !q.throttled() { // The agents' routes may have been lost since the hub last answered them.
		for _, agent := range q.agents {
			b.hub.Doubt(now, agent)
		}
	}
	if !q.recalling && !now.Before(q.nextRecall) && !q.throttledBriefly(now) &&
		(byID || (slow || failed) && b.failsForAll(now, q)) {
		b.recallFor(now, q)
	}
	if byID || len(q.waiting) == 0 || b.askHelper(now, q) {
		return
	}
	b.hurryTurns(now, q)
	if now.Before(q.retryAt) || now.Before(q.hedgeAt) || b.awaitsDownload(q) {
		return
	}
	if agent, found := b.nextAgent(q); found && !slices.Contains(q.agents, agent) {
		b.giveTurn(now, q, agent)
	}
}

// progressTimeout returns how long a lookup may make no progress before a saved listing is used instead.
func (b *Broker) progressTimeout(now time.Time) time.Duration {
	if b.hub.Lost(now) {
		return lastChance
	}
	return uplink.LostAfter
}

func (q *query) ofHub() bool { return q.Target.Origin() == source.HubOrigin }

func (q *query) wasRemembered() bool {
	return q.answer != nil && q.answer.Remembered || !q.pastGrace.IsZero()
}

// throttledBriefly reports whether the origin has promised a real answer soon.
func (q *query) throttledBriefly(now time.Time) bool {
	const brief = 10 * time.Second
	return q.throttled() && q.retryAt.Sub(q.failingSince) < brief && now.Sub(q.failingSince) < brief
}

// Progressed says that the hub has just sent a member more of an answer. Such a lookup is not failing, however long it
// takes, so it needs neither a saved listing nor a second agent.
func (b *Broker) Progressed(now time.Time, from wire.Addr, question wire.Question) {
	q := b.find(from, question)
	if q == nil || !q.sent(from) {
		return
	}
	if q.ofHub() {
		b.hub.Reached(now, from)
	} else if q.ofURL() && slices.Contains(q.agents, from) {
		q.downloader = from
	}
	q.attempts[from] = attempt{began: now}
	q.problem = nil
	q.moved = now
	q.touched = now
	q.hedgeAt = now.Add(hedgeAfter)
}

// Answered takes what the origin told a member.
func (b *Broker) Answered(now time.Time, from wire.Addr, answer *wire.Answer) {
	answer = b.judgeBlanket(now, from, answer)
	if slices.ContainsFunc(b.queries, func(q *query) bool {
		return q.Question == answer.Question && (b.takeOpinion(now, q, from, answer) || b.takeEvidence(now, q, from, answer))
	}) {
		return
	}
	q := b.find(from, answer.Question)
	if q == nil || !q.sent(from) {
		return
	}
	if answer = q.dated(answer); answer == nil {
		return
	}
	if q.errand(answer.Stamp).anonymous && !slices.Contains(q.helpers, from) {
		return // The member has since been sent with the token, to which the hub may say something else.
	}
	if slices.Contains(q.agents, from) {
		q.dismiss(from)
	} else {
		q.late = without(q.late, from)
	}
	if q.overtaken(answer) {
		b.pursue(now, q)
		return
	}
	if answer.Listing != nil && !answer.Listing.Answers(q.Target) {
		answer = &wire.Answer{Question: q.Question, Problem: errcode.New(errcode.Unavailable,
			"%s answered with a listing of something else; check that node", from)}
	}
	b.noteAttempt(now, q, from, answer.Problem)
	if !q.ofHub() {
		b.noteStore(q, from, answer)
	}
	if slices.Contains(q.helpers, from) {
		q.helpers, q.helped = without(q.helpers, from), true
		if b.hiddenFromHelper(q, from, answer) {
			b.pursue(now, q)
			return
		}
	}
	if why := answer.Problem; why != nil && why.Passing() {
		b.retry(now, q, answer)
	} else if !b.refuseAlone(now, q, from, answer) {
		b.accept(now, q, from, answer)
	}
}

// accept passes the origin's answer, which may be a refusal, to the askers. It also sends the members a Correction, so
// that they drop saved listings that disagree.
func (b *Broker) accept(now time.Time, q *query, agent wire.Addr, answer *wire.Answer) {
	q.problem = nil
	q.failingSince, q.pastGrace = time.Time{}, time.Time{}
	q.retryAt = time.Time{}
	q.backoff = 0
	if b.forgetYesTo(q, answer.Problem); answer.Listing != nil {
		clear(b.announced)
	}
	if q.Target.Origin().HasRevisions() && answer.Listing != nil {
		correction := wire.NewCorrection(q.Target, answer.Listing)
		q.witnesses.add(now, agent, correction, answer.Handed)
		private := answer.Listing.Private && !answer.Listing.Unsure
		if private && !b.history.isPrivate(q.Hub, q.Target.Repo) { // Nobody is refused, so no member reports it.
			b.announceClosed(now, q)
		}
		informed := b.history.record(now, q.Hub, agent, correction, private, b.hubs.arrivals)
		b.correct(now, q, b.history.last(q.Hub, correction.Target), informed)
	}
	q.unseconded = b.lacksSecond(now, q, agent, answer)
	b.conclude(now, q, answer)
	// The other agents' lookups may have begun earlier, so their answers could name an older commit. Ignore them.
	q.late = nil
	q.moved = now
	b.pursue(now, q)
}

// retry schedules another attempt after a temporary failure. Only a rate limit can put that off for long, or saved
// listings would go on being used after the hub had recovered.
func (b *Broker) retry(now time.Time, q *query, answer *wire.Answer) {
	if q.needsToken != nil && answer.Problem.Kind == errcode.Unavailable && !answer.Problem.Exhausted {
		answer = &wire.Answer{Question: q.Question, Problem: q.needsToken}
	}
	why := answer.Problem
	pause := why.RetryAfter
	if why.Kind != errcode.Throttled {
		pause = min(pause, maxFresh)
	}
	q.backoff = min(max(2*q.backoff, 100*time.Millisecond), maxBackoff)
	q.retryAt = now.Add(max(q.backoff, pause))
	if q.failingSince.IsZero() {
		q.failingSince = now
	}
	if q.problem == nil || q.problem.Kind != why.Kind || q.problem.Exhausted != why.Exhausted {
		for _, addr := range q.waiting {
			b.site.Send(addr, answer)
		}
	}
	q.problem = why
}

// recallFor searches the saved listings, and answers the askers with the best one.
func (b *Broker) recallFor(now time.Time, q *query) {
	if len(b.recalls) >= 2*maxQuestions {
		return
	}
	q.recalling = true
	began, asked := now, b.site.WallTime(now)
	b.recall(now, q.Question, true, func(now time.Time, r *recall, found *wire.Memory, everyone bool) {
		l := found.Listing
		q.recalling = false
		q.nextRecall = now.Add(recallTimeout)
		answer := &wire.Answer{Question: q.Question, Asked: asked, Aliases: found.Aliases}
		byID := q.OfMemory()
		switch {
		case len(q.waiting) == 0:
			return
		case found.Ownership != nil:
			answer.Ownership = found.Ownership
		case !byID && q.moved.After(began) && q.problem == nil:
			return // The origin has sent something since the search began.
		case !byID && q.problem == nil && !b.hub.Lost(now) && r.missed(q.agents):
			return // It is the agents that are silent, and not the origin.
		case !byID && !b.failsForAll(now, q):
			return // Somebody has come who may fare better.
		case !byID && !b.mayStandIn(now, q, r, answer):
			return
		case l != nil:
			answer.Listing = l
			answer.Remembered, answer.Stranger = !byID, found.Stranger
		case found.PinHeard && !everyone:
			answer.Problem = errcode.New(errcode.FileNotFound, wire.PinAway+"%s", b.nameSilent())
			answer.Problem.Inconclusive = true
		case q.Kind == wire.FindListing && byID && everyone && r.unfounded(b.site) != "":
			answer.Problem = errcode.New(errcode.Unavailable, "no node that answers knows %s, but %s", q.Target.ID, r.unfounded(b.site))
			answer.Problem.Inconclusive, answer.Unknown = true, true
			for _, addr := range q.waiting {
				b.site.Send(addr, answer)
			}
			return
		case byID && (everyone || q.Kind == wire.AnnouncePin):
			answer.Problem = errcode.New(errcode.FileNotFound,
				"no node knows %s; pull it by name or run `kettle add` on a machine that has it", q.Target.ID)
		default:
			answer.Problem = errcode.New(errcode.Unavailable,
				"no node that answers knows %s, and some do not answer%s; check the identifier, or try again when they are back",
				q.Target.ID, b.nameSilent())
			answer.Problem.Inconclusive = q.Kind == wire.FindListing && r.pending == 0 && b.site.Split() // Nothing says that they will be back.
			answer.Unknown = true
			for _, addr := range q.waiting {
				b.site.Send(addr, answer)
			}
			return
		}
		b.conclude(now, q, answer)
	})
}

func (b *Broker) conclude(now time.Time, q *query, answer *wire.Answer) {
	q.fresh = min(max(2*q.fresh, minFresh), maxFresh)
	if q.OfPins() && answer.Listing == nil {
		q.fresh = 0 // An operator who reads the refusal may pin the release at once.
	}
	q.answer = answer
	q.answered = now
	q.told, q.owed = map[wire.Addr]bool{}, map[wire.Addr]bool{}
	var rest []wire.Addr
	for _, addr := range q.waiting {
		if b.mayHave(now, q, addr) {
			b.tell(now, q, addr)
		} else {
			rest, q.owed[addr] = append(rest, addr), true
		}
	}
	q.waiting = rest
	for _, agent := range slices.Clone(q.agents) {
		if !q.waits(agent) {
			q.drop(agent)
		}
	}
	if len(rest) == 0 {
		q.downloader, q.consulted = wire.Addr{}, false
	}
	q.hedgeAt = time.Time{}
	q.nextRecall = time.Time{}
	b.keep(q)
}

// keep makes room for a question's answer by forgetting older ones.
func (b *Broker) keep(latest *query) {
	latest.weight = wire.Weight(latest.answer)
	kept := latest.weight
	for _, q := range slices.Backward(b.queries) {
		if q == latest {
			continue
		}
		kept += q.weight
		if kept > maxKept {
			q.answer = nil
			q.weight = 0
		}
	}
}
