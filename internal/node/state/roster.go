// Package state keeps a site's members on disk across a restart, so that a node
// neither depends on its seeds nor mistakes a few survivors for the whole site.
//
// The file has a heading, the roster's edition, and then one address on each line, with a prefix on the node's own, and
// on those of members that are dead or have no vote. Each record of the directory of machines is a line of JSON. Each line has a
// checksum, or a flipped bit could invent a member, for whom the site would wait. A damaged line is skipped, and the first
// coordinator that the node joins supplies the missing member. A long roster keeps most of its lines in a second file (snapshot.go).
package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	records "github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	rosterFile    = "roster"
	rosterHeading = "kettle roster %d %q"
	rosterVersion = 4
	editionLine   = "edition %d %d"
	sizeLine      = "size %d %d %d largest %d %d %d seed=%t secession %d %d"
	machine       = "machine "
	moreAway      = "more away"
	abridged      = " abridged" // It is in the heading, since a damaged line must not make such a roster pass for a whole one.
	dead          = "dead "
	voteless      = "voteless "
	unconfirmed   = "unconfirmed "
	self          = "self "
	endLine       = "end" // A roster that does not end in it is out of date.
)

func rosterLog(fsys vfs.FS, data string) *records.Log {
	return records.NewLog(fsys, filepath.Join(data, rosterFile), records.Reserve{Spare: true})
}

// readRoster returns the site that a data folder's roster is of, if any, and the roster.
func readRoster(fsys vfs.FS, data string) (siteName string, record membership.Record, _ error) {
	lines, err := rosterLog(fsys, data).Read()
	if len(lines) == 0 || !lines[0].Intact {
		return "", record, err
	}
	heading := string(lines[0].Text)
	var version int
	if _, err := fmt.Sscanf(heading, rosterHeading, &version, &siteName); err != nil {
		return "", record, nil
	}
	record.Abridged = strings.HasPrefix(marksOf(heading), abridged)
	whole := true
	var entries []string
	for _, line := range lines[1:] {
		if whole = whole && line.Intact; line.Intact {
			entries = append(entries, string(line.Text))
		}
	}
	last := lines[len(lines)-1]
	current := last.Intact && string(last.Text) == endLine
	if s, err := readSnapshot(fsys, data, lines); err != nil {
		return "", record, err
	} else if s != nil {
		entries, current = s.apply(entries), current && s.sound
	}
	for _, entry := range entries {
		readEntry(entry, &record)
	}
	if !current { // Any member may have a vote by now, and there may be more.
		record.Members, record.Voteless, record.Unconfirmed = record.Listed(), nil, nil
		record.Edition.Peak, whole = 0, false
	}
	if !whole { // It must not overrule another node's roster.
		record.Edition.Number = 0
	}
	return siteName, record, nil
}

// marksOf returns what follows the site's name in a heading.
func marksOf(heading string) string { return heading[strings.LastIndex(heading, `"`)+1:] }

func readEntry(entry string, record *membership.Record) {
	if addr, err := netip.ParseAddrPort(entry); err == nil && wire.ValidAddr(addr) { // Most lines are voters.
		record.Members = append(record.Members, addr)
		return
	}
	if encoded, ok := strings.CutPrefix(entry, machine); ok {
		var m wire.MachineRecord
		if json.Unmarshal([]byte(encoded), &m) == nil && m.Valid() {
			record.Machines = append(record.Machines, m)
		}
		return
	}
	if _, err := fmt.Sscanf(entry, editionLine, &record.Edition.Number, &record.Edition.Peak); err == nil {
		return
	}
	size, largest := &record.Edition.Size, &record.Largest
	if _, err := fmt.Sscanf(entry, sizeLine, &size.Voters, &size.Seeds, &size.Machines, &largest.Voters, &largest.Seeds, &largest.Machines,
		&record.Seed, &record.Edition.Secession.ID, &record.Edition.Secession.Awaited); err == nil {
		return
	}
	if address, ok := strings.CutPrefix(entry, self); ok {
		record.Self, _ = netip.ParseAddrPort(address)
		return
	}
	if entry == moreAway {
		record.Edition.Unnamed = true
		return
	}
	list := &record.Members
	if address, ok := strings.CutPrefix(entry, dead); ok {
		entry, list = address, &record.Dead
	} else if address, ok := strings.CutPrefix(entry, voteless); ok {
		entry, list = address, &record.Voteless
	} else if address, ok := strings.CutPrefix(entry, unconfirmed); ok {
		entry, list = address, &record.Unconfirmed
	}
	if addr, err := netip.ParseAddrPort(entry); err == nil && wire.ValidAddr(addr) {
		*list = append(*list, addr)
	}
}

// ReadRoster returns what the node in a data folder last knew of a site, as far as that can be read.
func ReadRoster(data, siteName string) membership.Record {
	if of, record, _ := readRoster(vfs.OS{}, data); of == siteName {
		return record
	}
	return membership.Record{}
}

// LoadRoster is ReadRoster for a node that is starting, which must not take a roster for an empty disk. So it fails if
// the roster cannot be read, or is of another site. The name is then probably mistyped, and machines that started under
// it would form a second site. A node that has never known another may change its name.
func LoadRoster(fsys vfs.FS, data, siteName string) (none membership.Record, _ error) {
	of, record, err := readRoster(fsys, data)
	switch {
	case err != nil:
		return none, errcode.New(errcode.Disk, "cannot read which site this machine belongs to: %v; check the disk", err)
	case of == siteName:
		return record, nil
	case max(len(record.Listed()), record.Edition.Peak) < 2:
		return none, nil
	}
	return none, errcode.New(errcode.Invalid, "--site is %q, but this machine is a member of site %q; correct the name, or to "+
		"move the machine to another site, delete %s", siteName, of, filepath.Join(data, rosterFile))
}

// WriteRoster replaces the roster in a data folder. If it cannot, and the old roster lacks voters, it spoils that roster's last
// line. After a restart, the node would otherwise take the members that the file lists for the whole site.
func WriteRoster(fsys vfs.FS, data, siteName string, record membership.Record) error {
	head, machines, err := encodeRoster(siteName, record)
	write := func(freshSnapshot bool) error {
		mark, body, err := condense(fsys, data, machines, freshSnapshot)
		if err == nil {
			_, err = rosterLog(fsys, data).Replace(joinLines(slices.Concat([]string{head[0] + mark}, head[1:], body, []string{endLine})))
		}
		return err
	}
	if err == nil {
		if err = write(false); errcode.Is(err, errcode.NoSpace) { // The differences have outgrown their spare file.
			err = write(true)
		}
	}
	if err != nil {
		of, saved, _ := readRoster(fsys, data)
		if slices.ContainsFunc(record.Members, func(voter wire.Addr) bool { return of != siteName || !slices.Contains(saved.Members, voter) }) {
			err = errors.Join(err, rosterLog(fsys, data).Spoil())
		}
	}
	return err
}

// encodeRoster returns the lines about the site as a whole, and those about single machines, whose order does not matter.
func encodeRoster(siteName string, record membership.Record) (head, machines []string, _ error) {
	heading := fmt.Sprintf(rosterHeading, rosterVersion, siteName)
	if record.Abridged {
		heading += abridged
	}
	size, largest := record.Edition.Size, record.Largest
	head = []string{
		heading,
		fmt.Sprintf(editionLine, record.Edition.Number, record.Edition.Peak),
		fmt.Sprintf(sizeLine, size.Voters, size.Seeds, size.Machines, largest.Voters, largest.Seeds, largest.Machines,
			record.Seed, record.Edition.Secession.ID, record.Edition.Secession.Awaited),
	}
	if record.Self.IsValid() {
		head = append(head, self+record.Self.String())
	}
	if record.Edition.Unnamed {
		head = append(head, moreAway)
	}
	head = slices.Concat(head, prefixed(unconfirmed, record.Unconfirmed), prefixed(dead, record.Dead))
	machines = slices.Concat(prefixed("", record.Members), prefixed(voteless, record.Voteless))
	for _, m := range record.Machines {
		encoded, err := json.Marshal(m)
		if err != nil {
			return nil, nil, err
		}
		machines = append(machines, machine+string(encoded))
	}
	return head, machines, nil
}

func prefixed(prefix string, addrs []wire.Addr) (lines []string) {
	for _, addr := range addrs {
		lines = append(lines, prefix+addr.String())
	}
	return lines
}
