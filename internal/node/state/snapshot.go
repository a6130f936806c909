package state

import (
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"strings"

	records "github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The lines about single machines are most of a long roster, and few of them change at a time. So they are kept in a snapshot, and the
// roster has only the differences. There are two snapshot files. A new snapshot goes into the one that the roster does not name, so a
// power cut leaves the old pair or the new one. See journal/a-snapshot-for-long-rosters.md.

const (
	snapshotMark = " snapshot %d %08x" // It ends the heading, so that a damaged line still costs only one member.
	without      = "without "          // It begins a line of the snapshot that no longer holds.

	// fewLines is the most lines about machines that need no snapshot: two for each of 64 members.
	fewLines = 2 * 64
)

// snapshot is the lines of one of the two files.
type snapshot struct {
	slot  int
	lines []string
	// sound is set if they are exactly those that the roster was written against.
	sound bool
}

func snapshotLog(fsys vfs.FS, data string, slot int) *records.Log {
	return records.NewLog(fsys, filepath.Join(data, fmt.Sprintf("%s.%d", rosterFile, slot)), records.Reserve{Spare: true})
}

// readSnapshot returns the intact lines of the snapshot that a roster's lines name, or nil if they name none.
func readSnapshot(fsys vfs.FS, data string, roster []records.Entry) (*snapshot, error) {
	if len(roster) == 0 || !roster[0].Intact {
		return nil, nil
	}
	var s snapshot
	var sum uint32
	heading := string(roster[0].Text)
	if _, err := fmt.Sscanf(strings.TrimPrefix(marksOf(heading), abridged), snapshotMark, &s.slot, &sum); err != nil {
		return nil, nil
	}
	lines, err := snapshotLog(fsys, data, s.slot).Read()
	for _, line := range lines {
		if line.Intact {
			s.lines = append(s.lines, string(line.Text))
		}
	}
	s.sound = err == nil && s.sum() == sum
	return &s, err
}

func (s *snapshot) mark() string { return fmt.Sprintf(snapshotMark, s.slot, s.sum()) }

func (s *snapshot) sum() uint32 { return crc32.ChecksumIEEE([]byte(strings.Join(s.lines, "\n"))) }

// apply returns the snapshot's lines that some lines of a roster do not strike out, and then the roster's others.
func (s *snapshot) apply(roster []string) []string {
	var struck, added []string
	for _, line := range roster {
		if old, strikes := strings.CutPrefix(line, without); strikes {
			struck = append(struck, old)
		} else {
			added = append(added, line)
		}
	}
	return append(except(s.lines, struck), added...)
}

// differences returns the lines of a roster that apply would turn into the given ones.
func (s *snapshot) differences(lines []string) (changes []string) {
	for _, old := range except(s.lines, lines) {
		changes = append(changes, without+old)
	}
	return append(changes, except(lines, s.lines)...)
}

func except(lines, others []string) []string {
	drop := make(map[string]bool, len(others))
	for _, line := range others {
		drop[line] = true
	}
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return drop[line] })
}

// condense returns what a roster's heading and its body must say for some lines about machines. It first writes a new snapshot if the
// differences have grown to about the square root of the whole, which is where the writes are least on average, or if fresh is set.
func condense(fsys vfs.FS, data string, lines []string, fresh bool) (mark string, body []string, _ error) {
	if len(lines) <= fewLines {
		return "", lines, nil
	}
	roster, err := rosterLog(fsys, data).Read()
	if err != nil {
		return "", nil, err
	}
	next := &snapshot{lines: lines}
	if last, _ := readSnapshot(fsys, data, roster); last != nil { // One that cannot be read is not sound, and is replaced.
		if changes := last.differences(lines); last.sound && !fresh && len(changes)*len(changes) <= 4*len(lines) {
			return last.mark(), changes, nil
		}
		next.slot = 1 - last.slot&1
	}
	_, err = snapshotLog(fsys, data, next.slot).Replace(joinLines(lines))
	return next.mark(), nil, err
}

func joinLines(lines []string) (text []byte) {
	for _, line := range lines {
		text = records.AppendLine(text, line)
	}
	return text
}
