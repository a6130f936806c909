package convert

import (
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/storage/record"
)

// UnconvertedMembers returns the members in a site's roster of format 2 to 4, or nothing for any other roster. A daemon needs
// them to choose its address, and to start while its name server is down, before it has opened the data folder.
func UnconvertedMembers(data, site string) (members []netip.AddrPort) {
	text, _ := os.ReadFile(filepath.Join(data, "roster")) // The node reports a roster that cannot be read.
	lines, parse := strings.Split(string(text), "\n"), checksumAfter("\t")
	var version int
	var of string
	heading, intact := parse(lines[0])
	if _, err := fmt.Sscanf(heading, "kettle roster %d %q", &version, &of); err != nil || !intact || of != site {
		return nil
	}
	for _, line := range lines[1:] {
		entry, intact := parse(line)
		if addr, err := netip.ParseAddrPort(strings.TrimPrefix(entry, "voteless ")); intact && err == nil {
			members = append(members, addr)
		}
	}
	return members
}

// convertRoster rewrites a roster of version 1 or 2 as version 3; see package node/state. Those did not say which machines keep
// files, so every member and every machine that was away counts as keeping its own. Damaged lines stay damaged.
func convertRoster(f Folder) error {
	path := filepath.Join(f.Data, "roster")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lines := strings.Split(string(text), "\n")
	heading, _, _ := strings.Cut(lines[0], "\t")
	var version int
	var site string
	if _, err := fmt.Sscanf(heading, "kettle roster %d %q", &version, &site); err != nil || version > 2 {
		return nil
	}
	if version == 2 && lines[0] != rosterLine(heading) {
		return nil
	}
	converted := slices.Concat([]string{rosterLine(fmt.Sprintf("kettle roster 3 %q", site))}, rosterAdditions(version, lines[1:]))
	for _, line := range lines[1:] { // The last is empty, unless the roster was marked as outdated.
		entry, _, _ := strings.Cut(line, "\t")
		kind, _, _ := strings.Cut(entry, " ")
		if !slices.Contains([]string{"away", "vanished", "absent", "moved", "stopped", "inode"}, kind) {
			converted = append(converted, line)
		}
	}
	return saveRoster(f, []byte(strings.Join(converted, "\n")))
}

// saveRoster works on a full disk if the earlier release has kept a spare. A roster that is not converted would pass for an
// empty disk, so a failure must keep the node from starting.
func saveRoster(f Folder, text []byte) error {
	_, err := record.NewLog(f.FS, filepath.Join(f.Data, "roster"), record.Reserve{Spare: true}).Replace(text)
	return err
}

// rosterAdditions returns the lines that version 3 needs besides those that it shares with an earlier one.
func rosterAdditions(version int, lines []string) (added []string) {
	var members, away []string
	for _, line := range lines {
		entry, _, _ := strings.Cut(line, "\t")
		words := append(strings.Fields(entry), "", "")
		_, notAddress := netip.ParseAddrPort(entry)
		switch kind, addr := words[0], words[1]; {
		case line != rosterLine(entry):
		case notAddress == nil:
			members = append(members, entry)
		case kind == "voteless":
			members = append(members, addr)
		case kind == "away", kind == "vanished", kind == "absent" && !slices.Contains(words, "retired=true"), kind == "dead" && version == 1:
			away = append(away, addr)
		}
	}
	away = slices.DeleteFunc(away, func(addr string) bool { return slices.Contains(members, addr) })
	if version == 1 { // It has no edition, but its dead show how large the site has been.
		added = append(added, rosterLine(fmt.Sprintf("edition 0 %d", len(members)+len(away))))
	}
	for _, addr := range members {
		added = append(added, keepingLine("keeps", addr))
	}
	for _, addr := range away {
		added = append(added, keepingLine("away", addr))
	}
	return added
}

func keepingLine(kind, addr string) string {
	unlikeAnother := fnv.New64()
	_, _ = unlikeAnother.Write([]byte(addr))
	return rosterLine(fmt.Sprintf("%s %s %d", kind, addr, unlikeAnother.Sum64()))
}

func rosterLine(entry string) string {
	return fmt.Sprintf("%s\t%08x", entry, crc32.ChecksumIEEE([]byte(entry)))
}
