package wire

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// maxInterval bounds the reporting interval that a coordinator can impose.
const maxInterval = time.Minute

// valid checks every key, index and address, so that code behind the decoder
// can index with them.
func valid(m Message) bool {
	switch m := m.(type) {
	case *Enrol:
		return all(m.Roster, Addr.IsValid)
	case *Beat:
		return m.Interval > 0 && m.Interval <= maxInterval && all(m.Joined, Addr.IsValid)
	case *Report:
		return all(m.Holdings, Holding.valid) && all(m.Leases, Lease.valid) && all(m.Returns, Return.valid)
	case *Lease:
		return m.valid()
	case *Introduce:
		return all(m.Peers, Addr.IsValid)
	case *Standby:
		return all(m.Accounts, func(a Account) bool { return a.Key.Valid() && a.Spent >= 0 })
	case *Lookup:
		return validListing(m.Known)
	case *Answer:
		return validListing(m.Listing) && (m.Listing == nil) != (m.Problem == nil)
	case *Memory:
		return validListing(m.Listing)
	case *Bulletin:
		return m.Rate >= 0 && all(m.Successors, Addr.IsValid) && all(m.Files, Stock.valid)
	case *Have:
		return all(m.Pieces, func(piece int) bool { return inFile(m.Key, piece) })
	case *Request:
		return inFile(m.Key, m.Index)
	case *Piece:
		return inFile(m.Key, m.Index)
	case *Complaint:
		return inFile(m.Key, m.Index)
	case *Layer:
		return m.Key.Valid() && (len(m.Hashes) == 0 || len(m.Hashes) == m.Key.Layout().Pieces())
	default:
		return true
	}
}

func (h Holding) valid() bool { return h.Key.Valid() && h.State <= Sealed }

func (l Lease) valid() bool {
	return inFile(l.Key, l.First) && l.Count > 0 && l.Count <= l.Key.Layout().Pieces()-l.First
}

func (r Return) valid() bool {
	return r.Bytes >= 0 && r.Elapsed >= 0 && r.Wasted >= 0 && r.Wasted <= source.MaxSize
}

func (s Stock) valid() bool {
	const maxSuppliers = 32
	return s.Key.Valid() && len(s.Suppliers) <= maxSuppliers &&
		all(s.Suppliers, func(s Supplier) bool { return s.Addr.IsValid() })
}

func validListing(l *source.Listing) bool {
	return l == nil || all(l.Files, func(e source.Entry) bool { return e.Key.Valid() })
}

func inFile(key source.Key, piece int) bool {
	return key.Valid() && piece >= 0 && piece < key.Layout().Pieces()
}

func all[T any](items []T, ok func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !ok(item) })
}
