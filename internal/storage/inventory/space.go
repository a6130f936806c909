package inventory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file says what keeps a node's disk space from being given back.

// Hold is a user's claim on a release's files, made by kettle path, kettle run or a volume.
type Hold struct {
	UID int `json:"uid"`
	// Until is set if the hold has time left. Running is set while a job has it.
	Until   time.Time `json:"until,omitzero"`
	Running bool      `json:"running,omitempty"`
	Volumes int       `json:"volumes,omitempty"`
}

// Held is a hold with its name and its files.
type Held struct {
	Hold
	ID      string
	Release Release
}

// Delivery says where a user has pulled files that may share the store's blocks. The folders are the user's word,
// and may be gone.
type Delivery struct {
	UID     int          `json:"uid"`
	Folders []string     `json:"folders,omitempty"`
	Keys    []source.Key `json:"keys,omitempty"`
}

// Space divides a store's bytes by what keeps them on the disk. A file counts under the first that applies.
type Space struct {
	Pinned    int64 `json:"pinned"`
	Published int64 `json:"published"`
	Held      int64 `json:"held"`
	InUse     int64 `json:"in_use"`
	// Delivered files can be evicted, but that frees nothing while users have links to them.
	Delivered int64 `json:"delivered"`
	Evictable int64 `json:"evictable"`
	// Holders and Recipients are the users behind Held and Delivered.
	Holders    []int `json:"holders,omitempty"`
	Recipients []int `json:"recipients,omitempty"`
}

// DivideSpace sorts files into a Space.
func DivideSpace(files []evict.File, holds []Held, deliveries []Delivery) (s Space) {
	held := map[source.Key]bool{}
	for _, h := range holds {
		s.Holders = append(s.Holders, h.UID)
		for key := range h.Release.Paths {
			held[key] = true
		}
	}
	// Distinct keeps the first of each set of twins, and that must be one that is held if any is.
	files = slices.Concat(slices.DeleteFunc(slices.Clone(files), func(f evict.File) bool { return !held[f.Key] }),
		slices.DeleteFunc(slices.Clone(files), func(f evict.File) bool { return held[f.Key] }))
	delivered := map[source.Key]bool{}
	for _, f := range evict.Distinct(files) {
		switch size := f.Key.Size; {
		case f.Published:
			s.Published += size
		case f.Pinned:
			s.Pinned += size
		case held[f.Key]:
			s.Held += size
		case f.InUse:
			s.InUse += size
		case SharesBlocks(f):
			s.Delivered += size
			delivered[f.Key] = true
		default:
			s.Evictable += size
		}
	}
	for _, d := range deliveries {
		if slices.ContainsFunc(d.Keys, func(key source.Key) bool { return delivered[key] }) {
			s.Recipients = append(s.Recipients, d.UID)
		}
	}
	s.Holders = slices.Compact(slices.Sorted(slices.Values(s.Holders)))
	s.Recipients = slices.Compact(slices.Sorted(slices.Values(s.Recipients)))
	return s
}

// SharesBlocks reports whether a sealed file has a hard link or a reflink outside the store.
func SharesBlocks(f evict.File) bool { return !f.ID.IsZero() && f.Key.Size > 0 && f.Frees == 0 }

// Obstacles says what eviction cannot free, or returns nothing if there is nothing. Name spells a user.
func (s Space) Obstacles(name func(uid int) string) string {
	var parts []string
	add := func(bytes int64, what, preposition string, uids []int) {
		if bytes == 0 {
			return
		}
		part := humanize.IBytes(uint64(bytes)) + " " + what
		if len(uids) > 0 {
			part += " " + preposition + " " + nameSome(uids, name)
		}
		parts = append(parts, part)
	}
	add(s.Pinned, "pinned", "", nil)
	add(s.Published, "of published releases", "", nil)
	add(s.Held, "held", "by", s.Holders)
	add(s.InUse, "in use", "", nil)
	add(s.Delivered, "shared with delivered copies", "of", s.Recipients)
	return strings.Join(parts, ", ")
}

func nameSome(uids []int, name func(uid int) string) string {
	const most = 4
	var names []string
	for _, uid := range uids[:min(len(uids), most)] {
		names = append(names, name(uid))
	}
	if len(uids) > most {
		names = append(names, fmt.Sprintf("%d more", len(uids)-most))
	}
	return strings.Join(names, " and ")
}

// describeUse adds to a summary who holds a release, and who has deliveries that share its blocks.
func (s *Snapshot) describeUse(r Release, summary *Summary) {
	held := map[source.Key]bool{}
	for _, h := range s.Holds {
		hidden := h.Release.Private && !s.heldByCaller(h.Release)
		if h.Release.Same(r) || hidden && r.Name == privateName {
			summary.Holds = append(summary.Holds, h.Hold)
		}
		for key := range h.Release.Paths {
			held[key] = true
		}
	}
	shared := func(key source.Key) bool {
		_, listed := r.Paths[key]
		return listed && SharesBlocks(s.Files[key].File)
	}
	for key := range r.Paths {
		if shared(key) && !held[key] {
			summary.Delivered += key.Size
		}
	}
	for _, d := range s.Deliveries {
		if !slices.ContainsFunc(d.Keys, shared) {
			continue
		}
		d.Keys = nil
		if !s.Caller.Operator && d.UID != s.Caller.UID {
			d.Folders = nil
		}
		summary.Deliveries = append(summary.Deliveries, d)
	}
}

// heldByCaller reports whether the user who is asking holds a release, and so knows its name already.
func (s *Snapshot) heldByCaller(r Release) bool {
	return slices.ContainsFunc(s.Holds, func(h Held) bool { return h.UID == s.Caller.UID && h.Release.Same(r) })
}
