package wire

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// maxInterval bounds the reporting interval that a coordinator can impose.
	maxInterval = time.Minute
	// MaxLeases is far more leases than a coordinator grants to one member.
	MaxLeases = 1 << 12
)

// valid checks every key, index and address, so that code behind the decoder
// can index with them. A message with a method valid checks itself.
func valid(m Message) bool {
	switch m := m.(type) {
	case *Hello:
		return m.From == Addr{} || validAddr(m.From)
	case *CoordinatorInfo:
		return (m.Coordinator == Addr{} || validAddr(m.Coordinator)) && (m.Via == Addr{} || validAddr(m.Via))
	case *Join:
		return len(m.Rack) <= maxString && m.Description.valid() && (m.Member == Addr{} || validAddr(m.Member))
	case *Remind:
		return all(m.Roster, validAddr) && all(m.Voteless, validAddr) && all(m.Machines, MachineRecord.Valid)
	case *Heartbeat:
		return m.Interval > 0 && m.Interval <= maxInterval && all(m.Joined, validAddr) && all(m.Voteless, validAddr) &&
			(m.From == Addr{} || validAddr(m.From)) && len(m.Slow) <= MaxSlow && all(m.Stewards, validAddr) &&
			m.Directory.valid()
	case *Report:
		return len(m.Leases) <= MaxLeases && all(m.Leases, Lease.valid) && all(m.Holdings, Holding.valid) &&
			m.Uplink.Rate >= 0 && all(m.Returns, Return.valid) && all(m.Banned, validAddr) && all(m.Suspects, validAddr) &&
			len(m.Lent) <= MaxLent && all(m.Lent, LentPieces.valid) && m.Status.valid() &&
			len(m.Receipts) <= MaxReceipts && all(m.Receipts, Receipt.valid)
	case *Receipt:
		return m.valid()
	case *Introduce:
		return all(m.Peers, validAddr) && all(m.Partners, validAddr) && all(m.Outside, validAddr)
	case *ReplicateBudget:
		return all(m.Accounts, Account.valid) &&
			len(m.Lent) <= MaxLent && all(m.Lent, LentPieces.valid)
	case *InventoryRequest:
		return len(m.Keys) <= MaxInventoryKeys
	case *Lookup:
		return m.Question.Valid() && validListing(m.Confirmed) && validStore(m.Store)
	case *Recall:
		return m.Question.Valid()
	case *UsesHub:
		return short(m.Route) && short(m.Name) && m.Cache >= 0
	case *Help:
		return m.Key.Valid()
	case *Locate:
		return m.Key.Valid()
	case *Source:
		return m.Valid()
	case *Poll:
		return len(m.Borrows) <= MaxBorrows && all(m.Borrows, Borrow.valid) && len(m.Shunned) <= MaxShunned
	case *Correction:
		return m.Target.Repo != "" && m.Commit != "" && !m.Taken.IsZero()
	case *Answer:
		return validListing(m.Listing) && validProblem(m.Problem) && (m.Listing == nil && m.Ownership == nil) != (m.Problem == nil) &&
			validOwnership(m.Ownership) && validAliases(m.Aliases) && validStore(m.Store)
	case *Memory:
		return validListing(m.Listing) && validAliases(m.Aliases) && validOwnership(m.Ownership) && len(m.Access.Grants) <= MaxGrants &&
			len(m.Access.Suspensions) <= MaxSuspensions
	case *SiteStatus:
		return m.Rate >= 0 && all(m.Successors, validAddr) && all(m.Files, Availability.valid)
	case *Order:
		return m.Valid()
	case *MachineList, *Command, *CommandResult, *Holdups:
		return validCommand(m)
	case interface{ valid() bool }:
		return m.valid()
	default:
		return validOnPieceLink(m)
	}
}

// validOnPieceLink is the part of valid for the messages that neighbours exchange.
func validOnPieceLink(m Message) bool {
	switch m := m.(type) {
	case *Have:
		return all(m.Pieces, func(piece int) bool { return inFile(m.Key, piece) })
	case *Request:
		return inPiece(m.Key, m.Index, m.Offset) && endsInPiece(m.Key, m.Index, m.Offset, m.End) && m.Usual >= 0
	case *Piece:
		return inPiece(m.Key, m.Index, m.Offset) && endsInPiece(m.Key, m.Index, m.Offset, m.End) && len(m.Owners) <= MaxOwners
	case *Coding:
		return m.Rate >= 0 && len(m.Bases) <= MaxBases
	case *Complaint:
		return inFile(m.Key, m.Index)
	case *Layer:
		return m.Key.Valid() && (len(m.Hashes) == 0 || len(m.Hashes) == m.Key.Layout().Pieces())
	default:
		return true
	}
}

func (h Holding) valid() bool {
	return h.Key.Valid() && h.State <= Sealed && h.Spent >= 0 && h.Arrived >= 0 && h.Helping <= Stored
}

func (l Lease) valid() bool {
	if s := l.Source; s != nil && (!s.Valid() || s.Key != l.Key || l.Site != "") {
		return false
	}
	return (l.Site != "") == validAddr(l.From) && inFile(l.Key, l.First) &&
		l.Count > 0 && l.Count <= l.Key.Layout().Pieces()-l.First
}

func (r Return) valid() bool {
	return r.Bytes >= 0 && r.Elapsed >= 0 && r.Latency >= 0 && r.Wasted >= 0 && r.Wasted <= source.MaxSize &&
		r.Saved >= 0 && validProblem(r.Problem)
}

func (s Availability) valid() bool {
	const maxSuppliers = 32
	return s.Key.Valid() && len(s.Suppliers) <= maxSuppliers && (!s.Doubted.IsValid() || validAddr(s.Doubted)) &&
		all(s.Suppliers, func(s Supplier) bool { return validAddr(s.Addr) })
}

// Valid reports whether the question is short enough to be asked.
func (q Question) Valid() bool {
	return len(q.Target.Repo)+len(q.Target.Revision)+len(q.Target.URL)+len(q.Realm) <= maxString && short(q.Hub)
}

func validStore(address *string) bool { return address == nil || len(*address) <= maxString }

func validAliases(aliases []Alias) bool {
	return len(aliases) <= MaxAliases && all(aliases, func(a Alias) bool { return len(a.Revision) <= maxString && len(a.Commit) <= maxString })
}

func validProblem(p *errcode.Error) bool {
	return p == nil || len(p.Kind)+len(p.Message) <= 2*maxString
}

// ValidAddr reports whether peers accept an address in a message. One that they do not must be refused where it is
// read from settings or from disk, since peers hang up on a message that holds it.
func ValidAddr(a Addr) bool { return validAddr(a) }

// validAddr also bounds the zone, which is otherwise any string.
func validAddr(a Addr) bool {
	const maxZone = 32
	return a.IsValid() && len(a.Addr().Zone()) <= maxZone
}

func validListing(l *source.Listing) bool {
	return l == nil || len(l.Info) <= source.MaxInfo && all(l.Files, func(e source.Entry) bool { return e.Key.Valid() })
}

func inFile(key source.Key, piece int) bool {
	return key.Valid() && piece >= 0 && piece < key.Layout().Pieces()
}

// inPiece reports whether an offset is the start of a block of a piece.
func inPiece(key source.Key, piece int, offset int64) bool {
	return inFile(key, piece) && offset >= 0 && offset < key.Layout().Length(piece) && offset%manifest.BlockLength == 0
}

func endsInPiece(key source.Key, piece int, offset, end int64) bool {
	return end == 0 || end > offset && inPiece(key, piece, end)
}

func all[T any](items []T, ok func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !ok(item) })
}

func (r Receipt) valid() bool { return r.Key.Valid() && r.Spent >= 0 }

func (a Account) valid() bool {
	inFile := func(l Leased) bool { return l.First >= 0 && l.Count > 0 && l.Count <= a.Key.Layout().Pieces()-l.First }
	return a.Key.Valid() && a.Spent >= 0 && a.Audited >= 0 && all(a.Leased, inFile)
}
