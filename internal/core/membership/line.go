package membership

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Rank is an address's place in the line of succession: lowest first. It is a hash, so that the first few are
// unlikely to share a rack or to have been started together.
func Rank(addr wire.Addr) uint64 {
	var text [64]byte
	sum := sha256.Sum256(addr.AppendTo(text[:0]))
	return binary.BigEndian.Uint64(sum[:])
}

// ranked is an address with its rank worked out.
type ranked struct {
	addr wire.Addr
	rank uint64
	// voteless is set for a member that has a place in line, but no vote.
	voteless bool
	// member is set in a coordinator's line.
	member *Entry
}

// mark is the entry's part in a line's digest.
func (r ranked) mark() uint64 {
	if r.voteless {
		return bits.RotateLeft64(r.rank, 1)
	}
	return r.rank
}

func compareRanks(a, b ranked) int {
	if a.rank != b.rank {
		return cmp.Compare(a.rank, b.rank)
	}
	return a.addr.Compare(b.addr)
}

// line is a set of addresses in order of succession.
type line struct {
	order []ranked
	// changes led up to the votes in order, oldest first. Other nodes may not have heard of them; see unconfirmed.go.
	changes []voteChange
	// pending counts the changes of each address.
	pending map[wire.Addr]int
	// revision counts the times that changes has been altered.
	revision int
	digest   uint64 // the XOR of all marks
}

func (l *line) find(addr wire.Addr) (r ranked, at int, found bool) {
	r = ranked{addr: addr, rank: Rank(addr)}
	at, found = slices.BinarySearchFunc(l.order, r, compareRanks)
	return r, at, found
}

func (l *line) size() int { return len(l.order) }

// place returns how many are ahead of an address, and whether it is in line itself.
func (l *line) place(addr wire.Addr) (ahead int, listed bool) {
	_, ahead, listed = l.find(addr)
	return ahead, listed
}

func (l *line) add(addrs ...wire.Addr) {
	for _, addr := range addrs {
		if r, at, found := l.find(addr); !found {
			l.order = slices.Insert(l.order, at, r)
			l.digest ^= r.rank
		}
	}
}

func (l *line) remove(addrs ...wire.Addr) {
	for _, addr := range addrs {
		if _, at, found := l.find(addr); found {
			l.digest ^= l.order[at].mark()
			l.order = slices.Delete(l.order, at, at+1)
		}
	}
}

// setVoteless takes the vote from those of some addresses that are in line, or gives it back.
func (l *line) setVoteless(voteless bool, addrs ...wire.Addr) {
	l.update(addrs, func(r *ranked) { r.voteless = voteless })
}

func (l *line) update(addrs []wire.Addr, change func(*ranked)) {
	for _, addr := range addrs {
		if _, at, found := l.find(addr); found {
			l.digest ^= l.order[at].mark()
			change(&l.order[at])
			l.digest ^= l.order[at].mark()
		}
	}
}

// votes reports whether an address is in line, with a vote.
func (l *line) votes(addr wire.Addr) bool {
	at, listed := l.place(addr)
	return listed && !l.order[at].voteless
}

// byVote returns the addresses that have a vote, and those that have none.
func (l *line) byVote() (voters, voteless []wire.Addr) {
	for _, r := range l.order {
		if r.voteless {
			voteless = append(voteless, r.addr)
		} else {
			voters = append(voters, r.addr)
		}
	}
	return voters, voteless
}

// head returns the first so many in line, but for some that are skipped. The voters come first, as they do in a search.
func (l *line) head(length int, skipped []wire.Addr) (voters, voteless []wire.Addr) {
	for _, r := range l.order {
		switch {
		case len(voters) == length:
			return slices.Clip(voters), nil
		case r.voteless && len(voteless) < length:
			voteless = append(voteless, r.addr)
		case !r.voteless && !slices.Contains(skipped, r.addr):
			voters = append(voters, r.addr)
		}
	}
	return slices.Clip(voters), slices.Clip(voteless[:min(len(voteless), length-len(voters))])
}

// addAll adds voters, and members without a vote.
func (l *line) addAll(voters, voteless []wire.Addr) {
	l.add(voters...)
	l.add(voteless...)
	l.setVoteless(true, voteless...)
}

// except returns the line without some addresses. The result must not be changed.
func (l *line) except(addrs []wire.Addr) *line {
	if len(addrs) == 0 {
		return l
	}
	rest := &line{order: slices.Clone(l.order), changes: l.changes, pending: l.pending, digest: l.digest}
	rest.remove(addrs...)
	return rest
}

// digestExcept returns the digest of the line without some addresses, and how many it then has.
func (l *line) digestExcept(addrs []wire.Addr) (digest uint64, size int) {
	digest, size = l.digest, l.size()
	for i, addr := range addrs {
		if at, listed := l.place(addr); listed && !slices.Contains(addrs[:i], addr) {
			digest, size = digest^l.order[at].mark(), size-1
		}
	}
	return digest, size
}

func (l *line) addrs() []wire.Addr {
	addrs := make([]wire.Addr, len(l.order))
	for i, r := range l.order {
		addrs[i] = r.addr
	}
	return addrs
}
