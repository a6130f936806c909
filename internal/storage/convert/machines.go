package convert

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/storage/record"
)

// machineLine is a record of the directory of machines, as version 4 of the roster has it. It has no ID, so the first machine
// that returns to the address with a roster of its own counts as the same.
type machineLine struct {
	Addr    netip.AddrPort `json:"addr"`
	Labels  string         `json:"labels,omitzero"`
	Spot    bool           `json:"spot,omitzero"`
	Keeps   uint64         `json:"keeps,omitzero"`
	Absence int            `json:"absence,omitzero"`
	Sole    bool           `json:"sole,omitzero"`
}

// convertMachines rewrites a roster of version 3 as version 4, in which the lines about keepers and about machines that are away
// are records of the directory of machines. Its lines get the form of package record, and damaged lines stay damaged.
func convertMachines(f Folder) error { return convertMachinesFrom(f, f.Store.ConvertFrom()) }

func convertMachinesFrom(f Folder, format int) error {
	path := filepath.Join(f.Data, "roster")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lines := strings.Split(string(text), "\n") // The last is empty, unless the roster was marked as outdated.
	heading, _, _ := strings.Cut(lines[0], "\t")
	rest, isVersion3 := strings.CutPrefix(heading, "kettle roster 3 ")
	if !isVersion3 || lines[0] != rosterLine(heading) {
		return nil
	}
	lines[0] = rosterLine("kettle roster 4 " + rest)
	for i, line := range lines {
		entry, _, _ := strings.Cut(line, "\t")
		if machine, ok := readMachine(entry); ok && line == rosterLine(entry) {
			machine.Spot = machine.Spot && format >= 4 // Earlier formats do not say which machines last, so any may.
			encoded, err := json.Marshal(machine)
			if err != nil {
				return err
			}
			lines[i] = rosterLine(fmt.Sprintf("machine %s", encoded))
		}
	}
	converted, _ := reframe(strings.Join(lines, "\n"), checksumAfter("\t"))
	if outdated := lines[len(lines)-1] != ""; !outdated {
		converted = record.AppendLine(converted, "end")
	}
	return saveRoster(f, converted)
}

// readMachine reads "keeps ADDRESS DIGEST" or "away ADDRESS DIGEST [lasting] [labels,K=V...] [displaced]".
func readMachine(entry string) (m machineLine, ok bool) {
	const (
		away, displaced = 2, 3
		nothingOfItsOwn = ^uint64(0)
	)
	words := strings.Fields(entry)
	if len(words) < 3 || words[0] != "keeps" && words[0] != "away" {
		return m, false
	}
	addr, addrErr := netip.ParseAddrPort(words[1])
	digest, digestErr := strconv.ParseUint(words[2], 10, 64)
	if m.Addr, m.Keeps = addr, digest; addrErr != nil || digestErr != nil || words[0] == "keeps" {
		return m, addrErr == nil && digestErr == nil
	}
	if m.Sole = digest != nothingOfItsOwn; !m.Sole {
		m.Keeps = 0
	}
	// Version 3 does not say whether a machine that is not lasting was marked as spot, or was drained. Either is treated alike.
	m.Absence, m.Spot = away, !slices.Contains(words, "lasting")
	if slices.Contains(words, "displaced") {
		m.Absence = displaced
	}
	for _, word := range words[3:] {
		if labels, found := strings.CutPrefix(word, "labels"); found {
			m.Labels = labels
		}
	}
	return m, true
}
