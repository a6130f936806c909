package names

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A follower leaves one request with the machine that it follows, which answers when it has news. So nobody polls, a slow
// follower holds one message at most, and changes that come meanwhile travel together. A voter's next request is also its vote.

// feed is this machine's side of following and of being followed.
type feed struct {
	// serial numbers this run's requests of all kinds.
	serial   uint64
	upstream upstream

	// version changes with told, which is what every follower should know.
	version uint64
	told    news
	// followers are the peers that have made a request on their present links. Those in waiting may lack this version.
	followers, waiting []*peer
	// inFlight counts the bytes that followers have yet to acknowledge.
	inFlight int
}

type news struct {
	journalID, length uint64
	position          wire.Position
	leads, reseating  bool
	trouble           string
}

// upstream is the coordinator, as its follower sees it.
type upstream struct {
	addr wire.Addr
	// serial is that of the unanswered request, or zero. Standing and digest are what that said.
	serial   uint64
	standing wire.Standing
	digest   uint64
	cursor   wire.Cursor
	// answered is set if leads and trouble have come from it. Otherwise that has not been so since lostAt.
	answered bool
	lostAt   ticks
	leads    bool
	trouble  string
	// dialAt is when this machine stops waiting to be called.
	dialAt ticks
}

// follower is a peer that follows this machine.
type follower struct {
	follow *wire.TableFollow // its latest request
	// queued is set while that is unanswered. Otherwise owed bytes were sent at fedAt.
	queued bool
	owed   int
	fedAt  ticks
	// pulled is the digest that its table had when this machine last fetched that.
	pulled uint64
}

// silentFor reports whether a follower has let an answer go unacknowledged for so long.
func (f *follower) silentFor(limit, now ticks) bool {
	return f.follow != nil && !f.queued && now-f.fedAt > limit
}

// follow makes sure that the coordinator has a request, with this machine's present standing.
func (r *Replica) follow() {
	up, addr := &r.upstream, r.site.Coordinator
	if addr != up.addr {
		r.loseUpstream()
		up.addr, up.cursor = addr, wire.Cursor{}
	}
	if !addr.IsValid() || r.coordinator != nil {
		return
	}
	if r.awaitsCall() {
		up.lostAt = r.now
		return
	}
	standing, digest := r.standing(), r.table.Digest()
	if up.serial != 0 && digest == up.digest && standing == up.standing {
		return
	}
	if !up.answered {
		up.cursor.Version = 0 // So it answers at once.
	}
	r.serial++
	to := r.peer(addr)
	follow := &wire.TableFollow{Serial: r.serial, Standing: standing, Digest: digest, Cursor: up.cursor, Awaited: r.awaited, Peak: r.peak}
	if r.send(to, follow) {
		up.serial, up.standing, up.digest = r.serial, standing, digest
		if up.cursor.Version == 0 {
			to.expect(r.now)
		}
	}
}

// awaitsCall reports whether this machine leaves it to the coordinator to make their link. If all members of a large site
// followed a new one at once, they would delay the reports for which its first leases wait.
func (r *Replica) awaitsCall() bool {
	return r.peer(r.upstream.addr).link == nil && r.now < r.upstream.dialAt && len(r.requests) == 0 && !r.Votes()
}

// called takes a coordinator's word that it has no request of this machine's.
func (r *Replica) called(by *peer) {
	if by.addr == r.upstream.addr {
		r.upstream.serial = 0
	}
}

func (r *Replica) loseUpstream() {
	up := &r.upstream
	if up.answered {
		up.lostAt = r.now
	}
	up.serial, up.answered, up.leads = 0, false, false
	patience := int64(r.site.Size / dialsPerTick)
	up.dialAt = r.now + ticks(patience+r.random.Int64N(patience+1))
}

func (r *Replica) takeRows(m *wire.TableRows) {
	if r.coordinator != nil && m.Serial == r.coordinator.pull.serial {
		r.takePulled(m)
	}
	up := &r.upstream
	if m.Serial != up.serial || up.serial == 0 {
		return
	}
	if r.Learn(m.Records...); m.Proposal != nil {
		r.take(*m.Proposal)
	}
	if m.Ballot != nil {
		r.vote(*m.Ballot)
	}
	if m.Cursor.Version != 0 {
		r.noteRejoined(m.Leads, m.Ballot != nil, m.Reseating)
	}
	if m.Leads && !up.leads {
		defer r.repeatRequests(0)
	}
	up.serial, up.cursor, up.answered, up.leads, up.trouble = 0, m.Cursor, true, m.Leads, m.Trouble
}

func (r *Replica) followed(from *peer, m *wire.TableFollow) {
	if m.Standing.Self.Addr != from.addr { // Anyone on the path can forward a connection, and one machine must not count as two.
		return
	}
	if r.refreshNews(); m.Once {
		r.send(from, r.rows(m, r.latest))
		return
	}
	first := from.follow == nil
	if first {
		r.followers = append(r.followers, from)
	}
	r.inFlight -= from.owed
	from.follow, from.queued, from.owed = m, true, 0
	if !r.isCurrent(m.Cursor) {
		r.waiting = append(r.waiting, from)
	}
	if r.coordinator != nil {
		r.heardFollower(from, first)
	}
}

func (r *Replica) dropFollower(p *peer) {
	if p.follow != nil {
		r.followers = slices.DeleteFunc(r.followers, func(other *peer) bool { return other == p })
	}
	r.inFlight -= p.owed
	p.follower = follower{}
}

func (r *Replica) isCurrent(c wire.Cursor) bool {
	return c == wire.Cursor{Journal: r.journalID, Offset: uint64(len(r.journal)), Version: r.version}
}

// announced returns the proposal for followers that do not vote. They are spared the pending ones of a leader in office.
func (r *Replica) announced() wire.Proposal {
	if r.leader != nil && r.leader.inOffice() {
		return r.leader.confirmed
	}
	return r.latest
}

// refreshNews starts a new version if there is something to tell.
func (r *Replica) refreshNews() {
	now := news{journalID: r.journalID, length: uint64(len(r.journal)), position: r.announced().Position}
	if c := r.coordinator; c != nil {
		now.leads, now.reseating, now.trouble = c.leads, c.reseating, c.trouble
	}
	if now != r.told {
		r.told, r.waiting = now, slices.Clone(r.followers)
		r.version++
	}
}

// serveFollowers answers the requests for which there is news. Voters go first, and the rest as far as maxUnacknowledged allows.
func (r *Replica) serveFollowers() {
	if r.refreshNews(); r.leader != nil {
		r.sendBallots()
	}
	for len(r.waiting) > 0 && r.inFlight < maxUnacknowledged {
		p := r.waiting[0]
		if r.waiting = r.waiting[1:]; p.queued && !r.isCurrent(p.follow.Cursor) {
			r.feedTo(p, r.rows(p.follow, r.announced()))
		}
	}
}

func (r *Replica) feedTo(p *peer, rows *wire.TableRows) {
	p.queued, p.owed, p.fedAt = false, size(rows.Records), r.now
	r.inFlight += p.owed
	r.send(p, rows)
}

// rows returns the next records that an asker may lack. It lacks none of those that once made up a table with its digest.
// The proposal follows the last record, if it is news.
func (r *Replica) rows(ask *wire.TableFollow, proposal wire.Proposal) *wire.TableRows {
	start := r.marks[ask.Digest]
	if ask.Cursor.Journal == r.journalID {
		start = max(start, int(min(ask.Cursor.Offset, uint64(len(r.journal)))))
	}
	end := start
	for bytes := 0; end < len(r.journal) && bytes < batchSize; end++ {
		bytes += len(r.journal[end])
	}
	rows := &wire.TableRows{
		Serial: ask.Serial, Records: r.journal[start:end:end], Cursor: wire.Cursor{Journal: r.journalID, Offset: uint64(end)},
		Leads: r.told.leads, Reseating: r.told.reseating, Trouble: r.told.trouble,
	}
	if end < len(r.journal) {
		return rows
	}
	if rows.Cursor.Version = r.version; proposal.Position.After(ask.Standing.Position) {
		if rows.Proposal = &proposal; proposal.Register.ID == ask.Standing.Register {
			proposal.Register.Voters = nil
		}
	}
	return rows
}

func size(records [][]byte) (bytes int) {
	for _, record := range records {
		bytes += len(record)
	}
	return bytes
}
