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
	// Unseen is set if a job was killed, and nothing shows whether a process of it lives on.
	Unseen  bool `json:"unseen,omitempty"`
	Volumes int  `json:"volumes,omitempty"`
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
	Added     int64 `json:"added"`
	Ordered   int64 `json:"ordered"`
	Held      int64 `json:"held"`
	InUse     int64 `json:"in_use"`
	// Delivered files can be evicted, but that frees nothing while users have links to them.
	Delivered int64 `json:"delivered"`
	Evictable int64 `json:"evictable"`
	// Reserved is for files that are about to be stored.
	Reserved int64 `json:"reserved,omitempty"`
	// Adders, Holders and Recipients are the users behind Added, Held and Delivered.
	Adders     []int `json:"adders,omitempty"`
	Holders    []int `json:"holders,omitempty"`
	Recipients []int `json:"recipients,omitempty"`
	// Unseen is set if that is so for any of the holds.
	Unseen bool `json:"unseen,omitempty"`
}

// DivideSpace sorts files into a Space. It leaves Reserved and Adders to the caller.
func DivideSpace(files []File, holds []Held, deliveries []Delivery) (s Space) {
	for _, h := range holds {
		s.Holders, s.Unseen = append(s.Holders, h.UID), s.Unseen || h.Unseen
	}
	plain, reasons := make([]evict.File, len(files)), map[source.Key]Reason{}
	for i, f := range files {
		plain[i], reasons[f.Key] = f.File, f.KeptFor
	}
	kept := map[Reason]*int64{Published: &s.Published, Pinned: &s.Pinned, Added: &s.Added, Ordered: &s.Ordered, OnHold: &s.Held}
	delivered := map[source.Key]bool{}
	for _, f := range evict.Distinct(plain) {
		switch size, total := f.Key.Size, kept[reasons[f.Key]]; {
		case total != nil:
			*total += size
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
	add(s.Added, "added", "by", s.Adders)
	add(s.Ordered, "kept for standing orders", "", nil)
	add(s.Held, "held", "by", s.Holders)
	if s.Unseen && s.Held > 0 {
		parts[len(parts)-1] += " (`kettle unhold` ends the holds of killed jobs)"
	}
	add(s.InUse, "in use", "", nil)
	add(s.Reserved, "reserved for files under way", "", nil)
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

// describeUse adds to a summary who holds a release, whether it is in use, and who has deliveries that share its blocks.
func (s *Snapshot) describeUse(r Release, summary *Summary) {
	held := map[source.Key]bool{}
	for _, h := range s.Holds {
		hidden := h.Release.Private && !s.heldByCaller(h.Release)
		if h.Release.Same(r) || hidden && r.Name == privateName && r.Version == "" {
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
	summary.InUse = len(summary.Holds) > 0
	for key := range r.Paths {
		if shared(key) && !held[key] {
			summary.Delivered += key.Size
		}
		// The use of a file that another release's hold, or a complete release, explains says nothing about this one.
		if s.Files[key].InUse && !held[key] && (r.complete || !s.ofComplete[key]) {
			summary.InUse = true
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
