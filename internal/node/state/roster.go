// Package state keeps a site's members on disk across a restart, so that a node
// neither depends on its seeds nor mistakes a few survivors for the whole site.
//
// The file has a heading, the roster's edition, and then one address on each line, with a prefix on the node's own, and
// on those of members that are dead or have no vote. Each record of the directory of machines is a line of JSON. Each line ends in a
// checksum, or a flipped bit could invent a member, for whom the site would wait. A damaged line is skipped, and the first
// coordinator that the node joins supplies the missing member.
package state

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	rosterFile    = "roster"
	spare         = ".spare" // A file with this suffix keeps room for the roster.
	rosterHeading = "kettle roster %d %q"
	rosterVersion = 4
	editionLine   = "edition %d %d"
	sizeLine      = "size %d %d %d largest %d %d %d seed=%t secession %d %d"
	peakLine      = "peak voters %d vanished %d"
	machine       = "machine "
	moreAway      = "more away"
	abridged      = " abridged" // It ends the heading, since a damaged line must not make such a roster pass for a whole one.
	dead          = "dead "
	voteless      = "voteless "
	unconfirmed   = "unconfirmed "
	self          = "self "
)

func checked(line string) string {
	return fmt.Sprintf("%s\t%08x", line, crc32.ChecksumIEEE([]byte(line)))
}

// readRoster returns the site that a data folder's roster is of, if any, and the roster.
func readRoster(data string) (siteName string, record membership.Record, _ error) {
	text, err := os.ReadFile(filepath.Join(data, rosterFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", record, err
	}
	lines := strings.Split(string(text), "\n")
	heading, _, _ := strings.Cut(lines[0], "\t")
	var version int
	if _, err := fmt.Sscanf(heading, rosterHeading, &version, &siteName); err != nil {
		return "", record, nil
	}
	if lines[0] != checked(heading) {
		return "", record, nil
	}
	record.Abridged = strings.HasSuffix(heading, abridged)
	whole := true
	for _, line := range lines[1:] {
		if entry, _, _ := strings.Cut(line, "\t"); line == checked(entry) {
			readEntry(entry, &record)
		} else if line != "" {
			whole = false
		}
	}
	if !bytes.HasSuffix(text, []byte("\n")) { // See markOutdated. Any member may have a vote by now, and there may be more.
		record.Members, record.Voteless, record.Unconfirmed = record.Listed(), nil, nil
		record.Edition.Peak, whole = 0, false
	}
	if !whole { // It must not overrule another node's roster.
		record.Edition.Number = 0
	}
	return siteName, record, nil
}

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
	if _, err := fmt.Sscanf(entry, peakLine, &record.Edition.PeakVoters, &record.Edition.Vanished); err == nil {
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
	if of, record, _ := readRoster(data); of == siteName {
		return record
	}
	return membership.Record{}
}

// LoadRoster is ReadRoster for a node that is starting, which must not take a roster for an empty disk. So it fails if
// the roster cannot be read, or is of another site. The name is then probably mistyped, and machines that started under
// it would form a second site. A node that has never known another may change its name.
func LoadRoster(data, siteName string) (none membership.Record, _ error) {
	of, record, err := readRoster(data)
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

// WriteRoster replaces the roster in a data folder. If it cannot, it keeps the old one from being trusted too far.
func WriteRoster(data, siteName string, record membership.Record) error {
	err := replaceRoster(data, siteName, record)
	if err != nil {
		saved := ReadRoster(data, siteName).Members
		if slices.ContainsFunc(record.Members, func(voter wire.Addr) bool { return !slices.Contains(saved, voter) }) {
			err = errors.Join(err, markOutdated(filepath.Join(data, rosterFile)))
		}
	}
	return err
}

// markOutdated cuts off the last line break of a roster that lacks voters, and cannot be replaced. That takes no room. After a
// restart, the node would otherwise take those that the file lists for the whole site.
func markOutdated(path string) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || !bytes.HasSuffix(text, []byte("\n")) {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.Truncate(int64(len(text)-1)), f.Sync(), f.Close())
}

func replaceRoster(data, siteName string, record membership.Record) error {
	heading := fmt.Sprintf(rosterHeading, rosterVersion, siteName)
	if record.Abridged {
		heading += abridged
	}
	text := fmt.Appendln(nil, checked(heading))
	text = fmt.Appendln(text, checked(fmt.Sprintf(editionLine, record.Edition.Number, record.Edition.Peak)))
	line := func(entry string) { text = fmt.Appendln(text, checked(entry)) }
	write := func(prefix string, addrs []wire.Addr) {
		for _, addr := range addrs {
			line(prefix + addr.String())
		}
	}
	if record.Self.IsValid() {
		write(self, []wire.Addr{record.Self})
	}
	write("", record.Members)
	write(voteless, record.Voteless)
	write(unconfirmed, record.Unconfirmed)
	write(dead, record.Dead)
	size, largest := record.Edition.Size, record.Largest
	line(fmt.Sprintf(sizeLine, size.Voters, size.Seeds, size.Machines, largest.Voters, largest.Seeds, largest.Machines,
		record.Seed, record.Edition.Secession.ID, record.Edition.Secession.Awaited))
	line(fmt.Sprintf(peakLine, record.Edition.PeakVoters, record.Edition.Vanished))
	for _, m := range record.Machines {
		encoded, err := json.Marshal(m)
		if err != nil {
			return err
		}
		line(machine + string(encoded))
	}
	if record.Edition.Unnamed {
		line(moreAway)
	}
	path := filepath.Join(data, rosterFile)
	err := vfs.Replace(path, path+".new", text)
	if err == nil {
		setAside(path+spare, len(text))
	} else if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && replaceBySpare(path, text) == nil {
		err = nil
	}
	if err != nil {
		return err
	}
	folder, err := os.OpenRoot(data)
	if err != nil {
		return err
	}
	return errors.Join(vfs.SyncIn(folder, "."), folder.Close())
}

// setAside keeps room for a roster of some size to grow into. If it cannot, the next write tries again.
func setAside(path string, size int) {
	if f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		vfs.ReserveIn(f, 2*int64(size))
		_ = f.Close()
	}
}

// replaceBySpare writes into the room that was set aside. The old roster becomes the next spare, since a full disk may not
// give its room out again.
func replaceBySpare(path string, text []byte) error {
	f, err := os.OpenFile(path+spare, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err := errors.Join(err, f.Truncate(int64(len(text))), f.Sync(), f.Close()); err != nil {
		return err
	}
	old := path + ".old"
	_ = os.Remove(old)
	_ = os.Link(path, old) // Without it, only the next write on this full disk fails.
	if err := os.Rename(path+spare, path); err != nil {
		return err
	}
	_ = os.Rename(old, path+spare)
	return nil
}
