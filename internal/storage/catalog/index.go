package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// address is where a record is kept. A group is a folder with all the records of
// one repository or URL, so that recalling one by name reads no others.
type address struct{ group, name string }

// unnamedGroup has the records that are recalled by identifier only.
const unnamedGroup = "unnamed"

func groupOf(repo, url string) string { return fileName(fmt.Appendf(nil, "%q %q", repo, url)) }

func fileName(identity []byte) string {
	sum := sha256.Sum256(identity)
	return hex.EncodeToString(sum[:16])
}

// address puts all reports about one commit in one place, and likewise for one
// set of files that no commit names.
func (r record) address() address {
	l := r.Listing
	group := groupOf(l.Repo, l.URL)
	identity := fmt.Appendf(nil, "%q %q %q", l.Repo, l.Commit, l.URL)
	if len(r.Revisions) == 0 {
		// A private and a public source of the same files must both stay true.
		group, identity = unnamedGroup, fmt.Append(identity, l.Private)
	}
	if l.Realm != "" { // Two sources may have had one name.
		identity = fmt.Appendf(identity, " realm %q", l.Realm)
	}
	for _, commit := range l.Requires {
		identity = fmt.Appendf(identity, " %q", commit)
	}
	if len(r.Revisions) == 0 || !l.Origin().HasRevisions() {
		for _, file := range l.Files {
			identity = fmt.Appendf(identity, " %q %s", file.Path, file.Key)
		}
	}
	return address{group: group, name: fileName(identity)}
}

// summary is the part of a record that stays in memory: enough to choose which
// records to read, at eight bytes a file.
type summary struct {
	owner      source.Owner // as it is while private
	repository Repository   // zero unless the hub gave the listing
	private    bool
	commit     string
	sum        manifest.Hash // of the file list
	taken      time.Time
	revisions  map[string]time.Time
	prefixes   []uint32 // of every identifier within the record
	keys       []uint32 // the same of its files' keys
}

func summarise(r record) summary {
	s := summary{commit: r.Listing.Commit, sum: r.Listing.Sum(), taken: r.Listing.Taken, revisions: r.Revisions}
	s.owner, s.private = r.Listing.PrivateOwner(), r.Listing.Private
	if l := r.Listing; l.Origin() == source.HubOrigin {
		s.repository = Repository{Name: l.Repo, ID: l.Repository(), Identified: l.Identified()}
	}
	for id := range r.identified() {
		s.prefixes = append(s.prefixes, prefix(id))
	}
	s.keys = make([]uint32, len(r.Listing.Files))
	for i, file := range r.Listing.Files {
		s.keys[i] = prefix(file.Key.Digest)
	}
	return s
}

func prefix(id manifest.Hash) uint32 { return binary.BigEndian.Uint32(id[:]) }

func (s summary) mayHold(id manifest.Hash) bool { return slices.Contains(s.prefixes, prefix(id)) }

// names reports whether a revision has named the record, and when it last did.
func (s summary) names(revision string) (time.Time, bool) {
	if revision != "" && revision == s.commit {
		return s.taken, true
	}
	taken, ok := s.revisions[revision]
	return taken, ok
}

// match is a record that may answer a question.
type match struct {
	at    address
	taken time.Time
}

// rank returns the records that matches accepts, newest first.
func rank(records map[address]summary, matches func(summary) (time.Time, bool)) []match {
	var found []match
	for at, s := range records {
		if taken, ok := matches(s); ok {
			found = append(found, match{at, taken})
		}
	}
	slices.SortFunc(found, func(a, b match) int {
		return cmp.Or(b.taken.Compare(a.taken), strings.Compare(a.at.name, b.at.name))
	})
	return found
}

// group returns the summaries of a group, reading it the first time. What could not be read is tried again by the next
// call. Groups that do not exist take no memory, however many are asked for. c.mu is held.
func (c *Catalog) group(name string) map[address]summary {
	group, known := c.groups[name]
	if known && !c.unread[name] {
		return group
	}
	files, err := c.list(filepath.Join(c.dir, name))
	if err != nil {
		return group
	}
	if !known {
		group = make(map[address]summary, len(files))
		c.groups[name] = group
	}
	delete(c.unread, name)
	for _, file := range files {
		at := address{group: name, name: file}
		if _, summarised := group[at]; summarised || file == draftName {
			continue
		}
		if r, found, err := c.load(at); found {
			group[at] = summarise(r)
		} else if err != nil {
			c.unread[name] = true
		}
	}
	return group
}

// readGroups makes c.groups cover the whole catalog. It takes c.mu for one
// group at a time, so that recalls by name go on meanwhile.
func (c *Catalog) readGroups() {
	if c.whole.Load() {
		return
	}
	folders, err := c.list(c.dir)
	whole := err == nil
	for _, folder := range folders {
		c.mu.Lock()
		whole = c.group(folder) != nil && !c.unread[folder] && whole
		c.mu.Unlock()
	}
	c.whole.Store(whole)
}
