package access

import (
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
)

// Two facts are kept about a private file. Its owners are the private sources that some of its bytes may have come from.
// But for Unsettled they only grow, and are on the disk before those bytes are. The file belongs to a source that is its only owner, or
// that has been seen to serve all of it. Losing that second fact costs a download, and opens nothing.

// Owner is as in [source.Listing.Owner].
type Owner = source.Owner

// These owners are no origin's. No repository or URL has such a name.
var (
	// Added is the owner of the files that were given to `kettle add --private`.
	Added = source.OwnerOf("(added)")
	// Beside is the owner of the files that were added with a private one. Adding them without it opens them.
	Beside = source.OwnerOf("(beside)")
	// Unknown is the owner of a file whose mark has been lost.
	Unknown = source.OwnerOf("(unknown)")
	// Unsettled owns a file that a user has brought, until the command has settled who may have it. No caller reads by
	// that owner. It is only in the file's mark, and not in the log, so that it costs no sync and can end.
	Unsettled = source.OwnerOf("(unsettled)")
	// Anyone is to whom a file belongs once a public source has served it. It is then public.
	Anyone = source.OwnerOf("(anyone)")
)

const (
	// maxOwners bounds a file's owners. The last place is for Unknown, which stands for the rest. On a hub with no
	// identifiers, each commit that is pulled while the file is on its way is one.
	maxOwners = 64
	// maxBelongs bounds the sources that a file is known to belong to. Beyond it the earliest are forgotten.
	maxBelongs = 32
)

// Owners returns those who keep a file private, or nil if it is public. It never waits for the disk.
func (l *Ledger) Owners(key source.Key) []Owner {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if slices.Contains(l.belongs[key], Anyone) {
		return nil
	}
	return l.owners[key]
}

// Belongs returns the sources that have been seen to serve all of a private file.
func (l *Ledger) Belongs(key source.Key) []Owner {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.belongs[key]
}

// PrivateElsewhere reports whether this node's copy of a file has bytes that the readers of a source may not have.
func (l *Ledger) PrivateElsewhere(key source.Key, owner Owner) bool {
	return slices.ContainsFunc(l.Owners(key), func(other Owner) bool { return other != owner }) &&
		!slices.Contains(l.Belongs(key), owner)
}

// MarkPrivate durably records that each of the owners keeps each of the files private. After any error but ErrExposed
// the files stay private all the same, although a restart may forget for whom.
func (l *Ledger) MarkPrivate(keys []source.Key, owners ...Owner) error {
	return l.change(func() {
		for _, key := range keys {
			l.markPrivate(key, owners)
		}
	})
}

// Belong durably records that some files belong to each of the owners. It does nothing for a public file.
func (l *Ledger) Belong(keys []source.Key, owners ...Owner) error {
	return l.change(func() {
		for _, key := range keys {
			l.belong(key, owners)
		}
	})
}

// Close is MarkPrivate for files that may have belonged to Anyone until now.
func (l *Ledger) Close(keys []source.Key, owner Owner) error {
	return l.change(func() {
		for _, key := range keys {
			if l.removeBelongs(key, Anyone) {
				l.unwritten = appendOwners(l.unwritten, closedLine, key, Anyone)
				l.advance = true
			}
			l.markPrivate(key, []Owner{owner})
		}
	})
}

// Settle takes Unsettled from the owners of some files. Those that have no other are public from then on.
func (l *Ledger) Settle(keys []source.Key) error {
	return l.change(func() {
		for _, key := range keys {
			before := l.owners[key]
			i := slices.Index(before, Unsettled)
			if i < 0 {
				continue
			}
			if _, known := l.stale[key]; !known {
				l.stale[key] = markName(key, before)
			}
			if l.owners[key] = slices.Delete(slices.Clone(before), i, i+1); len(before) == 1 {
				delete(l.owners, key)
			}
		}
	})
}

func (l *Ledger) markPrivate(key source.Key, owners []Owner) {
	before := l.owners[key]
	if _, known := l.stale[key]; l.addOwners(key, owners) && !known {
		l.stale[key] = markName(key, before)
	}
	if len(before) > 0 && len(l.owners[key]) > len(before) {
		l.noteUnlogged(key)
	}
	for _, pack := range l.packsOf(key) { // That counts only if the pack is ever found without its files.
		l.markPrivate(pack, owners)
	}
}

func (l *Ledger) belong(key source.Key, owners []Owner) {
	for _, owner := range owners {
		if len(l.owners[key]) > 0 && l.addBelongs(key, owner) {
			l.unwritten = appendOwners(l.unwritten, belongsLine, key, owner)
		}
	}
}

// addOwners adds owners to a file, and has them written to the log.
func (l *Ledger) addOwners(key source.Key, owners []Owner) (added bool) {
	for _, owner := range owners {
		if key.Size > 0 && l.addOwner(key, owner) {
			l.unwritten = appendOwners(l.unwritten, privateLine, key, owner)
			added = true
		}
	}
	return added
}

func (l *Ledger) addOwner(key source.Key, owner Owner) (added bool) {
	known := l.owners[key]
	if len(known) == maxOwners || slices.Contains(known, owner) {
		return false
	}
	if len(known) == maxOwners-1 {
		owner = Unknown
	}
	l.owners[key] = append(slices.Clone(known), owner)
	return true
}

func (l *Ledger) addBelongs(key source.Key, owner Owner) (added bool) {
	known := l.belongs[key]
	if slices.Contains(known, owner) || slices.Contains(known, Anyone) && len(known) == maxBelongs {
		return false
	}
	l.belongs[key] = append(slices.Clone(known[max(len(known)+1-maxBelongs, 0):]), owner)
	return true
}

func (l *Ledger) removeBelongs(key source.Key, owner Owner) (removed bool) {
	i := slices.Index(l.belongs[key], owner)
	if i >= 0 {
		l.belongs[key] = slices.Delete(slices.Clone(l.belongs[key]), i, i+1)
	}
	return i >= 0
}

func appendOwners(text []byte, verb string, key source.Key, owners ...Owner) []byte {
	for _, owner := range owners {
		if owner != Unsettled {
			text = record.AppendLine(text, fmt.Sprintf("%s %x %s", verb, owner, key))
		}
	}
	return text
}
