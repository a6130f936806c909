// Package state keeps a site's members on disk across a restart, so that a node
// neither depends on its seeds nor mistakes a few survivors for the whole site.
//
// The file has a heading and then one address on each line, with a prefix on those of dead members. Each line ends in a
// checksum, or a flipped bit could invent a member, for whom the site would wait. A damaged line is skipped, and the
// first coordinator that the node joins supplies the missing member.
package state

import (
	"fmt"
	"hash/crc32"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	rosterFile = "roster"
	dead       = "dead "
)

func rosterHeading(siteName string) string { return fmt.Sprintf("kettle roster 1 %q", siteName) }

func checked(line string) string {
	return fmt.Sprintf("%s\t%08x", line, crc32.ChecksumIEEE([]byte(line)))
}

// ReadRoster returns what the node in a data folder last knew of a site.
func ReadRoster(data, siteName string) (record membership.Record) {
	text, _ := os.ReadFile(filepath.Join(data, rosterFile))
	lines := strings.Split(string(text), "\n")
	if lines[0] != rosterHeading(siteName) {
		return record
	}
	for _, line := range lines[1:] {
		entry, _, _ := strings.Cut(line, "\t")
		address, isDead := strings.CutPrefix(entry, dead)
		switch addr, err := netip.ParseAddrPort(address); {
		case line != checked(entry) || err != nil || !wire.ValidAddr(addr):
		case isDead:
			record.Dead = append(record.Dead, addr)
		default:
			record.Members = append(record.Members, addr)
		}
	}
	return record
}

// WriteRoster replaces the roster in a data folder.
func WriteRoster(data, siteName string, record membership.Record) error {
	text := []byte(rosterHeading(siteName) + "\n")
	for _, addr := range record.Members {
		text = fmt.Appendln(text, checked(addr.String()))
	}
	for _, addr := range record.Dead {
		text = fmt.Appendln(text, checked(dead+addr.String()))
	}
	path := filepath.Join(data, rosterFile)
	return vfs.Replace(path, path+".new", text)
}
