package convert

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Formats 3 and 4 kept the table of names with Raft, and confirmed a change on as few as two disks. So a converted site waits for every
// disk that may have one: the voters and the register of format 4, or the roster where there is no register.

// raftNote is the note in the table of formats 3 and 4.
type raftNote struct {
	Site     string         `json:"site"`
	Disk     wire.MachineID `json:"disk"`
	Position struct {
		// Founder is odd if the site was founded.
		Epoch            struct{ Founder uint64 } `json:"epoch"`
		Index            uint64                   `json:"index"`
		Voters, Outgoing []raftDisk
	} `json:"position"`
	// Inherited is set if the table is from format 2 or earlier, and its site has yet to start voters.
	Inherited bool `json:"inherited"`
}

type raftDisk struct {
	Addr wire.Addr      `json:"addr"`
	Disk wire.MachineID `json:"disk"`
}

// convertVoters adds a note of today's kind to a table of format 3 or 4. The records need no change.
func convertVoters(f Folder) error {
	old, found, err := readRaftNote(f)
	if err != nil || !found {
		return err
	}
	_, stored, err := tablelog.Open(f.FS, f.Data)
	if err != nil || stored.Note.Site != "" || stored.Note.Inherited {
		return err
	}
	var table registry.Table
	for _, text := range stored.Records {
		table.MergeRecord(text)
	}
	note := names.Note{Site: old.Site, Machine: old.Disk}
	note.Inherited = old.Position.Epoch.Founder%2 == 1 || old.Inherited || old.Position.Index > 0 && table.EverOrdered()
	if !note.Inherited {
		return saveNote(f, nil, note)
	}
	register := readRegister(stored.Records, old.Site)
	note.Awaited = awaitedDisks(slices.Concat(register, old.Position.Voters, old.Position.Outgoing))
	if f.Store.ConvertFrom() > 3 && !old.Inherited { // Format 4 has run the table, and so knew who had it.
		note.Peak = 1
	}
	if len(register) == 0 {
		return inherit(f, nil, note)
	}
	return saveNote(f, nil, note)
}

// readRaftNote returns the last note of the earlier kind that is intact. Even if records before it are damaged, it says whom to wait for.
func readRaftNote(f Folder) (note raftNote, found bool, _ error) {
	text, err := os.ReadFile(filepath.Join(f.Data, "names", "table"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return note, false, err
	}
	for line := range bytes.Lines(bytes.TrimRight(text, "\x00")) {
		if parsed, intact := record.ParseLine[struct{ Note *raftNote }](line); intact && parsed.Note != nil {
			note, found = *parsed.Note, true
		}
	}
	return note, found, nil
}

// readRegister returns the disks on a site's register. Each has a generation in the table's records, which is odd while it is entered.
func readRegister(records [][]byte, site string) (disks []raftDisk) {
	generations := map[raftDisk]uint64{}
	for _, text := range records {
		var change struct {
			Site  string
			Disks []struct {
				raftDisk
				Generation uint64
			}
		}
		if !bytes.HasPrefix(text, []byte(`{"disks":`)) || json.Unmarshal(text, &change) != nil || change.Site != site {
			continue
		}
		for _, d := range change.Disks {
			generations[d.raftDisk] = max(generations[d.raftDisk], d.Generation)
		}
	}
	for disk, generation := range generations {
		if generation%2 == 1 {
			disks = append(disks, disk)
		}
	}
	return disks
}

// awaitedDisks returns each of some disks once. Clones share a number, so each of those is awaited at its address.
func awaitedDisks(disks []raftDisk) (awaited []wire.Voter) {
	for _, d := range disks {
		voter := wire.Voter{Machine: d.Disk, Addr: d.Addr}
		if slices.ContainsFunc(disks, func(other raftDisk) bool { return other.Disk == d.Disk && other.Addr != d.Addr }) {
			voter.Machine = 0
		}
		if wire.ValidAddr(d.Addr) {
			awaited = append(awaited, voter)
		}
	}
	slices.SortFunc(awaited, func(a, b wire.Voter) int { return cmp.Or(a.Addr.Compare(b.Addr), cmp.Compare(a.Machine, b.Machine)) })
	return slices.Compact(awaited)
}

// inherit saves a table that has no register. Its site also waits for the lasting members of the roster, which knows only addresses.
func inherit(f Folder, records [][]byte, note names.Note) error {
	text, err := os.ReadFile(filepath.Join(f.Data, "roster"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	lines := strings.Split(string(text), "\n")
	note.Peak = cmp.Or(note.Peak, peakOf(lines))
	for _, line := range lines {
		entry, _, _ := strings.Cut(line, "\t")
		addr, err := netip.ParseAddrPort(entry)
		listed := slices.ContainsFunc(note.Awaited, func(v wire.Voter) bool { return v.Addr == addr })
		if err == nil && line == rosterLine(entry) && wire.ValidAddr(addr) && !listed {
			note.Awaited = append(note.Awaited, wire.Voter{Addr: addr})
		}
	}
	return saveNote(f, records, note)
}

// peakOf returns the most lasting machines that a roster's site has had at once, or zero if the roster does not say. Version 3 leaves
// out those that were drained or given up. Version 2 has the peak in its edition, and version 1 lists its dead.
func peakOf(lines []string) (peak int) {
	if strings.HasPrefix(lines[0], "kettle roster 1 ") {
		lines = rosterAdditions(1, lines[1:])
	}
	for _, line := range lines {
		var edition, members, voters int
		if entry, _, _ := strings.Cut(line, "\t"); line != rosterLine(entry) {
			continue
		} else if _, err := fmt.Sscanf(entry, "peak voters %d", &voters); err == nil {
			return voters
		} else if _, err := fmt.Sscanf(entry, "edition %d %d", &edition, &members); err == nil {
			peak = members
		}
	}
	return peak
}

// saveNote adds records and a note to the table, unless a daemon of today's format has saved a note there.
func saveNote(f Folder, records [][]byte, note names.Note) error {
	log, stored, err := tablelog.Open(f.FS, f.Data)
	if err != nil || stored.Note.Site != "" {
		return err
	}
	if err := log.Save(names.Write{Records: records, Least: records, Note: note}); !errors.Is(err, names.ErrFull) {
		return err
	}
	return nil
}
