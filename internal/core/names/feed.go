package names

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A follower leaves one request with the machine that it follows, which answers when it has news. So nobody polls, a slow
// follower holds one message at most, and changes that come meanwhile travel together.

// feed is this machine's side of following and of being followed.
type feed struct {
	// serial numbers this run's requests of all kinds.
	serial   uint64
	upstream upstream

	// version changes with told, which is the end of the last TableRows.
	version uint64
	told    news
	// Followers whose requests are unanswered are parked if they have this version, and otherwise waiting.
	parked, waiting []*peer
	// inFlight counts the bytes that followers have yet to acknowledge.
	inFlight int
}

type news struct {
	journalID, length, index uint64
	epoch                    wire.Epoch
	leader                   wire.Addr
	trouble                  string
}

// upstream is the machine that this one follows.
type upstream struct {
	addr wire.Addr
	// serial is that of the unanswered request, or zero. Standing and digest are what that said.
	serial   uint64
	standing wire.Standing
	digest   uint64
	cursor   wire.Cursor
	// answered is set if leader and trouble have come from it. Otherwise that has not been so since lostAt.
	answered bool
	lostAt   ticks
	leader   wire.Addr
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
	// merged is its run, once this machine has had all of its table.
	merged uint64
	// isListed is set while it is in parked or waiting.
	isListed bool
}

func (f *follower) unacknowledged(now ticks) bool {
	return f.follow != nil && !f.queued && now-f.fedAt > lostTime
}

// follow makes sure that the machine to follow has a request, with this one's present standing.
func (r *Replica) follow() {
	up := &r.upstream
	addr := r.site.Coordinator
	if r.convener != nil {
		addr = r.upstreamLeader()
	}
	if addr != up.addr {
		r.loseUpstream()
		up.addr, up.cursor = addr, wire.Cursor{}
	}
	if !addr.IsValid() || addr == r.cfg.Self {
		return
	}
	if r.awaitsCall() {
		up.lostAt = r.now
		return
	}
	standing, digest := r.standing(), r.table.Digest()
	if up.serial != 0 && digest == up.digest && !differs(standing, up.standing) {
		return
	}
	if !up.answered {
		up.cursor.Version = 0 // So it answers at once.
	}
	r.serial++
	to := r.peer(addr)
	if r.send(to, &wire.TableFollow{Serial: r.serial, Standing: standing, Digest: digest, Cursor: up.cursor}) {
		up.serial, up.standing, up.digest = r.serial, standing, digest
		if up.cursor.Version == 0 {
			to.expect(r.now)
		}
	}
}

// awaitsCall reports whether this machine leaves it to the coordinator to make their link. If all members of a large site
// followed a new one at once, they would delay the reports for which its first leases wait.
func (r *Replica) awaitsCall() bool {
	if r.peer(r.upstream.addr).link != nil || r.now >= r.upstream.dialAt || r.convener != nil || len(r.requests) > 0 {
		return false
	}
	return !slices.Contains(r.site.Seeds, r.cfg.Self) && !slices.Contains(addrs(r.position.Voters), r.cfg.Self)
}

// differs reports whether two standings differ in what a coordinator acts on.
func differs(a, b wire.Standing) bool {
	return a.Self != b.Self || a.Retiring != b.Retiring || a.Failing != b.Failing || a.Promised != b.Promised || a.Floor != b.Floor ||
		a.Full != b.Full ||
		a.Stayed != b.Stayed || a.Led != b.Led || a.Leader != b.Leader || a.Term != b.Term || !slices.Equal(a.Position.Voters, b.Position.Voters)
}

func (r *Replica) loseUpstream() {
	up := &r.upstream
	if up.answered {
		up.lostAt = r.now
	}
	up.serial, up.answered = 0, false
	patience := int64(r.site.Size / dialsPerTick)
	up.dialAt = r.now + ticks(patience+r.random.Int64N(patience+1))
}

func (r *Replica) takeRows(m *wire.TableRows) {
	if r.convener != nil && m.Serial == r.convener.pull.serial {
		r.takePulled(m)
	}
	up := &r.upstream
	if m.Serial != up.serial {
		return
	}
	if r.group != nil && m.Position.Epoch == r.position.Epoch {
		r.release(m.Position.Index) // Otherwise their records would be saved twice.
	}
	r.Learn(m.Records...)
	if r.restored && m.Leader.IsValid() && isOfLostSite(r.position, m.Position) {
		r.forgetPosition()
	}
	r.reach(m.Position)
	if m.Leader != up.leader {
		defer r.repeatRequests(0)
	}
	up.serial, up.cursor, up.answered, up.leader, up.trouble = 0, m.Cursor, true, m.Leader, m.Trouble
}

func (r *Replica) followed(from *peer, m *wire.TableFollow) {
	r.noteStanding(from, m.Standing)
	r.refreshNews()
	if m.Once {
		r.send(from, r.rows(m))
		return
	}
	r.inFlight -= from.owed
	from.follow, from.queued, from.owed = m, true, 0
	switch {
	case !r.isCurrent(m.Cursor):
		r.waiting = append(r.waiting, from)
	case !from.isListed:
		from.isListed = true
		r.parked = append(r.parked, from)
	}
	if r.convener != nil {
		r.compare(from)
	}
}

func (r *Replica) dropFollower(p *peer) {
	r.inFlight -= p.owed
	if p.isListed {
		r.parked = slices.DeleteFunc(r.parked, func(other *peer) bool { return other == p })
	}
	p.follower = follower{}
}

func (r *Replica) isCurrent(c wire.Cursor) bool {
	return c == wire.Cursor{Journal: r.journalID, Offset: uint64(len(r.journal)), Version: r.version}
}

// refreshNews starts a new version if there is something to tell.
func (r *Replica) refreshNews() {
	now := news{journalID: r.journalID, length: uint64(len(r.journal)), epoch: r.position.Epoch, index: r.position.Index}
	if now.leader, now.trouble = r.outlook(); now == r.told {
		return
	}
	r.told, r.knewLeader = now, r.knewLeader || now.leader.IsValid()
	r.version++
	for _, p := range r.parked {
		p.isListed = false
	}
	r.waiting, r.parked = append(r.waiting, r.parked...), nil
}

// serveFollowers answers the requests for which there is news, as far as maxUnacknowledged allows.
func (r *Replica) serveFollowers() {
	r.refreshNews()
	for len(r.waiting) > 0 && r.inFlight < maxUnacknowledged {
		p := r.waiting[0]
		r.waiting = r.waiting[1:]
		if !p.queued || r.isCurrent(p.follow.Cursor) {
			continue
		}
		rows := r.rows(p.follow)
		p.queued, p.owed, p.fedAt = false, size(rows.Records), r.now
		r.inFlight += p.owed
		r.send(p, rows)
	}
}

// rows returns the next records that an asker may lack. It lacks none of those that once made up a table with its digest.
func (r *Replica) rows(ask *wire.TableFollow) *wire.TableRows {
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
		Leader: r.told.leader, Trouble: r.told.trouble,
	}
	if end == len(r.journal) {
		rows.Cursor.Version, rows.Position = r.version, r.position
	}
	return rows
}

func size(records [][]byte) (bytes int) {
	for _, record := range records {
		bytes += len(record)
	}
	return bytes
}
